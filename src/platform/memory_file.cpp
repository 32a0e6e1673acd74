#include "platform/memory_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

namespace nudge {

std::optional<int> create_memory_file(const char* name, std::size_t size_bytes, unsigned flags) {
  // Beyond this limit, ftruncate would raise SIGXFSZ.
  if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) != 0 || limit.rlim_cur < size_bytes) return std::nullopt;
  const int descriptor = memfd_create(name, flags | MFD_ALLOW_SEALING);
  if (descriptor < 0) return std::nullopt;
  if (ftruncate(descriptor, static_cast<off_t>(size_bytes)) == 0 && fcntl(descriptor, F_ADD_SEALS, F_SEAL_SHRINK) == 0)
    return descriptor;
  close(descriptor);
  return std::nullopt;
}

}  // namespace nudge
