// `metrics`: prints the cluster's Prometheus metrics, or serves them over HTTP.
#include <mutex>

#include "cli/commands.h"
#include "cli/http_server.h"
#include "client/cluster.h"
#include "client/prometheus.h"
#include "transport/listener.h"

namespace nudge {
namespace {

struct MetricsOptions {
  ClusterLocation location;
  Address listen_address;
};

void bind_options(CLI::App& command, MetricsOptions& options) {
  add_cluster_options(command, options.location);
  command.add_option("--listen", options.listen_address, "Serve /metrics on HOST:PORT instead of printing once");
}

void serve_metrics(Cluster& cluster, const Address& listen_address) {
  HttpServer server;
  std::mutex cluster_mutex;
  server.Get("/metrics", [&](const httplib::Request&, httplib::Response& response) {
    try {
      const std::scoped_lock lock(cluster_mutex);
      response.set_content(format_prometheus_metrics(cluster.get_status()), "text/plain; version=0.0.4");
    } catch (const Error& error) {
      response.status = 503;
      response.set_content(error.what(), "text/plain");
    }
  });
  const auto [host, port_text] = split_address(listen_address);
  serve_http(server, host, std::stoi(port_text), "/metrics");
}

ExitCode execute_metrics(const MetricsOptions& options, const ApplicationFactory& /*create_application*/) {
  Cluster cluster(options.location);
  if (options.listen_address.empty()) {
    fmt::print("{}", format_prometheus_metrics(cluster.get_status()));
  } else {
    serve_metrics(cluster, options.listen_address);
  }
  return ExitCode::kFinished;
}

}  // namespace

void add_metrics_command(CommandLine& command_line) {
  command_line.add_command("metrics", "Print or serve Prometheus metrics", bind_options, execute_metrics);
}

}  // namespace nudge
