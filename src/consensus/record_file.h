// The framing of the control files: a format tag, then checksummed records.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/codec.h"
#include "platform/disk.h"

namespace nudge {

/// The first record of every control file: a magic number and the format version.
[[nodiscard]] Buffer encode_file_header();
/// A 64-bit size, a 64-bit checksum and the payload.
[[nodiscard]] Buffer frame_record(const BufferChain& payload);

struct RecordFile {
  std::vector<Buffer> payloads;    ///< After the header, up to the first torn or corrupt record.
  std::uint64_t intact_bytes = 0;  ///< Zero if the header is not intact.
  bool is_corrupt = false;  ///< A complete record has a wrong checksum. An interrupted append leaves an incomplete one.
};

/// Throws Error if the file has another format version.
[[nodiscard]] RecordFile parse_record_file(const std::string& name, const Buffer& contents);
/// Blocking. A missing file has no records.
[[nodiscard]] RecordFile read_record_file(Disk& disk, const std::string& name);

/// The checksum of `payload` was intact, so if it does not decode, the writer had another format. Throws Error then.
template <typename Value>
[[nodiscard]] Value decode_payload(const std::string& file_name, const Buffer& payload) {
  try {
    return decode<Value>({payload});
  } catch (const Error& error) {
    throw_error("{} was written by a build with another format version: {}", file_name, error.what());
  }
}

}  // namespace nudge
