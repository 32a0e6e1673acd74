// The entry point that gives an application the subcommands run, node, reference, simulate, watch and the rest.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "nudge/core.h"

namespace nudge {

/// The command-line values from which an application is created.
struct ApplicationOptions {
  std::filesystem::path workload_path;  ///< The input file. Empty if none was given.
  std::uint64_t scale = 1;              ///< --scale, by default the initial node count.
  double cost_scale = 1.0;              ///< --cost-scale. Must not affect the output.
  /// --set, by key. Read them with Parameters or find_input_override, or the command refuses them.
  std::map<std::string, std::string> overrides{};
};

/// Throws Error if the workload is invalid.
using ApplicationFactory = std::function<std::shared_ptr<const Application>(const ApplicationOptions&)>;

/// Parses the command line, runs the subcommand and returns the exit code.
int run_main(int argc, char** argv, const ApplicationFactory& create_application);

}  // namespace nudge
