// The program of SpectrumApplication. The input file has its value count, and optionally its patch count and "sum".
#include "graph/testing/spectrum_application.h"

#include <nudge/main.h>

#include <fstream>

int main(int argc, char** argv) {
  return nudge::run_main(argc, argv, [](const nudge::ApplicationOptions& options) {
    std::size_t value_count = 1;
    std::uint64_t patch_count = 1;
    std::string operator_name;
    std::ifstream(options.workload_path) >> value_count >> patch_count >> operator_name;
    const auto op = operator_name == "sum" ? nudge::ReductionOperator::kSum : nudge::ReductionOperator::kMin;
    return std::make_shared<nudge::SpectrumApplication>(value_count, patch_count, op);
  });
}
