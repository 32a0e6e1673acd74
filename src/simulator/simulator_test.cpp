#include "simulator/simulator.h"

#include <gmock/gmock.h>

#include <cstring>
#include <set>

#include "base/codec.h"
#include "nudge/core.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

Buffer create_buffer(std::size_t size_bytes, int value = 1) {
  Buffer buffer = Buffer::allocate(size_bytes);
  std::memset(buffer.get_mutable_bytes().data(), value, size_bytes);
  return buffer;
}

/// Records what the network delivers, and runs `job_count` jobs of 10 ms.
struct Recorder final : NetworkHandler, JobSource, Job {
  explicit Recorder(const Platform& platform) {
    platform.network.set_handler(*this);
    platform.executor.set_job_source(*this);
  }
  void on_message(NodeId source, MessageType type, BufferChain /*payload*/) override {
    last_source = source;
    types.push_back(type);
  }
  void on_link_failure(NodeId /*peer*/, const Address& /*address*/, LinkFailure failure,
                       const std::string& /*detail*/) override {
    failures.push_back(failure);
  }
  [[nodiscard]] std::optional<Address> find_address(NodeId /*peer*/) const override { return "n01:7000"; }
  Job* acquire_job(std::size_t /*worker_index*/) override { return job_count-- > 0 ? this : nullptr; }
  void complete_job(std::size_t /*worker_index*/, Duration cpu_time) override { job_times.push_back(cpu_time); }
  void run() override { charge_simulated_time(10ms); }
  [[nodiscard]] bool is_measured() const override { return true; }

  NodeId last_source;
  std::vector<MessageType> types;
  std::vector<LinkFailure> failures;
  int job_count = 0;
  std::vector<Duration> job_times;
};

struct MachinePair {
  explicit MachinePair(std::uint64_t seed = 0, const MachineOptions& options = {})
      : simulator({.seed = seed}), sender(simulator.add_machine()), receiver(simulator.add_machine(options)) {
    for (Machine* machine : {&sender, &receiver}) {
      machine->start([](const Platform& platform) { return std::make_shared<Recorder>(platform); });
    }
    receiver_id = receiver.get_platform().process.get_node_id();
  }
  void send(MessageType type, std::size_t size_bytes = 8, Lane lane = Lane::kControl) {
    sender.get_platform().network.send(receiver_id, lane, type, {create_buffer(size_bytes)});
  }
  [[nodiscard]] Recorder& get_sender() const { return *sender.get_program<Recorder>(); }
  [[nodiscard]] Recorder& get_receiver() const { return *receiver.get_program<Recorder>(); }

  Simulator simulator;
  Machine& sender;
  Machine& receiver;
  NodeId receiver_id;
};

TEST(SimulatedClockTest, TimersRunInOrderUnlessCancelledOrKilled) {
  MachinePair pair;
  Clock& clock = pair.sender.get_platform().clock;
  std::vector<int> order;
  clock.start_timer(2ms, [&] { order.push_back(2); });
  clock.start_timer(2ms, [&] { order.push_back(3); });
  clock.start_timer(1ms, [&] { order.push_back(1); });
  clock.cancel_timer(clock.start_timer(1ms, [&] { order.push_back(-1); }));
  clock.start_timer(3ms, [&] { pair.sender.kill(); });
  clock.start_timer(3ms, [&] { order.push_back(-2); });
  pair.simulator.run_for(1s);
  EXPECT_THAT(order, ElementsAre(1, 2, 3));
}

TEST(SimulatedClockTest, PauseDefersTimersAndJumpAdvancesThem) {
  MachinePair pair;
  int fired_count = 0;
  pair.sender.get_platform().clock.start_timer(1s, [&] { ++fired_count; });
  pair.sender.get_platform().clock.start_timer(1h, [&] { ++fired_count; });
  pair.sender.pause();
  pair.simulator.run_for(2s);
  EXPECT_EQ(fired_count, 0);
  pair.sender.resume();
  pair.simulator.run_for(1ms);
  EXPECT_EQ(fired_count, 1);
  pair.sender.jump_clock(1h);
  pair.simulator.run_for(2h);
  EXPECT_EQ(fired_count, 2);
}

TEST(SimulatedClockTest, StallsDuringAPauseDoNotDelayAJob) {
  Simulator simulator({.profile = {.stalls = {.count_per_second = 20}}});
  Machine& machine = simulator.add_machine();
  machine.start([](const Platform& platform) { return std::make_shared<Recorder>(platform); });
  machine.get_program<Recorder>()->job_count = 1;
  machine.get_platform().executor.wake_worker();
  simulator.run_for(1ms);
  machine.pause();
  simulator.run_for(100s);
  machine.resume();
  simulator.run_for(200ms);
  EXPECT_THAT(machine.get_program<Recorder>()->job_times, ElementsAre(10ms));
}

