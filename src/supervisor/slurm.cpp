#include "supervisor/slurm.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <array>
#include <charconv>
#include <cstdio>
#include <cstdlib>
#include <map>

#include "base/hash.h"
#include "invocation/addresses.h"
#include "membership/join_list.h"
#include "platform/process_tuning.h"

namespace nudge {
namespace {

/// Below Linux's ephemeral ports, with room for 2,000 tasks on a host.
constexpr std::uint64_t kFirstPort = 20000;
constexpr std::uint64_t kBasePortCount = 10000;
constexpr double kDefaultMaxPauseSeconds = 600;

std::string get_variable(const char* name) {
  const char* value = std::getenv(name);
  if (value == nullptr) throw_error("{} is not set: start the nodes with srun, or give --listen and --join", name);
  return value;
}

/// `text` is part of the variable `name`.
std::uint64_t parse_leading_number(const char* name, std::string_view text) {
  std::uint64_t value = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), value).ec != std::errc()) {
    throw_error("{} is '{}', which is not a number", name, text);
  }
  return value;
}

std::uint64_t get_number(const char* name) { return parse_leading_number(name, get_variable(name)); }

std::uint64_t get_number_or_zero(const char* name) { return std::getenv(name) == nullptr ? 0 : get_number(name); }

bool is_restartable_step() { return std::getenv("NUDGE_RESTARTABLE_STEP") != nullptr; }

/// Ranks shift when a later step lacks a host. They are the default because a shared --data-dir may get other hosts.
std::string get_task_name() {
  if (!is_restartable_step()) return format_node_name(get_number("SLURM_PROCID"));
  return fmt::format("{}-{}", get_variable("SLURMD_NODENAME"), get_number("SLURM_LOCALID"));
}

/// By host. Slurm writes 4, 4, 3 as `4(x2),3`.
std::vector<std::uint64_t> list_task_counts() {
  constexpr const char* kName = "SLURM_STEP_TASKS_PER_NODE";
  std::vector<std::uint64_t> counts;
  const std::vector<std::string> groups = absl::StrSplit(get_variable(kName), ',');
  for (const std::string& group : groups) {
    const std::size_t marker = group.find('x');
    const std::uint64_t host_count =
        marker == std::string::npos ? 1 : parse_leading_number(kName, group.substr(marker + 1));
    counts.insert(counts.end(), host_count, parse_leading_number(kName, group));
  }
  return counts;
}

/// Runs `command` on the step's host list, and returns its lines.
std::vector<std::string> query_step_hosts(const std::string& command) {
  const std::string node_list = get_variable("SLURM_STEP_NODELIST");
  std::FILE* pipe = popen((command + " \"$SLURM_STEP_NODELIST\"").c_str(), "r");
  std::vector<std::string> lines;
  std::array<char, 1024> line{};
  while (pipe != nullptr && std::fgets(line.data(), static_cast<int>(line.size()), pipe) != nullptr) {
    lines.emplace_back(absl::StripAsciiWhitespace(line.data()));
  }
  if (pipe == nullptr || pclose(pipe) != 0 || lines.empty()) {
    throw_error("`{}` could not expand SLURM_STEP_NODELIST '{}'", command, node_list);
  }
  return lines;
}

/// Maps the Slurm names of hosts to what other hosts connect to. In `pattern`, %h is the Slurm name. The last of
/// `names` is this host.
std::map<std::string, std::string> find_host_addresses(const std::vector<std::string>& names,
                                                       const std::string& pattern) {
  constexpr std::size_t kMaxCheckedHostCount = 4;
  std::map<std::string, std::string> addresses;
  for (const std::string& name : names) addresses[name] = absl::StrReplaceAll(pattern, {{"%h", name}});
  // Every task runs this, so the first names stand for all.
  std::vector<std::string> checked_names = names;
  checked_names.resize(std::min(names.size() - 1, kMaxCheckedHostCount));
  checked_names.push_back(names.back());
  const auto is_unresolved = [&](const std::string& name) { return !can_resolve_host(addresses.at(name)); };
  if (std::ranges::none_of(checked_names, is_unresolved)) return addresses;
  // Only now, because each query is a call to the site's controller.
  if (pattern == "%h") {
    for (const std::string& line : query_step_hosts("sinfo --noheader --Node --format='%N %o' --nodes")) {
      const std::pair<std::string, std::string> entry = absl::StrSplit(line, ' ');
      if (addresses.contains(entry.first)) addresses[entry.first] = entry.second;
    }
  }
  if (const auto name = std::ranges::find_if(checked_names, is_unresolved); name != checked_names.end()) {
    throw_error(
        "the name '{}' of the Slurm node {} does not resolve. Give --advertise a host name that does, with %h for the "
        "node's name",
        addresses.at(*name), *name);
  }
  return addresses;
}

