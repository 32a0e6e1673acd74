#include "storage/cluster_reader.h"

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "storage/messages.h"
#include "storage/record_tally.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// Records are requested until this many bytes are not consumed yet.
constexpr std::uint64_t kReadWindowBytes = 32 << 20;
/// A shorter call of the consumer is not worth a pass over all requests.
constexpr Duration kMinBlockedTime = 1ms;
/// The event loop sends the client's session renewals between these intervals.
constexpr Duration kConsumerTimeSlice = 200ms;
constexpr double kMinBytesPerSecond = 5e6;

}  // namespace

/// Lists the step on all nodes until the tokens are complete, then reads a sliding window of records from the holders.
/// If nodes fail and the holders run out, it lists the step again, provided that the last listing has delivered a
/// record.
class ClusterReader::Implementation {
 public:
  Implementation(Clock& clock, Messenger& messenger, LinkPool* link_pool)
      : clock_(clock),
        messenger_(messenger),
        link_pool_(link_pool),
        timeout_timer_(clock, [this] { expire_requests(); }),
        consume_timer_(clock, [this] { advance_read(); }) {
    messenger.subscribe<ListReply>([this](NodeId, const ListReply& reply) { receive_listing(reply); });
    messenger.subscribe<RecordsReply>([this](NodeId, RecordsReply reply) { receive_records(std::move(reply)); });
    messenger.add_link_failure_handler(
        [this](NodeId peer, const Address& address, LinkFailure failure, const std::string& detail) {
          if (!read_ || !read_->asked_addresses.contains(address)) return;
          // ReadQueue closes the link of a client that is blocked. A dead node refuses the next one.
          const bool can_repeat =
              peer != NodeId{} && failure == LinkFailure::kReset && read_->reset_counts[address] < kMaxReadResetCount;
          can_repeat ? repeat_requests(address) : mark_node_failed(address, detail);
        });
  }

  void read_step(const std::vector<Address>& addresses, const CommitRecord& commit, RecordConsumer consume_record,
                 CompletionCallback on_completion, const RecordSelection& selection, const RunTag& run,
                 Duration request_timeout) {
    NUDGE_CHECK(!read_);
    request_timeout_ = request_timeout;
    timed_out_addresses_.clear();
    read_ = std::make_unique<StepRead>(
        StepRead{commit, std::move(consume_record), std::move(on_completion), selection, run});
    for (const Address& address : addresses) request_listing(address, read_->asked_addresses.size() < kReplicaCount);
    send_list_requests();
    timeout_timer_.start(1s);
  }

  std::vector<Address> take_timed_out_addresses() { return std::exchange(timed_out_addresses_, {}); }

 private:
  struct Request {
    Address address;
    LinkPool::Lease link;
    TimePoint deadline;
    std::vector<PatchId> patches;  ///< Empty for a listing.
    bool needs_member_addresses = false;
    std::size_t received_record_count = 0;
  };
  struct Entry {
    ListedRecord listed;
    std::vector<const Address*> holders;  ///< Not asked yet.
    bool is_requested = false;
    std::optional<PatchRecord> record;
  };
  struct StepRead {
    CommitRecord commit;
    RecordConsumer consume_record;
    CompletionCallback on_completion;
    RecordSelection selection;
    RunTag run;
    std::set<Address> asked_addresses;
    std::deque<std::pair<Address, bool>> unsent_listings;  ///< With ListRecords::needs_member_addresses.
    std::map<Address, std::string> failures;
    std::map<Address, std::uint8_t> reset_counts;  ///< Since the node's last record.
    std::map<std::uint64_t, Request> requests;
    RecordTally tally;
    std::vector<RecordSummary> listing;  ///< The records in `tally`.
    std::map<PatchId, Entry> entries;    ///< Not consumed yet.
    std::optional<PatchId> last_patch;   ///< The last that was consumed.
    bool has_progress = false;           ///< Since the last listing began.
    bool has_link_failure = false;       ///< Likewise.
  };

  void request_listing(const Address& address, bool needs_member_addresses) {
    if (read_->asked_addresses.insert(address).second)
      read_->unsent_listings.emplace_back(address, needs_member_addresses);
  }

  /// Null if the request must wait until another has ended.
  [[nodiscard]] LinkPool::Lease acquire_link(const Address& address) {
    return link_pool_ != nullptr ? link_pool_->acquire_link(address) : std::make_shared<const Address>(address);
  }

  void send_list_requests() {
    for (auto& listings = read_->unsent_listings; !listings.empty(); listings.pop_front()) {
      const auto& [address, needs_member_addresses] = listings.front();
      LinkPool::Lease link = acquire_link(address);
      if (!link) return;
      read_->requests[++last_request_id_] = {
          address, std::move(link), clock_.get_time() + request_timeout_, {}, needs_member_addresses};
      messenger_.send_to_address(address, ListRecords{last_request_id_, read_->commit.step, needs_member_addresses,
                                                      read_->run, read_->reset_counts[address]});
    }
  }

