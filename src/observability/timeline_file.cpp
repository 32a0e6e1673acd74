#include "observability/timeline_file.h"

#include <fstream>
#include <iterator>

#include "base/hash.h"
#include "client/endpoint_file.h"

namespace nudge {
namespace {

/// Changes with the fields of SavedTimeline, RunTotals and NodeCounters.
constexpr std::uint32_t kFormatVersion = 3;

/// Decodes a `Stored` for each of `fields`.
template <typename Stored, typename... Fields>
void decode_and_convert(Decoder& decoder, Fields&... fields) {
  Stored stored{};
  ((decoder(stored), fields = static_cast<Fields>(stored)), ...);
}

/// Version 1 has integers in place of TotalTime and TotalBytes.
SavedTimeline decode_version_1(const BufferChain& payload) {
  SavedTimeline saved;
  RunTotals& totals = saved.totals;
  ResourceUsage& usage = totals.usage;
  TotalCounters& counters = usage.counters;
  auto& idle = counters.idle_times;
  Decoder decoder(payload);
  std::uint64_t reading_count = 0;
  decoder(saved.timeline.name, saved.timeline.worker_count, reading_count);
  while (saved.timeline.readings.size() < reading_count) {
    CounterReading& reading = saved.timeline.readings.emplace_back();
    decoder(reading.time, reading.task_cpu_time, reading.idle_times, reading.migrations, reading.computed_step,
            reading.committed_step);
  }
  decoder(totals.first_epoch, totals.startup_time, totals.wall_time, totals.node_count, totals.worker_count,
          totals.step_count);
  decode_and_convert<std::uint64_t>(decoder, totals.committed_bytes, totals.work.task_count);
  decode_and_convert<Duration>(decoder, totals.work.task_cpu_time);
  decode_and_convert<std::uint64_t>(decoder, totals.work.halo_bytes, totals.work.remote_halo_bytes);
  std::uint64_t sample_count = 0;
  decoder(totals.commit_gap_counts, sample_count);
  while (totals.halo_samples.size() < sample_count) {
    HaloSample& sample = totals.halo_samples.emplace_back();
    decode_and_convert<std::uint64_t>(decoder, sample.commit_count, sample.halo_bytes, sample.remote_halo_bytes);
  }
  decoder(counters.tasks_executed, counters.tasks_reexecuted);
  decode_and_convert<Duration>(decoder, counters.task_cpu_time, counters.steal_cpu_time, idle.halo_wait,
                               idle.reduction_wait, idle.no_work, idle.storage, idle.recovery);
  decode_and_convert<std::uint64_t>(decoder, counters.migrations, counters.migrated_bytes,
                                    counters.unprofitable_migrations, counters.stored_bytes);
  decoder(counters.halo_task_wait, counters.computed_step);
  decode_and_convert<Duration>(decoder, usage.process_cpu_time, usage.replication_cpu_time, usage.steal_cpu_time_max);
  decoder(usage.peak_rss_bytes_max, usage.peer_count_max);
  decoder.require_end();
  totals.members = {.node_count = totals.node_count, .worker_count = totals.worker_count};
  totals.members.add_time(totals.wall_time, false);
  return saved;
}

/// Version 2 lacks the pauses, the worker counts of the events, and the resumed generation.
SavedTimeline decode_version_2(const BufferChain& payload) {
  SavedTimeline saved;
  RunTotals& totals = saved.totals;
  MemberHistory& members = totals.members;
  Decoder decoder(payload);
  decoder(saved.timeline, totals.first_epoch, totals.startup_time, totals.wall_time, totals.node_count,
          totals.worker_count, totals.step_count, totals.committed_bytes, totals.work, totals.commit_gap_counts,
          totals.halo_samples, totals.usage);
  std::uint64_t event_count = 0;
  decoder(members.elapsed_time, members.node_count, members.worker_count, members.missing_count, members.worker_time_s,
          members.paused_worker_time_s, event_count);
  while (members.events.size() < event_count) {
    MemberEvent& event = members.events.emplace_back();
    decoder(event.time, event.kind, event.name);
    event.worker_count = saved.timeline.worker_count;
  }
  decoder.require_end();
  return saved;
}

/// From version 2 on it covers the version, whose corruption would otherwise change the meaning of the payload.
Hash128 compute_checksum(std::uint32_t version, const Buffer& payload) {
  const Buffer content = version == 1 ? payload : flatten_chain(encode(version, payload));
  return hash_bytes(content.get_bytes());
}

SavedTimeline decode_timeline_file(const std::string& content) {
  const BufferChain chain{Buffer::copy_from(std::as_bytes(std::span(content)))};
  Decoder decoder(chain);
  std::uint32_t version = 0;
  decoder(version);
  if (version < 1 || version > kFormatVersion)
    throw_error("it has version {}, expected 1 to {}", version, kFormatVersion);
  Hash128 checksum;
  Buffer payload;
  decoder(checksum, payload);
  decoder.require_end();
  if (checksum != compute_checksum(version, payload)) throw_error("its checksum is wrong");
  if (version == 1) return decode_version_1({payload});
  return version == 2 ? decode_version_2({payload}) : decode<SavedTimeline>({payload});
}

}  // namespace

std::optional<Generation> find_resumed_generation(const Variables& variables) {
  const std::optional<ResumePoint> point = find_resume_point(variables);
  return point ? std::optional(point->generation) : std::nullopt;
}

BufferChain encode_timeline_file(const SavedTimeline& saved) {
  const Buffer payload = flatten_chain(encode(saved));
  return encode(kFormatVersion, compute_checksum(kFormatVersion, payload), payload);
}

std::vector<SavedTimeline> read_timeline_files(const std::vector<std::filesystem::path>& directories) {
  std::vector<SavedTimeline> timelines;
  for (const std::filesystem::path& directory : expand_directories(directories)) {
    const std::filesystem::path path = directory / kTimelineFileName;
    if (!std::filesystem::is_regular_file(path)) continue;
    try {
      std::ifstream file(path, std::ios::binary);
      timelines.push_back(decode_timeline_file({std::istreambuf_iterator(file), {}}));
      timelines.back().write_time = std::chrono::file_clock::to_sys(std::filesystem::last_write_time(path));
    } catch (const std::runtime_error& error) {
      print_to_stderr("warning: skipping {}: {}\n", path.string(), error.what());
    }
  }
  return timelines;
}

}  // namespace nudge
