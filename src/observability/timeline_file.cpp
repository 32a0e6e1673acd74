#include "observability/timeline_file.h"

#include <fstream>
#include <iterator>

#include "base/hash.h"
#include "client/endpoint_file.h"

namespace nudge {
namespace {

/// Changes with the fields of SavedTimeline, RunTotals and NodeCounters.
constexpr std::uint32_t kFormatVersion = 1;

SavedTimeline decode_timeline_file(const std::string& content) {
  const BufferChain chain{Buffer::copy_from(std::as_bytes(std::span(content)))};
  Decoder decoder(chain);
  std::uint32_t version = 0;
  decoder(version);
  if (version != kFormatVersion) throw_error("it has version {}, expected {}", version, kFormatVersion);
  Hash128 checksum;
  Buffer payload;
  decoder(checksum, payload);
  decoder.require_end();
  if (checksum != hash_bytes(payload.get_bytes())) throw_error("its checksum is wrong");
  return decode<SavedTimeline>({payload});
}

}  // namespace

BufferChain encode_timeline_file(const SavedTimeline& saved) {
  const Buffer payload = flatten_chain(encode(saved));
  return encode(kFormatVersion, hash_bytes(payload.get_bytes()), payload);
}

std::vector<SavedTimeline> read_timeline_files(const std::vector<std::filesystem::path>& directories) {
  std::vector<SavedTimeline> timelines;
  for (const std::filesystem::path& directory : expand_directories(directories)) {
    const std::filesystem::path path = directory / kTimelineFileName;
    if (!std::filesystem::is_regular_file(path)) continue;
    try {
      std::ifstream file(path, std::ios::binary);
      timelines.push_back(decode_timeline_file({std::istreambuf_iterator(file), {}}));
    } catch (const Error& error) {
      fmt::print(stderr, "warning: skipping {}: {}\n", path.string(), error.what());
    }
  }
  return timelines;
}

}  // namespace nudge
