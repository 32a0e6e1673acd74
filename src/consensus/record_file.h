// The framing of the control files: a format tag, then checksummed records.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "platform/disk.h"

namespace nudge {

inline constexpr std::uint64_t kRecordHeaderBytes = 16;

/// The first record of every control file: a magic number and the format version.
[[nodiscard]] Buffer encode_file_header(std::uint32_t version = 1);
/// A 64-bit size, a 64-bit checksum and the payload.
[[nodiscard]] Buffer frame_record(const BufferChain& payload);
/// The same, but without a copy of `payload`.
[[nodiscard]] BufferChain frame_shared_record(BufferChain payload);

class RecordReader {
 public:
  explicit RecordReader(Buffer contents) : contents_(std::move(contents)) {}

  /// Returns the format version, or nothing if the header is unreadable. Throws Error if it exceeds `max_version`.
  [[nodiscard]] std::optional<std::uint32_t> read_file_header(const std::string& name, std::uint32_t max_version);
  /// Returns the next payload. Returns nothing, and stays at the record, if it is incomplete or has a wrong checksum.
  [[nodiscard]] std::optional<Buffer> read_record();
  /// Up to the end of the file or the first unreadable record.
  [[nodiscard]] std::vector<Buffer> read_records();
  void skip_bytes(std::uint64_t count) { offset_ = std::min(offset_ + count, contents_.size()); }

  [[nodiscard]] std::uint64_t get_offset() const { return offset_; }
  /// True once a complete record had a wrong checksum.
  [[nodiscard]] bool has_wrong_checksum() const { return has_wrong_checksum_; }

 private:
  Buffer contents_;
  std::uint64_t offset_ = 0;
  bool has_wrong_checksum_ = false;
};

struct RecordFile {
  std::vector<Buffer> payloads;    ///< After the header, up to the first torn or corrupt record.
  std::uint64_t intact_bytes = 0;  ///< Zero if the header is not intact.
  bool is_corrupt = false;  ///< A complete record has a wrong checksum. An interrupted append leaves an incomplete one.
};

/// Blocking. Returns nothing if the file is missing.
[[nodiscard]] std::optional<Buffer> read_whole_file(Disk& disk, const std::string& name);
/// Throws Error unless the file has format version 1.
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
