#include "membership/directory_guard.h"

#include <algorithm>

#include "consensus/directory_key.h"
#include "consensus/history_segment.h"

namespace nudge {
namespace {

void check_stored_identity(const RunIdentity& stored, const RunIdentity& identity) {
  if (stored == identity) return;
  throw_error("the data directory holds a different run: {}. {}", describe_identity_difference(stored, identity),
              kContinuationAdvice);
}

std::string describe_foreign_directory(const std::string& difference) {
  return fmt::format(
      "the data directory holds segments or commits of a different run: {}. They are unchanged. To join the cluster, "
      "use an empty directory",
      difference);
}

}  // namespace

DirectoryGuard::DirectoryGuard(const Platform& platform, const RunIdentity& identity, const StoredLog& stored)
    : platform_(platform), identity_(identity), stored_hashes_(list_key_hashes(platform.disk)) {
  Disk& disk = platform.disk;
  if (stored.state) {
    check_stored_identity(stored.state->identity, identity);
    const RunKey key = create_run_key(identity, stored.state->variables);
    const std::string difference = describe_foreign_data(disk, key);
    if (!difference.empty()) throw Error(describe_foreign_directory(difference));
    key_hash_ = hash_run_key(key);
    return;
  }
  if (stored.is_intact && !has_segment_files(disk)) {
    imported_base_steps_ = list_history_segments(disk);
    return;
  }
  has_unverified_data_ = has_run_data(disk);
  if (!has_unverified_data_) return;
  for (const RunKeyHash hash : stored_hashes_) {
    if (const std::optional<RunKey> key = read_key_file(disk, hash)) check_stored_identity(key->identity, identity);
    key_hash_ = hash;
  }
  // With an intact log, a power loss has interrupted the first writes of the key and the state.
  if (key_hash_ != RunKeyHash{} || stored.is_intact) return;
  throw_error(
      "the data directory holds segments or commits of an unknown run: it has no readable control.log and no run-*.key "
      "file. It is unchanged. Restore one of these files, or use an empty directory");
}

bool DirectoryGuard::discard_imported_commits() {
  if (imported_base_steps_.empty()) return false;
  const std::string name = format_history_file_name(imported_base_steps_.back());
  platform_.disk.remove(name, [this, name](std::error_code error) {
    if (error)
      return platform_.process.exit(ExitCode::kFailed, fmt::format("can't delete {}: {}", name, error.message()));
    imported_base_steps_.pop_back();
    if (!discard_imported_commits()) platform_.process.restart();
  });
  return true;
}

bool DirectoryGuard::bind_to_run(const ReplicatedState& state) {
  if (!imported_base_steps_.empty()) return false;
  if (key_ && run_id_ == state.run_id) return true;
  try {
    RunKey key = create_run_key(identity_, state.variables);
    const RunKeyHash hash = hash_run_key(key);
    // Another founding has superseded one without an epoch, whose commits this incarnation may hold.
    if (key_ && *key_ != key) {
      platform_.process.restart();
      return false;
    }
    if (has_unverified_data_ && std::ranges::count(stored_hashes_, hash) != std::ssize(stored_hashes_)) {
      throw Error(describe_foreign_directory(describe_foreign_data(platform_.disk, key)));
    }
    key_ = std::move(key);
    key_hash_ = hash;
  } catch (const Error& error) {
    platform_.process.exit(ExitCode::kFailed, error.what());
    return false;
  }
  run_id_ = state.run_id;
  has_unverified_data_ = false;
  save_key();
  return true;
}

void DirectoryGuard::save_key() {
  if (!key_ || pending_operation_count_ > 0) return;
  for (const RunKeyHash hash : stored_hashes_) {
    if (hash == key_hash_) continue;
    ++pending_operation_count_;
    platform_.disk.remove(format_key_file_name(hash), [this, hash](std::error_code error) {
      --pending_operation_count_;
      if (!error) std::erase(stored_hashes_, hash);
    });
  }
  if (std::ranges::count(stored_hashes_, key_hash_) > 0) return;
  ++pending_operation_count_;
  write_key_file(platform_.disk, *key_, [this](std::error_code error) {
    --pending_operation_count_;
    if (!error) stored_hashes_.push_back(key_hash_);
  });
}

}  // namespace nudge