  void receive_listing(const ListReply& reply) {
    if (!read_ || !read_->requests.contains(reply.request_id)) return;
    if (reply.drop_reason) return finish_read(*reply.drop_reason);
    const Address& holder = *read_->asked_addresses.find(read_->requests.extract(reply.request_id).mapped().address);
    const bool is_complete = read_->tally.matches_commit(read_->commit);
    for (const ListedRecord& listed : reply.records) {
      auto entry = read_->entries.find(listed.summary.patch);
      if (entry == read_->entries.end()) {
        if (is_complete) continue;
        entry = read_->entries.emplace(listed.summary.patch, Entry{listed}).first;
        read_->tally.add_record(listed);
        read_->listing.push_back(listed.summary);
      }
      auto& holders = entry->second.holders;
      holders.insert(listed.summary.copy_index == 0 ? holders.end() : holders.begin(), &holder);
    }
    if (!is_complete && read_->tally.matches_commit(read_->commit)) {
      std::vector<PatchId> patches;
      for (const auto& [patch, entry] : read_->entries) patches.push_back(patch);
      read_->selection.select_entries(patches, std::identity());
      std::erase_if(read_->entries, [&](const auto& entry) {
        return !std::ranges::binary_search(patches, entry.first) || entry.first <= read_->last_patch;
      });
    }
    for (const Address& address : reply.member_addresses) request_listing(address, false);
    advance_read();
  }

  void receive_records(RecordsReply reply) {
    if (!read_ || !read_->requests.contains(reply.request_id)) return;
    Request& request = read_->requests.at(reply.request_id);
    request.received_record_count += reply.records.size();
    request.deadline = std::max(request.deadline, clock_.get_time() + request_timeout_);
    for (PatchRecord& record : reply.records) {
      const auto entry = read_->entries.find(record.patch);
      if (entry != read_->entries.end() && entry->second.listed.summary.hash == record.hash) {
        entry->second.record = std::move(record);
        read_->reset_counts.erase(request.address);
      }
    }
    if (reply.is_partial) return;
    if (reply.drop_reason && request.received_record_count < request.patches.size())
      return finish_read(*reply.drop_reason);
    end_request(reply.request_id);
    advance_read();
  }

  Request end_request(std::uint64_t request_id) {
    Request request = std::move(read_->requests.extract(request_id).mapped());
    // The records of partial replies may have been consumed.
    std::erase_if(request.patches, [this](PatchId patch) { return !read_->entries.contains(patch); });
    for (const PatchId patch : request.patches) read_->entries.at(patch).is_requested = false;
    return request;
  }

  [[nodiscard]] std::vector<std::uint64_t> list_request_ids(const Address& address) const {
    std::vector<std::uint64_t> request_ids;
    for (const auto& [id, request] : read_->requests) {
      if (request.address == address) request_ids.push_back(id);
    }
    return request_ids;
  }

  void mark_node_failed(const Address& address, const std::string& cause) {
    read_->failures.emplace(address, cause);
    read_->has_link_failure = true;
    for (const std::uint64_t id : list_request_ids(address)) end_request(id);
    advance_read();
  }

  void repeat_requests(const Address& address) {
    ++read_->reset_counts[address];
    read_->has_link_failure = true;
    const Address* holder = &*read_->asked_addresses.find(address);
    for (const std::uint64_t id : list_request_ids(address)) {
      const bool is_listing = read_->requests.at(id).patches.empty();
      const Request request = end_request(id);
      if (is_listing) read_->unsent_listings.emplace_back(address, request.needs_member_addresses);
      for (const PatchId patch : request.patches) read_->entries.at(patch).holders.push_back(holder);
    }
    advance_read();
  }

  /// A request does not expire while a slow link is still delivering bytes.
  [[nodiscard]] TimePoint compute_deadline(const Request& request) const {
    return std::max(request.deadline, messenger_.get_receive_time(request.address) + request_timeout_);
  }

  void expire_requests() {
    timeout_timer_.start(1s);
    while (read_) {
      const auto expired = std::ranges::find_if(
          read_->requests, [this](const auto& entry) { return compute_deadline(entry.second) < clock_.get_time(); });
      if (expired == read_->requests.end()) return advance_read();
      const Address address = expired->second.address;
      if (std::ranges::count(timed_out_addresses_, address) == 0) timed_out_addresses_.push_back(address);
      mark_node_failed(address, "timeout");
    }
  }

  void advance_read() {
    if (read_->tally.matches_commit(read_->commit)) {
      consume_records();
      if (read_->entries.empty()) return finish_read("");
      request_window();
    }
    send_list_requests();
    if (!read_->requests.empty() || consume_timer_.is_pending()) return;
    read_->has_progress && read_->has_link_failure ? repeat_listing() : finish_read(describe_failure());
  }

