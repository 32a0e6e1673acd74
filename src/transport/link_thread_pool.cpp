#include "transport/link_thread_pool.h"

#include <algorithm>

#include "platform/directory.h"
#include "platform/process_tuning.h"

namespace nudge {

LinkThreadPool::LinkThreadPool(EventLoop& loop, const ConnectionContext& main_context, std::size_t bulk_thread_count,
                               LinkThread::MessageHandler on_message)
    : loop_(loop),
      main_context_(main_context),
      bulk_thread_count_(bulk_thread_count),
      on_message_(std::move(on_message)) {
  if (bulk_thread_count > 0) start_threads();
}

std::vector<std::unique_ptr<DataLink>> LinkThreadPool::open_links(NodeId peer, const Address& address, Lane lane,
                                                                  bool is_local) {
  const bool is_bulk = lane == Lane::kBulk;
  // For a local peer, the other lanes are not worth the memory of further arenas.
  if (!can_open_links() || (is_local && !is_bulk)) return {};
  Group& group = is_bulk ? bulk_ : urgent_;
  // Each local link has an arena of its own, and only one copy to make, so one is enough.
  std::vector<std::unique_ptr<DataLink>> links(is_bulk && !is_local ? group.threads.size() : 1);
  // The first links are used most, so they are on other threads for the next peer.
  std::size_t thread_index = ++group.opened_peer_count;
  for (auto& link : links)
    link = group.threads[thread_index++ % group.threads.size()].open_link(peer, address, is_local);
  return links;
}

void LinkThreadPool::adopt_link(TcpConnection& accepted) {
  start_threads();
  Group& group = accepted.get_data_link_kind() == DataLinkKind::kBulk && can_open_links() ? bulk_ : urgent_;
  if (!group.threads.empty()) group.threads[group.adopted_link_count++ % group.threads.size()].adopt_link(accepted);
}

void LinkThreadPool::start_threads() {
  const bool is_background = bulk_thread_count_ >= kMinBackgroundLinkThreadCount;
  // At a limit of threads or descriptors, the main links carry the messages.
  capture_error([&] {
    while (urgent_.threads.size() < std::max<std::size_t>((bulk_thread_count_ + 1) / 2, 1))
      urgent_.threads.emplace_back(loop_, main_context_, DataLinkKind::kUrgent, /*is_background=*/false, on_message_);
    while (bulk_.threads.size() < bulk_thread_count_)
      bulk_.threads.emplace_back(loop_, main_context_, DataLinkKind::kBulk, is_background, on_message_);
  });
}

}  // namespace nudge
