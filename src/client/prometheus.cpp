#include "client/prometheus.h"

#include "client/operations.h"
#include "telemetry/report.h"

namespace nudge {
namespace {

class MetricWriter {
 public:
  /// A metric is a counter if its name ends in _total, and a gauge otherwise.
  void declare_metric(std::string_view name, std::string_view help) {
    name_ = name;
    text_ += fmt::format("# HELP nudge_{0} {1}\n# TYPE nudge_{0} {2}\n", name, help,
                         name.ends_with("_total") ? "counter" : "gauge");
  }
  /// `label_value` needs no escaping.
  void add_sample(std::string_view label, std::string_view label_value, auto value) {
    text_ += fmt::format("nudge_{}{{{}=\"{}\"}} {}\n", name_, label, label_value, value);
  }
  void add_metric(std::string_view name, auto value, std::string_view help) {
    declare_metric(name, help);
    text_ += fmt::format("nudge_{} {}\n", name, value);
  }
  [[nodiscard]] const std::string& get_text() const { return text_; }

 private:
  std::string_view name_;
  std::string text_;
};

void write_status(MetricWriter& writer, const StatusReply& reply) {
  writer.declare_metric("state", "1 for the current state of the run.");
  for (const RunState state :
       {RunState::kRunning, RunState::kRecovering, RunState::kPaused, RunState::kFinished, RunState::kFailed}) {
    writer.add_sample("state", format_state(state), state == reply.status.state ? 1 : 0);
  }
  writer.add_metric("committed_step", reply.status.committed_step, "The last committed step.");
  writer.add_metric("final_step", reply.final_step, "The step at which the run finishes.");
  writer.add_metric("epoch", reply.epoch, "Increases with every membership change.");
  writer.add_metric("nodes", reply.member_count, "Current members.");
  if (reply.min_copies) writer.add_metric("min_copies", *reply.min_copies, "The fewest copies of any saved step.");
  if (reply.min_failure_domains) {
    writer.add_metric("min_failure_domains", *reply.min_failure_domains,
                      "The fewest failure domains that hold any saved step.");
  }
  if (reply.copies_verified_within_s) {
    writer.add_metric("copies_verified_within_seconds", *reply.copies_verified_within_s,
                      "Each counted copy has been checked against its hashes within this time.");
  }
  writer.declare_metric("consumer_step", "The last step that a registered consumer has read.");
  for (const auto& [name, step] : reply.consumers) writer.add_sample("consumer", name, step);
}

void write_totals(MetricWriter& writer, const RunTotals& totals, Step committed_step) {
  const TotalCounters& counters = totals.usage.counters;
  // The counters are up to 3 s older than the commit.
  writer.add_metric("computed_step", std::max(counters.computed_step, committed_step),
                    "The newest step of which a patch is finished.");
  writer.add_metric("workers", totals.worker_count, "Worker threads of all nodes.");
  writer.add_metric("lost_fraction", compute_lost_fraction(totals), "Share of core time outside applied tasks.");
  writer.add_metric("steps_committed_total", totals.step_count, "Committed steps.");
  writer.add_metric("task_cpu_seconds_total", to_seconds(totals.work.task_cpu_time), "CPU time of applied tasks.");
  writer.add_metric("process_cpu_seconds_total", to_seconds(totals.usage.process_cpu_time), "CPU time of all threads.");
  writer.add_metric("tasks_applied_total", totals.work.task_count, "Tasks whose effect is in the output.");
  writer.add_metric("tasks_reexecuted_total", counters.tasks_reexecuted, "Tasks run again after a failure.");
  writer.add_metric("tasks_lent_total", counters.tasks_lent, "Tasks lent to idle nodes.");
  writer.add_metric("migrations_total", counters.migrations, "Patches moved between nodes.");
  writer.add_metric("migrated_bytes_total", counters.migrated_bytes, "Bytes of moved patches.");
  writer.add_metric("stored_bytes_total", counters.stored_bytes, "Bytes written to the nodes' disks.");
  writer.add_metric("halo_bytes_total", totals.work.halo_bytes, "Bytes sent between patches.");
  writer.add_metric("remote_halo_bytes_total", totals.work.remote_halo_bytes, "Halo bytes that crossed nodes.");
  writer.add_metric("peak_rss_bytes_max", totals.usage.peak_rss_bytes_max, "Peak memory of the worst node.");
  writer.add_metric("peer_count_max", totals.usage.peer_count_max, "Peak connection count of the worst node.");
  writer.declare_metric("wait_seconds_total", "Worker time with nothing to run, by cause.");
  for (const auto& [cause, field] : kWaitCauses<TotalTime>) {
    writer.add_sample("cause", cause, to_seconds(counters.idle_times.*field));
  }
}

}  // namespace

std::string format_prometheus_metrics(const StatusReply& reply) {
  MetricWriter writer;
  write_status(writer, reply);
  if (reply.epoch != Epoch{}) write_totals(writer, reply.totals, reply.status.committed_step);
  return writer.get_text();
}

}  // namespace nudge
