// `export`: writes one saved step to a file.
#include "cli/commands.h"
#include "cli/output.h"
#include "client/cluster.h"

namespace nudge {
namespace {

struct ExportOptions {
  ClusterLocation location;
  std::uint64_t step = 0;
  std::string format = "raw";
  std::filesystem::path output_path;
};

void bind_options(CLI::App& command, ExportOptions& options) {
  add_cluster_options(command, options.location);
  command.add_option("--step", options.step, "The step to export")->required()->check(require_integer(1));
  command.add_option("--format", options.format, "raw: the stored bytes, in patch order")
      ->check(CLI::IsMember({"raw"}));
  command.add_option("--output", options.output_path, "The file to write")->required();
}

ExitCode execute_export(const ExportOptions& options, const ApplicationFactory& /*create_application*/) {
  Cluster cluster(options.location);
  OutputFile file(options.output_path);
  cluster.read_step(Step{options.step}, [&](const PatchRecord& record) { file.write(encode_raw_export(record)); });
  file.commit();
  return ExitCode::kFinished;
}

}  // namespace

void add_export_command(CommandLine& command_line) {
  command_line.add_command("export", "Write a saved step to a file", bind_options, execute_export);
}

}  // namespace nudge
