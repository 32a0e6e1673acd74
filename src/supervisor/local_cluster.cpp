#include "supervisor/local_cluster.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <fstream>
#include <set>

#include "client/endpoint_file.h"
#include "client/native_text.h"
#include "client/stored_cluster.h"
#include "consensus/disk_label.h"
#include "consensus/replicated_state.h"
#include "invocation/output.h"
#include "platform/linux_disk.h"
#include "platform/linux_process.h"
#include "platform/process_image.h"
#include "platform/stderr_file.h"
#include "stored_run/key_restoration.h"
#include "stored_run/recovery_mark.h"
#include "supervisor/stop_signal.h"
#include "telemetry/report.h"

namespace nudge {
namespace {

constexpr const char* kReportFileName = "report.json";

std::string read_last_line(const std::filesystem::path& path) {
  std::ifstream stream(path);
  std::string last_line;
  for (std::string line; std::getline(stream, line);) last_line = line;
  return last_line;
}

std::vector<std::string> build_argv(const LocalNode& node, std::size_t index, const RunOptions& options,
                                    const ProcessOptions& process_options) {
  std::vector<std::string> argv = format_run_arguments(options);
  argv.insert(argv.begin(), {get_executable_path(), "node"});
  argv.insert(argv.end(), {"--name", node.name, "--listen", node.address, "--data-dir", node.data_directory, "--report",
                           node.data_directory / kReportFileName});
  argv.emplace_back("--in-local-cluster");
  if (node.is_draining) argv.emplace_back("--drain");
  if (process_options.is_pinned) {
    argv.insert(argv.end(), {"--pin", "--first-core", std::to_string(index * options.worker_count)});
  }
  if (process_options.wall_time_s > 0) {
    argv.insert(argv.end(), {"--wall-time", fmt::format("{}", process_options.wall_time_s)});
  }
  for (const std::string& consumer : process_options.consumers) argv.insert(argv.end(), {"--consumer", consumer});
  argv.insert(argv.end(), {"--task-timeout", fmt::format("{}", process_options.task_timeout_s)});
  argv.insert(argv.end(), {"--recompute-after", fmt::format("{}", process_options.recomputation_delay_s)});
  if (process_options.max_pause_s > 0)
    argv.insert(argv.end(), {"--max-pause", fmt::format("{}", process_options.max_pause_s)});
  if (process_options.is_verbose) argv.emplace_back("--verbose");
  return argv;
}

pid_t spawn_process(std::vector<std::string> argv, const std::filesystem::path& output_path) {
  std::vector<char*> pointers(argv.size() + 1);
  std::ranges::transform(argv, pointers.begin(), [](std::string& argument) { return argument.data(); });
  const int output = open(output_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (output < 0) throw_error("cannot write {}: {}", output_path.string(), std::generic_category().message(errno));
  const pid_t parent = getpid();
  // Until execv the child has the handlers of this process, which would consume a stop signal that is meant for it.
  sigset_t all_signals;
  sigset_t former_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &former_signals);
  const pid_t pid = fork();
  const int error_number = errno;
  if (pid == 0) {
    for (const int signal_number : kStopSignals) std::signal(signal_number, SIG_DFL);
  }
  pthread_sigmask(SIG_SETMASK, &former_signals, nullptr);
  if (pid == 0) {
    if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent && dup2(output, STDOUT_FILENO) >= 0 &&
        dup2(output, STDERR_FILENO) >= 0) {
      execv(pointers.front(), pointers.data());
    }
    _exit(static_cast<int>(ExitCode::kFailed));
  }
  close(output);
  if (pid < 0) throw_error("cannot start a node: {}", std::generic_category().message(error_number));
  return pid;
}

/// Throws Error if a node is running in `directory`.
void prepare_node_directory(const std::filesystem::path& directory) {
  const EndpointFile probe(directory);
  for (const char* name : {kReportFileName, kCrashReportFileName}) {
    std::filesystem::remove(directory / name);
  }
  for (int index = 0; std::filesystem::remove(get_rotated_stderr_path(directory, index));) ++index;
}

void check_disk_ids_differ(const std::vector<LocalNode>& nodes) {
  std::set<DiskId> disk_ids;
  for (const LocalNode& node : nodes) {
    const std::optional<DiskLabel> label = read_disk_label(*open_directory_read_only(node.data_directory));
    if (label && !disk_ids.insert(label->id).second) throw Error(describe_copied_directory(node.name));
  }
}

}  // namespace

