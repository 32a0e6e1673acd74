#include "archive/archive_owner.h"

#include <algorithm>

#include "base/history_gap.h"

namespace nudge {
namespace {

/// In an identity file whose lack of kOriginVariable means a start at step 0.
constexpr Variable<VariableFlag> kRecordsOriginVariable{"records_origin"};

std::optional<ArchiveManifest> find_owner_unless_empty(Disk& archive) {
  std::optional<ArchiveManifest> owner = find_owner_manifest(archive);
  if (owner) return owner;
  const std::vector<Step> steps = list_archived_steps(archive);
  // This throws the Error that names the corrupt file, unless the first step has just been published.
  return steps.empty() ? std::nullopt : std::optional(read_manifest(archive, steps.back()));
}

}  // namespace

std::optional<ArchiveManifest> find_owner_manifest(Disk& archive) {
  const auto read_file = [&](const std::string& name) {
    return decode_manifest_if_intact(archive.read_blocking(name, 0, kMaxManifestBytes));
  };
  std::optional<ArchiveManifest> identity_file;
  if (std::ranges::count(archive.list_file_names(), kArchiveIdentityName) > 0) {
    identity_file = read_file(kArchiveIdentityName);
    if (identity_file && find_manifest_key(*identity_file)) return identity_file;
  }
  const std::vector<Step> steps = list_archived_steps(archive);
  for (auto step = steps.rbegin(); step != steps.rend(); ++step) {
    if (auto manifest = read_file(format_manifest_name(*step))) return manifest;
  }
  return identity_file;
}

std::string describe_digest_difference(const CommitRecord& archived, const CommitRecord& commit) {
  if (is_history_gap(archived) || is_history_gap(commit)) return "";
  if (archived.step != commit.step || archived.digest == commit.digest) return "";
  return fmt::format("its step {} has the digest {}, but this run has committed {}", commit.step,
                     format_hex(archived.digest), format_hex(commit.digest));
}

std::string describe_replacement_conflict(const Buffer& file, const ArchiveManifest& replacement) {
  const std::optional<ArchiveManifest> existing = decode_manifest_if_intact(file);
  if (!existing || existing->commits.empty()) return "";
  const std::string difference =
      describe_owner_difference(*existing, create_run_key(replacement.run_identity, replacement.variables));
  return difference.empty() ? describe_digest_difference(existing->commits.back(), replacement.commits.back())
                            : difference;
}

std::string describe_foreign_archive(const std::string& difference) {
  return "the --archive directory belongs to another run: " + difference;
}

ArchiveManifest create_identity_manifest(const RunIdentity& identity, const Variables& variables) {
  ArchiveManifest manifest{.run_identity = identity};
  kRecordsOriginVariable.set_value(manifest.variables);
  for (const auto& [name, value] : variables) {
    if (name == kOriginVariable.key || name == kCampaignVariable.key || kInputFileVariables.contains_key(name))
      manifest.variables[name] = value;
  }
  return manifest;
}

std::optional<RunKey> find_manifest_key(const ArchiveManifest& manifest) {
  if (manifest.commits.empty() && !kRecordsOriginVariable.is_set(manifest.variables)) return std::nullopt;
  return create_run_key(manifest.run_identity, manifest.variables);
}

std::string describe_owner_difference(const ArchiveManifest& manifest, const RunKey& key) {
  const std::optional<RunKey> owner = find_manifest_key(manifest);
  return owner ? describe_key_difference(*owner, key)
               : describe_identity_difference(manifest.run_identity, key.identity);
}

std::optional<RunKey> find_archive_key(Disk& archive) {
  const std::optional<ArchiveManifest> manifest = find_owner_unless_empty(archive);
  return manifest ? find_manifest_key(*manifest) : std::nullopt;
}

std::string describe_owner_difference(Disk& archive, const RunKey& key) {
  const std::optional<ArchiveManifest> manifest = find_owner_unless_empty(archive);
  return manifest ? describe_owner_difference(*manifest, key) : "";
}

}  // namespace nudge
