// For each step number on stdin, reads that step with one nudge::Client and prints its patch count.
#include <iostream>

#include "nudge/client.h"

int main(int argc, char** argv) {
  if (argc != 3) {
    std::cerr << "usage: repeated_reader HOST:PORT SECRET_FILE\n";
    return 2;
  }
  nudge::Client client({.addresses = {argv[1]}, .secret_file = argv[2]});
  for (nudge::Step step; std::cin >> step.value;) {
    std::size_t patch_count = 0;
    client.read_step(step, [&](const nudge::PatchData&) { ++patch_count; });
    std::cout << patch_count << '\n' << std::flush;
  }
}