std::optional<int> LocalNode::get_exit_code() const {
  return wait_status && WIFEXITED(*wait_status) ? std::optional(WEXITSTATUS(*wait_status)) : std::nullopt;
}

bool LocalNode::is_killed() const {
  return wait_status && WIFSIGNALED(*wait_status) && WTERMSIG(*wait_status) == SIGKILL;
}

std::string LocalNode::describe_exit() const {
  const std::string message = read_last_line(data_directory / kStderrFileName);
  if (const std::optional<int> code = get_exit_code())
    return fmt::format("{} exited with code {}: {}", name, *code, message);
  const int signal_number = WTERMSIG(wait_status.value());
  if (is_killed())
    return fmt::format("{} was killed{}{}", name, last_calls.empty() ? "" : " during ", fmt::join(last_calls, ", "));
  return fmt::format("{} died of signal {} ({}): {}", name, signal_number, strsignal(signal_number), message);
}

LocalCluster::LocalCluster(const std::filesystem::path& directory, bool is_copied,
                           const std::filesystem::path& secret_file, const RunOptions& options,
                           const ProcessOptions& process_options)
    : needs_report_(!options.workload.report_path.empty()) {
  const auto add_node = [&](std::uint32_t index) {
    const std::string name = format_node_name(index);
    nodes_.push_back({name, directory / name, index >= options.node_count, ports_.emplace_back().get_address()});
  };
  const std::vector<std::uint32_t> stored_indexes = list_node_directories(directory);
  for (std::uint32_t index = 0; index < options.node_count; ++index) add_node(index);
  for (const std::uint32_t index : stored_indexes) {
    // Fewer than 3 nodes could not take over the copies.
    if (index >= options.node_count && options.node_count >= kMinNodeCount) add_node(index);
  }
  for (const LocalNode& node : nodes_) prepare_node_directory(node.data_directory);
  check_disk_ids_differ(nodes_);
  std::size_t awaited_node_count = nodes_.size();
  if (options.node_count >= kMinNodeCount) {
    std::vector<std::filesystem::path> directories(nodes_.size());
    std::ranges::transform(nodes_, directories.begin(), &LocalNode::data_directory);
    restore_run_keys(directories);
    // Such a restart waits for all of --nodes. The marked log is the newest, so it tolerates the usual 2 failures.
    if (recover_complete_cluster(directories, is_copied))
      awaited_node_count = std::max(kMinNodeCount, awaited_node_count - (kMinNodeCount - 1));
  }

  const bool is_new_run = !StoredCluster({directory}).has_run();
  RunOptions node_options = options;
  node_options.node_count = static_cast<std::uint32_t>(awaited_node_count);
  const std::string join_list = fmt::format("{}", fmt::join(list_addresses(), ","));
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    LocalNode& node = nodes_[index];
    node.argv = build_argv(node, index, node_options, process_options);
    node.argv.insert(node.argv.end(), {"--secret-file", secret_file, "--join", join_list});
    // Not part of the node's argv, which may be run again when the run exists.
    std::vector<std::string> argv = node.argv;
    if (is_new_run) argv.emplace_back("--new-run");
    argv.push_back(fmt::format("--call-table-descriptor={}", call_table_.get_descriptor()));
    capture_error([&] { unshare_file(node.data_directory / kStderrFileName); });
    node.pid = spawn_process(std::move(argv), node.data_directory / kStderrFileName);
  }
  write_cluster_file(directory / kClusterFileName);
}

LocalCluster::~LocalCluster() {
  send_signal(SIGKILL);
  for (const LocalNode& node : nodes_) {
    if (!node.wait_status) waitpid(node.pid, nullptr, 0);
  }
}

void LocalCluster::write_cluster_file(const std::filesystem::path& path) const {
  Json content = {{"nodes", Json::array()}, {"draining_nodes", Json::array()}};
  for (const LocalNode& node : nodes_) {
    Json argv = Json::array();
    for (const std::string& argument : node.argv) argv.push_back(Json(encode_native_text(argument)));
    content[node.is_draining ? "draining_nodes" : "nodes"].push_back(
        {{"name", node.name},
         {"pid", node.pid},
         {"address", node.address},
         {"data_dir", Json(encode_native_text(node.data_directory))},
         {"argv", argv}});
  }
  write_text_file(path, content.dump(2) + "\n");
}

