// Stops the run from the callback of a watch, at step 1, and prints each step that it then reads.
#include <chrono>
#include <iostream>
#include <thread>

#include "nudge/client.h"

int main(int argc, char** argv) {
  if (argc != 3) {
    std::cerr << "usage: stopping_watcher HOST:PORT SECRET_FILE\n";
    return 2;
  }
  nudge::Client client({.addresses = {argv[1]}, .secret_file = argv[2]});
  client.watch({}, [&](const nudge::CommittedStep& committed) {
    if (committed.step.value == 1) {
      client.stop_run();
      // Nodes that do not wait for this client exit in that time.
      std::this_thread::sleep_for(std::chrono::seconds(3));
    }
    client.read_step(committed.step, [](const nudge::PatchData&) {});
    std::cout << "step " << committed.step.value << ' ' << committed.digest << '\n';
    return true;
  });
}
