#include "consensus/record_file.h"

#include <cstring>
#include <optional>

#include "base/hash.h"

namespace nudge {
namespace {

struct FileHeader {
  std::uint64_t magic = 0x4c544345'4744554eULL;  // "NUDGECTL"
  std::uint32_t version = 1;
  NUDGE_FIELDS(magic, version)
};

struct RecordHeader {
  std::uint64_t size_bytes = 0;
  std::uint64_t checksum = 0;
};

std::uint64_t compute_checksum(ConstBytes payload) { return hash_bytes(payload).low; }

/// Reads the record after the intact bytes of `file`.
std::optional<Buffer> parse_record(const Buffer& contents, RecordFile& file) {
  const std::uint64_t offset = file.intact_bytes;
  RecordHeader header;
  if (contents.size() - offset < sizeof(header)) return std::nullopt;
  std::memcpy(&header, contents.data() + offset, sizeof(header));
  if (header.size_bytes > contents.size() - offset - sizeof(header)) return std::nullopt;
  Buffer payload = contents.slice(offset + sizeof(header), header.size_bytes);
  file.is_corrupt = compute_checksum(payload.get_bytes()) != header.checksum;
  if (file.is_corrupt) return std::nullopt;
  return payload;
}

void check_file_header(const std::string& name, const Buffer& payload) {
  const BufferChain chain{payload};
  FileHeader header;
  Decoder decoder(chain);
  decoder(header);
  if (header.magic != FileHeader{}.magic) throw_error("{} is not a Nudge control file", name);
  if (header.version != FileHeader{}.version) {
    throw_error("{} has format version {}, and this build reads version {}", name, header.version,
                FileHeader{}.version);
  }
}

}  // namespace

Buffer encode_file_header() { return frame_record(encode(FileHeader{})); }

Buffer frame_record(const BufferChain& payload) {
  const Buffer bytes = flatten_chain(payload);
  const RecordHeader header{bytes.size(), compute_checksum(bytes.get_bytes())};
  return flatten_chain({Buffer::copy_from(std::as_bytes(std::span(&header, 1))), bytes});
}

RecordFile parse_record_file(const std::string& name, const Buffer& contents) {
  RecordFile file;
  while (const std::optional<Buffer> payload = parse_record(contents, file)) {
    if (file.intact_bytes == 0) {
      check_file_header(name, *payload);
    } else {
      file.payloads.push_back(*payload);
    }
    file.intact_bytes += sizeof(RecordHeader) + payload->size();
  }
  return file;
}

RecordFile read_record_file(Disk& disk, const std::string& name) {
  for (const FileInfo& file : disk.list_files()) {
    if (file.name == name) return parse_record_file(name, disk.read_blocking(name, 0, file.size_bytes));
  }
  return {};
}

}  // namespace nudge
