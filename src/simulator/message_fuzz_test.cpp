// Fuzzes the decoders of all protocols with corrupt copies of the messages that a real run sends.
#include <gtest/gtest.h>

#include <set>

#include "base/testing/mutation.h"
#include "simulator/testing/fault_scenario.h"

namespace nudge {
namespace {

/// Follows a share of the messages with two copies that no decoder can accept: a truncated one, and a mutated one with
/// trailing bytes. A mutation that decodes would be a false message, which the fault model excludes.
class FuzzingNetwork final : public Network {
 public:
  FuzzingNetwork(Network& inner, std::set<MessageType>& fuzzed_types) : inner_(inner), fuzzed_types_(fuzzed_types) {}

  void send(NodeId destination, Lane lane, MessageType type, BufferChain payload) override {
    inner_.send(destination, lane, type, payload);
    const Buffer bytes = flatten_chain(payload);
    Decoder decoder(payload);
    std::pair<MessageTimes, Epoch> header_fields;
    decoder(header_fields);
    const Buffer header = bytes.slice(0, bytes.size() - decoder.get_remaining_bytes());
    if (bytes.size() == header.size() || (!fuzzed_types_.insert(type).second && random_() % 4 != 0)) return;
    const Buffer fields = bytes.slice(header.size(), bytes.size() - header.size());
    inner_.send(destination, lane, type, {header, fields.slice(0, random_() % fields.size())});
    inner_.send(destination, lane, type, {header, mutate_bytes(fields, random_), trailer_});
  }

  void set_handler(NetworkHandler& handler) override { inner_.set_handler(handler); }
  void send_to_address(const Address& address, Lane lane, MessageType type, BufferChain payload) override {
    inner_.send_to_address(address, lane, type, std::move(payload));
  }
  void disconnect(NodeId peer) override { inner_.disconnect(peer); }
  [[nodiscard]] std::size_t get_peer_count() const override { return inner_.get_peer_count(); }
  [[nodiscard]] bool is_connected(NodeId peer) const override { return inner_.is_connected(peer); }
  [[nodiscard]] LinkEstimate get_link_estimate() const override { return inner_.get_link_estimate(); }
  [[nodiscard]] LinkHealth check_link_health() override { return inner_.check_link_health(); }

 private:
  Network& inner_;
  std::set<MessageType>& fuzzed_types_;
  std::mt19937_64 random_{1};
  /// Its size is a prime, so that no changed element count consumes it exactly.
  Buffer trailer_ = Buffer::copy_from(std::vector<std::byte>(4099, std::byte{0xff}));
};

class MessageFuzzer final : public ClusterObserver {
 public:
  void on_node_start(Machine& /*machine*/, NodeEnvironment& environment) override {
    environment.add_decorator(environment.network, std::make_shared<FuzzingNetwork>(*environment.network, types_));
  }
  [[nodiscard]] std::size_t get_type_count() const { return types_.size(); }

 private:
  std::set<MessageType> types_;
};

TEST(MessageFuzzTest, CorruptMessagesOfEveryProtocolAreDroppedAndAllPromisesHold) {
  MessageFuzzer fuzzer;
  for (std::uint64_t seed = 0; seed < 40; ++seed)
    EXPECT_NO_THROW(run_fault_scenario(generate_fault_scenario(seed), &fuzzer)) << "seed " << seed;
  EXPECT_GE(fuzzer.get_type_count(), 40U);
}

}  // namespace
}  // namespace nudge
