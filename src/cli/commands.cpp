#include "cli/commands.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <charconv>
#include <cstdio>
#include <exception>
#include <new>
#include <optional>

#include "cli/classic_locale.h"
#include "client/operations.h"
#include "client/protocol.h"
#include "invocation/output.h"
#include "invocation/setting_options.h"
#include "mesh/numbering.h"

namespace nudge {
namespace {

constexpr int kUsageExitCode = 2;
constexpr std::int64_t kMaxNodeCount = 65536;
constexpr std::int64_t kMaxWorkerCount = 1024;

template <typename Number>
CLI::Validator require_range(Number minimum, Number maximum, const char* noun) {
  return {[=](const std::string& text) {
            Number value{};
            const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
            const bool is_number = error == std::errc() && end == text.data() + text.size();
            if (is_number && value >= minimum && value <= maximum) return std::string();
            return fmt::format("{} is not {} from {} to {}", text, noun, minimum, maximum);
          },
          ""};
}

/// CLI11 would read the step 00100 as octal.
std::string remove_leading_zeros(std::string text) {
  while (text.size() > 1 && text[0] == '0' && absl::ascii_isdigit(text[1])) text.erase(0, 1);
  return text;
}

/// In the list "a:1, b:1", the second host would otherwise look like one that is down.
std::string remove_white_space(const std::string& text) { return std::string(absl::StripAsciiWhitespace(text)); }

std::string convert_to_seconds(const std::string& text) {
  try {
    const std::map<std::string, double> seconds_by_unit{{"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86400}};
    std::string seconds = text;
    CLI::AsNumberWithUnit{seconds_by_unit}(seconds);
    return seconds;
  } catch (const CLI::ValidationError&) {
    throw CLI::ValidationError(text + " is not a duration such as 5400, 90m, 1.5h or 2d");
  }
}

/// `description` is followed by "this many s, m, h or d".
template <typename Seconds>
void add_duration_option(CLI::App& command, const std::string& name, Seconds& seconds, double min_seconds,
                         const std::string& description) {
  command.add_option(name, seconds, description + " this many s, m, h or d")
      ->transform(convert_to_seconds)
      ->check(require_number(min_seconds, 1e9));
}

/// Records which settings the command line names, since a resume keeps the others.
void track_named_settings(CLI::App& command, RunOptions& options) {
  const auto add_name = [&options](const std::string& name) {
    if (!options.settings.named.emplace(name, "").second) throw CLI::ValidationError(name + " is already given");
  };
  std::vector<std::string> names;
  for (const auto& entry : format_settings({})) {
    const std::string& name = names.emplace_back(entry.first);
    command.get_option("--" + name)->each([add_name, name](const std::string&) { add_name(name); });
  }
  command.add_option("--reset", "Return a stored setting, such as archive, to its default")
      ->expected(1)
      ->take_all()
      ->check(CLI::IsMember(names))
      ->each(add_name);
}

}  // namespace

CommandLine::CommandLine(const ApplicationFactory& create_application)
    : create_application_(create_application),
      parser_("Runs a simulation as a task graph on a cluster, and commits every step on 3 nodes.") {
  // With a minimum of 1, the error for a misspelled subcommand would not name it.
  parser_.require_subcommand(0, 1);
  parser_.set_version_flag("--version", "Nudge " NUDGE_VERSION);
}

void CommandLine::add_common_checks(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    // An unset shell variable must not turn an option such as --archive off.
    option->check([](const std::string& value) { return value.empty() ? "the value is empty" : ""; });
    const std::string type_name = option->get_type_name();
    if (type_name.starts_with("INT") || type_name.starts_with("UINT")) option->transform(remove_leading_zeros);
    if (option->get_delimiter() == ',') option->transform(remove_white_space);
    // With allow_extra_args, CLI11 takes a value in brackets for a list. A bounded count takes several values too.
    constexpr int kMaxValueCount = 1 << 20;
    if (option->nonpositional() && option->get_allow_extra_args())
      option->expected(option->get_expected_min(), kMaxValueCount)->allow_extra_args(false);
  }
}

int CommandLine::execute(int argc, char** argv) {
  // The subcommand runs application code, so it gets the application's locale back.
  std::optional<ClassicLocaleScope> classic_locale(std::in_place);
  parser_.parse_complete_callback([&classic_locale] { classic_locale.reset(); });
  try {
    parser_.parse(argc, argv);
    // `node` prints nothing on stdout itself.
    if (!parser_.got_subcommand("node")) flush_stdout();
    if (!parser_.get_subcommands().empty()) return static_cast<int>(exit_code_);
    print_to_stderr("{}", parser_.help());
    return kUsageExitCode;
  } catch (const CLI::ParseError& error) {
    return parser_.exit(error) == 0 ? 0 : kUsageExitCode;
  } catch (const std::bad_alloc&) {
    print_to_stderr("error: out of memory; use a smaller --scale or more nodes\n");
    return static_cast<int>(ExitCode::kFailed);
  } catch (const std::exception& error) {
    print_to_stderr("error: {}\n", error.what());
    const bool is_incomplete = dynamic_cast<const IncompleteCommandError*>(&error) != nullptr;
    return static_cast<int>(is_incomplete ? ExitCode::kResumable : ExitCode::kFailed);
  }
}

CLI::Validator require_integer(std::int64_t minimum, std::int64_t maximum) {
  return require_range(minimum, maximum, "an integer");
}

CLI::Validator require_number(double minimum, double maximum) { return require_range(minimum, maximum, "a number"); }

void add_override_option(CLI::App& command, InputOverrides& overrides) {
  command.add_option("--set", "KEY=VALUE overrides a value of the input file; may be repeated")
      ->expected(1)
      ->take_all()
      ->each([&overrides](const std::string& assignment) {
        const std::size_t separator = assignment.find('=');
        if (separator == 0 || separator == std::string::npos) {
          throw CLI::ValidationError(assignment + " is not KEY=VALUE, such as mesh.patch_cells=32");
        }
        const std::string key = assignment.substr(0, separator);
        if (!overrides.emplace(key, assignment.substr(separator + 1)).second) {
          throw CLI::ValidationError(key + " is given twice");
        }
      });
}

void add_workload_options(CLI::App& command, WorkloadOptions& options) {
  command.add_option("WORKLOAD", options.path, "The application's input file");
  add_override_option(command, options.overrides);
  command.add_option("--scale", options.scale, "Problem size; by default the initial node count")
      ->check(require_integer(1));
  command.add_option("--steps", options.step_count, "The last step to compute")->check(require_integer(1));
  command.add_option("--cost-scale", options.cost_scale, "Multiplies injected costs; does not affect the output")
      ->check(require_number(0, 1e6));
  command.add_option("--commit-interval", options.commit_interval, "Store and acknowledge only every Kth step")
      ->check(require_integer(1));
  command.add_option("--report", options.report_path, "Write measurements to this JSON file");
}

void add_run_options(CLI::App& command, RunOptions& options) {
  add_workload_options(command, options.workload);
  command.add_option("--nodes", options.node_count, "Number of nodes")->check(require_integer(1, kMaxNodeCount));
  command.add_option("--workers", options.worker_count, "Worker threads per node")
      ->check(require_integer(1, kMaxWorkerCount));
  command.add_option("--policy", options.policy, "Load balancing policy")->check(CLI::IsMember(list_policy_names()));
  command.add_option("--keep-last", options.keep_last, "Keep the newest N steps; by default all steps are kept")
      ->check(require_integer(1));
  command.add_option("--keep-every", options.keep_every, "Keep every Mth step")
      ->check(require_integer(1))
      ->each([&options](const std::string& period) {
        const std::string error = describe_uncommitted_period(std::stoull(period), options.workload.commit_interval);
        if (!error.empty()) throw CLI::ValidationError(error);
      });
  command.add_option("--archive", options.archive_directory, "Copy kept steps to this directory, and resume from it");
  add_duration_option(command, "--archive-interval", options.archive_interval_s, 0.1,
                      "Also archive the newest step once in");
  command.add_option("--audit-fraction", options.audit_fraction, "Share of tasks that another node runs again")
      ->check(require_number(0, 1));
  command
      .add_option("--memory-budget-mib", options.memory_budget_mib,
                  "A node steals no patches beyond this total size; by default a third of its share of memory")
      ->check(require_integer(1, 1U << 30U));
  track_named_settings(command, options);
}

void add_source_options(CLI::App& command, SourceOptions& options) {
  CLI::Option* directories =
      command
          .add_option("--from", options.directories,
                      "Start from a saved step of this archive or data directory, whose build and input may differ")
          ->allow_extra_args(false)
          ->transform(normalize_directory);
  command.add_option("--from-step", options.step, "The step of --from; by default its last")
      ->check(require_integer(1))
      ->needs(directories);
}

void add_recompute_option(CLI::App& command, RecomputationOptions& options) {
  command.add_option("--recompute", options.step, "Compute this step of --from again, check it, keep it and stop")
      ->check(require_integer(1))
      ->needs("--from");
}

void add_shard_option(CLI::App& command, Shard& shard) {
  command.add_option("--shard", "I/N: only part I, from 0, of N equal parts of the patches")
      ->expected(1)
      ->each([&shard](const std::string& text) {
        const std::vector<std::string> numbers = absl::StrSplit(text, '/');
        if (numbers.size() != 2 || !absl::SimpleAtoi(numbers[0], &shard.index) ||
            !absl::SimpleAtoi(numbers[1], &shard.count) || shard.index >= shard.count) {
          throw CLI::ValidationError(text + " is not I/N with I from 0 to N - 1, such as 0/4");
        }
      });
}

CLI::Option* add_export_options(CLI::App& command, ExportTarget& target) {
  command
      .add_option("--format", target.format,
                  "raw: a file of the stored bytes, in patch order; plotfile: a directory for ParaView, VisIt and yt; "
                  "netcdf: arrays of one level, for xarray")
      ->check(CLI::IsMember({kRawFormat, kPlotfileFormat, kNetcdfFormat}));
  CLI::Option* output = command.add_option("--output", target.path, "The file or directory to write");
  command.add_option("--box", target.box, "Only the patches that overlap X0,Y0,X1,Y1 or X0,Y0,Z0,X1,Y1,Z1")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->needs(output);
  command
      .add_option("--level", target.level,
                  "raw: only the patches of this level; plotfile: no finer level; netcdf: the resolution")
      ->check(require_integer(0, mesh::kMaxLevel))
      ->needs(output);
  command.add_option("--field", target.field_names, "Only this field; may be repeated")
      ->allow_extra_args(false)
      ->needs(output);
  return output;
}

void add_cluster_options(CLI::App& command, ClusterLocation& location) {
  CLI::Option* directories = command.add_option("--data-dir,--archive", location.directories,
                                                "Data directories, running or stopped, or an archive");
  CLI::Option* secret_file = command.add_option("--secret-file", location.secret_file, "The cluster's secret");
  command.add_option("--connect", location.addresses, "HOST:PORT of one or more nodes, separated by commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->needs(secret_file)
      ->excludes(directories);
}

void add_process_options(CLI::App& command, ProcessOptions& options) {
  command.add_flag("--pin", options.is_pinned, "Confine all threads of each node to its own --workers cores");
  command.add_option("--consumer", options.consumers, "Register a consumer before the first step; see `watch`")
      ->allow_extra_args(false)
      ->each(check_consumer_name);
  command.add_flag("--verbose", options.is_verbose, "Write debug entries to the node log");
  add_duration_option(command, "--task-timeout", options.task_timeout_s, 1, "Run a task again elsewhere after");
  add_duration_option(command, "--recompute-after", options.recomputation_delay_s, 0, "Compute lost steps again after");
  add_duration_option(command, "--max-pause", options.max_pause_s, 1, "Stop if the run is paused for");
  add_duration_option(command, "--wall-time", options.wall_time_s, 0.1, "Stop in time to exit within");
}

}  // namespace nudge
