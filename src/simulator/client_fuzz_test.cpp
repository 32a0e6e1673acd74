// Sends corrupt copies of every client request to a running simulated cluster. Unlike those of MessageFuzzTest, many
// still decode, so the handlers get arbitrary values.
#include <gtest/gtest.h>

#include "base/testing/mutation.h"
#include "client/client_service.h"
#include "graph/testing/ring_application.h"
#include "simulator/simulation_run.h"
#include "storage/messages.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kFinalStep = 60;

class FuzzingClient {
 public:
  FuzzingClient(const Platform& platform, std::vector<Address> addresses, std::uint64_t seed)
      : network_(platform.network),
        messenger_(platform.clock, platform.network, platform.process),
        addresses_(std::move(addresses)),
        random_(seed),
        timer_(platform.clock, [this] { send_requests(); }) {
    subscribe_replies<StatusReply, CommitsReply, CommandReply, TimelineReply, TraceReply, ListReply, RecordsReply>();
    timer_.start(0s);
  }

  [[nodiscard]] std::size_t count_reply_types() const { return reply_types_.size(); }

 private:
  template <typename... Replies>
  void subscribe_replies() {
    (messenger_.subscribe<Replies>([this](NodeId, const Replies& reply) { fuzz_reply(reply); }), ...);
  }

  /// The client's decoder must return a value or throw Error.
  template <typename Reply>
  void fuzz_reply(const Reply& reply) {
    reply_types_.insert(Reply::kTraits.get_type());
    try {
      static_cast<void>(decode<Reply>({mutate_bytes(flatten_chain(encode(reply)), random_)}));
    } catch (const Error&) {
      return;
    }
  }

  template <typename Request>
  void send_mutation(const Request& request) {
    const Buffer bytes = mutate_bytes(flatten_chain(encode(MessageTimes{}, Epoch{}, request)), random_);
    if constexpr (std::is_same_v<Request, CommandRequest>) {
      // A valid stop would rightly end the run.
      const std::size_t kind_offset = get_size_bytes(encode(MessageTimes{}, Epoch{}, request.request_id));
      if (static_cast<CommandKind>(bytes.get_bytes()[kind_offset]) == CommandKind::kStop) return;
    }
    network_.send_to_address(addresses_[random_() % addresses_.size()], Request::kTraits.lane,
                             Request::kTraits.get_type(),
                             {bytes.slice(0, bytes.size() - (random_() % 8 == 0 ? 1 : 0))});
  }

  void send_requests() {
    const Step step{random_() % kFinalStep};
    send_mutation(StatusRequest{.max_member_count = random_() % 8});
    send_mutation(CommitsRequest{.first_step = step, .max_count = random_() % 4, .needs_totals = true});
    send_mutation(
        CommandRequest{.kind = static_cast<CommandKind>(1 + random_() % 3), .name = "spectra", .last_read_step = step});
    send_mutation(TimelineRequest{});
    send_mutation(
        TraceRequest{.action = static_cast<TraceAction>(random_() % 3), .session_id = 1, .steps = {step, step + 2}});
    send_mutation(SessionEnd{});
    send_mutation(ListRecords{.step = step, .needs_member_addresses = true});
    send_mutation(ReadRecords{.step = step, .patches = {PatchId{random_() % 30}, PatchId{random_() % 30}}});
    timer_.start(1ms);
  }

  Network& network_;
  Messenger messenger_;
  std::vector<Address> addresses_;
  std::mt19937_64 random_;
  Timer timer_;
  std::set<MessageType> reply_types_;
};

TEST(ClientFuzzTest, CorruptRequestsBreakNoPromise) {
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const RingApplication application({.seed = seed, .step_count = kFinalStep});
    const ExpectedRun expected = compute_expected_run(application, Step{kFinalStep}, 1);
    SimulationOptions options;
    options.cluster.simulator.seed = seed;
    options.cluster.node_count = 4;
    options.cluster.node.control.settings = {.final_step = Step{kFinalStep}, .keep_last = seed % 2 * 3};
    SimulationRun run(application, options);
    run.add_checkers(expected);
    run.start();
    Simulator& simulator = run.get_cluster().get_simulator();
    ASSERT_TRUE(simulator.run_until([&] { return run.get_cluster().list_running_machines().size() == 4; }, 1s));

    std::vector<std::unique_ptr<ClientService>> services;
    std::vector<Address> addresses;
    for (Machine* machine : run.get_cluster().list_running_machines()) {
      services.push_back(
          std::make_unique<ClientService>(machine->get_platform(), *SimulatedCluster::find_node(*machine),
                                          *SimulatedCluster::find_telemetry(*machine), RunIdentity{}, Buffer{}));
      addresses.push_back(machine->get_address());
    }
    // The cluster takes the program of every machine for a node, so the client is kept outside its machine.
    std::optional<FuzzingClient> client;
    simulator.add_machine().start([&](const Platform& platform) {
      client.emplace(platform, addresses, seed);
      return nullptr;
    });
    EXPECT_NO_THROW(run.run_until_finished());
    EXPECT_EQ(run.get_cluster().get_acknowledged_step(), Step{kFinalStep});
    const ControlPlane& control = SimulatedCluster::find_node(simulator.get_machine(0))->get_control();
    for (const auto& [name, step] : list_consumers(control.get_variables()))
      EXPECT_TRUE(is_consumer_name(name)) << name;
    EXPECT_EQ(client.value().count_reply_types(), 7);
  }
}

}  // namespace
}  // namespace nudge
