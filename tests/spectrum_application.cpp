// The program of SpectrumApplication. The input file has its value count.
#include "graph/testing/spectrum_application.h"

#include <nudge/main.h>

#include <fstream>

int main(int argc, char** argv) {
  return nudge::run_main(argc, argv, [](const nudge::ApplicationOptions& options) {
    std::size_t value_count = 1;
    std::ifstream(options.workload_path) >> value_count;
    return std::make_shared<nudge::SpectrumApplication>(value_count);
  });
}
