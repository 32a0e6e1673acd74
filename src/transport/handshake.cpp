#include "transport/handshake.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include "base/check.h"

namespace nudge {

Hello create_hello(NodeId node_id) {
  Hello hello{.node_id = node_id, .tag_algorithm = find_faster_tag_algorithm()};
  NUDGE_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(hello.nonce.data()), sizeof(hello.nonce)) == 1);
  return hello;
}

std::string find_hello_error(const Hello& hello) {
  if (hello.magic != kWireMagic || hello.node_id == NodeId{}) return "the peer is not a Nudge node";
  if (hello.version != kWireVersion) {
    return fmt::format("the peer uses wire version {} and this program uses version {}", hello.version, kWireVersion);
  }
  return {};
}

SessionSecrets derive_session_secrets(std::string_view secret, const Hello& connector, const Hello& acceptor) {
  const auto derive_value = [&](std::uint64_t label) {
    const struct {
      std::uint64_t label;
      Hello connector;
      Hello acceptor;
    } input{label, connector, acceptor};
    std::array<std::byte, 32> output{};
    NUDGE_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                     reinterpret_cast<const unsigned char*>(&input), sizeof(input),
                     reinterpret_cast<unsigned char*>(output.data()), nullptr) != nullptr);
    return output;
  };
  return {derive_value(1), derive_value(2), derive_value(3), derive_value(4)};
}

TagAlgorithm select_tag_algorithm(const Hello& own, const Hello& peer) {
  return own.tag_algorithm == peer.tag_algorithm ? own.tag_algorithm : TagAlgorithm::kGmac;
}

bool are_proofs_equal(const SecretProof& left, const SecretProof& right) {
  return CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace nudge
