#include "archive/archive_format.h"

#include <algorithm>
#include <charconv>

#include "base/history_gap.h"
#include "consensus/run_key.h"
#include "consensus/stored_settings.h"

#include "archive/archive_outcome.h"
#include "archive/prune_files.h"
#include "consensus/marked_steps.h"

namespace nudge {
namespace {

constexpr std::uint32_t kManifestMagic = 0x4e414d4e;  // "NMAN"
constexpr std::uint32_t kManifestVersion = 2;
constexpr std::array kArchivedVariablePrefixes{
    kSettingVariables.prefix,   kPruneVariables.prefix,     kRetentionVariable.key,         kOriginVariable.key,
    kInputFileVariables.prefix, "storage/commit_intervals", kFormerArchiveStepVariable.key, kCampaignVariable.key,
    kEndRunVariable.key,        "application/initial_data", "recomputation/request"};
/// Higher than that of any copy on a node, which is faster to read.
constexpr std::uint8_t kArchiveCopyIndex = 255;

/// Nothing if the manifest is corrupt or missing. Throws Error if the read fails, or if that of `last_step` is missing
/// too, which indicates an outage and no damage.
std::optional<ArchiveManifest> read_manifest_unless_damaged(Disk& archive, Step step, Step last_step) {
  if (step == last_step) return read_manifest(archive, step);
  if (std::optional<ArchiveManifest> manifest = read_manifest_if_intact(archive, step)) return manifest;
  static_cast<void>(archive.read_blocking(format_manifest_name(last_step), 0, 1));
  // This attempt follows a successful read, so an outage that has just ended does not count as damage.
  return read_manifest_if_intact(archive, step);
}

}  // namespace

std::string format_step_directory_name(Step step) { return fmt::format("{}{:010}", kManifestPrefix, step); }

std::optional<Step> parse_step_directory_name(const std::string& name) {
  if (!name.starts_with(kManifestPrefix)) return std::nullopt;
  Step step;
  std::from_chars(name.data() + kManifestPrefix.size(), name.data() + name.size(), step.value);
  return name == format_step_directory_name(step) ? std::optional(step) : std::nullopt;
}

std::string format_manifest_name(Step step) { return format_step_directory_name(step) + ".manifest"; }

std::string format_part_name(Step step, const SegmentId& segment) {
  return format_step_directory_name(step) + "/" + format_segment_name(segment);
}

BufferChain encode_manifest(const ArchiveManifest& manifest) {
  // The file shares the values of the reductions: a copy of them could block the event loop until an eviction.
  const BufferChain body = encode(manifest.run_identity, manifest.parts, manifest.commits, manifest.variables);
  BufferChain file = encode(kManifestMagic, kManifestVersion, hash_chain(body), std::uint64_t{get_size_bytes(body)});
  file.insert(file.end(), body.begin(), body.end());
  return file;
}

ArchiveManifest decode_manifest(const std::string& file_name, const Buffer& file) {
  try {
    const BufferChain chain{file};
    Decoder decoder(chain);
    std::uint32_t magic = 0;
    std::uint32_t version = 0;
    decoder(magic, version);
    if (magic != kManifestMagic) throw_error("it is not a manifest");
    if (version == 0 || version > kManifestVersion) {
      throw_error("it has format version {}, and this build reads versions 1 to {}", version, kManifestVersion);
    }
    Hash128 checksum;
    Buffer body;
    decoder(checksum, body);
    if (hash_bytes(body.get_bytes()) != checksum) throw_error("its checksum is wrong");
    const BufferChain body_chain{body};
    Decoder body_decoder(body_chain);
    ArchiveManifest manifest;
    body_decoder(manifest.run_identity, manifest.parts, manifest.commits);
    if (version >= 2) body_decoder(manifest.variables);
    body_decoder.require_end();
    return manifest;
  } catch (const Error& error) {
    throw_error("the archive file {} is unreadable: {}", file_name, error.what());
  }
}

std::optional<ArchiveManifest> decode_manifest_if_intact(const Buffer& file) {
  try {
    return decode_manifest("", file);
  } catch (const Error&) {
    return std::nullopt;
  }
}

Variables select_archived_variables(const Variables& variables, const StepSet& kept_steps, Step final_step) {
  Variables selected;
  kArchiveVariable.set_value(selected, create_inherited_state(variables, kept_steps));
  kFinalStepVariable.set_value(selected, final_step);
  StepSet marked_steps = parse_marked_steps(variables);
  marked_steps.erase_after(kept_steps.get_last_step());
  add_marked_steps(marked_steps.list_steps(), selected);
  std::ranges::copy_if(variables, std::inserter(selected, selected.end()), [](const auto& entry) {
    return std::ranges::any_of(kArchivedVariablePrefixes,
                               [&](const char* prefix) { return entry.first.starts_with(prefix); });
  });
  return selected;
}

std::vector<CommitRecord> select_repeated_commits(const ArchiveManifest& previous, const StepSet& kept_steps) {
  std::vector<CommitRecord> commits;
  std::ranges::copy_if(previous.commits, std::back_inserter(commits), [&](const CommitRecord& commit) {
    const Step last_step = previous.commits.back().step;
    return commit.step > kept_steps.find_floor(last_step - 1) || commit.step + kMaxReductionLag > last_step;
  });
  return commits;
}

void trim_commit(CommitRecord& commit, Step previous_step) {
  if (previous_step <= commit.previous_step || previous_step >= commit.step) return;
  commit.previous_step = previous_step;
  std::erase_if(commit.reductions, [&](const ReductionResult& result) { return result.key.step <= previous_step; });
}

std::vector<SegmentFile> select_parts(const ArchiveManifest& manifest, const PatchRange& range) {
  std::vector<SegmentFile> files;
  for (const ArchivePart& part : manifest.parts) {
    if (part.patches.first <= range.last && range.first <= part.patches.last) {
      files.push_back({part.file_name, part.segment, kArchiveCopyIndex, part.batches});
    }
  }
  return files;
}

ArchiveManifest read_manifest(Disk& archive, Step step) {
  const std::string name = format_manifest_name(step);
  return decode_manifest(name, archive.read_blocking(name, 0, kMaxManifestBytes));
}

std::optional<ArchiveManifest> read_manifest_if_intact(Disk& archive, Step step) {
  return decode_manifest_if_intact(
      archive.read_if_present(format_manifest_name(step), 0, kMaxManifestBytes).value_or(Buffer{}));
}

std::optional<Step> parse_manifest_name(const std::string& name) {
  const std::optional<Step> step = parse_step_directory_name(name.substr(0, name.find('.')));
  return step && name == format_manifest_name(*step) ? step : std::nullopt;
}

std::vector<Step> list_archived_steps(Disk& archive) {
  std::vector<Step> steps;
  for (const std::string& name : archive.list_file_names()) {
    if (const std::optional<Step> step = parse_manifest_name(name)) steps.push_back(*step);
  }
  std::ranges::sort(steps);
  return steps;
}

std::optional<ArchivedRun> find_archived_run(Disk& archive) {
  const std::vector<Step> steps = list_archived_steps(archive);
  if (steps.empty()) return std::nullopt;
  const Step last_step = steps.back();
  ArchivedRun run{read_manifest(archive, last_step).run_identity, last_step, read_archived_variables(archive, steps)};
  RetentionState retention = parse_retention_state(run.variables);
  retention.horizon = retention.archived = last_step;
  retention.pinned.clear();
  retention.end_steps.clear();
  retention.unreleased_steps.clear();
  kRetentionVariable.set_value(run.variables, retention);
  run.read_commits = [&archive, steps](Step first_step) {
    std::vector<CommitRecord> commits = read_archived_commits(archive, steps, first_step);
    // The steps after the base step may await the reductions of the last commits.
    if (is_history_gap(commits.front()) && commits.front().step + kMaxReductionLag > steps.back()) {
      throw_error("cannot resume from step {}, which needs the reductions of the {} steps before it: {}", steps.back(),
                  kMaxReductionLag, describe_history_gap(commits.front()));
    }
    return commits;
  };
  return run;
}

std::vector<CommitRecord> split_at_archived_steps(Disk& archive, const std::vector<Step>& steps,
                                                  std::vector<CommitRecord> commits) {
  std::vector<CommitRecord> split_commits;
  for (CommitRecord& commit : commits) {
    for (auto step = std::ranges::upper_bound(steps, commit.previous_step);
         step != steps.end() && *step < commit.step && !is_history_gap(commit); ++step) {
      const std::optional<ArchiveManifest> manifest = read_manifest_unless_damaged(archive, *step, steps.back());
      if (!manifest || manifest->commits.empty() || manifest->commits.back().step != *step) continue;
      CommitRecord& prefix = split_commits.emplace_back(manifest->commits.back());
      prefix.previous_step = commit.previous_step;
      prefix.reductions = commit.reductions;
      std::erase_if(prefix.reductions, [&](const ReductionResult& result) { return result.key.step > *step; });
      trim_commit(commit, *step);
    }
    split_commits.push_back(std::move(commit));
  }
  return split_commits;
}

std::vector<CommitRecord> read_archived_commits(Disk& archive, const std::vector<Step>& steps, Step first_step) {
  first_step = std::max(first_step, Step{1});
  for (auto step = std::ranges::lower_bound(steps, first_step); step != steps.end(); ++step) {
    std::optional<ArchiveManifest> manifest = read_manifest_unless_damaged(archive, *step, steps.back());
    if (!manifest) continue;
    std::vector<CommitRecord>& commits = manifest->commits;
    const auto is_earlier = [&](const CommitRecord& commit) { return commit.step < first_step; };
    std::erase_if(commits, is_earlier);
    if (commits.empty()) continue;
    commits = split_at_archived_steps(archive, steps, std::move(commits));
    std::erase_if(commits, is_earlier);
    if (const Step gap_end = commits.front().previous_step; gap_end >= first_step) {
      commits.insert(commits.begin(), create_history_gap(first_step - 1, gap_end));
    }
    return std::move(commits);
  }
  throw_error("the archive has no manifest with the commit of step {}", first_step);
}

Variables read_archived_variables(Disk& archive, const std::vector<Step>& steps) {
  Variables variables;
  StepSet kept_steps;
  for (auto step = steps.rbegin(); step != steps.rend(); ++step) {
    // The manifest was listed, so even its absence is an outage. An older one may have other settings.
    const Buffer file = archive.read_blocking(format_manifest_name(*step), 0, kMaxManifestBytes);
    if (std::optional<ArchiveManifest> manifest = decode_manifest_if_intact(file)) {
      variables = std::move(manifest->variables);
      break;
    }
  }
  // The nodes have deleted some pruned steps before the archive had them.
  const RetentionState node_retention = parse_retention_state(variables);
  for (const Step step : parse_archive_state(variables).kept_steps.list_steps()) {
    if (!node_retention.is_pruned(step) || std::ranges::binary_search(steps, step)) kept_steps.append_step(step);
  }
  limit_inherited_rules(archive, variables);
  add_prune_variables(archive, variables);
  for (const Step step : steps) kept_steps.append_step(step);
  kArchiveVariable.set_value(variables, create_inherited_state(variables, kept_steps));
  return variables;
}

RunIdentity read_archive_identity(Disk& archive, Step step) {
  if (std::optional<ArchiveManifest> manifest = read_manifest_if_intact(archive, step)) return manifest->run_identity;
  return decode_manifest(kArchiveIdentityName, archive.read_blocking(kArchiveIdentityName, 0, kMaxManifestBytes))
      .run_identity;
}

}  // namespace nudge