TEST(SimulatedProcessTest, RestartKeepsTheDiskAndChangesTheId) {
  MachinePair pair;
  pair.receiver.get_platform().disk.write("a", 0, {create_buffer(4)},
                                          [&](std::error_code) { pair.receiver.get_platform().process.restart(); });
  pair.simulator.run_for(1s);
  EXPECT_NE(pair.receiver.get_platform().process.get_node_id(), pair.receiver_id);
  EXPECT_EQ(pair.receiver.get_platform().disk.read_blocking("a", 0, 100), create_buffer(4));
  pair.send(1);
  pair.simulator.run_for(1s);
  EXPECT_THAT(pair.get_sender().failures, ElementsAre(LinkFailure::kReset));
  EXPECT_TRUE(pair.get_receiver().types.empty());
}

TEST(SimulatedExecutorTest, JobsTakeTheirChargedTimeAndTheLoopPreemptsThem) {
  MachinePair pair(0, {.speed = 2});
  pair.get_receiver().job_count = 10;
  pair.receiver.get_platform().executor.wake_worker();
  pair.receiver.get_platform().clock.start_timer(1ms, [] { charge_simulated_time(14ms); });
  ASSERT_TRUE(pair.simulator.run_until([&] { return pair.get_receiver().job_times.size() == 10; }, 1s));
  EXPECT_THAT(pair.get_receiver().job_times, testing::Each(5ms));
  EXPECT_NEAR(to_seconds(pair.simulator.get_time()), 0.057, 0.0002);
}

TEST(SimulatedNetworkTest, HaloOvertakesBulkWhichRunsAtTheLinkOrCpuLimit) {
  MachinePair pair;
  pair.send(1, 16'000'000, Lane::kBulk);
  pair.simulator.run_for(2ms);
  pair.send(2, 100, Lane::kHalo);
  pair.simulator.run_for(1ms);
  EXPECT_THAT(pair.get_receiver().types, ElementsAre(2));
  ASSERT_TRUE(pair.simulator.run_until([&] { return pair.get_receiver().types.size() == 2; }, 1s));
  const HardwareProfile& profile = pair.simulator.get_profile();
  const double cpu_seconds_per_byte =
      profile.link_cpu_seconds_per_byte +
      to_seconds(profile.packet_cpu_time) / static_cast<double>(profile.max_packet_bytes);
  const double expected_s = 16e6 * std::max(1 / profile.link_bytes_per_second, cpu_seconds_per_byte);
  EXPECT_NEAR(to_seconds(pair.simulator.get_time()), expected_s, 0.001);
}

TEST(SimulatedNetworkTest, ReplyUsesTheInboundLink) {
  MachinePair pair;
  pair.sender.get_platform().network.send_to_address("n01:7000", Lane::kControl, 1, {});
  pair.simulator.run_for(1s);
  pair.receiver.get_platform().network.send(pair.get_receiver().last_source, Lane::kControl, 2, {});
  pair.receiver.get_platform().process.exit(ExitCode::kFinished, "done");
  pair.simulator.run_for(1s);
  EXPECT_THAT(pair.get_sender().types, ElementsAre(2));
}

TEST(SimulatedNetworkTest, ShortPartitionStallsAndLongPartitionTimesOut) {
  MachinePair pair;
  pair.simulator.get_fabric().partition({0});
  pair.send(1);
  pair.simulator.run_for(1s);
  EXPECT_TRUE(pair.get_receiver().types.empty());
  pair.simulator.get_fabric().heal_partition();
  pair.simulator.run_for(1s);
  pair.simulator.get_fabric().block_direction(0, 1);
  pair.send(2);
  pair.simulator.run_for(20s);
  EXPECT_THAT(pair.get_receiver().types, ElementsAre(1));
  EXPECT_THAT(pair.get_sender().failures, ElementsAre(LinkFailure::kTimeout));
}

