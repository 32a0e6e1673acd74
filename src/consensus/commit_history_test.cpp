// Damage to the commit files of one disk, and its repair.
#include "consensus/commit_history.h"

#include <gmock/gmock.h>

#include <ctime>

#include "consensus/stored_run.h"
#include "simulator/simulator.h"
#include "simulator/volume_reader.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

/// Fails asynchronous reads with `read_error`, if that is set.
class ReadErrorDisk final : public VolumeReader {
 public:
  explicit ReadErrorDisk(Machine& machine) : VolumeReader(machine.get_volume()), machine_(machine) {}

  void read(const std::string& name, std::uint64_t offset, std::uint64_t size, ReadCallback callback) override {
    get_disk().read(name, offset, size, [this, callback](std::error_code error, const Buffer& bytes) {
      read_error ? callback(read_error, {}) : callback(error, bytes);
    });
  }
  void write(const std::string& name, std::uint64_t offset, BufferChain data, WriteCallback callback) override {
    get_disk().write(name, offset, std::move(data), std::move(callback));
  }
  void replace(const std::string& name, BufferChain data, WriteCallback callback) override {
    get_disk().replace(name, std::move(data), std::move(callback));
  }
  void remove(const std::string& name, WriteCallback callback) override {
    get_disk().remove(name, std::move(callback));
  }

  std::error_code read_error;

 private:
  Disk& get_disk() { return machine_.get_platform().disk; }

  Machine& machine_;
};

/// Four of these commits fill a file.
std::vector<CommitRecord> create_large_commits(std::uint64_t previous_step, std::uint64_t last_step,
                                               std::uint64_t commit_interval = 1) {
  std::vector<CommitRecord> commits;
  for (Step step{previous_step + commit_interval}; step.value <= last_step; step = step + commit_interval) {
    commits.push_back({.step = step,
                       .previous_step = step - commit_interval,
                       .patch_count = 1,
                       .reductions = {{.values = std::vector(kHistorySegmentBytes / 4 / sizeof(double), 0.1)}}});
  }
  return commits;
}

void expect_damaged_commit_is_skipped_quickly(std::vector<ReductionResult> reductions) {
  std::vector<CommitRecord> commits = create_large_commits(0, 3);
  commits[0].reductions = std::move(reductions);
  commits[2].reductions.clear();
  const Buffer contents = flatten_chain(encode_history_records(commits, true));
  Volume volume;
  volume.files[format_history_file_name({})].write(
      0, {contents.slice(0, 1000), contents.slice(1008, contents.size() - 1008)});
  VolumeReader reader(volume);
  const std::clock_t start_time = std::clock();
  EXPECT_EQ(read_history_segment(reader, {}).detached_commits.size(), 2);
  EXPECT_LT(std::clock() - start_time, 20 * CLOCKS_PER_SEC);
}

/// Unaligned bytes of these values look like the sizes of records of 4 MB. To hash all of those takes minutes.
TEST(HistorySegment, DamagedCommitOfWholeNumbersIsSkippedQuickly) {
  std::vector<double> counts(1'000'000);
  for (std::size_t index = 0; index < counts.size(); ++index) counts[index] = static_cast<double>(mix_bits(index) % 9);
  expect_damaged_commit_is_skipped_quickly({{.values = counts}});
}

TEST(HistorySegment, DamagedCommitOfShortReductionsIsSkippedQuickly) {
  std::vector<ReductionResult> reductions;
  for (std::uint64_t index = 0; index < 600'000; ++index) {
    std::vector<double> values;
    for (std::uint64_t element = 0; element < 4; ++element)
      values.push_back(static_cast<double>(mix_bits(4 * index + element)));
    reductions.push_back({{Step{1 + index / 200}, 150 + index % 50}, values});
  }
  expect_damaged_commit_is_skipped_quickly(std::move(reductions));
}

/// The steps 1 to 19, in files with the base steps 0, 4, 8, 12 and 16.
class CommitHistoryTest : public testing::Test {
 protected:
  CommitHistoryTest() {
    machine_.start([](const Platform& /*platform*/) { return std::make_shared<int>(); });
    reopen_history();
    write_commits(create_large_commits(0, 19));
    original_files_ = read_files();
  }

  void reopen_history() { history_ = std::make_unique<CommitHistory>(disk_); }
  void write_commits(const std::vector<CommitRecord>& commits) {
    history_->append_commits(commits);
    history_->flush_commits([] {});
    simulator_.run_for(10s);
  }
  std::vector<std::uint64_t> read_steps(std::uint64_t first_step) {
    std::vector<std::uint64_t> steps;
    history_->read_commits({first_step}, 100, [&](const std::vector<CommitRecord>& commits) {
      for (const CommitRecord& commit : commits) steps.push_back(commit.step.value);
    });
    simulator_.run_for(10s);
    return steps;
  }
  void check_files() {
    for (std::optional base_step = Step{}; base_step;
         base_step = history_->get_closed_segments().find_next_base(*base_step)) {
      history_->check_segment(*base_step, [](bool /*is_checked*/) {});
      simulator_.run_for(1s);
    }
  }
  void repair_files() {
    for (int round = 0; round < 10 && !history_->list_damaged_ranges().empty(); ++round) {
      const Step previous_step = history_->list_damaged_ranges().front().previous_step;
      history_->get_closed_segments().repair_segment(create_large_commits(previous_step.value, 19), [](bool) {});
      simulator_.run_for(1s);
    }
    EXPECT_THAT(history_->list_damaged_ranges(), IsEmpty());
    EXPECT_TRUE(read_files() == original_files_);
  }
  std::map<std::string, Buffer> read_files() {
    std::map<std::string, Buffer> contents;
    for (const auto& [name, file] : machine_.get_volume().files) contents[name] = file.read(0, file.get_size_bytes());
    return contents;
  }
  SimulatedFile& get_file(std::uint64_t base_step) {
    return machine_.get_volume().files.at(format_history_file_name({base_step}));
  }

