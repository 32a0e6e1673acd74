// Uses the public client library as an analysis program does: prints the steps up to STEP as the consumer "library",
// and writes the patches of STEP in the raw export format.
#include <fstream>
#include <iostream>
#include <span>

#include "nudge/client.h"

namespace {

void write_patch(std::ostream& output, const nudge::PatchData& patch) {
  const auto write_bytes = [&](nudge::ConstBytes bytes) {
    output.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
  };
  const auto write_number = [&](std::uint64_t number) { write_bytes(std::as_bytes(std::span(&number, 1))); };
  write_number(patch.id.value);
  write_number(patch.descriptor.size());
  write_bytes(patch.descriptor);
  write_number(patch.blocks.size());
  for (const std::vector<std::byte>& block : patch.blocks) write_number(block.size());
  for (const std::vector<std::byte>& block : patch.blocks) write_bytes(block);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) {
    std::cerr << "usage: client_reader DATA_DIRECTORY STEP OUTPUT_FILE\n";
    return 2;
  }
  const nudge::Step last_step{std::stoull(argv[2])};
  std::ofstream output(argv[3], std::ios::binary);
  nudge::Client client({.directories = {argv[1]}});
  client.watch({.consumer = "library"}, [&](const nudge::CommittedStep& committed) {
    std::cout << "step " << committed.step.value << ' ' << committed.digest << '\n';
    if (committed.step < last_step) return true;
    client.read_step(committed.step, [&](const nudge::PatchData& patch) { write_patch(output, patch); });
    return false;
  });
}
