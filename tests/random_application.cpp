// A valid program that uses all of the core API at random. Its input file holds the seed. The patches of each step,
// their messages and the reductions are functions of the seed, so all patches agree on them without communication.
#include <algorithm>
#include <array>
#include <chrono>
#include <cstring>
#include <fstream>
#include <optional>

#include "nudge/main.h"

namespace nudge {
namespace {

constexpr std::uint64_t kSlotsPerRoot = 4;
constexpr std::uint64_t kMaxTaskCount = 8;
constexpr MessageTag kMergeTag = ~MessageTag{0};
/// Blocks below kResizedBlock keep their size, so tasks may declare ranges of them.
constexpr BlockId kResizedBlock = 3;
constexpr BlockId kScratchBlock = 5;
constexpr BlockId kCreatedBlock = 6;
constexpr BlockId kBlockCount = 7;

std::uint64_t mix_values(std::uint64_t hash, std::uint64_t value) {
  hash = (hash ^ value) * 0x9e3779b97f4a7c15U + 1;
  return (hash ^ (hash >> 29U)) * 0xbf58476d1ce4e5b9U ^ (hash >> 41U);
}

std::uint64_t mix_bytes(std::uint64_t hash, ConstBytes bytes) {
  for (std::size_t offset = 0; offset < bytes.size(); offset += sizeof(hash)) {
    std::uint64_t word = 0;
    std::memcpy(&word, &bytes[offset], std::min(sizeof(word), bytes.size() - offset));
    hash = (hash ^ word) * 0x9e3779b97f4a7c15U + (hash >> 32U);
  }
  return mix_values(hash, bytes.size());
}

/// Writes one of: zeros, a pattern that does not depend on `hash`, a compressible ramp, or noise.
void fill_bytes(MutableBytes bytes, std::uint64_t hash) {
  const std::uint64_t kind = hash % 6;
  for (std::size_t offset = 0; offset < bytes.size(); offset += sizeof(hash)) {
    const std::uint64_t word = kind == 0   ? 0
                               : kind == 1 ? offset
                               : kind == 2 ? hash + offset
                                           : mix_values(hash, offset);
    std::memcpy(&bytes[offset], &word, std::min(sizeof(word), bytes.size() - offset));
  }
}

class Random {
 public:
  Random(std::initializer_list<std::uint64_t> keys) {
    for (const std::uint64_t key : keys) state_ = mix_values(state_, key);
  }
  /// From 0 to `count` - 1.
  std::uint64_t draw_index(std::uint64_t count) { return ((state_ = mix_values(state_, 1)) >> 8U) % count; }
  std::uint64_t draw_value(std::initializer_list<std::uint64_t> values) {
    return values.begin()[draw_index(values.size())];
  }

