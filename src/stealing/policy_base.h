// What the policies that move patches share: the view, message deferral and accounting.
#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "stealing/policy.h"

namespace nudge {

class PolicyBase : public StealingPolicy {
 public:
  explicit PolicyBase(const PolicyContext& context) : context_(context) {}

  void on_view_ready(const ViewPointer& view) final;
  void on_view_end() final;
  void on_step_finished(Step step) final;
  void on_patches_arrived(NodeId victim, std::uint64_t ticket, std::size_t patch_count) final;

 protected:
  /// Adds its lifetime, without the time in migrate_patches, to NodeCounters::steal_cpu_time. Scopes do not nest.
  class CpuTimeScope {
   public:
    explicit CpuTimeScope(PolicyBase& policy) : policy_(policy) { policy_.scope_start_time_ = policy_.get_time(); }
    CpuTimeScope(const CpuTimeScope&) = delete;
    CpuTimeScope& operator=(const CpuTimeScope&) = delete;
    ~CpuTimeScope() { policy_.context_.counters.steal_cpu_time += policy_.get_time() - policy_.scope_start_time_; }

   private:
    PolicyBase& policy_;
  };

  /// Resets the policy's state for get_view().
  virtual void begin_view() {}
  /// Cancels the policy's timers.
  virtual void end_view() {}
  virtual void handle_finished_step(Step /*step*/) {}
  virtual void handle_arrival(NodeId /*victim*/, std::uint64_t /*ticket*/, std::size_t /*patch_count*/) {}

  /// `handler(NodeId source, const Message&)` runs only between begin_view and end_view of the message's epoch.
  template <typename Message, typename Handler>
  void subscribe(Handler handler) {
    context_.messenger.subscribe<Message>([this, handler](NodeId source, Message message) {
      if (!view_) {
        deferred_.emplace_back(context_.messenger.get_epoch(), [=] { handler(source, message); });
        return;
      }
      const CpuTimeScope scope(*this);
      count_message(source);
      handler(source, message);
    });
  }
  template <typename Message>
  void send(NodeId destination, const Message& message) {
    count_message(destination);
    context_.messenger.send(destination, message);
  }
  /// Under `simulate`, where the clock stands still during a callback, charges the CPU time of surveying patches.
  void charge_patch_visits(std::size_t patch_count);
  /// Records each patch's price for NodeCounters::unprofitable_migrations, and sends the patches.
  void migrate_patches(const std::vector<LocalPatch>& patches, NodeId thief, std::uint64_t ticket);

  [[nodiscard]] const PolicyContext& get_context() const { return context_; }
  [[nodiscard]] PatchHost& get_host() const { return context_.host; }
  [[nodiscard]] TimePoint get_time() const { return context_.platform.clock.get_time(); }
  [[nodiscard]] LinkEstimate get_link() const { return context_.platform.network.get_link_estimate(); }
  [[nodiscard]] NodeId get_self() const { return context_.messenger.get_self(); }
  [[nodiscard]] const View& get_view() const { return *view_; }
  [[nodiscard]] Rank get_rank() const { return rank_; }
  [[nodiscard]] const Member& get_member() const { return view_->get_members()[rank_]; }

 private:
  void count_message(NodeId peer);
  void update_unprofitable_count();

  PolicyContext context_;
  ViewPointer view_;  ///< Null between views.
  Rank rank_ = 0;
  TimePoint scope_start_time_;
  std::vector<std::pair<Epoch, std::function<void()>>> deferred_;
  std::uint64_t arrived_patch_count_ = 0;
};

}  // namespace nudge
