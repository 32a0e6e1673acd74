// The messages that have arrived for an activation, and that none of its stages has taken yet.
#pragma once

#include <iterator>
#include <vector>

#include "graph/patch_execution.h"

namespace nudge {

/// Only counts the messages, so a delivery does not load the destination's task graph. The next visit matches them.
class Mailbox {
 public:
  void add_message(PatchMessage&& message) {
    awaited_count_ += wait_.may_include(message) ? 1 : 0;
    if (messages_.capacity() == 0) messages_.reserve(kInitialCapacity);
    messages_.push_back(std::move(message));
  }
  /// Starts loading what add_message writes outside this object.
  void prefetch_next_element() const {
    if (messages_.size() < messages_.capacity())
      prefetch_bytes(as_bytes(std::span(messages_.data() + messages_.size(), 1)));
  }
  /// Exchanges the messages for the empty `messages`, and ends the wait.
  void take_messages(std::vector<PatchMessage>& messages) {
    taken_count_ = static_cast<std::uint32_t>(messages_.size());
    messages_.swap(messages);
    wait_ = {};
  }
  /// Takes back `early_messages`, which belong to later stages, and leaves that empty.
  void begin_wait(const MessageWait& wait, std::vector<PatchMessage>& early_messages) {
    wait_ = wait;
    awaited_count_ = taken_count_ = 0;
    messages_.swap(early_messages);
    for (PatchMessage& message : early_messages) add_message(std::move(message));
    early_messages.clear();
  }

  [[nodiscard]] const std::vector<PatchMessage>& get_messages() const { return messages_; }
  [[nodiscard]] bool may_await(const PatchMessage& message) const { return wait_.may_include(message); }
  /// True if the messages may make a task ready.
  [[nodiscard]] bool is_wait_over() const { return awaited_count_ >= wait_.message_count; }
  [[nodiscard]] std::size_t count_early_messages() const { return messages_.size() - awaited_count_; }
  /// Includes those that the running visit has taken.
  [[nodiscard]] std::size_t count_messages() const { return messages_.size() + taken_count_; }

 private:
  /// A vector that grows frees memory of another worker's arena. That waits, under the activation's lock, while the
  /// other worker has a page fault inside malloc.
  static constexpr std::size_t kInitialCapacity = 16;

  std::vector<PatchMessage> messages_;
  MessageWait wait_;
  std::uint32_t awaited_count_ = 0;
  std::uint32_t taken_count_ = 0;
};

}  // namespace nudge
