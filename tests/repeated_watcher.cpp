// For each step number on stdin, one nudge::Client watches from that step, stops the run, and prints the last step.
#include <iostream>

#include "nudge/client.h"

int main(int argc, char** argv) {
  if (argc != 3) {
    std::cerr << "usage: repeated_watcher HOST:PORT SECRET_FILE\n";
    return 2;
  }
  nudge::Client client({.addresses = {argv[1]}, .secret_file = argv[2]});
  for (nudge::Step first_step; std::cin >> first_step.value;) {
    nudge::Step last_step;
    client.watch({.first_step = first_step}, [&](const nudge::CommittedStep& committed) {
      if (last_step == nudge::Step{}) client.stop_run();
      last_step = committed.step;
      return true;
    });
    std::cout << last_step.value << '\n' << std::flush;
  }
}
