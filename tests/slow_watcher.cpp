// Stops a run, takes 0.25 s for each patch of step 1, and prints each step that it has read. With --nested, the
// callback of read_step calls the client instead.
#include <chrono>
#include <iostream>
#include <thread>

#include "nudge/client.h"

int main(int argc, char** argv) try {
  if (argc != 3 && argc != 4) {
    std::cerr << "usage: slow_watcher HOST:PORT SECRET_FILE [--nested]\n";
    return 2;
  }
  nudge::Client client({.addresses = {argv[1]}, .secret_file = argv[2]});
  client.watch({.timeout = std::chrono::seconds(20)}, [&](const nudge::CommittedStep& committed) {
    if (committed.step.value == 1) client.stop_run();
    client.read_step(committed.step, [&](const nudge::PatchData&) {
      if (argc == 4) static_cast<void>(client.get_status());
      if (committed.step.value == 1) std::this_thread::sleep_for(std::chrono::milliseconds(250));
    });
    std::cout << "step " << committed.step.value << ' ' << committed.digest << '\n';
    return true;
  });
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
