// Charm++ peer: one chare per patch, with the kernels, costs and flares of Nudge's apps/stencil. Options (key=value):
//   workload=FILE scale=N steps=N cost_scale=X
//   period=R (AtSync period; 0: never)  segments=K (initial Hilbert segments per PE)
//   load=auto|last (runtime instrumentation, or task CPU time of the last step)
// Prints one JSON object. Its checksum must equal that of `mpi_peer --reference`. Patch creation is not timed.
#include <cmath>
#include <cstring>
#include <ctime>

#include "mpi_peer/checksum.h"
#include "mpi_peer/layout.h"
#include "pup_stl.h"
#include "stencil/model.h"

namespace stencil = nudge::stencil;
using nudge::peer::Layout;

struct Options {
  char workload_path[512];
  int scale, step_count, period;
  double cost_scale;
  bool uses_last_sample;
};
PUPbytes(Options) PUPbytes(stencil::Summary)

#include "charm_stencil.decl.h"

    CProxy_Main main_proxy;
CProxy_Patch patch_proxy;
Options options;
static CkReduction::reducerType step_reducer, totals_reducer;

constexpr int kFaceCount = 4;
constexpr int kAllFacesMask = (1 << kFaceCount) - 1;
constexpr double kFixedPointScale = 0x1p80;

// The sum is fixed-point, so it does not depend on the reduction order.
struct __attribute__((packed)) StepResult {
  __int128 sum;
  double minimum;
  void merge_result(const StepResult& other) { sum += other.sum, minimum = std::fmin(minimum, other.minimum); }
};

struct Totals {
  double task_seconds;
  uint64_t remote_halo_count, migration_count;
  nudge::Hash128 checksum;
  void merge_result(const Totals& other) {
    task_seconds += other.task_seconds;
    remote_halo_count += other.remote_halo_count;
    migration_count += other.migration_count;
    checksum += other.checksum;
  }
};

template <typename Result>
static CkReductionMsg* merge_messages(int count, CkReductionMsg** messages) {
  auto* result = static_cast<Result*>(messages[0]->getData());
  for (int index = 1; index < count; ++index) result->merge_result(*static_cast<Result*>(messages[index]->getData()));
  return CkReductionMsg::buildNew(sizeof *result, result, messages[0]->getReducer(), messages[0]);
}

void register_reducers() {
  step_reducer = CkReduction::addReducer(merge_messages<StepResult>, /*streamable=*/true);
  totals_reducer = CkReduction::addReducer(merge_messages<Totals>, /*streamable=*/true);
}

static const stencil::Model& get_model() {
  static const stencil::Model model(stencil::load_workload(options.workload_path), options.scale, options.cost_scale);
  return model;
}

static const Layout& get_layout() {
  static const Layout layout(get_model().get_workload(), get_model().get_root_side());
  return layout;
}

static double get_thread_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec + 1e-9 * time.tv_nsec;
}

static std::string get_option(const CkArgMsg& arguments, const std::string& key, const std::string& default_value) {
  for (int index = 1; index < arguments.argc; ++index) {
    const std::string argument = arguments.argv[index];
    if (argument.starts_with(key + "=")) return argument.substr(key.size() + 1);
  }
  return default_value;
}

class PatchMap : public CkArrayMap {
 public:
  PatchMap(int patch_count, int segment_count) : patch_count_(patch_count), segment_count_(segment_count) {}
  int procNum(int, const CkArrayIndex& index) override {
    return int64_t(index.data()[0]) * CkNumPes() * segment_count_ / patch_count_ % CkNumPes();
  }

 private:
  int patch_count_, segment_count_;
};

class Main : public CBase_Main {
 public:
  Main(CkArgMsg* arguments) {
    std::snprintf(options.workload_path, sizeof options.workload_path, "%s",
                  get_option(*arguments, "workload", "drift.toml").c_str());
    options.scale = std::stoi(get_option(*arguments, "scale", std::to_string(CkNumPes())));
    options.period = std::stoi(get_option(*arguments, "period", "0"));
    options.cost_scale = std::stod(get_option(*arguments, "cost_scale", "1"));
    options.uses_last_sample = get_option(*arguments, "load", "auto") == "last";
    const stencil::Workload& workload = get_model().get_workload();
    const stencil::StepSettings& steps = workload.steps;
    options.step_count = std::stoi(get_option(*arguments, "steps", std::to_string(steps.count)));
    if (workload.mesh.dimensions != 2 || compute_max_level(workload) > 0 || steps.stages != 1 ||
        steps.interior_tasks != 1 || static_cast<int>(steps.dt_reduction) != 1) {
      CkAbort("requires dimensions = 2, refine_levels = 0, stages = 1, interior_tasks = 1, dt_reduction = every_step");
    }
    main_proxy = thisProxy;
    const int patch_count = get_layout().get_patch_count();
    CkArrayOptions array_options(patch_count);
    array_options.setMap(CProxy_PatchMap::ckNew(patch_count, std::stoi(get_option(*arguments, "segments", "1"))));
    array_options.setAnytimeMigration(options.period > 0).setStaticInsertion(true);
    patch_proxy = CProxy_Patch::ckNew(array_options);
    delete arguments;
  }

