#include "platform/cpu_clock.h"

#include <sys/rseq.h>

#include <cstdint>

namespace nudge {
namespace {

// The kernel clears a thread's pointer to its restartable sequence when it preempts the thread outside that sequence.
// A pointer to an empty sequence therefore stays set exactly until a preemption. The kernel checks the signature that
// precedes the abort address.
constexpr std::uint32_t kSignature = RSEQ_SIG;
const rseq_cs kEmptySequence{.abort_ip = reinterpret_cast<std::uintptr_t>(&kSignature + 1)};

volatile __u64& get_sequence_pointer() {
  auto* area = reinterpret_cast<rseq*>(static_cast<char*>(__builtin_thread_pointer()) + __rseq_offset);
  return area->rseq_cs;
}

}  // namespace

Duration ThreadCpuClock::get_time() {
  const Duration elapsed = std::chrono::steady_clock::now() - reading_time_;
  if (elapsed < kMaxExtrapolation && get_sequence_pointer() != 0) return reading_ + elapsed;
  // Without rseq in the kernel the pointer stays null, and every call reads the clock.
  if (__rseq_size > 0) get_sequence_pointer() = reinterpret_cast<std::uintptr_t>(&kEmptySequence);
  reading_ = read_cpu_clock(CLOCK_THREAD_CPUTIME_ID);
  reading_time_ = std::chrono::steady_clock::now();
  return reading_;
}

}  // namespace nudge
