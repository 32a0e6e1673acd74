#include "archive/archive_validator.h"

#include <cstdlib>

#include "archive/archive_owner.h"
#include "consensus/stored_settings.h"

namespace nudge {
namespace {

std::string format_archive_option(const Variables& variables) {
  return "--archive " + kSettingVariables[kArchiveSetting].get_value(variables);
}

bool has_seen_archive(const Variables& variables) {
  return kSeenArchiveVariable.find_value(variables) == format_archive_option(variables);
}

}  // namespace

std::string describe_unconfirmed_archive() {
  return fmt::format(
      "the --archive directory lacks files that this run has stored in its archive, so it may be an empty mount point "
      "or a stale copy. It receives new steps, but the nodes keep their copies. Mount the right directory, or delete "
      "{} in this one to confirm it",
      kUnconfirmedArchiveName);
}

void ArchiveValidator::claim_directory(Step released_step, const std::function<void()>& callback) {
  const auto validate = [=, this] { validate_directory(released_step, callback); };
  const auto probe_and_validate = [=, this] { mounts_.probe_mounts(false, [=](const ArchiveResult&) { validate(); }); };
  mounts_.probe_mounts(false, [=, this](const ArchiveResult& probe) {
    if (is_majority(probe.readers)) return validate();
    const Step known_step = std::max(released_step, state_.kept_steps.find_successor({}));
    test_file_exists(kArchiveIdentityName, [=, this](bool has_identity) {
      test_file_exists(format_manifest_name(known_step), [=, this](bool has_known_step) {
        // A manifest alone proves nothing: a write that raced with an unmount may have left it in the mount point.
        if (has_identity && has_known_step) return validate();
        const bool has_lost_identity = probe.has_lost_identity || has_seen_archive(context_.control.get_variables());
        if (has_identity || has_lost_identity || !probe.readers.empty()) return report_unmounted(probe);
        check_manifest_owner([=, this] { create_identity(released_step, probe_and_validate); });
      });
    });
  });
}

void ArchiveValidator::create_identity(Step released_step, const std::function<void()>& callback) {
  const auto check_visibility = [=, this] {
    mounts_.probe_mounts(true, [=, this, creator = mounts_.get_delegate()](const ArchiveResult& probe) {
      if (is_majority(probe.readers)) return callback();
      mounts_.select_delegate([creator](NodeId id) { return id == creator; });
      mounts_.get_disk().remove(kArchiveIdentityName, [](std::error_code) {});
      report_unmounted(probe);
    });
  };
  if (!state_.is_claimed) return write_identity({}, check_visibility);
  // The file keeps its own copy of the step, because a later move of this directory raises the one in the log.
  Variables variables;
  kReplacementVariable.set_value(variables);
  kFormerArchiveStepVariable.set_value(variables,
                                       kFormerArchiveStepVariable.get_value(context_.control.get_variables()));
  write_mark(released_step, [=, this] { write_identity(variables, check_visibility); });
}

void ArchiveValidator::report_unmounted(const ArchiveResult& probe) {
  on_error_({mounts_.describe_errors(probe.errors) + ". Check that its file system is mounted on all nodes"});
}

void ArchiveValidator::validate_directory(Step released_step, const std::function<void()>& callback) {
  const auto on_identity = [=, this](std::error_code error, const Buffer& file) {
    if (error) return on_error_({fmt::format("cannot read {}: {}", kArchiveIdentityName, error.message())});
    const std::optional<ArchiveManifest> owner = decode_manifest_if_intact(file);
    const bool is_replacement = !owner || kReplacementVariable.is_set(owner->variables);
    if (owner) state_.former_archive_step = kFormerArchiveStepVariable.get_value(owner->variables);
    const auto on_valid = [=, this] { update_mark(released_step, is_replacement, callback); };
    if (owner && find_manifest_key(*owner)) return check_owner(*owner, on_valid);
    if (!owner) context_.log(LogLevel::kWarning, "the archive file {} is corrupt", kArchiveIdentityName);
    check_manifest_owner(
        [=, this] { owner ? write_identity(owner->variables, on_valid) : restore_identity(on_valid); });
  };
  mounts_.get_disk().read(kArchiveIdentityName, 0, kMaxManifestBytes, on_identity);
}

void ArchiveValidator::restore_identity(const std::function<void()>& callback) {
  test_file_exists(kUnconfirmedArchiveName, [=, this](bool has_mark) {
    Variables variables;
    kFormerArchiveStepVariable.set_value(variables, state_.former_archive_step);
    if (has_mark) kReplacementVariable.set_value(variables);
    write_identity(variables, callback);
  });
}

void ArchiveValidator::check_owner(const ArchiveManifest& owner, const std::function<void()>& callback) {
  const std::string difference = mounts_.describe_run_difference(owner);
  difference.empty() ? callback() : on_error_({describe_foreign_archive(difference), ArchiveError::Kind::kForeignRun});
}

void ArchiveValidator::check_manifest_owner(const std::function<void()>& callback) {
  mounts_.read_owner_manifest([=, this](std::error_code error, const Buffer& file) {
    if (error) return on_error_({"cannot read the newest manifest: " + error.message()});
    const std::optional<ArchiveManifest> owner = decode_manifest_if_intact(file);
    owner ? check_owner(*owner, callback) : callback();
  });
}

void ArchiveValidator::update_mark(Step released_step, bool is_replacement, const std::function<void()>& callback) {
  state_.is_claimed = true;
  const Variables& variables = context_.control.get_variables();
  const std::string option = format_archive_option(variables);
  if (!has_seen_archive(variables))
    context_.control.submit_variable(kSeenArchiveVariable.create_command(option, context_.view->get_epoch()));
  test_file_exists(kUnconfirmedArchiveName, [=, this](bool has_mark) {
    is_unconfirmed_ = has_mark;
    if (released_step == Step{}) return callback();
    test_file_exists(format_manifest_name(released_step), [=, this](bool has_released_step) {
      if (has_released_step) state_.marked_step = {};
      if (has_released_step && (is_replacement || !has_mark)) return callback();
      read_mark_id([=, this](const std::string& id) {
        if (has_released_step) return remove_mark_if_restored({std::strtoull(id.c_str(), nullptr, 10)}, callback);
        const bool was_marked = state_.marked_step == released_step && !id.empty() && id == state_.mark_id;
        was_marked ? callback() : write_mark(released_step, callback);
      });
    });
  });
}

void ArchiveValidator::remove_mark_if_restored(Step marked_step, const std::function<void()>& callback) {
  test_file_exists(format_manifest_name(marked_step), [=, this](bool has_marked_step) {
    is_unconfirmed_ = !has_marked_step && marked_step != Step{};
    if (!is_unconfirmed_) mounts_.get_disk().remove(kUnconfirmedArchiveName, [](std::error_code) {});
    callback();
  });
}

void ArchiveValidator::read_mark_id(const std::function<void(const std::string&)>& callback) {
  constexpr std::uint64_t kMaxIdBytes = 128;
  mounts_.get_disk().read(kMarkIdName, 0, kMaxIdBytes, [=, this](std::error_code error, const Buffer& file) {
    if (error && error != std::errc::no_such_file_or_directory)
      return on_error_({fmt::format("cannot read {}: {}", kMarkIdName, error.message())});
    callback(std::string(reinterpret_cast<const char*>(file.get_bytes().data()), file.size()));
  });
}

void ArchiveValidator::write_mark(Step released_step, const std::function<void()>& callback) {
  const auto write_text = [this](const char* name, const std::string& text, const std::function<void()>& on_written) {
    write_file(name, {Buffer::copy_from(std::as_bytes(std::span(text)))}, on_written);
  };
  const std::string id = fmt::format("{} {:x}-{}\n", released_step, context_.messenger.get_self(),
                                     context_.platform.clock.get_time().time_since_epoch().count());
  // The id without the mark is a confirmation, so the mark comes first.
  write_text(kUnconfirmedArchiveName, describe_unconfirmed_archive() + "\n", [=, this] {
    is_unconfirmed_ = true;
    write_text(kMarkIdName, id, [=, this] {
      state_.marked_step = released_step;
      state_.mark_id = id;
      callback();
    });
  });
}

void ArchiveValidator::write_identity(const Variables& variables, const std::function<void()>& callback) {
  ArchiveManifest manifest =
      create_identity_manifest(context_.control.get_run_identity(), context_.control.get_variables());
  manifest.variables.insert(variables.begin(), variables.end());
  write_file(kArchiveIdentityName, encode_manifest(manifest), callback);
}

void ArchiveValidator::write_file(const std::string& name, const BufferChain& data,
                                  const std::function<void()>& callback) {
  mounts_.get_disk().replace(name, data, [=, this](std::error_code error) {
    error ? on_error_({fmt::format("cannot write {}: {}", name, error.message())}) : callback();
  });
}

void ArchiveValidator::test_file_exists(const std::string& name, const std::function<void(bool)>& callback) {
  mounts_.get_disk().read(name, 0, 0, [=, this](std::error_code error, const Buffer&) {
    if (!error || error == std::errc::no_such_file_or_directory) return callback(!error);
    on_error_({fmt::format("cannot read {}: {}", name, error.message())});
  });
}

bool ArchiveValidator::is_majority(const std::vector<NodeId>& nodes) const {
  return 2 * nodes.size() > context_.view->get_members().size();
}

}  // namespace nudge
