// A request that travels down the tree, and whose results are merged on the way up.
#pragma once

#include <functional>
#include <utility>

#include "storage/context.h"
#include "storage/messages.h"

namespace nudge {

/// One wave runs at a time. A new epoch ends it without a result. `Result` has merge_result(Result), and the message
/// index after `kIndex` is used too.
template <typename Request, typename Result, StorageMessage kIndex>
class TreeWave {
 public:
  using ResultCallback = std::function<void(Result)>;
  /// Runs on every member, and calls back once.
  using Handler = std::function<void(const Request&, ResultCallback)>;

  TreeWave(StorageContext& context, Handler handler) : context_(context), handler_(std::move(handler)) {
    context.messenger.subscribe<RequestMessage>(
        [this](NodeId, const RequestMessage& message) { run_request(message); });
    context.messenger.subscribe<ResultMessage>(
        [this](NodeId, ResultMessage message) { add_result(std::move(message.result)); });
  }

  /// On the root.
  void start_wave(Request request, ResultCallback on_result) {
    on_result_ = std::move(on_result);
    context_.messenger.send(context_.messenger.get_self(), RequestMessage{std::move(request)});
  }

 private:
  struct RequestMessage {
    static constexpr MessageTraits kTraits = create_traits(kIndex);
    Request request;
    NUDGE_FIELDS(request)
  };
  struct ResultMessage {
    static constexpr MessageTraits kTraits = create_traits(StorageMessage{static_cast<std::uint8_t>(kIndex) + 1});
    Result result;
    NUDGE_FIELDS(result)
  };

  void run_request(const RequestMessage& message) {
    result_ = {};
    missing_count_ = context_.tree.children.size() + 1;
    context_.messenger.send_to_all(context_.tree.children, message);
    handler_(message.request, context_.bind_to_epoch([this](Result result) { add_result(std::move(result)); }));
  }

  void add_result(Result result) {
    result_.merge_result(std::move(result));
    if (--missing_count_ != 0) return;
    if (context_.is_root()) return std::exchange(on_result_, {})(std::move(result_));
    context_.messenger.send(*context_.tree.parent, ResultMessage{std::move(result_)});
  }

  StorageContext& context_;
  Handler handler_;
  ResultCallback on_result_;
  Result result_;
  std::size_t missing_count_ = 0;
};

}  // namespace nudge
