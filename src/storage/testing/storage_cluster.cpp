#include "storage/testing/storage_cluster.h"

#include <algorithm>

#include "node/node_storage.h"
#include "storage/chunk_codec.h"
#include "storage/cluster_reader.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

Chunk create_chunk(std::uint64_t size_bytes, std::uint64_t seed) {
  std::vector<std::uint64_t> words(size_bytes / sizeof(std::uint64_t) + 1, mix_bits(seed));
  Buffer data = Buffer::copy_from(std::as_bytes(std::span(words)).first(size_bytes));
  return {hash_bytes(data.get_bytes()), data};
}

void append_export(BufferChain& output, const PatchRecord& record) {
  std::ranges::copy(encode_raw_export(record), std::back_inserter(output));
}

struct ReaderClient {
  explicit ReaderClient(const Platform& platform)
      : messenger(platform.clock, platform.network, platform.process), reader(platform.clock, messenger) {}
  Messenger messenger;
  ClusterReader reader;
};

}  // namespace

class StorageCluster::TestNode final : public ControlPlane {
 public:
  TestNode(StorageCluster& cluster, const Platform& platform, std::size_t index)
      : platform(platform),
        messenger(platform.clock, platform.network, platform.process),
        index(index),
        cluster_(cluster) {
    messenger.set_address_resolver([this](NodeId id) -> std::optional<Address> {
      const std::optional<Rank> rank = view ? view->find_rank(id) : std::nullopt;
      return rank ? std::optional(view->get_members()[*rank].address) : std::nullopt;
    });
    const auto on_modified_record = [this](ActivationId id, std::optional<BlockId> block) {
      report_failure(
          fmt::format("modified step {}, {}", id.step, block ? fmt::format("block {}", *block) : "descriptor"));
    };
    const auto find_owner = [this](ActivationId id) -> std::optional<NodeId> {
      if (!cluster_.log_.are_owners_known) return std::nullopt;
      return view->get_id(static_cast<Rank>(id.patch.value % view->get_size()));
    };
    storage = create_storage(
        platform, messenger, *this, counters,
        {.on_congestion_change = [] {}, .on_modified_record = on_modified_record, .find_owner = find_owner});
  }

  void start(ControlObserver& /*observer*/) override {}
  [[nodiscard]] DiskId get_disk_id() const override { return {index + 1}; }
  [[nodiscard]] RunStatus get_status() const override { return {log_.state}; }
  [[nodiscard]] bool is_log_available() const override { return true; }
  [[nodiscard]] const RunSettings& get_settings() const override { return log_.settings; }
  [[nodiscard]] const Variables& get_variables() const override { return log_.variables; }
  [[nodiscard]] Generation get_generation() const override { return {}; }
  [[nodiscard]] std::optional<Generation> find_stored_generation(NodeId /*member*/) const override { return {}; }
  [[nodiscard]] RunTag get_run_tag() const override { return {}; }
  [[nodiscard]] std::optional<LogHead> build_log_head() const override { return {}; }
  [[nodiscard]] const RunIdentity& get_run_identity() const override { return identity_; }
  [[nodiscard]] HistoryHealth get_history_health() const override { return {}; }
  [[nodiscard]] std::optional<TimePoint> get_history_verification_time() const override {
    return platform.clock.get_time();
  }
  void report_recovered(Epoch /*epoch*/) override {}
  void set_exit_hooks(ExitHooks /*hooks*/) override {}
  void request_exit(const std::string& /*reason*/) override {}
  void request_stop(const std::string& /*reason*/) override {}
  void request_drain(DiskId /*disk*/) override {}
  bool forward_command(ClientCommand /*command*/) override { return false; }
  void request_slow_resources(Epoch /*epoch*/, const std::map<NodeId, Resource>& /*resources*/) override {}

