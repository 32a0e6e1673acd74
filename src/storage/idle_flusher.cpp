#include "storage/idle_flusher.h"

#include <algorithm>

#include "storage/messages.h"

namespace nudge {
namespace {

/// Asks for an IdleNotice after each step of this epoch.
struct IdleSubscription {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kIdleSubscription);
  Step step;  ///< The first one that the sender waits in.
  NUDGE_FIELDS(step)
};

struct IdleNotice {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kIdleNotice);
  Step step;
  NUDGE_FIELDS(step)
};

}  // namespace

IdleFlusher::IdleFlusher(const StorageContext& context, std::function<void(Step)> flush)
    : context_(context), flush_(std::move(flush)) {
  context.messenger.subscribe<IdleSubscription>([this](NodeId writer, const IdleSubscription& subscription) {
    subscribers_.insert(writer);
    if (waiting_step_ >= subscription.step) context_.messenger.send(writer, IdleNotice{waiting_step_});
  });
  context.messenger.subscribe<IdleNotice>([this](NodeId replica, const IdleNotice& notice) {
    replica_steps_[replica] = notice.step;
    flush_if_all_wait();
  });
}

void IdleFlusher::on_view() {
  waiting_step_ = flushed_step_ = {};
  replica_steps_.clear();
  subscribers_.clear();
}

void IdleFlusher::begin_wait(Step step, const ReplicaNodes& replicas) {
  if (step <= waiting_step_) return;
  waiting_step_ = step;
  replicas_ = replicas;
  replica_steps_[context_.messenger.get_self()] = step;
  for (const NodeId writer : subscribers_) context_.messenger.send(writer, IdleNotice{step});
  for (const NodeId replica : replicas) {
    if (replica_steps_.emplace(replica, Step{}).second) context_.messenger.send(replica, IdleSubscription{step});
  }
  flush_if_all_wait();
}

void IdleFlusher::flush_if_all_wait() {
  const auto is_busy = [this](NodeId replica) { return replica_steps_.at(replica) < waiting_step_; };
  if (waiting_step_ <= flushed_step_ || std::ranges::any_of(replicas_, is_busy)) return;
  flushed_step_ = waiting_step_;
  flush_(waiting_step_);
}

}  // namespace nudge
