#include "client/connection.h"

#include <algorithm>
#include <future>

#include "platform/process_tuning.h"

namespace nudge {

template <typename Reply>
void ClientConnection::subscribe_reply() {
  messenger_.subscribe<Reply>([this](NodeId source, Reply reply) {
    const std::scoped_lock lock(mutex_);
    const auto call = pending_calls_.find(reply.request_id);
    if (call == pending_calls_.end()) return;
    addresses_by_node_[source] = call->second.address;
    call->second.reply = std::move(reply);
    has_received_reply_ = true;
    call_finished_.notify_one();
  });
}

ClientConnection::ClientConnection(const std::string& secret, RunPin* pin)
    : pin_(pin),
      host_({.secret = secret}),
      messenger_(host_.get_event_loop(), host_.get_network(), host_.get_process()),
      link_pool_(host_.get_event_loop(), host_.get_network(), compute_link_capacity),
      reader_(host_.get_event_loop(), messenger_, &link_pool_) {
  // A read asks every member, and is faster if their links stay open.
  raise_descriptor_limit();
  subscribe_reply<StatusReply>();
  subscribe_reply<CommitsReply>();
  subscribe_reply<CommandReply>();
  subscribe_reply<TimelineReply>();
  subscribe_reply<TraceReply>();
  messenger_.add_link_failure_handler(std::bind_front(&ClientConnection::record_link_failure, this));
  loop_thread_ = std::thread([this] { static_cast<void>(host_.run()); });
}

ClientConnection::~ClientConnection() {
  host_.get_event_loop().post([this] { host_.get_process().exit(ExitCode::kFinished, ""); });
  loop_thread_.join();
}

std::vector<RunTag> ClientConnection::query_run_tags(const std::vector<Address>& addresses, Duration timeout) {
  const auto send = [this](const Address& address, std::uint64_t request_id) {
    messenger_.send_to_address(address, StatusRequest{request_id});
  };
  const auto is_pinned = [this](const std::any& reply) {
    return std::any_cast<const StatusReply&>(reply).run == get_pinned_tag();
  };
  std::vector<RunTag> tags;
  for (const std::any& reply : exchange_messages(addresses, send, timeout, is_pinned)) {
    if (const auto* status = std::any_cast<StatusReply>(&reply)) tags.push_back(status->run);
  }
  return tags;
}

void ClientConnection::update_pin(const std::vector<RunPin::Responder>& responders) {
  pin_->update_tag(responders);
  const std::scoped_lock lock(mutex_);
  for (const auto& [address, run] : responders) {
    if (run.conflicts_with(pin_->get_tag())) last_failure_ = address + ": the node belongs to another run";
  }
}

std::string ClientConnection::get_last_failure() {
  const std::scoped_lock lock(mutex_);
  return last_failure_;
}

void ClientConnection::throw_if_refused(std::size_t min_count) {
  const std::scoped_lock lock(mutex_);
  if (has_received_reply_ || refusals_.empty() || refusals_.size() < min_count) return;
  const auto& [address, detail] = *refusals_.begin();
  const bool is_secret_mismatch = detail.starts_with("authentication failed");
  throw_error("the connection was refused by {}: {}{}", address, detail,
              is_secret_mismatch ? ". Check that --secret-file holds the cluster's secret" : "");
}

void ClientConnection::begin_session(const Address& address) {
  const std::lock_guard loop_guard(host_.get_event_loop().get_lock());
  session_link_ = link_pool_.acquire_link(address);
}

void ClientConnection::renew_session(const Address& address) {
  host_.get_event_loop().post([this, address, run = get_pinned_tag()] {
    messenger_.send_to_address(address, SessionRenewal{true, run});
  });
}

void ClientConnection::end_session(const Address& address) {
  {
    const std::lock_guard loop_guard(host_.get_event_loop().get_lock());
    if (session_link_ && *session_link_ == address) session_link_.reset();
  }
  host_.get_event_loop().post([this, address] { messenger_.send_to_address(address, SessionEnd{}); });
}

void ClientConnection::read_step(const std::vector<Address>& addresses, const CommitRecord& commit,
                                 const ClusterReader::RecordConsumer& consume_record, const RecordSelection& selection,
                                 Duration request_timeout, const std::function<void()>& on_wait) {
  std::exception_ptr exception;
  const auto consume_unless_failed = [&](const PatchRecord& record) {
    try {
      if (!exception) consume_record(record);
    } catch (...) {
      exception = std::current_exception();
    }
  };
  const auto completion = std::make_shared<std::promise<std::string>>();
  std::future<std::string> result = completion->get_future();
  host_.get_event_loop().post([&, completion] {
    reader_.read_step(
        addresses, commit, consume_unless_failed,
        [completion](const std::string& error) { completion->set_value(error); }, selection, get_pinned_tag(),
        request_timeout);
  });
  while (on_wait && result.wait_for(std::chrono::seconds(1)) == std::future_status::timeout) {
    // The lock excludes `consume_record`, so a blocked consumer causes no call.
    const std::lock_guard loop_guard(host_.get_event_loop().get_lock());
    on_wait();
  }
  const std::string error = result.get();
  if (exception) std::rethrow_exception(exception);
  if (!error.empty()) throw Error(error);
}

void ClientConnection::check_is_outside_loop() const {
  if (std::this_thread::get_id() != loop_thread_.get_id()) return;
  throw_error("a Client cannot be called from the callback of read_step: call it afterwards, or use a second Client");
}

std::vector<Address> ClientConnection::take_timed_out_addresses() {
  check_is_outside_loop();
  const std::lock_guard loop_guard(host_.get_event_loop().get_lock());
  return reader_.take_timed_out_addresses();
}

void ClientConnection::record_link_failure(NodeId peer, Address address, LinkFailure failure,
                                           const std::string& detail) {
  const std::scoped_lock lock(mutex_);
  if (auto known = addresses_by_node_.extract(peer)) address = known.mapped();
  for (auto& [request_id, call] : pending_calls_) {
    if (call.address == address && !call.reply.has_value()) call.failure = failure;
  }
  last_failure_ = fmt::format("{}: {}", address, detail);
  if (failure == LinkFailure::kRefused) refusals_[address] = detail;
  call_finished_.notify_one();
}

std::vector<Address> ClientConnection::reserve_links(std::span<const Address> addresses) {
  check_is_outside_loop();
  const std::lock_guard loop_guard(host_.get_event_loop().get_lock());
  std::vector<LinkPool::Lease> links;
  for (const Address& address : addresses) {
    LinkPool::Lease link = link_pool_.acquire_link(address);
    if (!link) break;
    links.push_back(std::move(link));
  }
  return {addresses.begin(), addresses.begin() + std::ssize(links)};
}

std::vector<std::any> ClientConnection::exchange_messages(const std::vector<Address>& addresses,
                                                          const SendFunction& send, Duration timeout,
                                                          const std::function<bool(const std::any&)>& is_sufficient) {
  std::vector<std::any> replies;
  for (bool is_finished = false; !is_finished && replies.size() < addresses.size();) {
    const std::vector<Address> batch = reserve_links(std::span(addresses).subspan(replies.size()));
    for (std::any& reply : exchange_batch(batch, send, timeout, is_sufficient)) {
      is_finished |= reply.has_value() && is_sufficient(reply);
      replies.push_back(std::move(reply));
    }
  }
  replies.resize(addresses.size());
  return replies;
}

std::vector<std::any> ClientConnection::exchange_batch(const std::vector<Address>& addresses, const SendFunction& send,
                                                       Duration timeout,
                                                       const std::function<bool(const std::any&)>& is_sufficient) {
  std::unique_lock lock(mutex_);
  const std::uint64_t first_id = last_request_id_ + 1;
  for (const Address& address : addresses) pending_calls_[++last_request_id_] = {address};
  lock.unlock();
  host_.get_event_loop().post([addresses, first_id, send] {
    for (std::size_t index = 0; index < addresses.size(); ++index) send(addresses[index], first_id + index);
  });
  lock.lock();
  const auto is_finished = [&] {
    bool is_waiting = false;
    for (const auto& [request_id, call] : pending_calls_) {
      if (call.reply.has_value() && is_sufficient(call.reply)) return true;
      is_waiting |= !call.reply.has_value() && !call.failure;
    }
    return !is_waiting;
  };
  for (TimePoint progress_time = std::chrono::steady_clock::now();
       !call_finished_.wait_until(lock, progress_time + timeout, is_finished);) {
    lock.unlock();
    const TimePoint receive_time = find_last_receive_time();
    lock.lock();
    if (receive_time <= progress_time) break;
    progress_time = receive_time;
  }

  std::vector<std::any> replies;
  for (auto& [request_id, call] : std::exchange(pending_calls_, {})) replies.push_back(std::move(call.reply));
  return replies;
}

TimePoint ClientConnection::find_last_receive_time() {
  const std::lock_guard loop_guard(host_.get_event_loop().get_lock());
  const std::scoped_lock lock(mutex_);
  TimePoint time;
  for (const auto& [request_id, call] : pending_calls_) {
    if (!call.reply.has_value() && !call.failure) time = std::max(time, messenger_.get_receive_time(call.address));
  }
  return time;
}

}  // namespace nudge
