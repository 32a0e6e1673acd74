#include "supervisor/crash_report.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <deque>
#include <fstream>

#include "invocation/node_config.h"
#include "invocation/output.h"
#include "node/incident_log.h"
#include "platform/blocking_call.h"
#include "platform/fault_hooks.h"
#include "platform/linux_process.h"
#include "platform/process_image.h"
#include "platform/stderr_file.h"

namespace nudge {
namespace {

constexpr const char* kSavedTaskFileName = "failed-task";
constexpr Duration kOutputFlushTimeout = std::chrono::seconds(1);
constexpr std::size_t kShownOutputLineCount = 10;

std::string quote_shell_word(const std::string& word) {
  const bool is_plain = std::ranges::all_of(word, [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("/._-").find(character) != std::string_view::npos;
  });
  return is_plain ? word : "'" + absl::StrReplaceAll(word, {{"'", R"('\'')"}}) + "'";
}

std::string format_debugger_command(const CallFault& fault, const std::filesystem::path& task_path) {
  std::string breakpoint;
  if (fault.kind == CallFault::Kind::kExit)
    breakpoint = fmt::format("-ex 'tbreak -qualified {}' ", fault.exit_function);
  if (fault.kind == CallFault::Kind::kException || fault.kind == CallFault::Kind::kOutOfMemory) {
    breakpoint = "-ex 'tcatch throw' ";
  }
  return fmt::format("gdb {}-ex run --args {} replay {}", breakpoint, quote_shell_word(get_executable_path()),
                     quote_shell_word(std::filesystem::absolute(task_path)));
}

std::filesystem::path create_report_directory() {
  std::string path = std::filesystem::temp_directory_path() / "nudge-XXXXXX";
  if (mkdtemp(path.data()) == nullptr)
    throw_error("cannot create {}: {}", path, std::generic_category().message(errno));
  return path;
}

std::string read_first_line(const std::filesystem::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

/// Prints what the application wrote before the report that starts with `report_line`.
void print_last_node_output(const std::filesystem::path& node_directory, const std::string& report_line) {
  const std::string status_prefix = node_directory.filename().string() + ": ";
  std::deque<std::string> lines;
  const auto read_until_report = [&](std::ifstream stream) {
    for (std::string line; std::getline(stream, line) && !line.ends_with(report_line);) {
      if (!line.starts_with(status_prefix) && !line.starts_with(kWarningPrefix)) lines.push_back(line);
      if (lines.size() > kShownOutputLineCount) lines.pop_front();
    }
    return stream.good();
  };
  bool has_report = false;
  for (int index = 0; !has_report && std::filesystem::exists(get_rotated_stderr_path(node_directory, index)); ++index)
    has_report = read_until_report(std::ifstream(get_rotated_stderr_path(node_directory, index)));
  if (!has_report) read_until_report(std::ifstream(node_directory / kStderrFileName));
  if (lines.empty()) return;
  print_to_stderr("last output in {}:\n  {}\n", (node_directory / kStderrFileName).string(), fmt::join(lines, "\n  "));
}

}  // namespace

bool flush_application_output() {
  try {
    call_with_timeout("the flush of the application's output", kOutputFlushTimeout, flush_stream_buffers);
    return true;
  } catch (const std::exception& error) {
    print_to_stderr("{}\n", error.what());
    return false;
  }
}

CrashReport::CrashReport(const CallFault& fault, const Workload& workload)
    : fault_(fault),
      workload_(workload),
      call_description_(fault.call != nullptr ? fault.call->describe_call(*workload.application, false) : "") {}

std::string CrashReport::format_summary() const { return format_fault(call_description_, fault_.describe_cause()); }

void CrashReport::publish_backtrace(const std::filesystem::path& directory) {
  if (fault_.is_fatal()) flush_application_output();
  append_text(fmt::format("{}\nbacktrace:\n{}", format_summary(),
                          fault_.backtrace.format_frames("nudge::PatchExecution::run_task")),
              directory);
}

void CrashReport::copy_task_inputs(const WorkloadOptions& options) {
  if (fault_.call == nullptr || fault_.call->backup == nullptr) return;
  std::error_code ignored_error;
  saved_task_ = {std::filesystem::current_path(ignored_error),
                 options.path,
                 options.overrides,
                 workload_.scale,
                 workload_.application->get_configuration(),
                 fault_.call->execution->encode_task_snapshot(fault_.call->task, /*copies_whole_blocks=*/true),
                 fault_.call->task,
                 *fault_.call->backup};
}

void CrashReport::publish_saved_task(const std::filesystem::path& directory) {
  if (!saved_task_) return;
  try {
    const std::filesystem::path task_path =
        (directory.empty() ? create_report_directory() : directory) / kSavedTaskFileName;
    write_saved_task(task_path, *saved_task_);
    append_text(fmt::format("to run this task alone:\n  {}\n", format_debugger_command(fault_, task_path)), directory);
  } catch (const std::exception& error) {
    append_text(fmt::format("cannot save the task's inputs: {}\n", error.what()), directory);
  }
}

void CrashReport::append_text(const std::string& text, const std::filesystem::path& directory) {
  std::fputs(text.c_str(), stderr);
  text_ += text;
  // Without a sync, which could delay the rest of the report. After an error the text is still on stderr.
  if (!directory.empty()) std::ofstream(directory / kCrashReportFileName) << text_;
}

CrashReporter create_local_crash_reporter(const Workload& workload, const WorkloadOptions* options,
                                          const std::function<void()>& before_exit) {
  return CrashReporter([&workload, options, before_exit, has_reported = false](const CallFault& fault) mutable {
    // An exception that leaves a Fortran I/O statement does not unlock the unit, so the next statement would deadlock.
    const bool must_exit = fault.is_fatal() || !flush_application_output();
    if (std::exchange(has_reported, true) && !must_exit) return;
    CrashReport report(fault, workload);
    report.publish_backtrace({});
    if (options != nullptr) report.copy_task_inputs(*options);
    report.publish_saved_task({});
    if (!must_exit) return;
    const std::string_view message = fault.error_message.data();
    print_to_stderr("error: {}{}{}\n", report.format_summary(), message.empty() ? "" : ": ", message);
    if (before_exit) before_exit();
    exit_immediately(static_cast<int>(ExitCode::kFailed));
  });
}

void print_node_crash_report(const std::filesystem::path& cluster_directory, const std::string& failure_reason) {
  std::filesystem::path best_directory;
  std::ptrdiff_t longest_match = -1;
  for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator(cluster_directory)) {
    const std::string line = read_first_line(entry.path() / kCrashReportFileName);
    const std::ptrdiff_t match_length = std::ranges::mismatch(line, failure_reason).in1 - line.begin();
    if (line.empty() || match_length <= longest_match) continue;
    longest_match = match_length;
    best_directory = entry.path();
  }
  if (best_directory.empty()) return;
  print_last_node_output(best_directory, read_first_line(best_directory / kCrashReportFileName));
  std::ifstream stream(best_directory / kCrashReportFileName);
  for (std::string line; std::getline(stream, line);) print_to_stderr("{}\n", line);
}

}  // namespace nudge
