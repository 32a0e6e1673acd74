#include "consensus/directory_stamp.h"

#include "consensus/disk_label.h"
#include "consensus/log_file.h"
#include "consensus/record_file.h"
#include "platform/file_origin.h"

namespace nudge {

DirectoryStamp::DirectoryStamp(Disk& disk, std::string name) : disk_(disk), name_(std::move(name)) {
  const std::optional<FileMetadata> directory = disk.read_metadata(".");
  has_metadata_ = directory.has_value();
  if (!directory) return;
  const char* covered_name = name_ == kLogStampName ? kControlLogFileName : kLabelFileName;
  if (disk.read_metadata(covered_name).value_or(FileMetadata{}).is_superseded) provenance_ = Provenance::kOverwritten;
  const RecordFile file = read_record_file(disk, name_);
  if (file.payloads.empty()) return;
  const auto stored = decode_payload<Contents>(name_, file.payloads.front());
  const std::optional<Contents> current = read_current_contents(stored.anchor_index, {});
  if (directory->inode != stored.directory_inode) {
    provenance_ = Provenance::kCopied;
  } else if (!current || current->anchor_version != stored.anchor_version) {
    provenance_ = Provenance::kOverwritten;
  }
  contents_ = stored;
}

Provenance DirectoryStamp::get_provenance(const LogPosition& position) const {
  const bool is_outdated = contents_ && position < contents_->position;
  return std::max(provenance_, is_outdated ? Provenance::kOverwritten : Provenance::kOriginal);
}

std::string DirectoryStamp::format_anchor_name(std::uint8_t index) const {
  return fmt::format("{}{}{}", name_, kAnchorInfix, index);
}

std::optional<DirectoryStamp::Contents> DirectoryStamp::read_current_contents(std::uint8_t index,
                                                                              const LogPosition& position) const {
  const std::optional<FileMetadata> anchor = disk_.read_metadata(format_anchor_name(index));
  const std::optional<FileMetadata> directory = disk_.read_metadata(".");
  if (!anchor || !directory) return std::nullopt;
  return Contents{index, anchor->version, directory->inode, position};
}

void DirectoryStamp::write_stamp(const LogPosition& position, Disk::WriteCallback callback) {
  if (!has_metadata_) return callback({});
  const std::uint8_t index = contents_ && contents_->anchor_index == 0 ? 1 : 0;
  const auto write_contents = [this, index, position, callback = std::move(callback)](std::error_code anchor_error) {
    if (anchor_error) return callback(anchor_error);
    std::optional<Contents> contents;
    try {
      contents = read_current_contents(index, position);
    } catch (const Error&) {
      contents.reset();
    }
    if (!contents) return callback(std::make_error_code(std::errc::io_error));
    disk_.replace(name_, {encode_file_header(), frame_record(encode(*contents))},
                  [this, index, contents, callback](std::error_code error) {
                    if (error) return callback(error);
                    contents_ = contents;
                    provenance_ = Provenance::kOriginal;
                    disk_.remove(format_anchor_name(index ^ 1U), callback);
                  });
  };
  disk_.replace(format_anchor_name(index), {encode_file_header(), frame_record(encode(position))}, write_contents);
}

void DirectoryStamp::remove_stamp() {
  if (!contents_) return;
  for (const std::string& name : {format_anchor_name(contents_->anchor_index), name_})
    disk_.remove(name, [](std::error_code /*error*/) {});
  contents_.reset();
}

Provenance read_log_provenance(Disk& disk, const StoredLog& log) {
  if (disk.is_copy(kControlLogFileName)) return Provenance::kCopied;
  return DirectoryStamp(disk, kLogStampName).get_provenance(log.state ? log.state->position : LogPosition{});
}

}  // namespace nudge
