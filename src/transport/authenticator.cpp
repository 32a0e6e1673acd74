#include "transport/authenticator.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <algorithm>
#include <cstring>
#include <vector>

#include "base/check.h"
#include "base/ids.h"

namespace nudge {

namespace {

/// The shortest of several times, since the thread may be preempted.
Duration measure_tag_time(TagAlgorithm algorithm) {
  constexpr int kRepetitionCount = 8;
  const std::vector<std::byte> bytes(32 << 10);
  Authenticator authenticator(SessionKey{}, algorithm);
  Duration min_time = Duration::max();
  for (int repetition = 0; repetition < kRepetitionCount; ++repetition) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    authenticator.add_bytes(bytes);
    std::ignore = authenticator.finish_tag();
    min_time = std::min<Duration>(min_time, std::chrono::steady_clock::now() - start_time);
  }
  return min_time;
}

bool is_poly1305_faster() {
  // OpenSSL lacks it in FIPS mode.
  EVP_CIPHER* const cipher = EVP_CIPHER_fetch(nullptr, "ChaCha20-Poly1305", nullptr);
  EVP_CIPHER_free(cipher);
  return cipher != nullptr && measure_tag_time(TagAlgorithm::kPoly1305) < measure_tag_time(TagAlgorithm::kGmac);
}

}  // namespace

TagAlgorithm find_faster_tag_algorithm() {
  static const TagAlgorithm algorithm = is_poly1305_faster() ? TagAlgorithm::kPoly1305 : TagAlgorithm::kGmac;
  return algorithm;
}

Authenticator::Authenticator(const std::optional<SessionKey>& key, TagAlgorithm algorithm)
    : context_(nullptr, EVP_CIPHER_CTX_free) {
  if (!key) return;
  context_.reset(EVP_CIPHER_CTX_new());
  NUDGE_CHECK(context_ != nullptr);
  const auto* key_bytes = reinterpret_cast<const unsigned char*>(key->data());
  const EVP_CIPHER* cipher = algorithm == TagAlgorithm::kGmac ? EVP_aes_256_gcm() : EVP_chacha20_poly1305();
  NUDGE_CHECK(EVP_EncryptInit_ex(context_.get(), cipher, nullptr, key_bytes, nullptr) == 1);
  begin_tag();
}

void Authenticator::add_bytes(ConstBytes bytes) {
  if (!context_) return;
  int output_size = 0;
  const auto* input = reinterpret_cast<const unsigned char*>(bytes.data());
  NUDGE_CHECK(EVP_EncryptUpdate(context_.get(), nullptr, &output_size, input, static_cast<int>(bytes.size())) == 1);
}

AuthenticationTag Authenticator::finish_tag() {
  AuthenticationTag tag{};
  if (!context_) return tag;
  int output_size = 0;
  NUDGE_CHECK(EVP_EncryptFinal_ex(context_.get(), reinterpret_cast<unsigned char*>(tag.data()), &output_size) == 1);
  NUDGE_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, tag.size(), tag.data()) == 1);
  ++tag_count_;
  begin_tag();
  return tag;
}

bool Authenticator::verify_tag(const AuthenticationTag& tag) {
  return CRYPTO_memcmp(finish_tag().data(), tag.data(), tag.size()) == 0;
}

void Authenticator::begin_tag() {
  std::array<unsigned char, 12> nonce{};
  std::memcpy(nonce.data(), &tag_count_, sizeof(tag_count_));
  NUDGE_CHECK(EVP_EncryptInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data()) == 1);
}

}  // namespace nudge
