// The cluster secret, which authenticates nodes and clients.
#pragma once

#include <filesystem>
#include <string>

namespace nudge {

/// Returns the content without trailing white space. Throws Error if the file is unreadable or empty.
[[nodiscard]] std::string read_secret_file(const std::filesystem::path& path);
/// Returns 256 random bits as hexadecimal digits.
[[nodiscard]] std::string generate_secret();
/// Writes a random secret with mode 0600, unless the file exists. Safe to call from several processes at once.
void create_secret_file(const std::filesystem::path& path);
/// False if the `run` directory `directory` is new, or was copied or moved since claim_run_directory.
[[nodiscard]] bool is_original_directory(const std::filesystem::path& directory);
/// True if `run` has used the directory, but at another location.
[[nodiscard]] bool is_copied_directory(const std::filesystem::path& directory);
/// Returns the secret file of the `run` directory `directory`, which the caller has locked, and creates it if needed. A
/// run that was copied or moved gets a new secret, so that its nodes cannot join the cluster of the original.
[[nodiscard]] std::filesystem::path prepare_run_secret(const std::filesystem::path& directory, bool has_run);
/// Makes the `run` directory `directory` an original.
void claim_run_directory(const std::filesystem::path& directory);

}  // namespace nudge
