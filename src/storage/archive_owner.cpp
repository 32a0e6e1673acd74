#include "storage/archive_owner.h"

#include <algorithm>

namespace nudge {
namespace {

/// In an identity file whose lack of kOriginVariable means a start at step 0.
constexpr const char* kRecordsOriginVariable = "records_origin";

/// Nothing if the file is corrupt. Throws Error if it cannot be read.
std::optional<ArchiveManifest> read_file_if_intact(Disk& archive, const std::string& name, std::string& decode_error) {
  const Buffer file = archive.read_blocking(name, 0, kMaxManifestBytes);
  try {
    return decode_manifest(name, file);
  } catch (const Error& error) {
    decode_error = error.what();
    return std::nullopt;
  }
}

std::optional<ArchiveManifest> find_owner_manifest(Disk& archive) {
  std::optional<ArchiveManifest> identity_file;
  std::string decode_error;
  if (std::ranges::count(archive.list_files(), kArchiveIdentityName, &FileInfo::name) > 0) {
    identity_file = read_file_if_intact(archive, kArchiveIdentityName, decode_error);
    if (identity_file && find_manifest_key(*identity_file)) return identity_file;
  }
  const std::vector<Step> steps = list_archived_steps(archive);
  for (auto step = steps.rbegin(); step != steps.rend(); ++step) {
    if (auto manifest = read_file_if_intact(archive, format_manifest_name(*step), decode_error)) return manifest;
  }
  if (!identity_file && !steps.empty()) throw_error("cannot determine the run of the archive: {}", decode_error);
  return identity_file;
}

}  // namespace

ArchiveManifest create_identity_manifest(const RunIdentity& identity, const Variables& variables) {
  ArchiveManifest manifest{.run_identity = identity, .variables = {{kRecordsOriginVariable, "true"}}};
  if (const auto origin = variables.find(kOriginVariable); origin != variables.end())
    manifest.variables.insert(*origin);
  return manifest;
}

std::optional<RunKey> find_manifest_key(const ArchiveManifest& manifest) {
  if (manifest.commits.empty() && !manifest.variables.contains(kRecordsOriginVariable)) return std::nullopt;
  return create_run_key(manifest.run_identity, manifest.variables);
}

std::string describe_owner_difference(const ArchiveManifest& manifest, const RunKey& key) {
  const std::optional<RunKey> owner = find_manifest_key(manifest);
  return owner ? describe_key_difference(*owner, key)
               : describe_identity_difference(manifest.run_identity, key.identity);
}

std::optional<RunKey> find_archive_key(Disk& archive) {
  const std::optional<ArchiveManifest> manifest = find_owner_manifest(archive);
  return manifest ? find_manifest_key(*manifest) : std::nullopt;
}

std::string describe_owner_difference(Disk& archive, const RunKey& key) {
  const std::optional<ArchiveManifest> manifest = find_owner_manifest(archive);
  return manifest ? describe_owner_difference(*manifest, key) : "";
}

}  // namespace nudge