  void read_commits(Step first_step, std::size_t max_count,
                    std::function<void(std::vector<CommitRecord>)> callback) override {
    std::vector<CommitRecord> commits;
    std::ranges::copy_if(log_.commits, std::back_inserter(commits), [&](const CommitRecord& commit) {
      return commit.step >= first_step && commits.size() < max_count;
    });
    platform.clock.start_timer({}, [callback, commits] { callback(commits); });
  }
  void propose_commit(Epoch epoch, CommitRecord commit) override {
    if (epoch != log_.epoch || log_.are_commits_held) return;
    NUDGE_CHECK(commit.previous_step.value == log_.commits.size());
    log_.commits.push_back(commit);
    cluster_.notify_nodes([commit](TestNode& node) { node.storage->on_commit(commit); });
  }
  void propose_reductions(Epoch /*epoch*/, std::vector<ReductionResult> /*results*/) override {
    report_failure("StorageCluster has no reductions");
  }
  [[nodiscard]] std::span<const ReductionResult> get_pending_reductions() const override { return {}; }
  [[nodiscard]] const RecoveryPoint& get_recovery_point() const override { return log_.recovery_point; }
  void propose_checkpoint(Epoch epoch, CommitRecord checkpoint) override {
    if (epoch == log_.epoch) cluster_.update_log([&](SharedLog& log) { log.recovery_point.checkpoint = checkpoint; });
  }
  void propose_rewind(Epoch /*epoch*/, RecoveryPoint /*point*/) override {
    report_failure("StorageCluster has no recovery");
  }
  void report_pause(Epoch epoch, const std::string& source, const std::string& reason) override {
    if (epoch != log_.epoch) return;
    log_.pause_reasons[source] = reason;
    if (reason.empty()) log_.pause_reasons.erase(source);
  }
  void report_failure(const std::string& reason) override {
    if (log_.state != RunState::kFinished) report_archive_failure(reason);
  }
  void report_archive_failure(const std::string& reason) override {
    cluster_.update_log([&](SharedLog& log) {
      log.state = RunState::kFailed;
      log.failure = reason;
    });
  }
  void set_variable(const std::string& key, const std::string& value, Epoch epoch) override {
    if (epoch != log_.epoch) return;
    cluster_.update_log([&](SharedLog& log) {
      log.variables[key] = value;
      if (value.empty()) log.variables.erase(key);
    });
  }

  Platform platform;
  Messenger messenger;
  std::size_t index;
  NodeCounters counters;
  ViewPointer view;
  std::unique_ptr<Storage> storage;

 private:
  StorageCluster& cluster_;
  SharedLog& log_ = cluster_.log_;
  RunIdentity identity_{{"workload", "test"}};
};

StorageCluster::StorageCluster(std::size_t node_count, const PatchLayout& layout, const RunSettings& settings,
                               bool has_archive, std::size_t worker_count)
    : node_count_(node_count), layout_(layout), is_draining_(node_count) {
  log_.settings.keep_last = settings.keep_last;
  log_.settings.keep_every = settings.keep_every;
  for (std::size_t index = 0; index < node_count; ++index) {
    simulator_.add_machine({.worker_count = worker_count, .has_archive = has_archive})
        .start([this, index](const Platform& platform) { return std::make_shared<TestNode>(*this, platform, index); });
  }
  start_epoch();
}

void StorageCluster::start_epoch() {
  std::vector<Member> members;
  for (TestNode* node : list_nodes()) {
    const Machine& machine = get_machine(node->index);
    members.push_back({node->messenger.get_self(), node->get_disk_id(), machine.get_name(), machine.get_address(),
                       failure_domains_.empty() ? machine.get_name() : failure_domains_.at(node->index),
                       static_cast<std::uint32_t>(get_machine(node->index).get_platform().executor.get_worker_count()),
                       is_draining_[node->index]});
  }
  log_.epoch = log_.epoch + 1;
  log_.pause_reasons.clear();
  const auto view = std::make_shared<const View>(log_.epoch, Step{log_.commits.size()}, members);
  notify_nodes([view](TestNode& node) {
    node.view = view;
    node.messenger.begin_epoch(view->get_epoch(), [&] { node.storage->on_view(view); });
  });
  const auto has_view = [&](const TestNode* node) { return node->view == view; };
  NUDGE_CHECK(simulator_.run_until([&] { return std::ranges::all_of(list_nodes(), has_view); }, 1s));
}

