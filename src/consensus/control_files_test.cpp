// The state, and the files that hold it.
#include <gmock/gmock.h>

#include "base/testing/mutation.h"
#include "consensus/commit_history.h"
#include "consensus/disk_label.h"
#include "consensus/log_file.h"
#include "consensus/record_file.h"
#include "consensus/stored_run.h"
#include "consensus/validation.h"
#include "simulator/simulator.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

LogEntry make_commit_entry(Term term, Epoch epoch, std::uint64_t step, Step history_step = {}) {
  return {.term = term, .command = encode_command(CommitSteps{epoch, {{Step{step}, Step{step - 1}}}, history_step})};
}

ReplicatedState make_state() {
  return {.position = {{1}, 1, 2}, .settings = {.final_step = Step{100}}, .epoch = Epoch{1}};
}

TEST(ReplicatedStateTest, CommitIsVoidAfterItsEpochOrAfterAGap) {
  ReplicatedState state = make_state();
  state.apply_entry(make_commit_entry(2, Epoch{1}, 1));
  state.apply_entry(make_commit_entry(2, Epoch{1}, 3));
  state.apply_entry({.term = 2, .command = encode_command(ChangeMembers{})});
  state.apply_entry(make_commit_entry(2, Epoch{1}, 2));
  EXPECT_EQ(state.committed_step, Step{1});
  EXPECT_EQ(state.base_step, Step{1});
}

TEST(ReplicatedStateTest, CommitIsVoidAfterARewindInItsEpoch) {
  ReplicatedState state = make_state();
  state.apply_entry(make_commit_entry(2, Epoch{1}, 1));
  state.apply_entry({.term = 2, .command = encode_command(Rewind{Epoch{1}})});
  state.apply_entry(make_commit_entry(2, Epoch{1}, 2));
  EXPECT_EQ(state.committed_step, Step{1});
}

TEST(ReplicatedStateTest, KeepsTheCommitsThatAVoterHasNotSaved) {
  ReplicatedState state = make_state();
  for (std::uint64_t step = 1; step <= 50; ++step) state.apply_entry(make_commit_entry(2, Epoch{1}, step, Step{20}));
  EXPECT_EQ(state.recent_commits.front().step, Step{21});
  state.apply_entry(make_commit_entry(2, Epoch{1}, 51, Step{50}));
  EXPECT_EQ(state.recent_commits.size(), kMaxReductionLag + 1);
}

class ControlFilesTest : public testing::Test {
 protected:
  /// A log of steps 1 to 3, whose last entry is overwritten by a later term's barrier, and a history of 1 and 2.
  ControlFilesTest() : machine_(simulator_.add_machine()) {
    machine_.start([](const Platform& /*platform*/) { return std::make_shared<int>(); });
    LogFile log(get_disk(), {}, false);
    const auto expect_synced = [](bool is_synced) { EXPECT_TRUE(is_synced); };
    log.replace_contents(encode_state(make_state(), false), {}, {}, expect_synced);
    for (std::uint64_t step = 1; step <= 3; ++step) {
      log.append_records({encode_log_record(2 + step, make_commit_entry(2, Epoch{1}, step))}, {}, expect_synced);
    }
    log.append_records({encode_log_record(5, {.term = 3})}, {}, expect_synced);
    CommitHistory history(get_disk());
    history.append_commits(std::vector<CommitRecord>{{Step{1}, Step{0}}, {Step{2}, Step{1}}});
    history.flush_commits([] {});
    simulator_.run_for(1s);
  }

  Disk& get_disk() { return machine_.get_platform().disk; }

  Simulator simulator_;
  Machine& machine_;
};

TEST_F(ControlFilesTest, LaterRecordSupersedesAnEntry) {
  const ReplicatedState state = read_log_file(get_disk()).state.value_or(ReplicatedState{});
  EXPECT_EQ(state.position, (LogPosition{{1}, 3, 5}));
  EXPECT_EQ(state.committed_step, Step{2});
}

