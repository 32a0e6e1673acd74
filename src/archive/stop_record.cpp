#include "archive/stop_record.h"

#include <charconv>

#include "base/hash.h"

namespace nudge {
namespace {

constexpr std::uint32_t kStopRecordVersion = 1;

std::string format_stop_record_prefix(RunId run_id) { return fmt::format("{:016x}-", run_id); }

EndMarks list_end_steps(const Variables& variables) {
  EndMarks steps;
  for (const std::uint64_t step : parse_retention_state(variables).end_steps) steps.insert({step});
  return steps;
}

}  // namespace

void StopRecord::merge_record(const StopRecord& other) {
  if (other.position.generation < position.generation) return;
  EndMarks end_steps = list_end_steps(variables);
  end_steps.merge(list_end_steps(other.variables));
  const Step last_step = std::max(status.committed_step, other.status.committed_step);
  if (other.status.committed_step > status.committed_step || commits.empty()) commits = other.commits;
  if (other.position > position) {
    position = other.position;
    status = other.status;
    settings = other.settings;
    variables = other.variables;
  }
  status.committed_step = last_step;
  keep_end_steps(end_steps, last_step, variables);
}

StopRecordFile encode_stop_record(RunId run_id, const StopRecord& record) {
  BufferChain content = encode(kStopRecordVersion, record);
  return {fmt::format("{}{:010}-{}", format_stop_record_prefix(run_id), record.status.committed_step,
                      format_hex(hash_chain(content))),
          std::move(content)};
}

bool is_stop_record_name(const std::string& name, RunId run_id, Step min_step) {
  const std::string prefix = format_stop_record_prefix(run_id);
  // A name with an extension is that of a temporary file.
  if (!name.starts_with(prefix) || name.find('.') != std::string::npos) return false;
  Step step;
  std::from_chars(name.data() + prefix.size(), name.data() + name.size(), step.value);
  return step >= min_step;
}

std::optional<StopRecord> decode_stop_record(RunId run_id, const std::string& name, const Buffer& file) {
  try {
    auto [version, record] = decode<std::pair<std::uint32_t, StopRecord>>({file});
    if (version == kStopRecordVersion && encode_stop_record(run_id, record).name == name) return std::move(record);
    return std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace nudge
