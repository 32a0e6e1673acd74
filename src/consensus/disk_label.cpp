#include "consensus/disk_label.h"

#include "consensus/record_file.h"

namespace nudge {

std::optional<DiskLabel> read_disk_label(Disk& disk) {
  const RecordFile file = read_record_file(disk, kLabelFileName);
  if (file.payloads.empty()) return std::nullopt;
  return decode_payload<DiskLabel>(kLabelFileName, file.payloads.front());
}

void write_disk_label(Disk& disk, const DiskLabel& label, Disk::WriteCallback callback) {
  disk.replace(kLabelFileName, {encode_file_header(), frame_record(encode(label))}, std::move(callback));
}

std::string describe_copied_directory(const std::string& node_name) {
  return fmt::format("{} has the disk id of another node. If its data directory is a copy, delete {} in the copy",
                     node_name, kLabelFileName);
}

}  // namespace nudge