void set_slurm_addresses(NodeConfig& config, const std::vector<std::uint64_t>& task_counts) {
  if (config.advertised_address.find(':') != std::string::npos) {
    throw_error("--advertise is '{}', but under srun it takes a host without a port, such as %h-ib",
                config.advertised_address);
  }
  // Clients find restarted nodes at their former addresses.
  const std::uint64_t step_id = is_restartable_step() ? 0 : get_number("SLURM_STEP_ID");
  const std::uint64_t step_key = get_number("SLURM_JOB_ID") << 16U ^ step_id;
  const auto add_port = [&](const std::string& host, std::uint64_t task) {
    return fmt::format("{}:{}", host, kFirstPort + mix_bits(step_key) % kBasePortCount + task);
  };
  // The first task of each of the first hosts, and on few hosts further tasks of the first.
  const std::size_t join_count = JoinList::get_recommended_length(get_number("SLURM_STEP_NUM_TASKS"));
  std::vector<std::string> names = query_step_hosts("scontrol show hostnames");
  names.resize(std::min(names.size(), join_count));
  names.push_back(get_variable("SLURMD_NODENAME"));
  const bool has_pattern = config.advertised_address.find("%h") != std::string::npos;
  const auto addresses = find_host_addresses(names, has_pattern ? config.advertised_address : "%h");
  for (std::size_t index = 0; index + 1 < names.size(); ++index) {
    config.join_addresses.push_back(add_port(addresses.at(names[index]), 0));
  }
  for (std::uint64_t task = 1; task < task_counts.front() && config.join_addresses.size() < join_count; ++task) {
    config.join_addresses.push_back(add_port(addresses.at(names.front()), task));
  }
  const bool is_listed_host = has_pattern || config.advertised_address.empty();
  const std::uint64_t own_task = get_number("SLURM_LOCALID");
  config.advertised_address =
      add_port(is_listed_host ? addresses.at(names.back()) : config.advertised_address, own_task);
  config.listen_address =
      task_counts.size() == 1 && is_listed_host ? config.advertised_address : add_port("0.0.0.0", own_task);
}

/// "RACK/" for the lowest switch or block above this host, or empty without a topology plugin.
std::string find_rack_prefix() {
  const char* address = std::getenv("SLURM_TOPOLOGY_ADDR");
  const char* pattern = std::getenv("SLURM_TOPOLOGY_ADDR_PATTERN");
  if (address == nullptr || pattern == nullptr) return {};
  const std::vector<std::string> names = absl::StrSplit(address, '.');
  const std::vector<std::string> types = absl::StrSplit(pattern, '.');
  std::string prefix;
  // A host name at the end may have dots too.
  for (std::size_t index = 0; index < std::min(names.size(), types.size()); ++index) {
    if (types[index] != "node" && !names[index].empty()) prefix = names[index] + "/";
  }
  return prefix;
}

std::uint64_t get_allocated_memory_mib() {
  const std::uint64_t size_mib =
      std::max(get_number_or_zero("SLURM_MEM_PER_NODE"),
               get_number_or_zero("SLURM_MEM_PER_CPU") * get_number_or_zero("SLURM_CPUS_ON_NODE"));
  return size_mib > 0 ? size_mib : std::numeric_limits<std::uint64_t>::max();
}

}  // namespace

bool is_slurm_task() { return std::getenv("SLURM_STEP_NODELIST") != nullptr; }

std::optional<std::string> find_job_stop_reason() {
  const char* path = std::getenv("NUDGE_STOP_FILE");
  // After a failed query, the job script's signal stops the node.
  if (std::error_code error; path == nullptr || !std::filesystem::exists(path, error)) return std::nullopt;
  return "the job script has requested a stop";
}

void apply_slurm_environment(NodeConfig& config) {
  const std::vector<std::uint64_t> task_counts = list_task_counts();
  set_slurm_addresses(config, task_counts);
  apply_default_memory_budget(config.run, config.data_directory, task_counts.at(get_number_or_zero("SLURM_NODEID")),
                              get_allocated_memory_mib());

  const std::string task_name = get_task_name();
  config.data_directory /= task_name;
  if (config.name.empty()) config.name = task_name;
  if (config.failure_domain.empty()) config.failure_domain = find_rack_prefix() + get_variable("SLURMD_NODENAME");
  if (is_restartable_step() && config.process.max_pause_s == 0) config.process.max_pause_s = kDefaultMaxPauseSeconds;
  if (config.run.node_count == 0)
    config.run.node_count = static_cast<std::uint32_t>(get_number("SLURM_STEP_NUM_TASKS"));
  if (!config.has_worker_count && std::getenv("SLURM_CPUS_PER_TASK") != nullptr) {
    config.run.worker_count = static_cast<std::uint32_t>(get_number("SLURM_CPUS_PER_TASK"));
  }
  // The remainder is zero where Slurm has bound each task to its own cores.
  config.first_core += get_number("SLURM_LOCALID") * config.run.worker_count % count_allowed_cores();
}

void choose_slurm_scale(NodeConfig& config, const Workload& workload, const ApplicationFactory& create_application) {
  if (config.run.workload.scale || config.default_scale) return;
  config.default_scale = 1;
  const auto describe_problem = [](const Workload& scaled) {
    const Application& application = *scaled.application;
    return std::tuple(application.get_initial_patch_count(), application.get_configuration(), scaled.final_step);
  };
  if (describe_problem(workload) == describe_problem(load_workload(config.run.workload, 1, create_application))) return;
  throw_error(
      "a new run under srun needs --scale, because the size of this problem depends on it and must not follow the "
      "allocation. --scale {} matches the present task count",
      config.run.node_count);
}

}  // namespace nudge
