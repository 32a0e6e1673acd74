#include "transport/listener.h"

#include <gtest/gtest.h>
#include <netinet/tcp.h>

#include <fstream>

namespace nudge {
namespace {

TEST(Listener, BacklogIsTheLimitOfTheKernelWhateverTheDefaultOfTheBuild) {
  asio::io_context io_context;
  BoundAcceptor bound = open_tcp_acceptor(io_context, "127.0.0.1:0");
  bound.acceptor.listen(16);
  const int descriptor = bound.acceptor.native_handle();
  const Listener listener(std::move(bound.acceptor), {});

  std::uint32_t expected_backlog = 0;
  ASSERT_TRUE(std::ifstream("/proc/sys/net/core/somaxconn") >> expected_backlog);
  tcp_info info{};
  socklen_t size_bytes = sizeof info;
  ASSERT_EQ(getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size_bytes), 0);
  // A listening socket reports its backlog in this field.
  EXPECT_EQ(info.tcpi_sacked, expected_backlog);
}

}  // namespace
}  // namespace nudge
