#include "routing/batch_compressor.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>

#include "nudge/mesh.h"
#include "simulator/simulation_run.h"

namespace nudge {
namespace {

constexpr double kSlowLinkSecondsPerByte = 10e-9;

/// A smooth field, or random words. The payload ends with `extra_bytes` zeros.
PatchMessage create_array_message(std::array<int, 3> shape, bool is_smooth, std::size_t extra_bytes = 0) {
  std::vector<std::uint64_t> words;
  for (int z = 0; z < shape[2]; ++z) {
    for (int y = 0; y < shape[1]; ++y) {
      for (int x = 0; x < shape[0]; ++x) {
        const double value = 3 + std::sin(0.001 * x + 0.002 * y + 0.003 * z);
        words.push_back(is_smooth ? std::bit_cast<std::uint64_t>(value) : mix_bits(words.size()));
      }
    }
  }
  const std::size_t size_bytes = words.size() * sizeof(std::uint64_t) + extra_bytes;
  words.push_back(0);
  return {.payload = Buffer::copy_from(as_bytes(std::span(words)).first(size_bytes))};
}

TEST(BatchCompressorTest, ShrinksSmoothArraysOfAnyShapeWithoutLoss) {
  for (const std::array<int, 3> shape : {std::array{2, 16, 80}, {24, 3, 24}, {32, 32, 32}, {1009, 1, 1}}) {
    for (const std::size_t extra_bytes : {0, 5}) {
      const RouteBatch batch{
          .messages = {create_array_message(shape, true, extra_bytes), create_array_message({3, 1, 1}, false)}};
      const auto compressed = BatchCompressor().compress_batch(batch, kSlowLinkSecondsPerByte);
      ASSERT_TRUE(compressed);
      EXPECT_LT(get_size_bytes(encode(*compressed)), 0.75 * get_size_bytes(encode(batch))) << shape[0];
      EXPECT_EQ(flatten_chain(encode(decode<DecompressedBatch>(encode(*compressed)).batch)),
                flatten_chain(encode(batch)));
    }
  }
}

TEST(BatchCompressorTest, SkipsFastLinksAndRandomData) {
  EXPECT_FALSE(BatchCompressor().compress_batch({.messages = {create_array_message({16, 16, 16}, true)}}, 0.5e-9));
  EXPECT_FALSE(BatchCompressor().compress_batch({.messages = {create_array_message({16, 16, 16}, false)}},
                                                kSlowLinkSecondsPerByte));
}

TEST(BatchCompressorTest, WrongWordCountIsADecodingError) {
  CompressedBatch compressed =
      BatchCompressor()
          .compress_batch({.messages = {create_array_message({16, 16, 16}, true)}}, kSlowLinkSecondsPerByte)
          .value();
  for (CompressedBatch::Piece& piece : compressed.pieces) {
    if (piece.packed_words) piece.packed_words->word_count += 100;
  }
  EXPECT_THROW(std::ignore = decode<DecompressedBatch>(encode(compressed)), Error);
}

TEST(BatchCompressorTest, CompressedHalosAndMovesGiveTheReferenceResultAfterAFailure) {
  mesh::Simulation<3> simulation({.root_patches = {4, 2, 2}, .patch_cells = 16});
  const mesh::Field field = simulation.add_field("value", {.halo_width = 2, .component_count = 2});
  simulation.set_initializer([=](mesh::Region& region) {
    const mesh::OutputView output = region.write(field);
    region.for_each_cell([&](const mesh::Index& cell) {
      output(cell, 0) = output(cell, 1) = 2 + region.get_geometry().get_cell_center(cell)[0];
    });
  });
  const auto average_neighbors = [=](mesh::Region& region) {
    const mesh::InputView input = region.read(field);
    const mesh::OutputView output = region.write(field);
    region.for_each_cell([&](const mesh::Index& cell) {
      const auto [x, y, z] = cell;
      output(cell, 0) = output(cell, 1) = (input(x - 2, y, z, 0) + input(x, y + 2, z, 1)) / 2;
    });
  };
  simulation.add_kernel("average_neighbors", average_neighbors).reads(field).writes(field);

  SimulationOptions options;
  options.cluster.node_count = 5;
  options.cluster.simulator.profile = get_hardware_profile("slow", options.cluster.node_count);
  options.cluster.node.policy = "shuffle";
  options.cluster.node.control.settings = {.final_step = Step{8}, .keep_last = 2};
  const ExpectedRun expected = compute_expected_run(simulation, Step{8}, 1);
  // The totals omit the halos that a recovery replays or discards, and their share varies widely between runs.
  double sent_bytes = 0;
  double uncompressed_bytes = 0;
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    options.cluster.simulator.seed = seed;
    SimulationRun run(simulation, options);
    run.add_checkers(expected);
    run.start();
    SimulatedCluster& cluster = run.get_cluster();
    cluster.get_simulator().run_until([&] { return cluster.get_acknowledged_step() >= Step{1}; },
                                      std::chrono::minutes(1));
    cluster.get_simulator().get_machine(3).kill();
    run.run_until_finished();
    for (const MachineTraffic& traffic : cluster.list_traffic())
      sent_bytes += static_cast<double>(traffic[static_cast<std::size_t>(Protocol::kRouting)].sent_bytes);
    const RunTotals totals = run.collect_totals();
    uncompressed_bytes += totals.work.remote_halo_bytes + totals.usage.counters.migrated_bytes;
  }
  EXPECT_LT(2.5 * sent_bytes, uncompressed_bytes);
}

}  // namespace
}  // namespace nudge
