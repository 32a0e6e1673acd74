#include "client/secret.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <openssl/rand.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <iterator>
#include <system_error>

#include "base/check.h"
#include "platform/directory.h"

namespace nudge {
namespace {

constexpr std::size_t kMaxSecretBytes = 4096;
/// Names the directory that the secret belongs to.
constexpr const char* kSecretOwnerFileName = "secret.owner";

/// The inode tells a copy from a renamed original whose path it has taken.
std::string identify_directory(const std::filesystem::path& directory) {
  struct stat status {};
  check_system_call(stat(directory.c_str(), &status));
  return fmt::format("{} {}\n", status.st_ino, std::filesystem::canonical(directory).string());
}

}  // namespace

std::string read_secret_file(const std::filesystem::path& path) {
  std::ifstream stream(path, std::ios::binary);
  std::string secret(kMaxSecretBytes + 1, '\0');
  stream.read(secret.data(), static_cast<std::streamsize>(secret.size()));
  if (!stream.is_open() || stream.bad()) {
    throw_error("cannot read the secret file {}: {}", path.string(), std::generic_category().message(errno));
  }
  secret.resize(static_cast<std::size_t>(stream.gcount()));
  absl::StripTrailingAsciiWhitespace(&secret);
  if (secret.empty() || !stream.eof()) {
    throw_error("the secret file {} must hold 1 to {} bytes", path.string(), kMaxSecretBytes);
  }
  return secret;
}

std::string generate_secret() {
  std::array<unsigned char, 32> random_bytes{};
  NUDGE_CHECK(RAND_bytes(random_bytes.data(), static_cast<int>(random_bytes.size())) == 1);
  return fmt::format("{:02x}", fmt::join(random_bytes, ""));
}

void create_secret_file(const std::filesystem::path& path) {
  if (std::filesystem::exists(path)) return;
  const std::string text = generate_secret() + "\n";

  // mkstemp uses mode 0600, and link publishes the complete file only if no other process was first.
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = mkstemp(temporary_path.data());
  const bool is_created = descriptor >= 0 && write(descriptor, text.data(), text.size()) == std::ssize(text) &&
                          fsync(descriptor) == 0 &&
                          (link(temporary_path.c_str(), path.c_str()) == 0 || errno == EEXIST);
  const int error_number = errno;
  if (descriptor >= 0) {
    close(descriptor);
    unlink(temporary_path.c_str());
  }
  if (!is_created) {
    throw_error("cannot create the secret file {}: {}", path.string(), std::generic_category().message(error_number));
  }
}

bool is_original_directory(const std::filesystem::path& directory) {
  return read_text_if_present(directory / kSecretOwnerFileName) == identify_directory(directory);
}

bool is_copied_directory(const std::filesystem::path& directory) {
  return std::filesystem::exists(directory / kSecretOwnerFileName) && !is_original_directory(directory);
}

std::filesystem::path prepare_run_secret(const std::filesystem::path& directory, bool has_run) {
  std::filesystem::path path = directory / "secret";
  if (has_run && !is_original_directory(directory) && std::filesystem::remove(path)) {
    print_to_stderr("{} was copied or moved, so it gets a new secret\n", directory.string());
  }
  create_secret_file(path);
  // The user may have supplied the file.
  std::filesystem::permissions(path, std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
  return path;
}

void claim_run_directory(const std::filesystem::path& directory) {
  if (is_original_directory(directory)) return;
  const std::string owner = identify_directory(directory);
  const Buffer content = Buffer::copy_from(std::as_bytes(std::span(owner)));
  if (const auto error =
          capture_error([&] { DirectoryWriter(directory).replace_file(kSecretOwnerFileName, {content}); })) {
    throw_error("cannot write {}: {}", (directory / kSecretOwnerFileName).string(), error.message());
  }
}

}  // namespace nudge
