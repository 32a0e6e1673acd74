// `dashboard`: serves the page that shows a run, or saves it as a report.
#include <limits>
#include <mutex>
#include <thread>

#include "cli/commands.h"
#include "cli/http_server.h"
#include "client/secret.h"
#include "invocation/output.h"
#include "observability/snapshot_collector.h"
#include "platform/process_tuning.h"

namespace nudge {
namespace {

constexpr double kMinRefreshIntervalS = 2;
/// Bounds the delay of the exit of the node that tells the dashboard of the end of the run.
constexpr Duration kEndPollInterval = std::chrono::milliseconds(500);
/// Bounds this process's traffic to about 4 MB/s.
constexpr double kMaxPolledNodesPerSecond = 200;

struct DashboardOptions {
  ClusterLocation location;
  int port = 0;
  std::filesystem::path output_path;
};

void bind_options(CLI::App& command, DashboardOptions& options) {
  add_cluster_options(command, options.location);
  CLI::Option* output = command.add_option("--output", options.output_path, "Save the page to this file, and exit");
  command.add_option("--port", options.port, "The port on 127.0.0.1; by default a free one")
      ->check(require_integer(0, 65535))
      ->excludes(output);
}

/// Asks the cluster only when a browser asks, and at most once per refresh interval. Thread-safe.
class DashboardCache {
 public:
  /// Throws Error if the cluster is unreachable.
  explicit DashboardCache(SnapshotCollector& collector) : collector_(collector) { refresh_data(); }

  /// While the cluster is unreachable: the last data, with the error as its reason, unless the run has ended.
  Json get_data() {
    const std::scoped_lock lock(mutex_);
    try {
      if (std::chrono::steady_clock::now() >= expiry_time_) refresh_data();
    } catch (const Error& error) {
      if (has_run_ended_) return data_;
      data_["state"] = "unreachable";
      data_["reason"] = error.what();
    }
    return data_;
  }

  /// While a node still answers. Throws Error if none does.
  void on_run_end() {
    const std::scoped_lock lock(mutex_);
    if (!has_run_ended_) refresh_data();
  }

 private:
  void refresh_data() {
    const DashboardSnapshot snapshot = collector_.collect_snapshot();
    const double interval_s =
        std::max(kMinRefreshIntervalS, static_cast<double>(snapshot.timelines.size()) / kMaxPolledNodesPerSecond);
    data_ = build_dashboard_data(snapshot);
    has_run_ended_ = has_ended(snapshot.cluster.status.state);
    data_["refresh_interval_s"] = interval_s;
    expiry_time_ = std::chrono::steady_clock::now() + from_seconds(interval_s);
  }

  SnapshotCollector& collector_;
  std::mutex mutex_;
  Json data_;
  TimePoint expiry_time_;
  bool has_run_ended_ = false;
};

/// Without directories, nothing shows the end of the run once the nodes have exited. One node waits for a client that
/// polls its commits, so this refreshes `cache` in time.
void follow_run_ends(const std::stop_token& stop_token, const ClusterLocation& location, DashboardCache& cache) {
  Cluster cluster(location);
  for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kEndPollInterval)) {
    try {
      Step next_step{std::numeric_limits<std::uint64_t>::max()};
      const PollResult result = cluster.poll_commits(next_step, false, [](const CommitRecord&) { return true; });
      if (!result.is_last) continue;
      if (result.is_reachable) cache.on_run_end();
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the next refresh of the page shows the error.
    }
    cluster.end_session();
    cluster.clear_end_status();
  }
}

/// Response::set_content would compress with Brotli's slowest level, which gains nothing on loopback.
void set_uncompressed_content(httplib::Response& response, const std::string& content, const char* content_type) {
  response.set_content_provider(content.size(), content_type,
                                [content](std::size_t offset, std::size_t length, httplib::DataSink& sink) {
                                  return sink.write(content.data() + offset, length);
                                });
}

void serve_dashboard(SnapshotCollector& collector, const DashboardOptions& options) {
  DashboardCache cache(collector);
  std::jthread end_follower;
  if (options.location.directories.empty())
    end_follower = std::jthread(follow_run_ends, std::cref(options.location), std::ref(cache));
  HttpServer server;
  server.set_default_headers(
      {{"Cache-Control", "no-store"}, {"X-Content-Type-Options", "nosniff"}, {"X-Frame-Options", "DENY"}});
  // Other users of the host can reach the port, and so can a web site that resolves its own name to 127.0.0.1.
  const std::string secret_path = fmt::format("/{}/", generate_secret());
  server.Get(secret_path, [&](const httplib::Request&, httplib::Response& response) {
    set_uncompressed_content(response, format_dashboard_page(cache.get_data()), "text/html; charset=utf-8");
  });
  server.Get(secret_path + "data", [&](const httplib::Request&, httplib::Response& response) {
    set_uncompressed_content(response, format_dashboard_json(cache.get_data()), "application/json");
  });
  serve_http(server, "127.0.0.1", options.port, secret_path);
}

ExitCode execute_dashboard(const DashboardOptions& options, const ApplicationFactory& /*create_application*/) {
  check_output_path(options.output_path);
  raise_descriptor_limit();
  SnapshotCollector collector(options.location);
  if (options.output_path.empty()) {
    serve_dashboard(collector, options);
  } else {
    write_text_file(options.output_path, format_dashboard_page(build_dashboard_data(collector.collect_snapshot())));
  }
  return ExitCode::kFinished;
}

}  // namespace

void add_dashboard_command(CommandLine& command_line) {
  command_line.add_command("dashboard", "Serve or save a page that shows where the time goes", bind_options,
                           execute_dashboard);
}

}  // namespace nudge
