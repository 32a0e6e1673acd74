#include "cli/step_export.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include "base/check.h"
#include "cli/output.h"
#include "mesh/plotfile.h"

namespace nudge {
namespace {

constexpr const char* kPlotfileFormat = "plotfile";

/// Accepts a trailing slash.
std::filesystem::path get_plotfile_directory(const ExportTarget& target) {
  return target.path.has_filename() ? target.path : target.path.parent_path();
}

void export_plotfile(const std::filesystem::path& directory, Step step, const RunIdentity& identity,
                     const std::function<void(const RecordConsumer&)>& read_records) {
  const std::filesystem::path partial_directory = fmt::format("{}.{}.partial", directory.string(), getpid());
  const absl::Cleanup remove_partial_directory = [&] {
    std::error_code ignored;
    std::filesystem::remove_all(partial_directory, ignored);
  };
  mesh::PlotfileWriter writer(extract_configuration(identity), step, partial_directory);
  read_records(
      [&](const PatchRecord& record) { writer.add_patch(record.descriptor.get_bytes(), join_blocks(record)); });
  writer.write_headers();
  commit_output(partial_directory, directory);
}

}  // namespace

CLI::Option* add_export_options(CLI::App& command, ExportTarget& target) {
  command
      .add_option("--format", target.format,
                  "raw: a file of the stored bytes, in patch order; plotfile: a directory for ParaView, VisIt and yt")
      ->check(CLI::IsMember({"raw", kPlotfileFormat}));
  return command.add_option("--output", target.path, "The file or directory to write");
}

void check_export_target(const ExportTarget& target) {
  if (target.format != kPlotfileFormat) return check_output_path(target.path);
  const std::filesystem::path directory = get_plotfile_directory(target);
  if (std::filesystem::exists(std::filesystem::symlink_status(directory))) {
    throw_error("cannot write the plotfile {}: it already exists; remove it or choose another --output",
                directory.string());
  }
  check_output_path(directory);
}

void export_step(const ExportTarget& target, Step step, const std::function<RunIdentity()>& get_identity,
                 const std::function<void(const RecordConsumer&)>& read_records) {
  if (target.format == kPlotfileFormat) {
    check_export_target(target);
    return export_plotfile(get_plotfile_directory(target), step, get_identity(), read_records);
  }
  OutputFile file(target.path);
  read_records([&](const PatchRecord& record) { file.write(encode_raw_export(record)); });
  file.commit();
}

}  // namespace nudge
