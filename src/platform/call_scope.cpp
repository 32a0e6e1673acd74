#include "platform/call_scope.h"

#include <absl/cleanup/cleanup.h>

#include <csignal>
#include <exception>
#include <mutex>
#include <new>
#include <thread>
#include <vector>

#include "nudge/anonymous_mapping.h"
#include "platform/crash_reporter.h"
#include "platform/fault_hooks.h"

namespace nudge {
namespace {

constexpr std::size_t kSignalStackBytes = std::size_t{128} << 10U;

thread_local CallSlot* current_slot = nullptr;
void (*call_recorder)(const ApplicationCall*) = nullptr;
std::mutex slot_list_mutex;
std::vector<CallSlot*> slot_list;

class SlotRegistration {
 public:
  SlotRegistration() {
    const stack_t stack{.ss_sp = signal_stack_.get_address(), .ss_flags = 0, .ss_size = kSignalStackBytes};
    const std::lock_guard guard(slot_list_mutex);
    slot_list.push_back(&slot_);
    sigaltstack(&stack, &previous_stack_);
    current_slot = &slot_;
  }
  SlotRegistration(const SlotRegistration&) = delete;
  SlotRegistration& operator=(const SlotRegistration&) = delete;
  ~SlotRegistration() {
    current_slot = nullptr;
    sigaltstack(&previous_stack_, nullptr);
    const std::lock_guard guard(slot_list_mutex);
    std::erase(slot_list, &slot_);
  }

  [[nodiscard]] CallSlot& get_slot() { return slot_; }

 private:
  CallSlot slot_;
  AnonymousMapping signal_stack_{kSignalStackBytes};
  stack_t previous_stack_{};
};

}  // namespace

CallSlot* CallSlot::find_for_this_thread() { return current_slot; }

CallSlot& CallSlot::get_for_this_thread() {
  thread_local SlotRegistration registration;
  return registration.get_slot();
}

const ApplicationCall* CallSlot::pin_only_call() {
  const std::unique_lock guard(slot_list_mutex, std::try_to_lock);
  if (!guard) return nullptr;
  CallSlot* active_slot = nullptr;
  for (CallSlot* slot : slot_list) {
    if (slot->call_ == nullptr) continue;
    if (active_slot != nullptr) return nullptr;
    active_slot = slot;
  }
  if (active_slot == nullptr) return nullptr;
  ++active_slot->pin_count_;
  return active_slot->call_;
}

void CallSlot::inspect_call(const std::function<void(const ApplicationCall&)>& inspect) {
  ++pin_count_;
  const absl::Cleanup unpin = [this] { --pin_count_; };
  if (const ApplicationCall* call = call_) inspect(*call);
}

void CallScope::set_recorder(void (*record_call)(const ApplicationCall*)) { call_recorder = record_call; }

CallScope::CallScope(const ApplicationCall& call)
    : slot_(CallSlot::get_for_this_thread()),
      serial_(slot_.listener_ != nullptr ? slot_.listener_->on_call_begin(call) : 0) {
  slot_.call_count_.store(slot_.get_call_count() + 1, std::memory_order_relaxed);
  slot_.call_.store(&call, std::memory_order_release);
  if (call_recorder != nullptr) call_recorder(&call);
}

CallScope::~CallScope() {
  if (std::uncaught_exceptions() > 0) CrashReporter::report_fault(take_thrown_fault());
  slot_.call_ = nullptr;
  if (call_recorder != nullptr) call_recorder(nullptr);
  if (serial_ != 0) slot_.listener_->on_call_end(serial_);
  while (slot_.pin_count_ > 0) std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

}  // namespace nudge
