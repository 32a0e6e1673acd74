#include "archive/peer_archive_reader.h"

#include "storage/messages.h"

namespace nudge {
namespace {

/// Bounds the requests for a file that no mount has. It exceeds the usual number of nodes that share a host's mount.
constexpr Rank kMaxPeerCount = 64;

}  // namespace

struct PeerArchiveReader::ReadRequest {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kPeerArchiveRequest);
  std::uint64_t request_id = 0;
  std::string name;
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;
  NUDGE_FIELDS(request_id, name, offset, size_bytes)
};

struct PeerArchiveReader::ReadReply {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kPeerArchiveReply, Lane::kBulk);
  std::uint64_t request_id = 0;
  std::int32_t error_number = 0;
  Buffer bytes;
  NUDGE_FIELDS(request_id, error_number, bytes)
};

PeerArchiveReader::PeerArchiveReader(StorageContext& context) : context_(context) {
  context.messenger.subscribe<ReadRequest>(std::bind_front(&PeerArchiveReader::serve_request, this));
  context.messenger.subscribe<ReadReply>([this](NodeId, const ReadReply& reply) { receive_reply(reply); });
}

void PeerArchiveReader::on_view() {
  preferred_rank_ = (context_.tree.rank + 1) % context_.view->get_size();
  for (auto& [id, read] : std::exchange(reads_, {})) {
    context_.platform.clock.start_timer({}, [callback = std::move(read.callback)] {
      callback(std::make_error_code(std::errc::operation_canceled), {});
    });
  }
}

void PeerArchiveReader::read_file(const std::string& name, std::uint64_t offset, std::uint64_t size_bytes,
                                  Disk::ReadCallback callback) {
  const std::uint64_t request_id = ++request_count_;
  send_request(request_id, reads_[request_id] = {name, offset, size_bytes, std::move(callback), preferred_rank_});
}

void PeerArchiveReader::send_request(std::uint64_t request_id, const PendingRead& read) {
  context_.messenger.send(context_.view->get_id(read.rank),
                          ReadRequest{request_id, read.name, read.offset, read.size_bytes});
}

void PeerArchiveReader::serve_request(NodeId source, const ReadRequest& request) {
  const Disk::ReadCallback send_reply =
      context_.bind_to_epoch([this, source, id = request.request_id](std::error_code error, const Buffer& bytes) {
        context_.messenger.send(source, ReadReply{id, error.value(), bytes});
      });
  if (context_.archive == nullptr || !is_relative_file_name(request.name))
    return send_reply(std::make_error_code(std::errc::invalid_argument), {});
  context_.archive->read(request.name, request.offset, request.size_bytes, send_reply);
}

void PeerArchiveReader::receive_reply(const ReadReply& reply) {
  const auto found = reads_.find(reply.request_id);
  if (found == reads_.end()) return;
  PendingRead& read = found->second;
  const Rank member_count = context_.view->get_size();
  if (reply.error_number == 0) {
    preferred_rank_ = read.rank;
  } else if (++read.failure_count < std::min(member_count - 1, kMaxPeerCount)) {
    do {
      read.rank = (read.rank + 1) % member_count;
    } while (read.rank == context_.tree.rank);
    return send_request(reply.request_id, read);
  }
  reads_.extract(found).mapped().callback({reply.error_number, std::generic_category()}, reply.bytes);
}

}  // namespace nudge
