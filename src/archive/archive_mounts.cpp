#include "archive/archive_mounts.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "archive/archive_owner.h"

namespace nudge {
namespace {

constexpr std::size_t kMaxNamedMountCount = 4;

/// Has the encoding of one Buffer, but neither encoding nor decoding concatenates its pieces.
struct ArchiveFileContent {
  BufferChain pieces;

  void save(Encoder& encoder) const {
    encoder(std::uint64_t{get_size_bytes(pieces)});
    for (const Buffer& piece : pieces) encoder.write_buffer(piece);
  }
  void load(Decoder& decoder) {
    std::uint64_t size_bytes = 0;
    decoder(size_bytes);
    pieces = decoder.read_chain(size_bytes);
  }
};

}  // namespace

struct ArchiveMounts::FileRequest {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kArchiveFileRequest, Lane::kBulk);
  enum class Kind : std::uint8_t { kRead, kReplace, kRemove, kReadOwner, kReadEntryNames, kCreate };

  Kind kind = Kind::kRead;
  std::string name;
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;
  ArchiveFileContent data;
  std::uint64_t request_id = 0;
  NUDGE_FIELDS(kind, name, offset, size_bytes, data, request_id)
};

struct ArchiveMounts::FileReply {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kArchiveFileReply, Lane::kBulk);
  std::uint64_t request_id = 0;
  std::int32_t error_number = 0;
  Buffer data;
  NUDGE_FIELDS(request_id, error_number, data)
};

class ArchiveMounts::DelegateDisk final : public Disk {
 public:
  DelegateDisk(ArchiveMounts& mounts, std::optional<NodeId> delegate) : mounts_(mounts), delegate_(delegate) {}

  void read_entry_names(const std::string& subdirectory, const ReadCallback& callback) override {
    send_request({Kind::kReadEntryNames, subdirectory}, callback);
  }
  void read(const std::string& name, std::uint64_t offset, std::uint64_t size, ReadCallback callback) override {
    send_request({Kind::kRead, name, offset, size}, std::move(callback));
  }
  void replace(const std::string& name, BufferChain data, WriteCallback callback) override {
    send_change(Kind::kReplace, name, std::move(data), callback);
  }
  void create_exclusively(const std::string& name, BufferChain data, WriteCallback callback) override {
    send_change(Kind::kCreate, name, std::move(data), callback);
  }
  void remove(const std::string& name, WriteCallback callback) override {
    send_change(Kind::kRemove, name, {}, callback);
  }

  std::vector<FileInfo> list_files() override { refuse_operation(); }
  Buffer read_blocking(const std::string&, std::uint64_t, std::uint64_t) override { refuse_operation(); }
  void write(const std::string&, std::uint64_t, BufferChain, WriteCallback) override { refuse_operation(); }
  [[nodiscard]] std::uint64_t get_free_bytes() const override { refuse_operation(); }

 private:
  using Kind = FileRequest::Kind;

  [[noreturn]] static void refuse_operation() { throw_error("the archive's delegate does not serve this operation"); }
  void send_request(FileRequest request, ReadCallback callback) {
    mounts_.send_file_request(delegate_.value_or(mounts_.get_delegate()), std::move(request), std::move(callback));
  }
  void send_change(Kind kind, const std::string& name, BufferChain data, const WriteCallback& callback) {
    send_request({.kind = kind, .name = name, .data = {std::move(data)}},
                 [callback](std::error_code error, const Buffer&) { callback(error); });
  }

  ArchiveMounts& mounts_;
  std::optional<NodeId> delegate_;
};

ArchiveMounts::ArchiveMounts(StorageContext& context, const ReplicaStore& store)
    : context_(context),
      store_(store),
      wave_(context.messenger, context.tree, std::bind_front(&ArchiveMounts::serve_request, this)),
      disk_(std::make_unique<DelegateDisk>(*this, std::nullopt)) {
  context.messenger.subscribe<FileRequest>(std::bind_front(&ArchiveMounts::serve_file_request, this));
  context.messenger.subscribe<FileReply>([this](NodeId, const FileReply& reply) {
    if (const auto entry = callbacks_.extract(reply.request_id)) {
      entry.mapped()({reply.error_number, std::generic_category()}, reply.data);
    }
  });
}

void ArchiveMounts::on_view() {
  failures_.clear();
  callbacks_.clear();
  delegate_rank_ = 0;
}

void ArchiveMounts::probe_mounts(bool is_tentative, const ArchiveResultCallback& callback) {
  wave_.send_request({.is_tentative = is_tentative}, [this, callback](ArchiveResult result) {
    failures_ = result.errors;
    std::ranges::sort(result.readers);
    if (!select_delegate([this](NodeId id) { return !failures_.contains(id); })) {
      select_delegate([&](NodeId id) { return std::ranges::binary_search(result.readers, id); });
    }
    callback(std::move(result));
  });
}

void ArchiveMounts::run_request(ArchiveRequest request, ArchiveResultCallback callback) {
  std::ranges::sort(request.excluded_nodes);
  wave_.send_request(std::move(request), std::move(callback));
}

void ArchiveMounts::add_failures(const NodeErrors& errors) {
  failures_.insert(errors.begin(), errors.end());
  select_delegate([this](NodeId id) { return !failures_.contains(id); });
}

std::string ArchiveMounts::describe_errors(const NodeErrors& errors) const {
  NUDGE_CHECK(!errors.empty());
  std::vector<std::string> names;
  for (const Member& member : context_.view->get_members()) {
    if (errors.contains(member.id) && names.size() < kMaxNamedMountCount) names.push_back(member.name);
  }
  const std::size_t unnamed_count = errors.size() - names.size();
  return fmt::format("{} (on {}{})", errors.begin()->second, fmt::join(names, ", "),
                     unnamed_count == 0 ? "" : fmt::format(" and {} more", unnamed_count));
}

