// control.log tells damage from an interrupted append, and reports only readable entries as synced.
#include "consensus/log_file.h"

#include <gmock/gmock.h>

#include "consensus/commit_history.h"
#include "consensus/disk_label.h"
#include "consensus/record_file.h"
#include "consensus/stored_run.h"
#include "simulator/simulator.h"
#include "simulator/volume_reader.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr DiskId kVoterDiskId{7};

/// The log file of a voter, whose entries each commit one step.
class VoterLog {
 public:
  explicit VoterLog(std::uint64_t seed = 0)
      : simulator_({.seed = seed}), machine_(start_machine()), file_(get_disk(), {}, false) {
    write_disk_label(get_disk(), {kVoterDiskId}, [](std::error_code /*error*/) {});
    replace_with_state();
    run_for(1s);
    sync_results_.clear();
  }

  void replace_with_state() {
    const ReplicatedState state{.position = {{1}, 1, step_.value},
                                .configuration = {{.id = {1}, .disk = kVoterDiskId}},
                                .settings = {.final_step = Step{1000}},
                                .epoch = Epoch{1},
                                .committed_step = step_};
    file_.replace_contents(encode_state(state, false), {}, {},
                           [this](bool is_synced) { sync_results_.push_back(is_synced); });
  }

  void append_step() {
    step_ = step_ + 1;
    const LogEntry entry{.term = 1, .command = encode_command(CommitSteps{Epoch{1}, {{step_, step_ - 1}}})};
    file_.append_records({encode_log_record(step_.value, entry)}, {},
                         [this](bool is_synced) { sync_results_.push_back(is_synced); });
  }

  void fail_next_write() {
    machine_.get_volume().intercept_write = [is_first = true](const auto&...) mutable {
      return std::exchange(is_first, false) ? std::make_error_code(std::errc::io_error) : std::error_code();
    };
  }

  void run_for(Duration duration) { simulator_.run_for(duration); }

  [[nodiscard]] LogFileContents read_contents() const {
    VolumeReader disk(machine_.get_volume());
    return read_log_file(disk);
  }
  [[nodiscard]] Step read_step() const { return read_contents().state.value_or(ReplicatedState{}).committed_step; }

  [[nodiscard]] Machine& get_machine() const { return machine_; }
  [[nodiscard]] Disk& get_disk() const { return machine_.get_platform().disk; }
  [[nodiscard]] LogFile& get_file() { return file_; }
  [[nodiscard]] SimulatedFile& get_bytes() const { return machine_.get_volume().files[kControlLogFileName]; }
  [[nodiscard]] const std::vector<bool>& get_sync_results() const { return sync_results_; }

 private:
  Machine& start_machine() {
    Machine& machine = simulator_.add_machine();
    machine.start([](const Platform& /*platform*/) { return std::make_shared<int>(); });
    return machine;
  }

  Simulator simulator_;
  Machine& machine_;
  LogFile file_;
  Step step_;
  std::vector<bool> sync_results_;
};

TEST(LogFileTest, EveryCorruptByteAndEveryTruncationIsDetected) {
  VoterLog log;
  for (int index = 0; index < 3; ++index) {
    log.append_step();
    log.run_for(1s);
  }
  log.get_file().write_sync_mark([] {});
  log.run_for(1s);
  ASSERT_TRUE(log.read_contents().is_intact && !log.read_contents().is_corrupt);
  const SimulatedFile original = log.get_bytes();
  for (std::uint64_t offset = 0; offset < original.get_size_bytes(); ++offset) {
    SCOPED_TRACE(offset);
    (log.get_bytes() = original).corrupt_byte(offset);
    ASSERT_TRUE(log.read_contents().is_corrupt);
    ASSERT_EQ(log.read_contents().is_intact, log.read_step() == Step{3}) << "only a sync mark is redundant";
    (log.get_bytes() = {}).write(0, {original.read(0, offset)});
    ASSERT_FALSE(log.read_contents().is_intact);
  }
}

TEST(LogFileTest, PowerLossDuringAppendsIsNoDamage) {
  int torn_count = 0;
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    VoterLog log(seed);
    SeededRandom random(seed);
    for (int index = 0; index < 8; ++index) {
      random.draw_boolean(0.1) ? log.replace_with_state() : log.append_step();
      log.run_for(random.draw_duration(1ms));
    }
    const Buffer former_bytes = log.get_bytes().read(0, log.get_bytes().get_size_bytes());
    const Step synced_step = log.read_step();
    log.get_machine().cut_power();
    ASSERT_TRUE(log.read_contents().is_intact) << seed;
    ASSERT_GE(log.read_step(), synced_step) << seed;
    if (log.read_step() == synced_step && log.get_bytes().get_size_bytes() > former_bytes.size()) ++torn_count;
  }
  EXPECT_GT(torn_count, 10);
}

TEST(LogFileTest, AppendBehindAFailedWriteIsNotSynced) {
  VoterLog log;
  log.fail_next_write();
  log.append_step();
  log.append_step();
  log.run_for(1s);
  EXPECT_THAT(log.get_sync_results(), ElementsAre(false, false));
  EXPECT_FALSE(log.get_file().can_append());
  EXPECT_TRUE(log.read_contents().is_intact);
}

TEST(LogFileTest, AppendBehindAFailedReplacementLeavesTheFormerFileIntact) {
  VoterLog log;
  for (int index = 0; index < 3; ++index) log.append_step();
  log.run_for(1s);
  log.fail_next_write();
  log.replace_with_state();
  log.append_step();
  log.run_for(1s);
  EXPECT_THAT(log.get_sync_results(), ElementsAre(true, true, true, false, false));
  EXPECT_EQ(log.read_step(), Step{3});
}

TEST(LogFileTest, VoterLogThatEndsBeforeItsCommitHistoryIsNotIntact) {
  VoterLog log;
  const SimulatedFile backup = log.get_bytes();
  log.append_step();
  CommitHistory history(log.get_disk());
  history.append_commits(std::vector<CommitRecord>{{Step{1}, Step{0}}});
  history.flush_commits([] {});
  log.run_for(1s);
  EXPECT_TRUE(read_stored_log(log.get_disk()).is_intact);
  log.get_bytes() = backup;
  EXPECT_FALSE(read_stored_log(log.get_disk()).is_intact);
}

// Without sync marks, a torn append cannot be told from a synced entry that was truncated.
TEST(LogFileTest, LogOfVersion1ThatEndsInsideARecordIsNotIntact) {
  VoterLog log;
  log.append_step();
  log.run_for(1s);
  ReplicatedState state{.settings = {.final_step = Step{1000}}, .epoch = Epoch{1}};
  BufferChain state_payload;
  auto encode_fields = [&](const auto&... fields) { state_payload = encode(fields..., Buffer{}); };
  state.serialize_version_1(encode_fields);
  const Buffer file = log.get_bytes().read(0, log.get_bytes().get_size_bytes());
  const Buffer entry = RecordReader(file).read_records().back();
  const Buffer contents = flatten_chain({encode_file_header(1), frame_record(state_payload), frame_record({entry})});
  for (std::size_t missing_bytes = 0; missing_bytes < kRecordHeaderBytes + entry.size(); ++missing_bytes) {
    (log.get_bytes() = {}).write(0, {contents.slice(0, contents.size() - missing_bytes)});
    ASSERT_EQ(log.read_step() == Step{1}, missing_bytes == 0) << missing_bytes;
    ASSERT_EQ(log.read_contents().is_intact, missing_bytes == 0) << missing_bytes;
  }
}

}  // namespace
}  // namespace nudge
