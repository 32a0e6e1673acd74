// The subcommands. Each has one source file, with one function that declares its options and its action.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <string>

#include "invocation/node_config.h"
#include "nudge/client.h"
#include "stored_run/step_export.h"

namespace nudge {

class CommandLine {
 public:
  explicit CommandLine(const ApplicationFactory& create_application);

  /// Adds a subcommand. `bind` declares its options, and `execute` runs it and may throw Error.
  template <typename Options>
  void add_command(const std::string& name, const std::string& description, void (*bind)(CLI::App&, Options&),
                   ExitCode (*execute)(const Options&, const ApplicationFactory&)) {
    const auto options = std::make_shared<Options>();
    CLI::App& command = *parser_.add_subcommand(name, description);
    bind(command, *options);
    add_common_checks(command);
    command.callback([this, options, execute] { exit_code_ = execute(*options, create_application_); });
  }

  /// Reports errors on stderr, and returns the exit code.
  [[nodiscard]] int execute(int argc, char** argv);

 private:
  /// Refuses empty values, makes integers decimal, and trims the elements of lists.
  static void add_common_checks(CLI::App& command);

  const ApplicationFactory& create_application_;
  CLI::App parser_;
  ExitCode exit_code_ = ExitCode::kFinished;
};

/// Accepts an integer from `minimum` to `maximum`.
[[nodiscard]] CLI::Validator require_integer(std::int64_t minimum, std::int64_t maximum = 1'000'000'000'000);
/// Accepts a finite number from `minimum` to `maximum`.
[[nodiscard]] CLI::Validator require_number(double minimum, double maximum);

/// --set.
void add_override_option(CLI::App& command, InputOverrides& overrides);
void add_workload_options(CLI::App& command, WorkloadOptions& options);
/// Includes the workload options. --nodes is optional: see CLI::App::get_option.
void add_run_options(CLI::App& command, RunOptions& options);

/// --data-dir, --archive, --connect and --secret-file.
void add_cluster_options(CLI::App& command, ClusterLocation& location);
/// --from and --from-step.
void add_source_options(CLI::App& command, SourceOptions& options);
/// After add_source_options.
void add_recompute_option(CLI::App& command, RecomputationOptions& options);
void add_shard_option(CLI::App& command, Shard& shard);
/// Adds --format, --box, --level, --field and --output, and returns the last.
CLI::Option* add_export_options(CLI::App& command, ExportTarget& target);
void add_process_options(CLI::App& command, ProcessOptions& options);

void add_run_command(CommandLine& command_line);
void add_node_command(CommandLine& command_line);
void add_reference_command(CommandLine& command_line);
void add_replay_command(CommandLine& command_line);
void add_simulate_command(CommandLine& command_line);
void add_watch_command(CommandLine& command_line);
void add_status_command(CommandLine& command_line);
void add_metrics_command(CommandLine& command_line);
void add_dashboard_command(CommandLine& command_line);
void add_trace_command(CommandLine& command_line);
void add_list_steps_command(CommandLine& command_line);
void add_export_command(CommandLine& command_line);
void add_series_command(CommandLine& command_line);
void add_verify_command(CommandLine& command_line);
void add_prune_command(CommandLine& command_line);
void add_recover_command(CommandLine& command_line);
void add_archive_command(CommandLine& command_line);
/// stop, drain and remove-consumer.
void add_control_commands(CommandLine& command_line);

}  // namespace nudge
