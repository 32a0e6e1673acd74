#include "platform/process_tuning.h"

#include <hwloc.h>
#include <malloc.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>
#include <memory>
#include <system_error>
#include <vector>

#include "base/check.h"

namespace nudge {
namespace {

/// Enough for an immediate preemption. At a lower priority, other processes could keep a worker that holds the node
/// lock off its core for up to a second. See journal/worker-scheduling.md.
constexpr int kWorkerNiceIncrement = 10;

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

std::size_t count_allowed_cores() {
  cpu_set_t allowed;
  return sched_getaffinity(0, sizeof(allowed), &allowed) == 0 ? CPU_COUNT(&allowed) : CPU_SETSIZE;
}

std::vector<unsigned> pin_process(std::size_t first_core_index, std::size_t core_count) {
  hwloc_topology_t topology = nullptr;
  NUDGE_CHECK(hwloc_topology_init(&topology) == 0);
  const std::unique_ptr<hwloc_topology, decltype(&hwloc_topology_destroy)> owner(topology, hwloc_topology_destroy);
  // The x86 backend would run this thread on every core in turn, behind the other nodes' workers.
  hwloc_topology_set_components(topology, HWLOC_TOPOLOGY_COMPONENTS_FLAG_BLACKLIST, "x86");
  if (hwloc_topology_load(topology) != 0) throw_error("cannot pin: hwloc cannot read the processor topology");

  // A later incarnation starts with the narrowed binding.
  static const std::vector<unsigned> processors = list_allowed_processors(topology);
  const Bitmap selected(hwloc_bitmap_alloc(), hwloc_bitmap_free);
  std::vector<unsigned> selected_processors;
  for (std::size_t index = 0; index < core_count; ++index) {
    selected_processors.push_back(processors[(first_core_index + index) % processors.size()]);
    hwloc_bitmap_set(selected.get(), selected_processors.back());
  }
  if (hwloc_set_cpubind(topology, selected.get(), HWLOC_CPUBIND_PROCESS) != 0) {
    throw_error("cannot pin to {} cores from index {}: {}", core_count, first_core_index,
                std::generic_category().message(errno));
  }
  return selected_processors;
}

void pin_thread(unsigned processor) {
  cpu_set_t processors;
  CPU_ZERO(&processors);
  CPU_SET(processor, &processors);
  // If this fails, the thread keeps the binding of the process.
  sched_setaffinity(0, sizeof(processors), &processors);
}

void retain_freed_memory() {
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 256 << 20);
  mallopt(M_TOP_PAD, 64 << 20);
}

void tune_node_process(std::size_t worker_count) {
  constexpr int kMinArenaCount = 8;
  constexpr int kOtherThreadCount = 4;
  constexpr int kSharedArenaCount = 2;
  const int own_arena_count = std::max(kMinArenaCount, static_cast<int>(worker_count) + kOtherThreadCount);
  mallopt(M_ARENA_MAX, worker_count > kMaxWorkersWithOwnArenas ? kSharedArenaCount : own_arena_count);
  retain_freed_memory();
  if (worker_count <= kMaxWorkersWithOwnArenas) request_huge_pages();
  raise_descriptor_limit();
}

void request_huge_pages() {
  // The blocks are below the mmap threshold, so they come from this thread's arena and return to it.
  constexpr std::size_t kBlockBytes = 28 << 20;
  const auto page_bytes = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  const std::array blocks{std::aligned_alloc(page_bytes, kBlockBytes), std::aligned_alloc(page_bytes, kBlockBytes)};
  for (void* block : blocks) {
    if (block != nullptr) madvise(block, kBlockBytes, MADV_HUGEPAGE);
    std::free(block);
  }
}

void raise_descriptor_limit() {
  rlimit descriptor_limit{};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  descriptor_limit.rlim_cur = descriptor_limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptor_limit);
}

// On Linux the nice value belongs to the thread.
void lower_thread_priority() { setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kWorkerNiceIncrement); }

void make_background_thread() {
  const sched_param parameters{};
  // Another policy is the operator's choice.
  if (sched_getscheduler(0) == SCHED_OTHER) sched_setscheduler(0, SCHED_BATCH, &parameters);
  lower_thread_priority();
}

}  // namespace nudge
