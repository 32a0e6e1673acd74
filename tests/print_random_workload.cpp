// Prints the random workload of a seed and a scale as TOML, for the end-to-end tests.
#include <iostream>
#include <string>

#include "stencil/random_workload.h"

int main(int argc, char** argv) {
  if (argc != 3) {
    std::cerr << "usage: print_random_workload SEED SCALE\n";
    return 2;
  }
  std::cout << format_workload(nudge::stencil::generate_workload(std::stoull(argv[1]), std::stoull(argv[2])));
}
