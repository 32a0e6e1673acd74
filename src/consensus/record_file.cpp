#include "consensus/record_file.h"

#include <cstring>
#include <optional>

#include "base/hash.h"

namespace nudge {
namespace {

struct FileHeader {
  std::uint64_t magic = 0x4c544345'4744554eULL;  // "NUDGECTL"
  std::uint32_t version = 0;
  NUDGE_FIELDS(magic, version)
};

struct RecordHeader {
  std::uint64_t size_bytes = 0;
  std::uint64_t checksum = 0;
};

static_assert(sizeof(RecordHeader) == kRecordHeaderBytes);

}  // namespace

Buffer encode_file_header(std::uint32_t version) { return frame_record(encode(FileHeader{.version = version})); }

Buffer frame_record(const BufferChain& payload) { return flatten_chain(frame_shared_record(payload)); }

BufferChain frame_shared_record(BufferChain payload) {
  const RecordHeader header{get_size_bytes(payload), hash_chain(payload).low};
  payload.insert(payload.begin(), Buffer::copy_from(std::as_bytes(std::span(&header, 1))));
  return payload;
}

std::optional<std::uint32_t> RecordReader::read_file_header(const std::string& name, std::uint32_t max_version) {
  const std::optional<Buffer> payload = read_record();
  if (!payload) return std::nullopt;
  const BufferChain chain{*payload};
  FileHeader header;
  Decoder decoder(chain);
  decoder(header);
  if (header.magic != FileHeader{}.magic) throw_error("{} is not a Nudge control file", name);
  if (header.version == 0 || header.version > max_version) {
    throw_error("{} has format version {}, and this build reads up to version {}", name, header.version, max_version);
  }
  return header.version;
}

std::optional<Buffer> RecordReader::read_record() {
  RecordHeader header;
  if (contents_.size() - offset_ < sizeof(header)) return std::nullopt;
  std::memcpy(&header, contents_.data() + offset_, sizeof(header));
  if (header.size_bytes > contents_.size() - offset_ - sizeof(header)) return std::nullopt;
  Buffer payload = contents_.slice(offset_ + sizeof(header), header.size_bytes);
  if (hash_bytes(payload.get_bytes()).low != header.checksum) {
    has_wrong_checksum_ = true;
    return std::nullopt;
  }
  offset_ += sizeof(header) + payload.size();
  return payload;
}

std::vector<Buffer> RecordReader::read_records() {
  std::vector<Buffer> payloads;
  while (std::optional<Buffer> payload = read_record()) payloads.push_back(std::move(*payload));
  return payloads;
}

std::optional<Buffer> read_whole_file(Disk& disk, const std::string& name) {
  for (const FileInfo& file : disk.list_files()) {
    if (file.name == name) return disk.read_blocking(name, 0, file.size_bytes);
  }
  return std::nullopt;
}

RecordFile parse_record_file(const std::string& name, const Buffer& contents) {
  RecordReader reader(contents);
  std::vector<Buffer> payloads;
  if (reader.read_file_header(name, 1)) payloads = reader.read_records();
  return {std::move(payloads), reader.get_offset(), reader.has_wrong_checksum()};
}

RecordFile read_record_file(Disk& disk, const std::string& name) {
  return parse_record_file(name, read_whole_file(disk, name).value_or(Buffer{}));
}

}  // namespace nudge
