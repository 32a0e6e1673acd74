// A request that travels down the tree, and whose results are merged on the way up.
#pragma once

#include <functional>
#include <utility>
#include <variant>

#include "collective/tree_aggregator.h"

namespace nudge {

/// One request runs at a time. A new epoch ends it without a result. `Result` has merge_result(Result). The request
/// has `kRequestTraits`, and the result has the next message index.
template <typename Request, typename Result, MessageTraits kRequestTraits>
class TreeRequest {
 public:
  using ResultCallback = std::function<void(Result)>;
  /// Runs on every member, and calls back once.
  using Handler = std::function<void(const Request&, ResultCallback)>;
  /// Returns the request for `child`, before the handler runs.
  using Splitter = std::function<Request(const Request&, NodeId child)>;

  /// `tree` is this node's position in the current view, and must stay valid. Without `splitter`, every member gets
  /// the same request.
  TreeRequest(Messenger& messenger, const TreePosition& tree, Handler handler, Splitter splitter = {})
      : messenger_(messenger),
        tree_(tree),
        handler_(std::move(handler)),
        splitter_(std::move(splitter)),
        results_(messenger, tree, {.on_root_update = [this](std::monostate) { finish_wave(); }}) {
    messenger.subscribe<RequestMessage>([this](NodeId, const RequestMessage& message) { run_request(message); });
  }

  /// On the root.
  void send_request(Request request, ResultCallback on_result) {
    on_result_ = std::move(on_result);
    messenger_.send(messenger_.get_self(), RequestMessage{std::move(request)});
  }

 private:
  struct RequestMessage {
    static constexpr MessageTraits kTraits = kRequestTraits;
    Request request;
    NUDGE_FIELDS(request)
  };

  void run_request(const RequestMessage& message) {
    results_.close_round({});
    if (splitter_) {
      for (const NodeId child : tree_.children) {
        messenger_.send(child, RequestMessage{splitter_(message.request, child)});
      }
    } else {
      messenger_.send_to_all(tree_.children, message);
    }
    handler_(message.request, [this, epoch = messenger_.get_epoch()](Result result) {
      if (messenger_.get_epoch() != epoch) return;
      results_.set_own_report({}, std::move(result));
      results_.forward_reports();
    });
  }

  void finish_wave() {
    Result result = results_.merge_reports({});
    results_.close_round({});
    std::exchange(on_result_, {})(std::move(result));
  }

  Messenger& messenger_;
  const TreePosition& tree_;
  Handler handler_;
  Splitter splitter_;
  ResultCallback on_result_;
  TreeAggregator<std::monostate, Result, MessageTraits{kRequestTraits.protocol, kRequestTraits.index + 1}> results_;
};

}  // namespace nudge
