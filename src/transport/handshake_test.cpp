#include "transport/handshake.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <asio/io_context.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>

#include "transport/listener.h"
#include "transport/testing/test_endpoint.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;
using testing::HasSubstr;

/// A plain socket to a TestEndpoint.
class RawClient {
 public:
  explicit RawClient(const TestEndpoint& endpoint) {
    const auto [host, port] = split_address(endpoint.network->get_listen_address());
    socket_.connect(*tcp::resolver(io_context_).resolve(host, port).begin());
  }
  template <typename T>
  void write_value(const T& value) {
    asio::write(socket_, asio::buffer(&value, sizeof(value)));
  }
  template <typename T>
  T read_value() {
    T value{};
    asio::read(socket_, asio::buffer(&value, sizeof(value)));
    return value;
  }
  std::string read_until_closed() {
    std::string input;
    std::error_code error;
    asio::read(socket_, asio::dynamic_buffer(input), error);
    return input;
  }

 private:
  asio::io_context io_context_;
  tcp::socket socket_{io_context_};
};

TEST(Handshake, WrongSecretIsRefusedAndDeliversNothing) {
  TestEndpoint node(create_options(1));
  TestEndpoint client({.self = NodeId{2}, .secret = "another secret"});
  client.send_to_address(node.network->get_listen_address(), 5);
  ASSERT_TRUE(client.wait_for_failure());
  EXPECT_EQ(client.failures[0].peer, NodeId{});
  EXPECT_EQ(client.failures[0].kind, LinkFailure::kRefused);
  EXPECT_THAT(client.failures[0].detail, HasSubstr("different cluster secret"));
  node.stop_loop();
  EXPECT_TRUE(node.messages.empty() && node.failures.empty());
}

TEST(Handshake, UnauthenticatedPeerLearnsNothingDerivedFromTheSecret) {
  TestEndpoint node(create_options(1));
  RawClient client(node);
  client.write_value(create_hello(NodeId{2}));
  client.write_value(SecretProof{std::byte{1}});
  EXPECT_EQ(client.read_until_closed().substr(sizeof(Hello)), std::string(sizeof(SecretProof), '\0'));
}

TEST(Handshake, RefusesAnotherProtocolOrWireVersion) {
  TestEndpoint node(create_options(1));
  const Hello newer_hello{.version = kWireVersion + 1, .node_id = NodeId{2}};
  EXPECT_THAT(find_hello_error(newer_hello), HasSubstr(fmt::format("the peer uses wire version {}", kWireVersion + 1)));
  for (const Hello& hello : {newer_hello, Hello{.magic = 1, .node_id = NodeId{2}}, Hello{}}) {
    RawClient client(node);
    client.write_value(hello);
    EXPECT_EQ(client.read_until_closed().size(), sizeof(Hello));
  }
}

TEST(Handshake, InvalidFrameAfterTheHandshakeFailsTheLink) {
  TestEndpoint node(create_options(1));
  RawClient client(node);
  const Hello hello = create_hello(NodeId{2});
  client.write_value(hello);
  client.write_value(derive_session_secrets("test secret", hello, client.read_value<Hello>()).connector_proof);
  client.write_value(std::uint32_t{0xffffffff});
  ASSERT_TRUE(node.wait_for_failure());
  EXPECT_THAT(node.failures[0].detail, HasSubstr("4294967295 segments"));
}

TEST(Handshake, SilentConnectionTimesOut) {
  TestEndpoint node(create_options(1, {.handshake_timeout = 20ms, .check_interval = 5ms}));
  EXPECT_EQ(RawClient(node).read_until_closed().size(), sizeof(Hello));
}

TEST(Handshake, SilentConnectionsAreBoundedAndDoNotLockOutAPeer) {
  TestEndpoint node(
      create_options(1, {.handshake_timeout = 1h, .max_unauthenticated_count = 4, .min_handshake_time = 50ms}));
  std::vector<std::unique_ptr<RawClient>> silent_clients;
  std::generate_n(std::back_inserter(silent_clients), 12, [&] { return std::make_unique<RawClient>(node); });
  for (std::size_t index = 0; index < 8; ++index) {
    EXPECT_EQ(silent_clients[index]->read_until_closed().size(), sizeof(Hello));
  }
  TestEndpoint client(create_options(2));
  client.send_to_address(node.network->get_listen_address(), 5);
  EXPECT_TRUE(node.wait_for_messages(1));
}

TEST(Handshake, SilentConnectionsTakeAtMostAQuarterOfTheDescriptorLimit) {
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  const rlimit low_limit{256, original_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low_limit), 0);
  TestEndpoint node(create_options(1, {.handshake_timeout = 60s, .min_handshake_time = 50ms}));
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &original_limit), 0);
  const auto start_time = std::chrono::steady_clock::now();
  std::vector<std::unique_ptr<RawClient>> silent_clients;
  std::generate_n(std::back_inserter(silent_clients), 65, [&] { return std::make_unique<RawClient>(node); });
  EXPECT_EQ(silent_clients.front()->read_until_closed().size(), sizeof(Hello));
  EXPECT_LT(std::chrono::steady_clock::now() - start_time, 60s);
}

}  // namespace
}  // namespace nudge