TEST_F(ControlFilesTest, AnyCorruptByteOrTruncationLeavesAnIntactPrefix) {
  auto& files = machine_.get_volume().files;
  for (const auto& [name, original] : std::map(files)) {
    for (std::uint64_t offset = 0; offset < original.get_size_bytes(); ++offset) {
      SimulatedFile corrupt = original;
      corrupt.corrupt_byte(offset);
      SimulatedFile truncated;
      if (offset > 0) truncated.write(0, {original.read(0, offset)});
      for (const SimulatedFile& damaged : {corrupt, truncated}) {
        files[name] = damaged;
        EXPECT_LE(read_stored_run(get_disk()).value_or(StoredRun{}).committed_step, Step{3});
        const std::vector<CommitRecord> commits = read_stored_commits(get_disk(), Step{1}, 10);
        ASSERT_FALSE(commits.empty()) << "the other file holds step 1";
        EXPECT_EQ(commits.back().step.value, commits.size());
      }
    }
    files[name] = original;
  }
}

TEST_F(ControlFilesTest, MutatedPayloadWithAValidChecksumIsReadOrRefusedWithAnError) {
  std::mt19937_64 random(1);
  auto& files = machine_.get_volume().files;
  files[kLabelFileName].write(0, {encode_file_header(), frame_record(encode(DiskLabel{{1}}))});
  for (const auto& [name, original] : std::map(files)) {
    RecordReader reader(original.read(0, original.get_size_bytes()));
    const Buffer header = frame_record({reader.read_record().value_or(Buffer{})});
    const std::vector<Buffer> payloads = reader.read_records();
    int error_count = 0;
    for (int iteration = 0; iteration < 3000; ++iteration) {
      BufferChain contents{header};
      const Buffer* target = &payloads[random() % payloads.size()];
      for (const Buffer& payload : payloads) {
        const std::size_t size_bytes = iteration % 5 == 0 ? random() % payload.size() : payload.size();
        contents.push_back(
            frame_record({&payload == target ? mutate_bytes(payload, random).slice(0, size_bytes) : payload}));
      }
      (files[name] = {}).write(0, contents);
      try {
        static_cast<void>(read_stored_run(get_disk()));
        static_cast<void>(read_stored_commits(get_disk(), Step{1}, 10));
      } catch (const Error&) {
        ++error_count;
      }
    }
    EXPECT_GT(error_count, 0) << name;
    files[name] = original;
  }
}

TEST(ReplicatedStateTest, MutatedEntryIsAppliedOrRefusedWithoutAChange) {
  std::mt19937_64 random(2);
  ReplicatedState original = make_state();
  original.attach_members(flatten_chain(encode(Roster{})));
  const std::vector<Buffer> commands{
      encode_command(ChangeMembers{.added = flatten_chain(encode(std::vector<Member>{{.id = {1}, .name = "n1"}}))}),
      make_commit_entry(2, Epoch{1}, 1).command, encode_command(SetVariable{{}, "key", "value"})};
  for (int iteration = 0; iteration < 10'000; ++iteration) {
    const LogEntry entry{.term = 2, .command = mutate_bytes(commands[random() % commands.size()], random)};
    ReplicatedState state = original;
    try {
      state.apply_entry(entry);
    } catch (const Error&) {
      ASSERT_EQ(create_snapshot(state).state, create_snapshot(original).state);
      ASSERT_THROW(validate_payloads({.entries = {entry}}), Error);
    }
  }
}

TEST(StoredRunTest, LatestRunOmitsSupersededCommitsButNoAcknowledgedOne) {
  const StoredRun former_leader{.committed_step = Step{9}, .position = {{1}, 2, 20}, .acknowledged_step = Step{5}};
  const StoredRun leader{.committed_step = Step{7}, .position = {{1}, 3, 19}, .acknowledged_step = Step{5}};
  const StoredRun member{.committed_step = Step{8}, .position = {{1}, 1, 4}, .acknowledged_step = Step{8}};
  EXPECT_EQ(select_latest_run({former_leader, leader}).committed_step, Step{7});
  EXPECT_EQ(select_latest_run({leader, member}).committed_step, Step{8});
}

TEST_F(ControlFilesTest, RefusesANewerFormat) {
  const std::uint32_t version = 5;
  BufferChain header{encode_file_header().slice(16, 8)};
  header.push_back(flatten_chain(encode(version)));
  machine_.get_volume().files["control.log"].write(0, {frame_record(header)});
  EXPECT_THAT([&] { return read_stored_run(get_disk()); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("format version 5")));
}

TEST_F(ControlFilesTest, NamesAFileWhoseIntactRecordHasAnotherLayout) {
  machine_.get_volume().files["control.log"].write(0, {encode_file_header(), frame_record(encode(std::uint8_t{1}))});
  EXPECT_THAT([&] { return read_stored_run(get_disk()); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("control.log was written by a build with another")));
}

}  // namespace
}  // namespace nudge
