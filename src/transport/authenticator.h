// The authentication tags of one direction of a connection.
#pragma once

#include <openssl/types.h>

#include <array>
#include <cstdint>
#include <memory>
#include <optional>

#include "nudge/types.h"

namespace nudge {

using SessionKey = std::array<std::byte, 32>;
using AuthenticationTag = std::array<std::byte, 16>;

/// AES-256-GCM or ChaCha20-Poly1305, with associated data only.
enum class TagAlgorithm : std::uint8_t { kGmac, kPoly1305 };

/// Measured at the first call, because it depends on the processor and on the version of OpenSSL. Thread-safe.
[[nodiscard]] TagAlgorithm find_faster_tag_algorithm();

/// The nonce of a tag is the number of earlier tags, so a replayed or reordered frame fails.
class Authenticator {
 public:
  /// Without a key every tag is zero, for a link whose integrity the kernel guarantees.
  explicit Authenticator(const std::optional<SessionKey>& key, TagAlgorithm algorithm = TagAlgorithm::kGmac);

  void add_bytes(ConstBytes bytes);
  /// Returns the tag of the bytes added since the last tag.
  [[nodiscard]] AuthenticationTag finish_tag();
  /// Compares finish_tag() with `tag` in constant time.
  [[nodiscard]] bool verify_tag(const AuthenticationTag& tag);

 private:
  void begin_tag();

  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_;
  std::uint64_t tag_count_ = 0;
};

}  // namespace nudge
