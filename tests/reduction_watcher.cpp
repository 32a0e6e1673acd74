// Prints the step and the round of each reduction that a watch delivers.
#include <iostream>

#include "nudge/client.h"

int main(int argc, char** argv) {
  if (argc != 3) {
    std::cerr << "usage: reduction_watcher HOST:PORT SECRET_FILE\n";
    return 2;
  }
  nudge::Client({.addresses = {argv[1]}, .secret_file = argv[2]}).watch({}, [](const nudge::CommittedStep& committed) {
    for (const auto& [key, values] : committed.reductions) std::cout << key.step.value << ' ' << key.round << '\n';
    return std::cout.flush().good();
  });
}