 private:
  std::uint64_t state_ = 0;
};

enum class AccessKind : std::uint8_t { kRead, kWrite, kDisjoint, kResize, kCreate };
struct Access {
  AccessKind kind;
  BlockId block;
  ByteRange range;
};
struct Message {
  PatchId peer;
  MessageTag tag;
};
struct Reduction {
  std::uint64_t round;
  ReductionOperator op;
  Lifetime lifetime;
  std::uint64_t value_count;
};
struct TaskPlan {
  std::vector<Access> accesses;
  std::vector<Message> receives;
  std::vector<Message> sends;
  std::vector<ReductionKey> awaits;
  std::vector<Reduction> contributions;
};
struct StagePlan {
  std::vector<TaskPlan> tasks;
  std::optional<std::uint64_t> scratch_bytes;
};

/// The start of the descriptor. A step has the same phases on all patches, each of which may precede a phase by a
/// local stage of its own.
struct Progress {
  std::uint64_t phase = 0;
  std::uint64_t is_local = 0;
};

class RandomApplication final : public Application {
 public:
  explicit RandomApplication(const ApplicationOptions& options) {
    std::ifstream(options.workload_path) >> seed_;
    Random random{seed_};
    root_count_ = random.draw_value({1, 2, 5, 12, 30});
    regrid_interval_ = random.draw_value({1, 2, 7, 1'000'000});
    max_block_bytes_ = random.draw_value({100, 3000, 3000, root_count_ > 5 ? 70'000U : 300'000U});
    max_message_bytes_ = random.draw_value({16, 500, 500, root_count_ > 5 ? 100'000U : 2'000'000U});
    max_task_microseconds_ =
        static_cast<std::uint64_t>(options.cost_scale * static_cast<double>(random.draw_value({1, 50, 400, 1500})));
    max_phase_count_ = random.draw_value({1, 2, 6, 9});
    channel_count_ = random.draw_value({0, 1, 3});
    reduction_count_ = random.draw_value({0, 1, 1, 3});
    keep_step_interval_ = random.draw_value({0, 0, 3, 40});
    has_remote_regrids_ = random.draw_index(2) == 0;
    // The largest id may be the largest possible one.
    id_stride_ = random.draw_value({1, 1000, kAllPatches.last.value / (root_count_ * kSlotsPerRoot)});
    first_id_ = random.draw_value({0, kAllPatches.last.value - id_stride_ * (root_count_ * kSlotsPerRoot - 1)});
    end_step_ = {random.draw_value({0, 0, 0, 1 + random.draw_index(40)})};
    tile_row_count_ = random.draw_value({1, root_count_ % 6 == 0 ? 3U : 1U});
  }

  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override {
    return {{"seed", std::to_string(seed_)}};
  }
  [[nodiscard]] std::uint64_t get_step_count() const override { return 40; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t kernel) const override {
    return "kernel" + std::to_string(kernel);
  }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return root_count_; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return get_patch_id(index, 1); }
  void initialize_patch(PatchEditor& patch) const override { fill_patch(patch, patch.get_id().value); }

  [[nodiscard]] TilePosition get_tile_grid() const override {
    return {root_count_ / tile_row_count_, tile_row_count_, 1};
  }
  [[nodiscard]] TilePosition get_tile_position(PatchId patch) const override {
    return {get_root_index(patch) / tile_row_count_, get_root_index(patch) % tile_row_count_, 0};
  }
  [[nodiscard]] PatchRange get_tile_patches(const TilePosition& position) const override {
    const std::uint64_t root = position[0] * tile_row_count_ + position[1];
    return {root == 0 ? kAllPatches.first : get_patch_id(root, 0),
            root + 1 == root_count_ ? kAllPatches.last : get_patch_id(root + 1, 0) - 1};
  }

  void build_stage(const StageInfo& stage, StageBuilder& builder) const override {
    const StagePlan plan = plan_stage(stage);
    if (plan.scratch_bytes) builder.allocate_scratch(kScratchBlock, *plan.scratch_bytes);
    for (std::uint32_t index = 0; const TaskPlan& task : plan.tasks) {
      builder.add_task(index % 3, index, index % 3 == 2 ? TaskKind::kCommunication : TaskKind::kCompute);
      ++index;
      for (const auto& [kind, block, range] : task.accesses) {
        if (kind == AccessKind::kRead) builder.reads(block, range);
        if (kind == AccessKind::kWrite || kind == AccessKind::kResize) builder.writes(block, range);
        if (kind == AccessKind::kDisjoint) builder.writes_disjoint(block, range);
        if (kind == AccessKind::kCreate) builder.creates(block, range.size);
      }
      for (const auto& [peer, tag] : task.receives) builder.receives(peer, tag);
      for (const auto& [peer, tag] : task.sends)
        tag == kMergeTag ? builder.sends_to_merge_target(peer, tag) : builder.sends(peer, tag);
      for (const ReductionKey key : task.awaits) builder.awaits(key);
      for (const Reduction& part : task.contributions) builder.contributes(part.round, part.op, part.lifetime);
    }
  }

  void run_task(TaskContext& task) const override {
    const StageInfo& stage = task.get_stage();
    const TaskPlan plan = plan_stage(stage).tasks[task.get_argument()];
    std::uint64_t hash = mix_bytes(mix_values(stage.step.value, task.get_argument()), stage.descriptor);
    for (const auto& [peer, tag] : plan.receives) hash = mix_bytes(hash, task.receive(peer, tag));
    for (const ReductionKey key : plan.awaits) hash = mix_bytes(hash, as_bytes(task.get_reduction(key)));
    for (const Access& access : plan.accesses) hash = access_block(task, access, hash);
    if (task.get_kernel() != 2) spend_task_time(stage);
    Random random{hash};
    for (const auto& [peer, tag] : plan.sends) {
      if (random.draw_index(8) > 0) fill_bytes(task.send(peer, tag, random.draw_index(max_message_bytes_)), hash);
    }
    for (const Reduction& part : plan.contributions) {
      std::vector<double> values(random.draw_index(part.value_count + 1));
      for (double& value : values) value = 1 / (static_cast<double>(random.draw_index(1000)) - 500.5);
      if (random.draw_index(8) > 0) task.contribute(part.round, values);
    }
  }

  void finish_stage(StageOutcome& outcome) const override {
    const StageInfo& stage = outcome.get_stage();
    PatchEditor& patch = outcome.get_patch();
    const Progress progress = read_progress(stage);
    std::uint64_t hash = mix_bytes(stage.step.value, stage.descriptor);
    for (const TaskPlan& task : plan_stage(stage).tasks) {
      for (const ReductionKey key : task.awaits) hash = mix_bytes(hash, as_bytes(outcome.get_reduction(key)));
    }
    Random random{hash, stage.patch.value};
    if (random.draw_index(3) == 0) hash = mix_bytes(hash, patch.read_block(random.draw_index(kBlockCount)));
    if (random.draw_index(6) == 0) {
      const BlockId source_block = kResizedBlock + 1 + random.draw_index(kBlockCount - kResizedBlock - 1);
      patch.move_block(kResizedBlock, random.draw_index(3) == 0 ? Lifetime::kStep : Lifetime::kPersistent, patch,
                       source_block);
    }
    if (random.draw_index(12) == 0) fill_bytes(patch.write_block(random.draw_index(kScratchBlock)), hash);
    if (progress.is_local != 0) return write_progress(patch, {progress.phase, 0}, hash);

    const std::uint64_t phase_count = count_phases(stage.step);
    if (keep_step_interval_ > 0 && Random{seed_, 1, stage.step.value}.draw_index(keep_step_interval_) == 0 &&
        progress.phase == stage.patch.value % phase_count)
      outcome.keep_step();
    if (stage.step == end_step_ && progress.phase == stage.patch.value / 7 % phase_count) outcome.end_run();
    const bool is_last = progress.phase + 1 == phase_count;
    write_progress(patch, {is_last ? 0 : progress.phase + 1, random.draw_index(4) == 0 ? 1U : 0U}, hash);
    if (is_last) end_step(outcome, hash);
  }

 private:
  [[nodiscard]] PatchId get_patch_id(std::uint64_t root, std::uint64_t slot) const {
    return {first_id_ + id_stride_ * (root * kSlotsPerRoot + slot)};
  }

  [[nodiscard]] std::uint64_t get_root_index(PatchId patch) const {
    return std::min((std::max(patch.value, first_id_) - first_id_) / id_stride_ / kSlotsPerRoot, root_count_ - 1);
  }

  static Progress read_progress(const StageInfo& stage) {
    Progress progress;
    std::memcpy(&progress, stage.descriptor.data(), sizeof(progress));
    return progress;
  }

  static void write_progress(PatchEditor& patch, Progress progress, std::uint64_t hash) {
    std::vector<std::byte> descriptor(sizeof(progress) + sizeof(hash) + hash % 50);
    std::memcpy(descriptor.data(), &progress, sizeof(progress));
    std::memcpy(&descriptor[sizeof(progress)], &hash, sizeof(hash));
    patch.set_descriptor(descriptor);
  }

  [[nodiscard]] std::uint64_t get_block_bytes(PatchId patch, BlockId block) const {
    return Random{seed_, 2, patch.value, block}.draw_index(max_block_bytes_);
  }

  void fill_patch(PatchEditor& patch, std::uint64_t hash) const {
    for (BlockId block = 0; block < kResizedBlock; ++block) {
      fill_bytes(patch.resize_block(block, get_block_bytes(patch.get_id(), block), Lifetime::kPersistent),
                 mix_values(hash, block));
    }
    write_progress(patch, {}, hash);
  }

  /// In increasing order.
  [[nodiscard]] std::vector<PatchId> list_patches(Step step) const {
    std::vector<PatchId> patches;
    for (std::uint64_t root = 0; root < root_count_; ++root) {
      const std::uint64_t period = (step.value - 1 + root % std::min(regrid_interval_, root_count_)) / regrid_interval_;
      // With remote regrids, only the first root always has a patch.
      const std::uint64_t min_mask = has_remote_regrids_ && root > 0 ? 0 : 1;
      const std::uint64_t mask =
          period == 0 ? 2 : min_mask + Random{seed_, 3, root, period}.draw_index((1U << kSlotsPerRoot) - min_mask);
      for (std::uint64_t slot = 0; slot < kSlotsPerRoot; ++slot) {
        if ((mask >> slot & 1U) != 0) patches.push_back(get_patch_id(root, slot));
      }
    }
    return patches;
  }

  /// What happens to the patches at the end of a step.
  struct Regrid {
    std::map<PatchId, std::vector<PatchId>> children;
    std::map<PatchId, PatchId> merge_targets;
    std::vector<PatchId> survivors;
  };

  [[nodiscard]] Regrid plan_regrid(Step step) const {
    const std::vector<PatchId> patches = list_patches(step);
    Random random{seed_, 4, step.value};
    const auto choose_patch = [&](const std::vector<PatchId>& candidates, PatchId id) {
      if (has_remote_regrids_) return candidates[random.draw_index(candidates.size())];
      const auto found = std::ranges::lower_bound(candidates, get_patch_id(get_root_index(id), 0));
      return found == candidates.end() ? candidates.back() : *found;
    };
    Regrid regrid;
    for (const PatchId id : list_patches(step + 1)) {
      // A patch may retire while it or another one spawns its id.
      if (std::ranges::binary_search(patches, id) && (regrid_interval_ > 2 || random.draw_index(10) > 0)) {
        regrid.survivors.push_back(id);
      } else {
        regrid.children[choose_patch(patches, id)].push_back(id);
      }
    }
    std::vector<PatchId> targets;
    std::ranges::copy_if(patches, std::back_inserter(targets), [&](PatchId id) {
      return regrid.children.contains(id) || std::ranges::binary_search(regrid.survivors, id);
    });
    for (const PatchId id : patches) {
      if (!std::ranges::binary_search(targets, id)) regrid.merge_targets[id] = choose_patch(targets, id);
    }
    return regrid;
  }

  void end_step(StageOutcome& outcome, std::uint64_t hash) const {
    const PatchId id = outcome.get_patch().get_id();
    Regrid regrid = plan_regrid(outcome.get_stage().step);
    for (const PatchId child_id : regrid.children[id]) {
      PatchEditor& child = outcome.spawn(child_id);
      fill_patch(child, hash);
      if (hash % 2 == 0) child.move_block(kResizedBlock, Lifetime::kPersistent, outcome.get_patch(), kResizedBlock + 1);
    }
    std::ranges::binary_search(regrid.survivors, id) ? outcome.end_step() : outcome.retire();
  }

  [[nodiscard]] std::uint64_t count_phases(Step step) const {
    return 1 + Random{seed_, 5, step.value}.draw_index(max_phase_count_);
  }

  [[nodiscard]] std::vector<Reduction> list_reductions(Step step, std::uint64_t phase) const {
    Random random{seed_, 6, step.value, phase};
    std::vector<Reduction> reductions;
    for (std::uint64_t index = 0; index < reduction_count_; ++index) {
      if (random.draw_index(3) == 0) continue;
      // The rounds are in no order of time.
      reductions.push_back({random.draw_index(5) * 100 + phase * 10 + index,
                            static_cast<ReductionOperator>(random.draw_index(3)),
                            static_cast<Lifetime>(random.draw_index(2)), random.draw_value({1, 2, 5, 200})});
    }
    return reductions;
  }

  [[nodiscard]] StagePlan plan_stage(const StageInfo& stage) const {
    const Progress progress = read_progress(stage);
    Random random{seed_, 7, stage.patch.value, stage.step.value, stage.stage_index};
    StagePlan plan{std::vector<TaskPlan>(progress.is_local != 0 ? random.draw_index(3)
                                                                : 2 + random.draw_index(kMaxTaskCount - 1))};
    if (random.draw_index(3) == 0) plan.scratch_bytes = random.draw_index(max_block_bytes_);
    bool may_create = true;
    for (TaskPlan& task : plan.tasks) {
      for (BlockId block = 0; block < kBlockCount; ++block) {
        if (random.draw_index(4) > 0) continue;
        auto kind = static_cast<AccessKind>(random.draw_index(block < kResizedBlock ? 3 : 4));
        ByteRange range;
        if (block == kCreatedBlock && std::exchange(may_create, false) && random.draw_index(3) > 0) {
          kind = AccessKind::kCreate;
          range.size = random.draw_index(max_block_bytes_);
        } else if (block < kResizedBlock && random.draw_index(3) > 0) {
          const std::uint64_t size_bytes = get_block_bytes(stage.patch, block);
          range.offset = random.draw_index(size_bytes + 1);
          range.size = random.draw_index(size_bytes - range.offset + 1) / random.draw_value({1, 1, 20});
        }
        task.accesses.push_back({kind, block, range});
      }
    }
    if (progress.is_local == 0) add_communication(stage, progress.phase, random, plan.tasks);
    return plan;
  }

  /// The first half of `tasks` sends and contributes, and waits only for earlier phases. So no waits form a cycle.
  void add_communication(const StageInfo& stage, std::uint64_t phase, Random& random,
                         std::vector<TaskPlan>& tasks) const {
    const std::size_t sender_count = tasks.size() / 2;
    const auto choose_sender = [&]() -> TaskPlan& { return tasks[random.draw_index(sender_count)]; };
    const auto choose_waiter = [&](bool is_same_phase) -> TaskPlan& {
      const std::size_t first_index = is_same_phase ? sender_count : 0;
      return tasks[first_index + random.draw_index(tasks.size() - first_index)];
    };
    const std::vector<PatchId> patches = list_patches(stage.step);
    for (std::uint64_t send_phase = 0; send_phase <= phase; ++send_phase) {
      for (std::uint64_t channel = 0; channel < channel_count_; ++channel) {
        Random edges{seed_, 8, stage.step.value, send_phase, channel};
        const MessageTag tag = edges.draw_index(3) * 1000 + send_phase * 10 + channel;
        const std::uint64_t shift = edges.draw_value({1, patches.size() - 1, edges.draw_index(patches.size())});
        const bool is_gather = edges.draw_index(8) == 0;
        for (std::size_t index = 0; index < patches.size(); ++index) {
          const PatchId destination = patches[((is_gather ? 0 : index) + shift) % patches.size()];
          // A message whose phase of receipt does not exist is never received.
          const std::uint64_t receive_phase = send_phase + edges.draw_value({0, 0, 0, 1, 4});
          if (edges.draw_index(4) == 0) continue;
          if (patches[index] == stage.patch && send_phase == phase) choose_sender().sends.push_back({destination, tag});
          if (destination == stage.patch && receive_phase == phase)
            choose_waiter(send_phase == phase).receives.push_back({patches[index], tag});
        }
      }
      for (const Reduction& reduction : list_reductions(stage.step, send_phase)) {
        if (send_phase == phase) choose_sender().contributions.push_back(reduction);
        if (random.draw_index(4) == 0)
          choose_waiter(send_phase == phase).awaits.push_back({stage.step, reduction.round});
      }
    }
    if (const std::uint64_t lag = 1 + random.draw_index(2 * kMaxReductionLag);
        lag <= kMaxReductionLag && lag < stage.step.value) {
      for (const Reduction& reduction : list_reductions(stage.step - lag, 0)) {
        if (reduction.lifetime == Lifetime::kPersistent)
          choose_waiter(false).awaits.push_back({stage.step - lag, reduction.round});
      }
    }
    const std::uint64_t phase_count = count_phases(stage.step);
    for (const auto& [source, target] : plan_regrid(stage.step).merge_targets) {
      if (source == stage.patch && phase == source.value % phase_count)
        choose_sender().sends.push_back({target, kMergeTag});
      if (target == stage.patch && phase + 1 == phase_count)
        choose_waiter(true).receives.push_back({source, kMergeTag});
    }
  }

  /// Returns `hash` with the bytes that `access` reads.
  std::uint64_t access_block(TaskContext& task, const Access& access, std::uint64_t hash) const {
    const auto& [kind, block, range] = access;
    if (kind == AccessKind::kRead) return mix_bytes(hash, task.read_block(block, range));
    if (kind == AccessKind::kCreate) {
      fill_bytes(task.write_block(block), hash);
      return hash;
    }
    if (kind == AccessKind::kDisjoint) {
      // Each task has every 8th byte of the block.
      const MutableBytes bytes = task.write_block(block, range);
      for (std::size_t index = (task.get_argument() - range.offset) % kMaxTaskCount; index < bytes.size();
           index += kMaxTaskCount) {
        hash = hash * 31 + static_cast<std::uint64_t>(bytes[index]);
        bytes[index] = static_cast<std::byte>(hash >> 8U);
      }
      return mix_values(hash, 0);
    }
    Random random{hash};
    const MutableBytes bytes =
        kind == AccessKind::kResize
            ? task.resize_block(block, random.draw_index(max_block_bytes_) * random.draw_index(2),
                                static_cast<Lifetime>(random.draw_index(2)))
            : task.write_block(block, range);
    hash = mix_bytes(hash, bytes);
    fill_bytes(bytes.first(random.draw_value({0, bytes.size() / 3, bytes.size()})), hash);
    return hash;
  }

  /// The load moves between the patches every 10 steps.
  void spend_task_time(const StageInfo& stage) const {
    const bool is_heavy = Random{seed_, 9, get_root_index(stage.patch) / 2, stage.step.value / 10}.draw_index(4) == 0;
    const std::chrono::nanoseconds cpu_time(max_task_microseconds_ * (is_heavy ? 1000 : 50));
    if (charge_simulated_time(cpu_time)) return;
    for (const auto end_time = std::chrono::steady_clock::now() + cpu_time;
         std::chrono::steady_clock::now() < end_time;) {
    }
  }

  std::uint64_t seed_ = 0;
  std::uint64_t root_count_;
  std::uint64_t regrid_interval_;
  std::uint64_t max_block_bytes_;
  std::uint64_t max_message_bytes_;
  std::uint64_t max_task_microseconds_;
  std::uint64_t max_phase_count_;
  std::uint64_t channel_count_;
  std::uint64_t reduction_count_;
  std::uint64_t keep_step_interval_;
  bool has_remote_regrids_;
  std::uint64_t id_stride_;
  std::uint64_t first_id_;
  Step end_step_;
  std::uint64_t tile_row_count_;
};

}  // namespace
}  // namespace nudge

int main(int argc, char** argv) {
  return nudge::run_main(argc, argv, [](const nudge::ApplicationOptions& options) {
    return std::make_shared<nudge::RandomApplication>(options);
  });
}
