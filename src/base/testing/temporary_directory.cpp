#include "base/testing/temporary_directory.h"

#include <cstdlib>
#include <string>

#include "base/check.h"

namespace nudge {

TemporaryDirectory::TemporaryDirectory() {
  std::string pattern = std::filesystem::temp_directory_path() / "nudge-test-XXXXXX";
  NUDGE_CHECK(::mkdtemp(pattern.data()) != nullptr);
  path_ = pattern;
}

TemporaryDirectory::~TemporaryDirectory() { std::filesystem::remove_all(path_); }

}  // namespace nudge
