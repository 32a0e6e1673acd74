#include "nudge/file_hash.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>
#include <fstream>
#include <memory>
#include <vector>

#include "base/check.h"

namespace nudge {

std::string hash_file(const std::filesystem::path& path) {
  if (std::error_code error; !std::filesystem::is_regular_file(path, error)) {
    throw_error("cannot read {}: {}", path.string(), error ? error.message() : "it is not a regular file");
  }
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  NUDGE_CHECK(context && EVP_DigestInit_ex(context.get(), EVP_sha256(), nullptr) == 1);
  std::vector<char> block(std::size_t{1} << 20U);
  std::ifstream stream(path, std::ios::binary);
  while (stream) {
    stream.read(block.data(), std::ssize(block));
    NUDGE_CHECK(EVP_DigestUpdate(context.get(), block.data(), static_cast<std::size_t>(stream.gcount())) == 1);
  }
  if (!stream.eof()) throw_error("cannot read {}: {}", path.string(), std::generic_category().message(errno));
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  NUDGE_CHECK(EVP_DigestFinal_ex(context.get(), digest.data(), nullptr) == 1);
  return fmt::format("sha256:{:02x}", fmt::join(digest, ""));
}

}  // namespace nudge