  Simulator simulator_;
  Machine& machine_ = simulator_.add_machine();
  ReadErrorDisk disk_{machine_};
  std::unique_ptr<CommitHistory> history_;
  std::map<std::string, Buffer> original_files_;
};

TEST_F(CommitHistoryTest, CorruptRecordHidesNoOtherCommit) {
  const std::uint64_t record_offset = get_size_bytes(encode_history_records(create_large_commits(4, 5), true));
  for (const std::uint64_t field_offset : {0, 7, 8, 1000}) {
    get_file(4).corrupt_byte(record_offset + field_offset);
    reopen_history();
    EXPECT_THAT(read_steps(5), ElementsAre(5));
    EXPECT_THAT(read_steps(6), IsEmpty());
    EXPECT_THAT(read_steps(7), ElementsAre(7, 8));
    EXPECT_THAT(read_steps(11), ElementsAre(11, 12));
    EXPECT_EQ(read_stored_commits(disk_, Step{7}, 100).size(), 2U);
    EXPECT_THAT(history_->list_damaged_ranges(), ElementsAre(CommitRange{{5}, {6}}));
    repair_files();
  }
}

TEST_F(CommitHistoryTest, MissingFilesAreFoundAndRestored) {
  for (const std::uint64_t base_step : {0, 8, 12})
    machine_.get_volume().files.erase(format_history_file_name({base_step}));
  EXPECT_THAT(find_corrupt_control_files(disk_),
              ElementsAre(format_history_file_name({0}), format_history_file_name({8})));
  reopen_history();
  check_files();
  EXPECT_THAT(history_->list_damaged_ranges(), ElementsAre(CommitRange{{0}, {4}}, CommitRange{{8}, {16}}));
  repair_files();
}

TEST_F(CommitHistoryTest, FileHeaderIsRestoredWithTheMissingSuccessor) {
  get_file(4).corrupt_byte(20);
  machine_.get_volume().files.erase(format_history_file_name({8}));
  reopen_history();
  check_files();
  repair_files();
}

TEST_F(CommitHistoryTest, FileHeaderAndOpenFileAreRestoredWithoutAPeer) {
  get_file(8).corrupt_byte(20);
  get_file(16).corrupt_byte(1000);
  check_files();
  EXPECT_THAT(history_->list_damaged_ranges(), IsEmpty());
  EXPECT_TRUE(read_files() == original_files_);
}

TEST_F(CommitHistoryTest, LastFileKeepsTheCommitsBehindACorruptRecord) {
  get_file(16).corrupt_byte(1000);
  reopen_history();
  EXPECT_EQ(history_->get_synced_step(), Step{16});
  EXPECT_THAT(read_steps(18), ElementsAre(18, 19));
  write_commits(create_large_commits(16, 17));
  history_->append_detached_commits(Step{19});
  EXPECT_EQ(history_->get_last_step(), Step{19});
}

TEST_F(CommitHistoryTest, FailedReadDiscardsNothing) {
  disk_.read_error = std::make_error_code(std::errc::too_many_files_open);
  EXPECT_THAT(read_steps(1), IsEmpty());
  EXPECT_THAT(history_->list_damaged_ranges(), IsEmpty());

  disk_.read_error = std::make_error_code(std::errc::io_error);
  EXPECT_THAT(read_steps(1), IsEmpty());
  EXPECT_THAT(history_->list_damaged_ranges(), ElementsAre(CommitRange{{0}, {4}}));
  history_->get_closed_segments().repair_segment(create_large_commits(0, 2), [](bool /*is_written*/) {});
  simulator_.run_for(1s);

  disk_.read_error = {};
  EXPECT_THAT(read_steps(1), ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(history_->list_damaged_ranges(), IsEmpty());
  EXPECT_EQ(history_->get_synced_step(), Step{19});
}

TEST_F(CommitHistoryTest, ReadsACommitOfOver64MiB) {
  std::vector<CommitRecord> commits = create_large_commits(19, 21);
  commits.front().reductions.front().values = std::vector<double>((65 << 20) / sizeof(double));
  write_commits(commits);
  reopen_history();
  EXPECT_THAT(read_steps(20), ElementsAre(20));
}

TEST_F(CommitHistoryTest, CommitsOfAnotherIntervalReplaceAnAbandonedTail) {
  write_commits(create_large_commits(10, 30, 10));
  reopen_history();
  EXPECT_EQ(history_->get_last_step(), Step{30});
  EXPECT_THAT(read_steps(9), ElementsAre(9, 10, 20, 30));
}

}  // namespace
}  // namespace nudge
