#include "graph/application_scope.h"

#ifdef __x86_64__
#include <xmmintrin.h>
#endif

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <cstring>

#include "base/check.h"

// Null unless the application links the library.
extern "C" {
[[gnu::weak]] int omp_get_max_threads();
[[gnu::weak]] void omp_set_num_threads(int count);
[[gnu::weak]] void openblas_set_num_threads(int count);
[[gnu::weak]] void flexiblas_set_num_threads(int count);
[[gnu::weak]] void bli_thread_set_num_threads(std::int64_t count);
[[gnu::weak]] void MKL_Set_Num_Threads(int count);  // NOLINT(readability-identifier-naming)
}

namespace nudge {
namespace {

/// OpenMP keeps its count per thread, and a new thread starts with the value that the library read when it was loaded.
int openmp_thread_count = 1;
/// A mask of FE_ constants.
std::atomic<int> application_traps = 0;
#ifdef __x86_64__
/// A mask of _MM_MASK_ constants. An application can enable traps in MXCSR alone, and fedisableexcept reports only
/// those of the x87 unit.
std::atomic<unsigned> application_sse_traps = 0;
#endif

bool is_variable_set(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr && *value != '\0';
}

void limit_threads(auto* set_thread_count, auto... variable_names) {
  if (set_thread_count != nullptr && !(is_variable_set(variable_names) || ...)) set_thread_count(1);
}

}  // namespace

void limit_library_threads() {
  // Each of the BLAS libraries falls back to this variable.
  if (is_variable_set("OMP_NUM_THREADS")) {
    if (omp_get_max_threads != nullptr) openmp_thread_count = omp_get_max_threads();
    return;
  }
  setenv("OMP_NUM_THREADS", "1", 1);
  limit_threads(openblas_set_num_threads, "OPENBLAS_NUM_THREADS", "GOTO_NUM_THREADS");
  limit_threads(bli_thread_set_num_threads, "BLIS_NUM_THREADS");
  limit_threads(MKL_Set_Num_Threads, "MKL_NUM_THREADS");
  limit_threads(flexiblas_set_num_threads, "OPENBLAS_NUM_THREADS", "BLIS_NUM_THREADS", "MKL_NUM_THREADS");
}

void suspend_application_traps() {
#ifdef __x86_64__
  application_sse_traps = ~_mm_getcsr() & _MM_MASK_MASK;
  _mm_setcsr(_mm_getcsr() | _MM_MASK_MASK);
#endif
  application_traps = std::max(fedisableexcept(FE_ALL_EXCEPT), 0);
}

void resume_application_traps() {
  const int traps = application_traps.load(std::memory_order_relaxed);
  if (traps != 0) {
    // On x87, a flag that the runtime has raised would trap at the next instruction.
    if (std::fetestexcept(traps) != 0) std::feclearexcept(traps);
    feenableexcept(traps);
  }
#ifdef __x86_64__
  const unsigned sse_traps = application_sse_traps.load(std::memory_order_relaxed);
  if (traps != 0 || sse_traps != 0) _mm_setcsr((_mm_getcsr() | _MM_MASK_MASK) & ~sse_traps);
#endif
}

ApplicationMode::ApplicationMode() {
  resume_application_traps();
  fegetmode(&mode_);
  suspend_application_traps();
  fegetmode(&mode_without_traps_);
#ifdef __x86_64__
  mode_without_traps_.__mxcsr &= ~unsigned{_MM_EXCEPT_MASK};
#endif
}

void ApplicationMode::restore_mode() const {
  std::feclearexcept(FE_ALL_EXCEPT);
  fesetmode(&mode_);
  suspend_application_traps();
}

bool ApplicationMode::has_same_arithmetic(const ApplicationMode& other) const {
  return std::memcmp(&mode_without_traps_, &other.mode_without_traps_, sizeof(femode_t)) == 0;
}

ApplicationScope::ApplicationScope() {
  fegetmode(&floating_point_mode_);
  resume_application_traps();
  if (omp_set_num_threads != nullptr) omp_set_num_threads(openmp_thread_count);
}

ApplicationScope::~ApplicationScope() { fesetmode(&floating_point_mode_); }

void rethrow_application_error(const std::string& call) {
  try {
    throw;
  } catch (const std::exception& error) {
    throw_error("{} failed: {}", call, error.what());
  } catch (...) {
    throw_error("{} threw an exception that is not a std::exception", call);
  }
}

}  // namespace nudge
