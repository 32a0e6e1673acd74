// The mutual proof of the cluster secret that opens a connection. docs/reference/wire-format.md gives the sequence.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "transport/authenticator.h"

namespace nudge {

inline constexpr std::uint64_t kWireMagic = 0x504354454744554eULL;  // "NUDGETCP"
inline constexpr std::uint64_t kWireVersion = 12;

/// What a connector opens. A bulk link carries Lane::kBulk, and an urgent one the large messages of the other lanes.
enum class DataLinkKind : std::uint8_t { kNone, kBulk, kUrgent };

/// Each end sends this first. Its size and first two fields are the same in every wire version.
struct Hello {
  std::uint64_t magic = kWireMagic;
  std::uint64_t version = kWireVersion;
  NodeId node_id;
  std::array<std::byte, 20> nonce{};
  TagAlgorithm tag_algorithm = TagAlgorithm::kGmac;  ///< The sender's preference.
  DataLinkKind data_link_kind = DataLinkKind::kNone;
  /// The connector expects no particular node, so whoever listens on the address may have forwarded the connection.
  std::uint8_t is_by_address = 0;
  std::uint8_t refuses_shared_memory = 0;
};
static_assert(sizeof(Hello) == 48);

using SecretProof = std::array<std::byte, 32>;

/// What both ends derive from the secret and the two Hellos.
struct SessionSecrets {
  SecretProof connector_proof;
  SecretProof acceptor_proof;
  SessionKey connector_key;
  SessionKey acceptor_key;
};

[[nodiscard]] Hello create_hello(NodeId node_id);
/// Returns why the peer is refused, or an empty string.
[[nodiscard]] std::string find_hello_error(const Hello& hello);
[[nodiscard]] SessionSecrets derive_session_secrets(std::string_view secret, const Hello& connector,
                                                    const Hello& acceptor);
/// GMAC, unless both ends prefer Poly1305.
[[nodiscard]] TagAlgorithm select_tag_algorithm(const Hello& own, const Hello& peer);
/// In constant time.
[[nodiscard]] bool are_proofs_equal(const SecretProof& left, const SecretProof& right);

}  // namespace nudge
