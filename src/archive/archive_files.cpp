#include "archive/archive_files.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "archive/archive_format.h"

namespace nudge {
namespace {

/// `names` is a result of Disk::read_entry_names.
std::vector<std::string> split_entry_names(const Buffer& names) {
  return absl::StrSplit(absl::string_view(reinterpret_cast<const char*>(names.get_bytes().data()), names.size()), '\0',
                        absl::SkipEmpty());
}

}  // namespace

std::string describe_read_error(const std::string& name, std::error_code error) {
  return fmt::format("cannot read {}: {}", name, error.message());
}

std::string describe_write_error(const std::string& name, std::error_code error) {
  return fmt::format("cannot write {}: {}", name, error.message());
}

void list_subdirectory(Disk& archive, const std::string& subdirectory,
                       const std::function<void(const std::string&, std::vector<std::string>)>& callback) {
  archive.read_entry_names(subdirectory, [=](std::error_code error, const Buffer& bytes) {
    if (error && error != std::errc::no_such_file_or_directory)
      return callback(fmt::format("cannot list {}: {}", subdirectory, error.message()), {});
    std::vector<std::string> names = split_entry_names(bytes);
    std::ranges::sort(names);
    callback("", std::move(names));
  });
}

void find_newest_step(Disk& archive, const std::function<void(const NewestStepListing&)>& callback) {
  archive.read_entry_names("", [callback](std::error_code error, const Buffer& bytes) {
    if (error) return callback({"cannot list the directory: " + error.message()});
    NewestStepListing listing;
    for (const std::string& name : split_entry_names(bytes)) {
      listing.step = std::max(listing.step, parse_manifest_name(name).value_or(Step{}));
      ++listing.entry_count;
    }
    callback(listing);
  });
}

}  // namespace nudge