  void start_run() {
    start_seconds_ = CkWallTimer();
    patch_proxy.receive_reduction(-1, 0, 0);
  }
  void receive_reduction(CkReductionMsg* message) {
    const StepResult result = *static_cast<StepResult*>(message->getData());
    delete message;
    if (++finished_step_count_ < options.step_count) {
      return patch_proxy.receive_reduction(finished_step_count_ - 1, result.minimum,
                                           static_cast<double>(result.sum) / kFixedPointScale);
    }
    wall_seconds_ = CkWallTimer() - start_seconds_;
    patch_proxy.contribute_totals();
  }
  void report_totals(CkReductionMsg* message) {
    const Totals& totals = *static_cast<Totals*>(message->getData());
    const double halo_count = double(kFaceCount) * get_layout().get_patch_count() * options.step_count;
    CkPrintf(
        "{\"wall_s\": %f, \"steps_per_hour\": %f, \"task_cpu_s\": %f, \"lost_fraction\": %f, \"remote_halo_fraction\": "
        "%f, "
        "\"migrations\": %lu, \"checksum\": \"%s\"}\n",
        wall_seconds_, 3600 * options.step_count / wall_seconds_, totals.task_seconds,
        1 - totals.task_seconds / (CkNumPes() * wall_seconds_), totals.remote_halo_count / halo_count,
        totals.migration_count, format_hex(totals.checksum).c_str());
    CkExit();
  }

 private:
  double start_seconds_ = 0, wall_seconds_ = 0;
  int finished_step_count_ = 0;
};

class Patch : public CBase_Patch {
 public:
  Patch() {
    usesAtSync = options.period > 0;
    usesAutoMeasure = !options.uses_last_sample;
    model_.initialize_cells(layout_.get_position(thisIndex), layout_.view_patch(state_.data()));
    contribute(CkCallback(CkReductionTarget(Main, start_run), main_proxy));
  }
  Patch(CkMigrateMessage* message) : CBase_Patch(message) {}

  // Serializes the state and only those halos that have already arrived.
  void pup(PUP::er& p) override {
    PUParray(p, state_.data(), state_.size());
    PUParray(p, halo_masks_, 2);
    for (int parity = 0; parity < 2; ++parity) {
      for (int face = 0; face < kFaceCount; ++face) {
        if (halo_masks_[parity] >> face & 1) PUParray(p, get_halo_buffer(parity, face), halo_size_);
      }
    }
    p | step_, p | reduced_step_, p | is_in_sync_, p | step_seconds_, p | task_seconds_, p | globals_.lagged_summary;
    p | remote_halo_count_, p | migration_count_;
    if (p.isUnpacking()) ++migration_count_;
  }

  void receive_reduction(int step, double minimum, double sum) {
    reduced_step_ = step;
    globals_.lagged_summary = {minimum, sum};
    if (step == -1) send_halos();
    schedule_tasks();
  }
  void receive_halo(int step, int face, int count, const double* values) {
    std::memcpy(get_halo_buffer(step, face), values, count * sizeof(double));
    mark_halo_received(step, face);
  }
  void run_tasks() {
    is_scheduled_ = false;
    if (!is_interior_done_) step_seconds_ = run_task(1);
    is_interior_done_ = true;
    if (halo_masks_[step_ & 1] != kAllFacesMask) return;
    unpack_halos();
    step_seconds_ += run_task(0);
    task_seconds_ += step_seconds_;
    state_.swap(next_state_);
    halo_masks_[step_ & 1] = 0;
    is_interior_done_ = false;
    is_in_sync_ = options.period > 0 && step_ % options.period == 0 && step_ + 1 < options.step_count;
    ++step_;
    // Halos and the reduction overlap the remaining tasks of this step and the load balancer.
    if (step_ < options.step_count) send_halos();
    const StepResult result{static_cast<__int128>((summaries_[0].sum + summaries_[1].sum) * kFixedPointScale),
                            std::fmin(summaries_[0].min, summaries_[1].min)};
    contribute(sizeof result, &result, step_reducer, CkCallback(CkIndex_Main::receive_reduction(nullptr), main_proxy));
    if (is_in_sync_) return AtSync();
    schedule_tasks();
  }
  void ResumeFromSync() override {
    is_in_sync_ = false;
    schedule_tasks();
  }
  void UserSetLBLoad() override { setObjTime(step_seconds_); }
  void contribute_totals() {
    std::vector<double> cells(layout_.count_values(layout_.get_cell_box()));
    pack_box(layout_.get_cell_box(), cells.data());
    const Totals totals{task_seconds_, remote_halo_count_, migration_count_,
                        nudge::peer::compute_block_checksum(thisIndex, std::as_bytes(std::span(cells)))};
    contribute(sizeof totals, &totals, totals_reducer, CkCallback(CkIndex_Main::report_totals(nullptr), main_proxy));
  }

