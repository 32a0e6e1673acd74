#include "archive/consumer_positions.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include "archive/archive_files.h"
#include "archive/archive_format.h"
#include "storage/join.h"

namespace nudge {
namespace {

constexpr const char* kPositionFilePrefix = "consumer-";
constexpr const char* kPositionFileSuffix = ".position";
/// Has the format of a position file, with the id of the removal in place of the step.
constexpr const char* kTombstoneFileSuffix = ".removed";
constexpr std::uint32_t kPositionFileVersion = 1;
constexpr std::uint64_t kPositionFileBytes = sizeof(kPositionFileVersion) + sizeof(Step) + sizeof(Hash128);

/// The checksum covers `identity`, so the position of another run is never used.
Buffer encode_position(const RunIdentity& identity, Step step) {
  const Buffer content = flatten_chain(encode(identity, step));
  return flatten_chain(encode(kPositionFileVersion, step, hash_bytes(content.get_bytes())));
}

Step decode_position(const RunIdentity& identity, const Buffer& file) {
  if (file.size() != kPositionFileBytes) return {};
  const auto step = decode<Step>({file.slice(sizeof(kPositionFileVersion), sizeof(Step))});
  return file == encode_position(identity, step) ? step : Step{};
}

std::string format_file_name(absl::string_view consumer, const char* suffix) {
  return kPositionFilePrefix + std::string(consumer) + suffix;
}

/// Writes those files, or deletes the ones without content.
void change_files(Disk& archive, const std::map<std::string, Buffer>& contents,
                  const std::function<void(const std::string&)>& callback) {
  const auto failure = std::make_shared<std::string>();
  const auto join = create_join(contents.size(), [failure, callback] { callback(*failure); });
  for (const auto& [name, content] : contents) {
    const auto on_changed = [failure, join, name = name](std::error_code error) {
      if (error) *failure = fmt::format("cannot update {}: {}", name, error.message());
      join();
    };
    content.empty() ? archive.remove(name, on_changed) : archive.replace(name, {content}, on_changed);
  }
}

/// Passes those of `contents` that the archive does not have. A file that cannot be read is among them.
void select_outdated_files(Disk& archive, const std::map<std::string, Buffer>& contents,
                           const std::function<void(const std::map<std::string, Buffer>&)>& callback) {
  const auto outdated = std::make_shared<std::map<std::string, Buffer>>();
  const auto join = create_join(contents.size(), [outdated, callback] { callback(*outdated); });
  for (const auto& entry : contents) {
    archive.read(entry.first, 0, kPositionFileBytes, [=](std::error_code error, const Buffer& file) {
      const bool is_current =
          entry.second.empty() ? error == std::errc::no_such_file_or_directory : !error && file == entry.second;
      if (!is_current) outdated->insert(entry);
      join();
    });
  }
}

}  // namespace

ConsumerPositions list_logged_positions(const Variables& variables) {
  ConsumerPositions positions;
  for (const auto& [name, step] : kConsumerVariables.list_values(variables))
    positions[format_file_name(name, kPositionFileSuffix)] = step;
  for (const auto& [name, removal_id] : kRemovedConsumerVariables.list_values(variables)) {
    positions.try_emplace(format_file_name(name, kPositionFileSuffix));
    positions[format_file_name(name, kTombstoneFileSuffix)] = Step{removal_id};
  }
  return positions;
}

ConsumerPositions list_advanced_positions(const Variables& variables,
                                          const std::map<std::string, Step>& last_read_steps) {
  const ConsumerPositions logged_positions = list_logged_positions(variables);
  ConsumerPositions positions;
  for (const auto& [name, last_read_step] : last_read_steps) {
    // The consumer may have advanced through another node meanwhile, or have been removed.
    if (const auto entry = logged_positions.find(format_file_name(name, kPositionFileSuffix));
        entry != logged_positions.end()) {
      positions[entry->first] = entry->second ? std::max(entry->second, std::optional(last_read_step)) : std::nullopt;
    }
    if (const auto entry = logged_positions.find(format_file_name(name, kTombstoneFileSuffix));
        entry != logged_positions.end()) {
      positions.insert(*entry);
    }
  }
  return positions;
}

void write_consumer_positions(Disk& archive, const RunIdentity& identity, const ConsumerPositions& positions,
                              Step committed_step, const std::function<void(const std::string&)>& callback) {
  if (positions.empty()) return callback("");
  std::map<std::string, Buffer> contents;
  for (const auto& [name, position] : positions)
    contents[name] = position ? encode_position(identity, *position) : Buffer{};
  const auto write_outdated_files = [&archive, committed_step, callback](const std::map<std::string, Buffer>& files) {
    if (files.empty()) return callback("");
    find_newest_step(archive, [=, &archive](const NewestStepListing& listing) {
      if (!listing.error.empty() || listing.step > committed_step) return callback(listing.error);
      change_files(archive, files, callback);
    });
  };
  archive.read(kArchiveIdentityName, 0, 1, [=, &archive](std::error_code error, const Buffer&) {
    if (error) return callback("cannot update the consumers: " + describe_read_error(kArchiveIdentityName, error));
    select_outdated_files(archive, contents, write_outdated_files);
  });
}

Variables read_consumer_positions(Disk& archive, const RunIdentity& identity, Step max_step) {
  Variables variables;
  for (const std::string& file_name : archive.list_file_names()) {
    absl::string_view name = file_name;
    if (!absl::ConsumePrefix(&name, kPositionFilePrefix)) continue;
    const bool is_tombstone = absl::ConsumeSuffix(&name, kTombstoneFileSuffix);
    if (!is_tombstone && !absl::ConsumeSuffix(&name, kPositionFileSuffix)) continue;
    const Step step =
        decode_position(identity, archive.read_if_present(file_name, 0, kPositionFileBytes).value_or(Buffer{}));
    if (is_tombstone) {
      kRemovedConsumerVariables[std::string(name)].set_value(variables, step.value);
    } else {
      kConsumerVariables[std::string(name)].set_value(variables, std::min(step, max_step));
    }
  }
  return variables;
}

void add_unknown_consumers(const Variables& archived, Variables& variables) {
  for (const auto& entry : archived) {
    const std::string name(absl::StripPrefix(entry.first, kConsumerVariables.prefix));
    if (!is_consumer_removed(variables, name)) variables.insert(entry);
  }
}

void lower_consumer_positions(const Variables& archived, Variables& variables) {
  for (const auto& [name, step] : kConsumerVariables.list_values(archived)) {
    if (is_consumer_removed(variables, name, get_removal_id(archived, name))) continue;
    const auto consumer = kConsumerVariables[name];
    consumer.set_value(variables, std::min(step, consumer.find_value(variables).value_or(step)));
  }
}

}  // namespace nudge
