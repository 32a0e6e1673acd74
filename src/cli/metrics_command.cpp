// `metrics`: prints the cluster's Prometheus metrics, or serves them over HTTP.
#include <httplib.h>

#include <mutex>

#include "cli/commands.h"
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
  httplib::Server server;
  std::mutex cluster_mutex;
  // The library's default, SO_REUSEPORT, would share a used port instead of failing.
  server.set_socket_options([](socket_t descriptor) {
    const int is_enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  });
  server.set_payload_max_length(0);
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
  int port = std::stoi(port_text);
  if (port == 0) {
    port = server.bind_to_any_port(host);
  } else if (!server.bind_to_port(host, port)) {
    port = -1;
  }
  if (port < 0) throw_error("cannot listen on {}: the port is in use, or the address is not local", listen_address);
  fmt::print(stderr, "serving http://{}:{}/metrics\n", host, port);
  server.listen_after_bind();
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