 private:
  // Returns the thread CPU time in seconds. Task 0 is the boundary task.
  double run_task(int task_index) {
    const double start_seconds = get_thread_cpu_seconds();
    const auto& boxes = layout_.get_task_boxes()[task_index];
    const auto output = layout_.view_patch(next_state_.data());
    const stencil::TaskIdentity task{
        .position = layout_.get_position(thisIndex), .task_index = task_index, .step = nudge::Step{step_ + 1ul}};
    model_.run_update(task, globals_, boxes, {}, stencil::view_as_input(layout_.view_patch(state_.data())), output);
    summaries_[task_index] = model_.get_stencil().summarize_cells(boxes, stencil::view_as_input(output));
    return get_thread_cpu_seconds() - start_seconds;
  }
  // A neighbor is at most one step ahead, so two buffers per face are sufficient.
  double* get_halo_buffer(int step, int face) { return &halos_[((step & 1) * kFaceCount + face) * halo_size_]; }
  void mark_halo_received(int step, int face) {
    halo_masks_[step & 1] |= 1 << face;
    schedule_tasks();
  }
  void pack_box(const nudge::mesh::Box& box, double* output) {
    layout_.copy_box(layout_.view_patch(state_.data()), box, Layout::view_packed(output, box), box.lower);
  }
  void unpack_halos() {
    for (int face = 0; face < kFaceCount; ++face) {
      const nudge::mesh::Box box = layout_.get_ghost_box(face);
      layout_.copy_box(Layout::view_packed(get_halo_buffer(step_, face), box), box, layout_.view_patch(state_.data()),
                       box.lower);
    }
  }
  // A neighbor on the same PE receives a direct copy instead of a message.
  void send_halos() {
    static std::vector<double> buffer(halo_size_);
    for (int face = 0; face < kFaceCount; ++face) {
      auto neighbor_proxy = thisProxy[layout_.get_neighbor(thisIndex, face)];
      if (Patch* neighbor = neighbor_proxy.ckLocal()) {
        pack_box(layout_.get_edge_box(face), neighbor->get_halo_buffer(step_, face ^ 1));
        neighbor->mark_halo_received(step_, face ^ 1);
      } else {
        pack_box(layout_.get_edge_box(face), buffer.data());
        neighbor_proxy.receive_halo(step_, face ^ 1, buffer.size(), buffer.data());
        ++remote_halo_count_;
      }
    }
  }
  // Tasks run from a self-message, so the scheduler polls the network between patches.
  void schedule_tasks() {
    if (is_scheduled_ || is_in_sync_ || step_ == options.step_count || reduced_step_ < step_ - 1) return;
    if (is_interior_done_ && halo_masks_[step_ & 1] != kAllFacesMask) return;
    is_scheduled_ = true;
    thisProxy[thisIndex].run_tasks();
  }

  const stencil::Model& model_ = get_model();
  const Layout& layout_ = get_layout();
  const std::size_t halo_size_ = layout_.count_values(layout_.get_edge_box(0));
  std::vector<double> state_ = std::vector<double>(layout_.get_value_count()), next_state_ = state_;
  std::vector<double> halos_ = std::vector<double>(2 * kFaceCount * halo_size_);
  int halo_masks_[2] = {}, step_ = 0, reduced_step_ = -2;
  stencil::GlobalInputs globals_;
  stencil::Summary summaries_[2];
  bool is_in_sync_ = false, is_scheduled_ = false, is_interior_done_ = false;
  double step_seconds_ = 0, task_seconds_ = 0;
  uint64_t remote_halo_count_ = 0, migration_count_ = 0;
};

#include "charm_stencil.def.h"
