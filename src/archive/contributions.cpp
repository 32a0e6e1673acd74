#include "archive/contributions.h"

#include <algorithm>
#include <charconv>

#include "archive/archive_files.h"
#include "archive/archive_owner.h"
#include "storage/join.h"

namespace nudge {
namespace {

constexpr std::string_view kContributionExtension = ".contribution";

std::string format_contribution_name(Step step, const RecordTally& tally) {
  return fmt::format("{}/{}-{}{}", format_step_directory_name(step), tally.record_count, format_hex(tally.digest),
                     kContributionExtension);
}

/// Zero unless `entry_name` is that of a contribution. Earlier versions appended the extension to the name of a part.
std::uint64_t parse_record_count(const std::string& entry_name) {
  std::uint64_t count = 0;
  if (entry_name.ends_with(kContributionExtension) && std::ranges::count(entry_name, '.') == 1)
    std::from_chars(entry_name.data(), entry_name.data() + entry_name.size(), count);
  return count;
}

}  // namespace

void Contributions::add_segments(Step step, std::vector<CatalogPointer> segments, std::function<void()> callback) {
  step_ = step;
  segments_ = std::move(segments);
  next_index_ = 0;
  own_names_.clear();
  on_added_ = std::move(callback);
  add_next_segment();
}

void Contributions::add_next_segment() {
  if (next_index_ == segments_.size()) return std::exchange(on_added_, {})();
  const CatalogPointer segment = segments_[next_index_++];
  const std::string name = format_contribution_name(step_, tally_records(*segment));
  load_contribution(name, [=, this](const LoadedContribution& existing) {
    if (!existing.read_error.empty()) return on_error_({existing.read_error});
    if (!existing.part) return write_part_(step_, segment, std::bind_front(&Contributions::write_contribution, this));
    own_names_.push_back(name);
    add_next_segment();
  });
}

BufferChain Contributions::encode_contribution(const ArchivePart& part) const {
  const ArchiveSourceState state = source_.get_state();
  ArchiveManifest contribution = create_identity_manifest(state.identity, state.variables);
  contribution.parts = {part};
  return encode_manifest(contribution);
}

void Contributions::write_contribution(const WrittenPart& written) {
  if (written.tally.record_count == 0) return add_next_segment();
  // Corrupt records make it differ from the name that was looked up.
  const std::string name = format_contribution_name(step_, written.tally);
  archive_.create_exclusively(name, encode_contribution(written.part), [=, this](std::error_code error) {
    if (!error || error == std::errc::file_exists) return confirm_contribution(name, written.part, false);
    delete_parts_of_failed_write(archive_, name, error, {written.part},
                                 [=, this] { on_error_({describe_write_error(name, error)}); });
  });
}

void Contributions::confirm_contribution(const std::string& name, const ArchivePart& own_part, bool is_replaced) {
  const auto on_loaded = [=, this](const LoadedContribution& loaded) {
    if (!loaded.read_error.empty()) return on_error_({loaded.read_error});
    if (loaded.part) {
      // After a replacement, another writer may have read the contribution that named `own_part`.
      if (loaded.part->segment != own_part.segment && !is_replaced) delete_parts(archive_, {own_part});
      own_names_.push_back(name);
      return add_next_segment();
    }
    if (is_replaced || loaded.is_absent) return on_error_({name + " or its part is missing or corrupt when read back"});
    archive_.replace(name, encode_contribution(own_part), [=, this](std::error_code error) {
      error ? on_error_({describe_write_error(name, error)}) : confirm_contribution(name, own_part, true);
    });
  };
  source_.validate_directory([=, this] { load_contribution(name, on_loaded); });
}

void Contributions::load_contribution(const std::string& name,
                                      const std::function<void(const LoadedContribution&)>& callback) {
  archive_.read(name, 0, kMaxManifestBytes, [=, this](std::error_code error, const Buffer& file) {
    if (error == std::errc::no_such_file_or_directory) return callback({.is_absent = true});
    if (error) return callback({.read_error = describe_read_error(name, error)});
    const std::optional<ArchiveManifest> manifest = decode_manifest_if_intact(file);
    const ArchiveSourceState state = source_.get_state();
    if (!manifest || manifest->parts.size() != 1 ||
        !describe_owner_difference(*manifest, create_run_key(state.identity, state.variables)).empty()) {
      return callback({});
    }
    const ArchivePart part = manifest->parts.front();
    archive_.read(part.file_name, part.get_size_bytes(), 0, [=](std::error_code part_error, const Buffer&) {
      if (!part_error) return callback({part});
      if (part_error == std::errc::no_such_file_or_directory || part_error == std::errc::invalid_seek)
        return callback({});
      callback({.read_error = describe_read_error(part.file_name, part_error)});
    });
  });
}

void Contributions::collect_parts(const CommitRecord& commit,
                                  const std::function<void(std::optional<StepParts>)>& callback) {
  const std::string directory = format_step_directory_name(commit.step);
  list_subdirectory(archive_, directory, [=, this](const std::string& error, const std::vector<std::string>& entries) {
    if (!error.empty()) return on_error_({error});
    std::vector<std::string> names;
    std::uint64_t record_count = 0;
    for (const std::string& entry : entries) {
      const std::uint64_t count = parse_record_count(entry);
      if (count > 0) names.push_back(fmt::format("{}/{}", directory, entry));
      record_count += count;
    }
    for (const std::string& name : own_names_) {
      if (!std::ranges::binary_search(names, name)) return on_error_({fmt::format("the listing lacks {}", name)});
    }
    // The names alone spare all but the last nodes from reading the contributions.
    record_count < commit.patch_count ? callback(std::nullopt) : combine_contributions(commit, names, callback);
  });
}

void Contributions::combine_contributions(const CommitRecord& commit, const std::vector<std::string>& names,
                                          const std::function<void(std::optional<StepParts>)>& callback) {
  const auto loaded = std::make_shared<std::map<std::string, LoadedContribution>>();
  const auto join = create_join(names.size(), [=, this] {
    std::vector<ArchivePart> parts;
    std::string defect;
    for (const auto& [name, contribution] : *loaded) {
      if (contribution.part) {
        parts.push_back(*contribution.part);
      } else {
        defect =
            contribution.read_error.empty() ? name + " or its part is missing or corrupt" : contribution.read_error;
      }
    }
    find_missing_records(archive_, commit, parts, [=, this](const std::string& loss, const std::string& read_error) {
      if (loss.empty()) return callback(StepParts{parts, /*are_shared=*/true});
      defect.empty() && read_error.empty() ? callback(std::nullopt) : on_error_({defect.empty() ? read_error : defect});
    });
  });
  for (const std::string& name : names) {
    load_contribution(name, [=](const LoadedContribution& contribution) {
      loaded->emplace(name, contribution);
      join();
    });
  }
}

}  // namespace nudge