TEST(SimulatedNetworkTest, MessagesArriveInOrderOrTheSenderSeesAFailure) {
  int failed_count = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    MachinePair pair(seed);
    SeededRandom& random = pair.simulator.get_random();
    pair.sender.get_link_conditions() = {1ms, 5ms, 0.05, 0.05};
    if (seed % 2 == 0)
      pair.simulator.schedule(random.draw_duration(40ms), [&] { pair.receiver.reset_links(pair.sender); });
    std::vector<MessageType> sent;
    while (sent.size() < 40 && pair.get_sender().failures.empty()) {
      pair.send(sent.emplace_back(sent.size()), random.draw_integer(1, 100'000));
      pair.simulator.run_for(random.draw_duration(1ms));
    }
    pair.simulator.run_for(60s);
    if (!pair.get_sender().failures.empty()) {
      ++failed_count;
      sent.resize(pair.get_receiver().types.size());
    }
    ASSERT_EQ(pair.get_receiver().types, sent) << "seed " << seed;
  }
  EXPECT_GT(failed_count, 50);
  EXPECT_LE(failed_count, 150);
}

/// Forwards every message to a random machine, and hashes the order and times of arrivals.
struct Gossiper final : NetworkHandler {
  explicit Gossiper(const Platform& own_platform) : platform(own_platform) {
    platform.network.set_handler(*this);
    for (int index = 0; index < 4; ++index) forward_message();
  }
  void forward_message() const {
    const Address address = fmt::format("n{:02}:7000", platform.process.generate_random() % 20);
    platform.network.send_to_address(address, Lane::kHalo, 1, {});
  }
  void on_message(NodeId source, MessageType /*type*/, BufferChain /*payload*/) override {
    history_hash = mix_bits(history_hash + source.value + platform.clock.get_time().time_since_epoch().count());
    forward_message();
  }
  void on_link_failure(NodeId /*peer*/, const Address& /*address*/, LinkFailure /*failure*/,
                       const std::string& /*detail*/) override {}
  [[nodiscard]] std::optional<Address> find_address(NodeId /*peer*/) const override { return std::nullopt; }

  Platform platform;
  std::uint64_t history_hash = 0;
};

std::uint64_t hash_gossip_history(std::uint64_t seed, std::size_t thread_count) {
  Simulator simulator({.seed = seed, .thread_count = thread_count});
  for (int index = 0; index < 20; ++index) simulator.add_machine();
  for (int index = 0; index < 20; ++index) {
    simulator.get_machine(index).start([](const Platform& platform) { return std::make_shared<Gossiper>(platform); });
  }
  simulator.schedule(5ms, [&] { simulator.get_machine(3).restart(); });
  simulator.run_for(20ms);
  std::uint64_t hash = simulator.get_event_count();
  for (int index = 0; index < 20; ++index) hash += simulator.get_machine(index).get_program<Gossiper>()->history_hash;
  return hash;
}

TEST(SimulatorTest, HistoryDependsOnTheSeedAndNotOnTheThreadCount) {
  const std::uint64_t expected = hash_gossip_history(1, 1);
  EXPECT_EQ(hash_gossip_history(1, 2), expected);
  EXPECT_EQ(hash_gossip_history(1, 3), expected);
  EXPECT_NE(hash_gossip_history(2, 1), expected);
}

TEST(SimulatedDiskTest, PowerLossDamagesOnlyUnfinishedWrites) {
  std::set<std::string> outcomes;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    MachinePair pair(seed);
    pair.sender.get_platform().disk.write("a", 0, {create_buffer(100)}, [](std::error_code) {});
    pair.simulator.run_for(10ms);
    pair.sender.get_platform().disk.write("a", 100, {create_buffer(100)}, [](std::error_code) { FAIL(); });
    pair.simulator.run_for(100us);
    pair.sender.cut_power();
    pair.simulator.run_for(10ms);
    const SimulatedFile& file = pair.sender.get_volume().files.at("a");
    EXPECT_EQ(file.read(0, 100), create_buffer(100));
    const Buffer tail = file.read(100, 100);
    outcomes.insert(tail.empty()                 ? "missing"
                    : tail.size() < 100          ? "torn"
                    : tail == create_buffer(100) ? "intact"
                                                 : "garbage");
  }
  EXPECT_THAT(outcomes, ElementsAre("garbage", "intact", "missing", "torn"));
}

TEST(SimulatedDiskTest, FullDiskFailsAfterAShortWrite) {
  MachinePair pair;
  pair.sender.get_volume().capacity_bytes = 60;
  std::error_code result;
  pair.sender.get_platform().disk.write("a", 0, {create_buffer(100)}, [&](std::error_code error) { result = error; });
  pair.simulator.run_for(10ms);
  EXPECT_EQ(result, std::errc::no_space_on_device);
  EXPECT_EQ(pair.sender.get_volume().get_used_bytes(), 60);
}

TEST(SimulatedFileTest, MatchesAFlatArray) {
  SeededRandom random(1);
  SimulatedFile file;
  std::vector<std::byte> expected;
  for (int value = 1; value < 200; ++value) {
    const std::size_t offset = random.draw_index(1000);
    const std::size_t size_bytes = random.draw_integer(1, 60);
    file.write(offset, {create_buffer(size_bytes, value)});
    expected.resize(std::max(expected.size(), offset + size_bytes));
    std::fill_n(expected.begin() + offset, size_bytes, static_cast<std::byte>(value));
    const std::size_t begin = random.draw_index(expected.size());
    ASSERT_EQ(file.read(begin, 5000), Buffer::copy_from(ConstBytes(expected).subspan(begin)));
  }
}

}  // namespace
}  // namespace nudge
