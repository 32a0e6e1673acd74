#include "repair/final_disk_check.h"

#include "consensus/resume_point.h"

namespace nudge {
namespace {

constexpr Variable<std::string> kFinalDiskCheckVariable{"storage/final_disk_check"};

}  // namespace

FinalDiskCheck::FinalDiskCheck(StorageContext& context, const ReplicaStore& store, Auditor& auditor)
    : context_(context), auditor_(auditor), wave_(context.messenger, context.tree, [&store](Step, auto callback) {
        store.update_disk_problem([&store, callback] { callback(ProbeResult{!store.get_disk_problem().empty()}); });
      }) {}

void FinalDiskCheck::on_view() {
  is_started_ = false;
  on_commit();
}

void FinalDiskCheck::on_commit() {
  if (!context_.is_root() || context_.committed_step < context_.control.get_settings().final_step) return;
  if (is_complete() || std::exchange(is_started_, true)) return;
  wave_.send_request(context_.committed_step, [this](const ProbeResult& result) {
    result.has_problem ? auditor_.request_repair([this] { log_completion(); }) : log_completion();
  });
}

bool FinalDiskCheck::is_complete() const {
  return kFinalDiskCheckVariable.find_value(context_.control.get_variables()) == format_invocation_id();
}

std::string FinalDiskCheck::format_invocation_id() const {
  const ResumePoint point = find_resume_point(context_.control.get_variables()).value_or(ResumePoint{});
  return fmt::format("{} {}", point.generation, context_.committed_step);
}

void FinalDiskCheck::log_completion() {
  context_.control.submit_variable(
      kFinalDiskCheckVariable.create_command(format_invocation_id(), context_.view->get_epoch()));
}

}  // namespace nudge
