#include "platform/process_tuning.h"

#include <hwloc.h>
#include <malloc.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <memory>
#include <system_error>
#include <vector>

#include "base/check.h"
#include "base/ids.h"

namespace nudge {
namespace {

// journal/worker-scheduling.md has the measurements behind these values.
constexpr int kWorkerNiceIncrement = 10;
constexpr Duration kLoopTimeSlice = std::chrono::microseconds(500);
constexpr Duration kWorkerTimeSlice = std::chrono::milliseconds(10);

/// The argument of sched_setattr(2), which glibc 2.36 does not declare.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = SCHED_OTHER;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t runtime_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

/// Kernels before 6.12 ignore `time_slice`. A refusal costs only latency, so it is not an error.
void set_thread_scheduling(int policy, int nice_increment, Duration time_slice) {
  constexpr int kMaxNice = 19;
  SchedulingAttributes attributes{.policy = static_cast<std::uint32_t>(policy),
                                  .nice = std::min(getpriority(PRIO_PROCESS, 0) + nice_increment, kMaxNice),
                                  .runtime_ns = static_cast<std::uint64_t>(time_slice.count())};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

using Bitmap = std::unique_ptr<hwloc_bitmap_s, decltype(&hwloc_bitmap_free)>;

/// Returns the operating system's indexes of the hardware threads to which the process is bound.
std::vector<unsigned> list_allowed_processors(hwloc_topology_t topology) {
  const Bitmap allowed(hwloc_bitmap_alloc(), hwloc_bitmap_free);
  NUDGE_CHECK(hwloc_get_cpubind(topology, allowed.get(), HWLOC_CPUBIND_PROCESS) == 0);
  std::vector<hwloc_obj_t> processors;
  for (hwloc_obj_t processor = nullptr;
       (processor = hwloc_get_next_obj_by_type(topology, HWLOC_OBJ_PU, processor)) != nullptr;) {
    if (hwloc_bitmap_isset(allowed.get(), processor->os_index) != 0) processors.push_back(processor);
  }
  std::ranges::stable_sort(processors, {}, &hwloc_obj::sibling_rank);
  std::vector<unsigned> indexes(processors.size());
  std::ranges::transform(processors, indexes.begin(), &hwloc_obj::os_index);
  return indexes;
}

}  // namespace

void pin_process(std::size_t first_core_index, std::size_t core_count) {
  hwloc_topology_t topology = nullptr;
  NUDGE_CHECK(hwloc_topology_init(&topology) == 0);
  const std::unique_ptr<hwloc_topology, decltype(&hwloc_topology_destroy)> owner(topology, hwloc_topology_destroy);
  // The x86 backend would run this thread on every core in turn, behind the other nodes' workers.
  hwloc_topology_set_components(topology, HWLOC_TOPOLOGY_COMPONENTS_FLAG_BLACKLIST, "x86");
  if (hwloc_topology_load(topology) != 0) throw_error("cannot pin: hwloc cannot read the processor topology");

  // A later incarnation starts with the narrowed binding.
  static const std::vector<unsigned> processors = list_allowed_processors(topology);
  const Bitmap selected(hwloc_bitmap_alloc(), hwloc_bitmap_free);
  for (std::size_t index = 0; index < core_count; ++index) {
    hwloc_bitmap_set(selected.get(), processors[(first_core_index + index) % processors.size()]);
  }
  if (hwloc_set_cpubind(topology, selected.get(), HWLOC_CPUBIND_PROCESS) != 0) {
    throw_error("cannot pin to {} cores from index {}: {}", core_count, first_core_index,
                std::generic_category().message(errno));
  }
}

void tune_node_process() {
  // Buffers are freed and allocated again every step. By default their pages would go back to the kernel each time.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 256 << 20);
  mallopt(M_TOP_PAD, 64 << 20);

  rlimit descriptor_limit{};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  descriptor_limit.rlim_cur = descriptor_limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptor_limit);

  set_thread_scheduling(SCHED_OTHER, 0, kLoopTimeSlice);
}

void lower_thread_priority() { set_thread_scheduling(SCHED_BATCH, kWorkerNiceIncrement, kWorkerTimeSlice); }

}  // namespace nudge