void StorageCluster::restart_node(std::size_t index) { get_machine(index).restart(); }

void StorageCluster::drain_node(std::size_t index) {
  is_draining_[index] = true;
  start_epoch();
}

void StorageCluster::update_log(const std::function<void(SharedLog&)>& update) {
  update(log_);
  notify_nodes([](TestNode& node) { node.storage->on_status_change(); });
}

void StorageCluster::compute_step(Step step) {
  const std::vector<TestNode*> nodes = list_nodes();
  for (std::uint64_t patch_index = 0; patch_index < layout_.patch_count; ++patch_index) {
    const auto holder = std::ranges::find(nodes, holdings_[patch_index].holder,
                                          [](const TestNode* node) { return node->messenger.get_self(); });
    if (holder != nodes.end() && holdings_[patch_index].step >= step) continue;
    write_patch(holder != nodes.end() ? **holder : *nodes[patch_index % nodes.size()], step, patch_index);
  }
  for (TestNode* node : nodes) {
    const bool has_patch = std::ranges::any_of(
        holdings_, [node](const auto& entry) { return entry.second.holder == node->messenger.get_self(); });
    node->storage->finish_step(step, {.applied = {{step, {.task_count = has_patch ? 1U : 0U}}}},
                               std::vector<ReductionResult>{});
  }
}

void StorageCluster::write_patch(TestNode& node, Step step, std::uint64_t patch_index) {
  PatchRecord record = create_record(step, patch_index);
  const Holding holding{node.messenger.get_self(), step, node.storage->get_chunk_generation()};
  const Holding previous = std::exchange(holdings_[patch_index], holding);
  if (previous.holder == holding.holder && previous.chunk_generation == holding.chunk_generation) {
    const PatchRecord previous_record = create_record(previous.step, patch_index);
    for (std::size_t i = 0; i < record.chunks.size(); ++i) {
      if (record.chunks[i].hash == previous_record.chunks[i].hash) record.chunks[i].data = {};
    }
  }
  for (Chunk& chunk : record.chunks) {
    if (!layout_.is_compressed || chunk.data.empty()) continue;
    ChunkEncoding encoding = create_uniform_encoding(1, static_cast<PlaneCodec>(chunk.hash.low % 3));
    encoding.is_packed = chunk.hash.low % 6 == 1;
    const Buffer frame = compress_chunk(chunk.data.get_bytes(), chunk.hash, encoding);
    chunk.is_compressed = frame.size() < chunk.data.size();
    if (chunk.is_compressed) chunk.data = frame;
  }
  node.storage->write_record(std::move(record));
}

bool StorageCluster::wait_for_commit(Step step, Duration timeout) {
  const bool is_committed = simulator_.run_until([&] { return log_.commits.size() >= step.value; }, timeout);
  simulator_.run_for(1ms);
  return is_committed;
}

bool StorageCluster::commit_steps(std::uint64_t count) {
  for (; count > 0; --count) {
    const Step step{log_.commits.size() + 1};
    compute_step(step);
    if (!wait_for_commit(step)) return false;
    simulator_.run_for(50ms);
  }
  return true;
}

std::optional<Redundancy> StorageCluster::get_redundancy() { return list_nodes().front()->storage->get_redundancy(); }

bool StorageCluster::wait_for_min_copies(std::uint32_t expected_count) {
  return wait_for_count(&Redundancy::min_copies, expected_count);
}

bool StorageCluster::wait_for_min_failure_domains(std::uint32_t expected_count) {
  return wait_for_count(&Redundancy::min_failure_domains, expected_count);
}

bool StorageCluster::wait_for_count(std::uint32_t Redundancy::*field, std::uint32_t expected_count) {
  const auto has_expected_count = [&] {
    const std::optional<Redundancy> redundancy = get_redundancy();
    return redundancy && (*redundancy).*field == expected_count;
  };
  return simulator_.run_until(has_expected_count, 120s);
}

