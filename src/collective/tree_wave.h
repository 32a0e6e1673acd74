// A request that travels down the tree, and whose results are merged on the way up.
#pragma once

#include <functional>
#include <utility>

#include "collective/tree.h"
#include "transport/messenger.h"

namespace nudge {

/// One wave runs at a time. A new epoch ends it without a result. `Result` has merge_result(Result). The request
/// has `kRequestTraits`, and the result has the next message index.
template <typename Request, typename Result, MessageTraits kRequestTraits>
class TreeWave {
 public:
  using ResultCallback = std::function<void(Result)>;
  /// Runs on every member, and calls back once.
  using Handler = std::function<void(const Request&, ResultCallback)>;
  /// Returns the request for `child`, before the handler runs.
  using Splitter = std::function<Request(const Request&, NodeId child)>;

  /// `tree` is this node's position in the current view, and must stay valid. Without `splitter`, every member gets
  /// the same request.
  TreeWave(Messenger& messenger, const TreePosition& tree, Handler handler, Splitter splitter = {})
      : messenger_(messenger), tree_(tree), handler_(std::move(handler)), splitter_(std::move(splitter)) {
    messenger.subscribe<RequestMessage>([this](NodeId, const RequestMessage& message) { run_request(message); });
    messenger.subscribe<ResultMessage>(
        [this](NodeId, ResultMessage message) { add_result(std::move(message.result)); });
  }

  /// On the root.
  void start_wave(Request request, ResultCallback on_result) {
    on_result_ = std::move(on_result);
    messenger_.send(messenger_.get_self(), RequestMessage{std::move(request)});
  }

 private:
  struct RequestMessage {
    static constexpr MessageTraits kTraits = kRequestTraits;
    Request request;
    NUDGE_FIELDS(request)
  };
  struct ResultMessage {
    static constexpr MessageTraits kTraits{kRequestTraits.protocol, kRequestTraits.index + 1};
    Result result;
    NUDGE_FIELDS(result)
  };

  void run_request(const RequestMessage& message) {
    result_ = {};
    missing_count_ = tree_.children.size() + 1;
    if (splitter_) {
      for (const NodeId child : tree_.children) {
        messenger_.send(child, RequestMessage{splitter_(message.request, child)});
      }
    } else {
      messenger_.send_to_all(tree_.children, message);
    }
    handler_(message.request, [this, epoch = messenger_.get_epoch()](Result result) {
      if (messenger_.get_epoch() == epoch) add_result(std::move(result));
    });
  }

  void add_result(Result result) {
    result_.merge_result(std::move(result));
    if (--missing_count_ != 0) return;
    if (!tree_.parent) return std::exchange(on_result_, {})(std::move(result_));
    messenger_.send(*tree_.parent, ResultMessage{std::move(result_)});
  }

  Messenger& messenger_;
  const TreePosition& tree_;
  Handler handler_;
  Splitter splitter_;
  ResultCallback on_result_;
  Result result_;
  std::size_t missing_count_ = 0;
};

}  // namespace nudge
