// Assigns the data links of a node to its link threads. See journal/link-threads.md.
#pragma once

#include <deque>

#include "transport/link_thread.h"

namespace nudge {

/// Bulk links and urgent links have threads of their own, at both ends. So only the former give way to the workers, and
/// no halo waits for a copy. The methods are called under the node lock.
class LinkThreadPool {
 public:
  /// Without bulk threads, the pool opens no links, and one urgent thread serves all that peers open.
  LinkThreadPool(EventLoop& loop, const ConnectionContext& main_context, std::size_t bulk_thread_count,
                 LinkThread::MessageHandler on_message);

  [[nodiscard]] bool can_open_links() const { return !bulk_.threads.empty(); }
  /// See Network::open_data_links and LinkThread::open_link.
  [[nodiscard]] std::vector<std::unique_ptr<DataLink>> open_links(NodeId peer, const Address& address, Lane lane,
                                                                  bool is_local);
  /// See LinkThread::adopt_link. Never on a worker, whose core and low priority a new thread would inherit.
  void adopt_link(TcpConnection& accepted);

 private:
  struct Group {
    std::deque<LinkThread> threads;
    std::size_t opened_peer_count = 0;
    std::size_t adopted_link_count = 0;
  };

  void start_threads();

  EventLoop& loop_;
  const ConnectionContext& main_context_;
  std::size_t bulk_thread_count_;
  LinkThread::MessageHandler on_message_;
  Group urgent_;
  Group bulk_;  ///< Has threads only if `urgent_` has.
};

}  // namespace nudge
