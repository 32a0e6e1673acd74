#include "platform/memory_limit.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/testing/temporary_directory.h"

namespace nudge {
namespace {

TEST(MemoryLimit, IsTheLeastOfAllEnclosingCgroups) {
  const TemporaryDirectory root;
  const auto write_file = [&](const std::filesystem::path& path, const char* text) {
    create_directories((root.get_path() / path).parent_path());
    std::ofstream(root.get_path() / path) << text;
  };
  EXPECT_GT(get_memory_limit_bytes(root.get_path()), 1U << 20U);
  write_file("proc/self/cgroup", "4:memory:/job\n3:cpu,cpuacct:/\n0::/job/step/task\n");
  write_file("sys/fs/cgroup/job/memory.max", "5000\n");
  write_file("sys/fs/cgroup/job/step/memory.max", "7000\n");
  write_file("sys/fs/cgroup/job/step/task/memory.max", "max\n");
  EXPECT_EQ(get_memory_limit_bytes(root.get_path()), 5000);
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "4000\n");
  EXPECT_EQ(get_memory_limit_bytes(root.get_path()), 4000);
}

}  // namespace
}  // namespace nudge
