#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace nudge {

void abort_on_failed_check(const char* condition, const char* file, int line) {
  print_to_stderr("{}:{}: check failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace nudge
