// Operating system settings of a node's process and threads.
#pragma once

#include <cstddef>
#include <vector>

namespace nudge {

/// The hardware threads on which the calling thread may run.
[[nodiscard]] std::size_t count_allowed_cores();

/// Confines the process to `core_count` cores from `first_core_index` on, modulo the number of cores that it could use
/// at the first call. Physical cores come before their additional hardware threads. Throws Error.
/// Returns the operating system's indexes of the processors.
std::vector<unsigned> pin_process(std::size_t first_core_index, std::size_t core_count);
/// Binds the calling thread to one of the processors that pin_process returned.
void pin_thread(unsigned processor);

/// Makes the allocator keep freed memory, so that the buffers of each step cause no page faults.
void retain_freed_memory();
/// Each malloc arena keeps its own peak of memory and its huge pages, about 4 MiB. So more workers than this, the most
/// that a node should have, share two arenas with the other threads. See journal/two-plane-engine.md.
inline constexpr std::size_t kMaxWorkersWithOwnArenas = 32;
/// Sets the allocator and the descriptor limit.
void tune_node_process(std::size_t worker_count = 1);
/// After tune_node_process: asks for transparent huge pages for the next 56 MiB of the calling thread's heap.
void request_huge_pages();
/// To the hard limit. For a process that connects to many nodes.
void raise_descriptor_limit();

/// Lets the process's other threads preempt the calling thread.
void lower_thread_priority();
/// Gives the calling thread the priority of a worker, and keeps it from preempting one when it wakes. So it fills the
/// time that the workers leave, and has an equal share of a busy core. See journal/link-threads.md.
void make_background_thread();
/// Fewer link threads for bulk messages would limit the rate of the commits if they had to wait for a core.
inline constexpr std::size_t kMinBackgroundLinkThreadCount = 3;

}  // namespace nudge