std::vector<Address> LocalCluster::list_addresses() const {
  std::vector<Address> addresses(nodes_.size());
  std::ranges::transform(nodes_, addresses.begin(), &LocalNode::address);
  return addresses;
}

bool LocalCluster::has_live_node() const {
  return std::ranges::any_of(nodes_, [](const LocalNode& node) { return !node.wait_status; });
}

bool LocalCluster::has_restarted_node() const {
  return std::ranges::any_of(
      nodes_, [](const LocalNode& node) { return node.wait_status && is_directory_in_use(node.data_directory); });
}

std::vector<const LocalNode*> LocalCluster::reap_nodes() {
  const std::scoped_lock lock(reap_mutex_);
  std::vector<const LocalNode*> ended_nodes;
  for (LocalNode& node : nodes_) {
    int status = 0;
    if (node.wait_status || waitpid(node.pid, &status, WNOHANG) != node.pid) continue;
    node.wait_status = status;
    if (node.is_killed()) node.last_calls = call_table_.list_calls(node.pid);
    ended_nodes.push_back(&node);
  }
  return ended_nodes;
}

std::vector<std::string> LocalCluster::read_new_warnings() {
  std::vector<std::string> warnings;
  std::set<std::string> lines;
  for (LocalNode& node : nodes_) {
    // It is opened first, so that a rotation in between shows below.
    std::ifstream current_stream(node.data_directory / kStderrFileName);
    std::ifstream rotated_stream(get_rotated_stderr_path(node.data_directory, node.stderr_index));
    std::ifstream& stream = rotated_stream.is_open() ? rotated_stream : current_stream;
    stream.seekg(node.stderr_offset);
    for (std::string line; std::getline(stream, line) && !stream.eof();) {
      node.stderr_offset += std::ssize(line) + 1;
      if (line.starts_with(kWarningPrefix) && lines.insert(line).second) warnings.push_back(node.name + ": " + line);
    }
    if (!rotated_stream.is_open()) continue;
    ++node.stderr_index;
    node.stderr_offset = 0;
  }
  return warnings;
}

void LocalCluster::send_signal(int signal_number) {
  const std::scoped_lock lock(reap_mutex_);
  for (const LocalNode& node : nodes_) {
    if (!node.wait_status) kill(node.pid, signal_number);
  }
}

void LocalCluster::kill_frozen_nodes() {
  for (const LocalNode& node : nodes_) {
    siginfo_t info{};
    const bool is_queried =
        !node.wait_status && waitid(P_PID, static_cast<id_t>(node.pid), &info, WSTOPPED | WNOHANG) == 0;
    if (is_queried && info.si_pid == node.pid) kill(node.pid, SIGKILL);
  }
}

std::optional<std::string> LocalCluster::read_report() const {
  Json best;
  for (const LocalNode& node : nodes_) {
    Json report = Json::parse(std::ifstream(node.data_directory / kReportFileName), nullptr, false);
    if (report.is_object() && (best.is_null() || report["steps_committed"] > best["steps_committed"])) {
      best = std::move(report);
    }
  }
  return best.is_null() ? std::nullopt : std::optional(best.dump(2) + "\n");
}

std::optional<std::string> LocalCluster::find_report_failure() const {
  if (!needs_report_ || read_report()) return std::nullopt;
  const std::string prefix = fmt::format("{}{}", kWarningPrefix, kReportWarningPrefix);
  for (const LocalNode& node : nodes_) {
    std::ifstream stream(node.data_directory / kStderrFileName);
    for (std::string line; std::getline(stream, line);) {
      if (line.starts_with(prefix)) return "no node wrote a report for --report: " + line.substr(prefix.size());
    }
  }
  return std::nullopt;
}

std::vector<std::uint32_t> list_node_directories(const std::filesystem::path& directory) {
  std::set<std::uint32_t> indexes;
  const auto add_name = [&](const std::string& name) {
    std::uint32_t index = 0;
    if (name.starts_with('n') && absl::SimpleAtoi(name.substr(1), &index) && name == format_node_name(index) &&
        !std::filesystem::exists(directory / name / kDrainedFileName)) {
      indexes.insert(index);
    }
  };
  for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.is_directory()) add_name(entry.path().filename());
  }
  if (const StoredCluster stored({directory}); stored.has_run()) {
    for (const Server& server : stored.get_run().servers) add_name(server.name);
  }
  return {indexes.begin(), indexes.end()};
}

}  // namespace nudge
