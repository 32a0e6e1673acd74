// Identifies a file by its content.
#pragma once

#include <filesystem>
#include <string>

namespace nudge {

/// Returns "sha256:" and the digits that `sha256sum` prints. As a value of Application::get_configuration, it makes
/// the file a part of the run's identity. Throws Error unless `path` is a readable regular file.
[[nodiscard]] std::string hash_file(const std::filesystem::path& path);

}  // namespace nudge