bool ArchiveMounts::select_delegate(const std::function<bool(NodeId)>& is_eligible) {
  for (std::size_t count = context_.view->get_members().size(); count > 0; --count, rotate_delegate()) {
    if (is_eligible(get_delegate())) return true;
  }
  return false;
}

void ArchiveMounts::rotate_delegate() { delegate_rank_ = (delegate_rank_ + 1) % context_.view->get_members().size(); }

std::shared_ptr<Disk> ArchiveMounts::pin_delegate() { return std::make_shared<DelegateDisk>(*this, get_delegate()); }

void ArchiveMounts::read_owner_manifest(Disk::ReadCallback callback) {
  send_file_request(get_delegate(), {FileRequest::Kind::kReadOwner}, std::move(callback));
}

std::string ArchiveMounts::describe_run_difference(const ArchiveManifest& manifest) const {
  const ControlPlane& control = context_.control;
  return describe_owner_difference(manifest, create_run_key(control.get_run_identity(), control.get_variables()));
}

void ArchiveMounts::send_file_request(NodeId delegate, FileRequest request, Disk::ReadCallback callback) {
  request.request_id = ++request_count_;
  callbacks_.emplace(request.request_id, std::move(callback));
  context_.messenger.send(delegate, request);
}

void ArchiveMounts::serve_file_request(NodeId source, const FileRequest& request) {
  const auto send_reply =
      context_.bind_to_epoch([this, source, id = request.request_id](std::error_code error, const Buffer& data = {}) {
        context_.messenger.send(source, FileReply{id, error.value(), data});
      });
  if (context_.archive == nullptr || !is_relative_file_name(request.name)) {
    return send_reply(std::make_error_code(std::errc::invalid_argument));
  }
  switch (request.kind) {
    case FileRequest::Kind::kRead:
      return context_.archive->read(request.name, request.offset, request.size_bytes, send_reply);
    case FileRequest::Kind::kReplace:
      return context_.archive->replace(request.name, request.data.pieces, send_reply);
    case FileRequest::Kind::kCreate:
      return context_.archive->create_exclusively(request.name, request.data.pieces, send_reply);
    case FileRequest::Kind::kRemove:
      return context_.archive->remove(request.name, send_reply);
    case FileRequest::Kind::kReadEntryNames:
      return context_.archive->read_entry_names(request.name, send_reply);
    case FileRequest::Kind::kReadOwner:
      try {
        const std::optional<ArchiveManifest> owner = find_owner_manifest(*context_.archive);
        return send_reply(std::error_code{}, owner ? flatten_chain(encode_manifest(*owner)) : Buffer{});
      } catch (const Error& error) {
        context_.log(LogLevel::kDebug, "{}", error.what());
        return send_reply(std::make_error_code(std::errc::io_error));
      }
  }
}

void ArchiveMounts::serve_request(const ArchiveRequest& request, const ArchiveResultCallback& callback) {
  const NodeId self = context_.messenger.get_self();
  if (request.excludes(self)) return callback({});
  if (context_.archive == nullptr) return callback({.errors = {{self, "the node was started without --archive"}}});
  if (request.kind == ArchiveRequest::Kind::kVerifyParts) return verify_member_parts(context_, request, callback);
  // No part is written to the empty directory under an unmounted file system.
  probe_own_mount(request.is_tentative, context_.bind_to_epoch([this, request, callback](ArchiveResult probe) {
    if (request.kind != ArchiveRequest::Kind::kWritePart || !probe.errors.empty()) return callback(std::move(probe));
    write_member_part(context_, store_, request, context_.bind_to_epoch([this, callback](ArchiveResult result) {
      has_write_failed_ = !result.errors.empty();
      callback(std::move(result));
    }));
  }));
}

void ArchiveMounts::probe_own_mount(bool is_tentative, const ArchiveResultCallback& callback) {
  const NodeId self = context_.messenger.get_self();
  context_.archive->read(
      kArchiveIdentityName, 0, kMaxManifestBytes, [=, this](std::error_code error, const Buffer& file) {
        if (error) {
          return callback({.errors = {{self, fmt::format("cannot read {}: {}", kArchiveIdentityName, error.message())}},
                           .has_lost_identity = has_seen_identity_});
        }
        const std::optional<ArchiveManifest> owner = decode_manifest_if_intact(file);
        if (const std::string difference = owner ? describe_run_difference(*owner) : ""; !difference.empty()) {
          return callback({.errors = {{self, describe_foreign_archive(difference)}}, .readers = {self}});
        }
        has_seen_identity_ |= !is_tentative;
        probe_write_access([self, callback](std::error_code write_error) {
          ArchiveResult result{.readers = {self}};
          if (write_error) result.errors[self] = "cannot write to the directory: " + write_error.message();
          callback(std::move(result));
        });
      });
}

void ArchiveMounts::probe_write_access(const Disk::WriteCallback& callback) {
  const std::string name = fmt::format("probe-{:016x}.tmp", context_.messenger.get_self());
  // Removing a missing file changes nothing on the file server, and fails on a read-only mount.
  if (!has_write_failed_) return context_.archive->remove(name, callback);
  context_.archive->replace(name, encode(name), [this, name, callback](std::error_code error) {
    has_write_failed_ = static_cast<bool>(error);
    error ? callback(error) : context_.archive->remove(name, callback);
  });
}

}  // namespace nudge