  void consume_records() {
    const TimePoint start_time = clock_.get_time();
    auto& entries = read_->entries;
    for (auto entry = entries.begin(); entry != entries.end() && entry->second.record; entry = entries.erase(entry)) {
      if (clock_.get_time() - start_time > kConsumerTimeSlice) {
        consume_timer_.start(1ms);
        break;
      }
      read_->consume_record(*entry->second.record);
      read_->last_patch = entry->first;
      read_->has_progress = true;
    }
    // The consumer blocks the event loop, so no reply can have arrived in that time.
    const Duration blocked_time = clock_.get_time() - start_time;
    if (blocked_time < kMinBlockedTime) return;
    for (auto& [id, request] : read_->requests) request.deadline = compute_deadline(request) + blocked_time;
  }

  /// A failed node may have restarted, and repair may have copied its records to others.
  void repeat_listing() {
    const std::unique_ptr<StepRead> former = std::move(read_);
    read_ = std::make_unique<StepRead>(StepRead{former->commit, std::move(former->consume_record),
                                                std::move(former->on_completion), former->selection, former->run});
    read_->last_patch = former->last_patch;
    for (const Address& address : former->asked_addresses) request_listing(address, true);
    send_list_requests();
  }

  void request_window() {
    std::map<Address, Request> requests_by_holder;
    std::uint64_t window_bytes = 0;
    for (auto& [patch, entry] : read_->entries) {
      if (window_bytes >= kReadWindowBytes) break;
      window_bytes += entry.listed.size_bytes + kRecordOverheadBytes;
      if (entry.is_requested || entry.record) continue;
      std::erase_if(entry.holders, [this](const Address* holder) { return read_->failures.contains(*holder); });
      if (entry.holders.empty()) continue;
      const Address& holder = *entry.holders.back();
      if (!requests_by_holder.contains(holder)) {
        LinkPool::Lease link = acquire_link(holder);
        if (!link) break;
        requests_by_holder[holder] = {holder, std::move(link)};
      }
      entry.is_requested = true;
      requests_by_holder[holder].patches.push_back(patch);
      entry.holders.pop_back();
    }
    const TimePoint deadline =
        clock_.get_time() + request_timeout_ + from_seconds(static_cast<double>(window_bytes) / kMinBytesPerSecond);
    for (auto& [address, request] : requests_by_holder) {
      messenger_.send_to_address(address, ReadRecords{++last_request_id_, read_->commit.step, request.patches,
                                                      read_->selection.blocks, read_->reset_counts[address]});
      request.deadline = deadline;
      read_->requests[last_request_id_] = std::move(request);
    }
  }

  [[nodiscard]] std::string describe_failure() const {
    std::vector<PatchId> unreadable_patches;
    for (const auto& [patch, entry] : read_->entries) {
      if (!entry.record && entry.holders.empty()) unreadable_patches.push_back(patch);
    }
    std::ranges::sort(read_->listing, {}, &RecordSummary::patch);
    std::string text = describe_loss(read_->commit, read_->listing, unreadable_patches);
    if (read_->failures.empty()) return text;
    const auto& [address, cause] = *read_->failures.begin();
    return fmt::format(
        "step {} cannot be read now, as {} of {} nodes did not answer, such as {}: {}. Without their disks, {}",
        read_->commit.step, read_->failures.size(), read_->asked_addresses.size(), address, cause, text);
  }

  void finish_read(const std::string& error) {
    timeout_timer_.cancel();
    consume_timer_.cancel();
    std::exchange(read_, nullptr)->on_completion(error);
  }

  Clock& clock_;
  Messenger& messenger_;
  LinkPool* link_pool_;
  Timer timeout_timer_;
  Timer consume_timer_;
  Duration request_timeout_ = kMinReadRequestTimeout;
  std::vector<Address> timed_out_addresses_;
  std::unique_ptr<StepRead> read_;
  std::uint64_t last_request_id_ = 0;
};

ClusterReader::ClusterReader(Clock& clock, Messenger& messenger, LinkPool* link_pool)
    : implementation_(std::make_unique<Implementation>(clock, messenger, link_pool)) {}

ClusterReader::~ClusterReader() = default;

void ClusterReader::read_step(const std::vector<Address>& addresses, const CommitRecord& commit,
                              RecordConsumer consume_record, CompletionCallback on_completion,
                              const RecordSelection& selection, const RunTag& run, Duration request_timeout) {
  implementation_->read_step(addresses, commit, std::move(consume_record), std::move(on_completion), selection, run,
                             request_timeout);
}

std::vector<Address> ClusterReader::take_timed_out_addresses() { return implementation_->take_timed_out_addresses(); }

}  // namespace nudge
