#include "invocation/saved_task.h"

#include "invocation/output.h"
#include "platform/directory.h"

namespace nudge {
namespace {

/// "NudgeTk" and a version, which increases with each change to the encoding of a SavedTask or a PatchExecution.
constexpr std::uint64_t kSavedTaskMagic = 0x01'6b'54'65'67'64'75'4e;

/// The magic number, and the hash of the rest of the file.
using SavedTaskHeader = std::pair<std::uint64_t, Hash128>;
constexpr std::uint64_t kSavedTaskHeaderBytes = 24;

}  // namespace

void write_saved_task(const std::filesystem::path& path, const SavedTask& task) {
  const Buffer body = flatten_chain(encode(task));
  OutputFile file(path);
  file.write(encode(SavedTaskHeader{kSavedTaskMagic, hash_bytes(body.get_bytes())}));
  file.write(BufferChain{body});
  file.commit();
}

SavedTask read_saved_task(const std::filesystem::path& path) {
  const std::uint64_t size_bytes = std::filesystem::file_size(path);
  const auto [magic, hash] = size_bytes < kSavedTaskHeaderBytes
                                 ? SavedTaskHeader{}
                                 : decode<SavedTaskHeader>({read_file_range(path, 0, kSavedTaskHeaderBytes)});
  if (magic != kSavedTaskMagic) throw_error("{} is not a task that this version of Nudge saved", path.string());
  const Buffer body = read_file_range(path, kSavedTaskHeaderBytes, size_bytes - kSavedTaskHeaderBytes);
  if (hash_bytes(body.get_bytes()) != hash) throw_error("{} is truncated or corrupt", path.string());
  return decode<SavedTask>({body});
}

}  // namespace nudge
