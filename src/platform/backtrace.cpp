#include "platform/backtrace.h"

#include <absl/debugging/symbolize.h>
#include <dlfcn.h>
#include <execinfo.h>
#include <fmt/format.h>
#include <link.h>

#include <filesystem>

namespace nudge {

void Backtrace::capture_frames() { frame_count_ = backtrace(addresses_.data(), static_cast<int>(addresses_.size())); }

std::string Backtrace::format_frames(std::string_view last_function) const {
  constexpr int kSkippedFrameCount = 2;
  std::string text;
  for (int index = kSkippedFrameCount; index < frame_count_; ++index) {
    // The return address of a call that never returns may belong to the next function.
    const char* address = static_cast<const char*>(addresses_[index]) - 1;
    std::array<char, 256> name{};
    const bool has_name = absl::Symbolize(address, name.data(), name.size()) ||
                          absl::Symbolize(addresses_[index], name.data(), name.size());
    text += fmt::format("  #{:<2} {}", index - kSkippedFrameCount, has_name ? name.data() : "??");
    Dl_info info{};
    link_map* object = nullptr;
    if (dladdr1(address, &info, reinterpret_cast<void**>(&object), RTLD_DL_LINKMAP) != 0) {
      text += fmt::format(" ({}+{:#x})", std::filesystem::path(info.dli_fname).filename().string(),
                          reinterpret_cast<std::uintptr_t>(address) - object->l_addr);
    }
    text += '\n';
    if (std::string_view(name.data()).starts_with(last_function)) break;
  }
  return text;
}

}  // namespace nudge
