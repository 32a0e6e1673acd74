#include "platform/disk.h"

namespace nudge {

void Disk::write_verified(const std::string& name, std::uint64_t offset, BufferChain data, WriteVerifier verifier,
                          WriteCallback callback) {
  const std::error_code rejection = std::make_error_code(std::errc::illegal_byte_sequence);
  if (!verifier.runs_after_write) {
    return verifier.is_intact(data) ? write(name, offset, std::move(data), std::move(callback)) : callback(rejection);
  }
  write(name, offset, data, [=, verifier = std::move(verifier), callback = std::move(callback)](std::error_code error) {
    callback(error || verifier.is_intact(data) ? error : rejection);
  });
}

}  // namespace nudge