bool StorageCluster::finish_run(RunState state) {
  update_log([state](SharedLog& log) { log.state = state; });
  const auto waiting_count = std::make_shared<std::size_t>(list_nodes().size());
  notify_nodes([waiting_count](TestNode& node) { node.storage->prepare_exit([waiting_count] { --*waiting_count; }); });
  return simulator_.run_until([&] { return *waiting_count == 0; }, 120s);
}

PatchRecord StorageCluster::create_record(Step step, std::uint64_t patch_index) const {
  PatchRecord record{step,
                     {10 * patch_index},
                     compute_initial_token(patch_index, layout_.patch_count),
                     create_chunk(20, patch_index).data};
  record.block_sizes = {layout_.rewritten_bytes, layout_.static_chunk_count * kChunkSizeBytes};
  const auto add_chunk = [&](std::uint64_t size_bytes, std::uint64_t version) {
    record.chunks.push_back(create_chunk(size_bytes, mix_bits(mix_bits(version) + patch_index) + record.chunks.size()));
  };
  for (std::uint64_t offset = 0; offset < layout_.rewritten_bytes; offset += kChunkSizeBytes) {
    add_chunk(std::min(kChunkSizeBytes, layout_.rewritten_bytes - offset), step.value);
  }
  for (std::uint64_t index = 0; index < layout_.static_chunk_count; ++index) {
    add_chunk(kChunkSizeBytes, (step.value + index) / layout_.static_chunk_count);
  }
  record.hash = compute_patch_hash(record);
  return record;
}

Buffer StorageCluster::get_expected_export(Step step) const {
  BufferChain output;
  for (std::uint64_t index = 0; index < layout_.patch_count; ++index) append_export(output, create_record(step, index));
  return flatten_chain(output);
}

Buffer StorageCluster::export_from_cluster(Step step, std::size_t contact_index) {
  Machine& machine = simulator_.add_machine();
  machine.start([](const Platform& platform) { return std::make_shared<ReaderClient>(platform); });
  BufferChain output;
  std::optional<std::string> error;
  machine.get_program<ReaderClient>()->reader.read_step(
      {get_machine(contact_index).get_address()}, get_commit(step),
      [&](const PatchRecord& record) { append_export(output, record); },
      [&](const std::string& text) { error = text; });
  NUDGE_CHECK(simulator_.run_until([&] { return error.has_value(); }, 120s));
  if (error != "") throw Error(error.value_or(""));
  return flatten_chain(output);
}

Buffer StorageCluster::export_from_disks(const std::vector<Disk*>& disks, Step step) {
  BufferChain output;
  OfflineReader(disks).read_step(get_commit(step), [&](const PatchRecord& record) { append_export(output, record); });
  return flatten_chain(output);
}

StepVerification StorageCluster::verify_step(Step step) {
  return OfflineReader(list_running_disks()).verify_step(get_commit(step));
}

Storage& StorageCluster::get_storage(std::size_t index) { return *find_node(index)->storage; }

std::vector<Disk*> StorageCluster::list_running_disks() {
  std::vector<Disk*> disks;
  for (TestNode* node : list_nodes()) disks.push_back(&node->platform.disk);
  return disks;
}

Disk& StorageCluster::get_archive() { return *list_nodes().front()->platform.archive; }

std::uint64_t StorageCluster::count_used_bytes() {
  std::uint64_t size_bytes = 0;
  for (std::size_t index = 0; index < node_count_; ++index)
    size_bytes += get_machine(index).get_volume().get_used_bytes();
  return size_bytes;
}

StorageCluster::TestNode* StorageCluster::find_node(std::size_t index) {
  return get_machine(index).get_program<TestNode>();
}

std::vector<StorageCluster::TestNode*> StorageCluster::list_nodes() {
  std::vector<TestNode*> nodes;
  for (std::size_t index = 0; index < node_count_; ++index) {
    if (TestNode* node = find_node(index)) nodes.push_back(node);
  }
  return nodes;
}

void StorageCluster::notify_nodes(const std::function<void(TestNode&)>& callback) {
  for (TestNode* node : list_nodes()) node->platform.clock.start_timer({}, [node, callback] { callback(*node); });
}

}  // namespace nudge
