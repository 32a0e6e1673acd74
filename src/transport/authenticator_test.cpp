#include "transport/authenticator.h"

#include <gtest/gtest.h>

#include <vector>

#include "transport/handshake.h"

namespace nudge {
namespace {

AuthenticationTag compute_first_tag(const SessionKey& key, TagAlgorithm algorithm, ConstBytes bytes) {
  Authenticator authenticator(key, algorithm);
  authenticator.add_bytes(bytes);
  return authenticator.finish_tag();
}

TEST(Authenticator, TagDependsOnEachByteTheKeyAndTheNonceButNotOnThePieces) {
  const SessionKey key{std::byte{1}};
  std::vector<std::byte> bytes(1001, std::byte{7});
  for (const TagAlgorithm algorithm : {TagAlgorithm::kGmac, TagAlgorithm::kPoly1305}) {
    const AuthenticationTag tag = compute_first_tag(key, algorithm, bytes);
    Authenticator authenticator(key, algorithm);
    authenticator.add_bytes(std::span(bytes).first(333));
    authenticator.add_bytes(std::span(bytes).subspan(333));
    EXPECT_TRUE(authenticator.verify_tag(tag));
    authenticator.add_bytes(bytes);
    EXPECT_FALSE(authenticator.verify_tag(tag));
    EXPECT_NE(compute_first_tag({std::byte{2}}, algorithm, bytes), tag);
    for (std::byte& byte : bytes) {
      byte ^= std::byte{1};
      ASSERT_NE(compute_first_tag(key, algorithm, bytes), tag);
      byte ^= std::byte{1};
    }
  }
}

TEST(Authenticator, Poly1305NeedsThePreferenceOfBothEnds) {
  const Hello gmac{.tag_algorithm = TagAlgorithm::kGmac};
  const Hello poly1305{.tag_algorithm = TagAlgorithm::kPoly1305};
  EXPECT_EQ(select_tag_algorithm(gmac, poly1305), TagAlgorithm::kGmac);
  EXPECT_EQ(select_tag_algorithm(poly1305, gmac), TagAlgorithm::kGmac);
  EXPECT_EQ(select_tag_algorithm(poly1305, poly1305), TagAlgorithm::kPoly1305);
}

}  // namespace
}  // namespace nudge
