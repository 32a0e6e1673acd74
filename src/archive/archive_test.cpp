#include "archive/archive_format.h"
#include "archive/archiver.h"
#include "base/testing/mutation.h"
#include "storage/testing/matchers.h"
#include "storage/testing/storage_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr PatchLayout kLayout{.patch_count = 7, .static_chunk_count = 2};
constexpr RunSettings kSettings{.keep_last = 1, .keep_every = 4};

void expect_archive_holds(StorageCluster& cluster, const std::vector<Step>& steps) {
  Disk& archive = cluster.get_archive();
  ASSERT_EQ(list_archived_steps(archive), steps);
  for (const Step step : steps)
    EXPECT_EQ(cluster.export_from_disks({&archive}, step), cluster.get_expected_export(step));
  Step last_step;
  while (last_step < steps.back()) {
    for (const CommitRecord& commit : read_archived_commits(archive, steps, last_step + 1)) {
      last_step = last_step + 1;
      EXPECT_EQ(commit.digest, cluster.get_commit(last_step).digest);
    }
  }
  EXPECT_EQ(last_step, steps.back());
}

TEST(Archive, ReceivesPeriodicAndLastStepsAndReleasesLocalCopies) {
  StorageCluster cluster(5, kLayout, kSettings, true);
  ASSERT_TRUE(cluster.commit_steps(10));
  ASSERT_TRUE(cluster.finish_run());
  expect_archive_holds(cluster, {{4}, {8}, {10}});
  EXPECT_LT(cluster.get_simulator().get_archive().get_used_bytes(), 4 * cluster.get_commit({10}).size_bytes);
  EXPECT_EQ(cluster.verify_step({4}).min_copies, 0);
  EXPECT_EQ(cluster.verify_step({10}).min_copies, 3);
  EXPECT_THAT([&] { return cluster.export_from_cluster({4}, 0); }, throws_error_with("is in the --archive directory"));
}

TEST(Archive, FuzzedManifestIsReadUnchangedOrRefused) {
  const Buffer original = flatten_chain(encode_manifest({{{"build", "test"}}, {{}, {}}, {{Step{4}, Step{3}}}}));
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 5000; ++trial) {
    const std::size_t size_bytes = trial % 4 == 0 ? random() % original.size() : original.size();
    try {
      const ArchiveManifest manifest = decode_manifest("step-4", mutate_bytes(original, random).slice(0, size_bytes));
      ASSERT_EQ(flatten_chain(encode_manifest(manifest)), original);
    } catch (const Error& error) {
      ASSERT_THAT(error.what(), HasSubstr("step-4 is unreadable"));
    }
  }
}

TEST(Archive, ManifestsOfABacklogTakeLinearSpace) {
  constexpr std::uint64_t kStepCount = 200;
  StorageCluster cluster(3, {.patch_count = 3}, {.keep_every = 1}, true);
  Volume& archive = cluster.get_simulator().get_archive();
  archive.capacity_bytes = 1000;
  ASSERT_TRUE(cluster.commit_steps(kStepCount));
  archive.capacity_bytes = 1 << 30;
  ASSERT_TRUE(cluster.finish_run());
  const std::vector<Step> steps = list_archived_steps(cluster.get_archive());
  ASSERT_EQ(steps.size(), kStepCount);
  expect_archive_holds(cluster, steps);
  std::uint64_t commit_count = 0;
  for (const Step step : steps) commit_count += read_manifest(cluster.get_archive(), step).commits.size();
  EXPECT_LE(commit_count, (kMaxReductionLag + 3) * kStepCount);
}

TEST(Archive, FullArchiveLosesNoStep) {
  StorageCluster cluster(4, kLayout, kSettings, true);
  Volume& archive = cluster.get_simulator().get_archive();
  archive.capacity_bytes = 10'000;
  ASSERT_TRUE(cluster.commit_steps(9));
  cluster.get_simulator().run_for(30s);
  EXPECT_TRUE(list_archived_steps(cluster.get_archive()).empty());
  EXPECT_EQ(cluster.verify_step({4}).min_copies, 3);

  archive.capacity_bytes = 1 << 30;
  ASSERT_TRUE(cluster.finish_run());
  expect_archive_holds(cluster, {{4}, {8}, {9}});
}

TEST(Archive, FailingArchiveFailsFinishedRunAndKeepsSteps) {
  StorageCluster cluster(3, kLayout, kSettings, true);
  cluster.get_simulator().get_archive().is_failing = true;
  ASSERT_TRUE(cluster.commit_steps(9));
  ASSERT_TRUE(cluster.finish_run());
  EXPECT_THAT(cluster.get_log().failure, HasSubstr("cannot archive step 4"));
  for (const Step step : {Step{4}, Step{8}, Step{9}}) EXPECT_EQ(cluster.verify_step(step).min_copies, 3);
}

TEST(Archive, ReceivesLastStepOfFailedRun) {
  StorageCluster cluster(3, kLayout, kSettings, true);
  ASSERT_TRUE(cluster.commit_steps(6));
  ASSERT_TRUE(cluster.finish_run(RunState::kFailed));
  expect_archive_holds(cluster, {{4}, {6}});
}

TEST(Archive, HangingArchiveFailsFinishedRun) {
  StorageCluster cluster(3, kLayout, kSettings, true);
  ASSERT_TRUE(cluster.commit_steps(3));
  cluster.get_simulator().get_archive().slowdown = 1e9;
  ASSERT_TRUE(cluster.finish_run());
  EXPECT_THAT(cluster.get_log().failure,
              HasSubstr("cannot archive step 3: cannot read run.identity: Connection timed out"));
}

TEST(Archive, BacklogAtTheEndTakesFewReadsPerStep) {
  constexpr std::uint64_t kStepCount = 200;
  StorageCluster cluster(3, kLayout, {.keep_every = 1}, true);
  ASSERT_TRUE(cluster.commit_steps(1));
  cluster.get_simulator().run_for(5s);
  for (std::size_t index = 0; index < 3; ++index) cluster.get_machine(index).set_mount_state(MountState::kReadOnly);
  ASSERT_TRUE(cluster.commit_steps(kStepCount - 1));
  for (std::size_t index = 0; index < 3; ++index) cluster.get_machine(index).set_mount_state(MountState::kMounted);
  std::uint64_t manifest_read_count = 0;
  cluster.get_simulator().get_archive().intercept_read = [&](const std::string& name, std::uint64_t) {
    manifest_read_count += parse_manifest_name(name) ? 1 : 0;
    return std::error_code();
  };
  ASSERT_TRUE(cluster.finish_run());
  EXPECT_LT(manifest_read_count, 20 * kStepCount);
  std::vector<Step> expected_steps;
  for (Step step{1}; step.value <= kStepCount; ++step.value) expected_steps.push_back(step);
  expect_archive_holds(cluster, expected_steps);
}

TEST(Archive, FinalAuditContinuesInTheNextEpoch) {
  constexpr std::uint64_t kStepCount = 200;
  StorageCluster cluster(3, kLayout, {.keep_last = 1, .keep_every = 1}, true);
  ASSERT_TRUE(cluster.commit_steps(kStepCount));
  cluster.get_simulator().run_for(60s);
  std::set<std::string> read_manifests;
  cluster.get_simulator().get_archive().intercept_read = [&](const std::string& name, std::uint64_t) {
    if (parse_manifest_name(name)) read_manifests.insert(name);
    return std::error_code();
  };
  cluster.update_log([](SharedLog& log) {
    log.settings.final_step = {kStepCount};
    log.state = RunState::kFinished;
  });
  const auto is_complete = [&] { return parse_archive_state(cluster.get_log().variables).completed_epoch != Epoch{}; };
  std::set<std::string> all_read_manifests;
  for (int epoch_count = 0; epoch_count < 6 && !is_complete(); ++epoch_count) {
    cluster.start_epoch();
    ASSERT_TRUE(cluster.get_simulator().run_until(
        [&] { return is_complete() || read_manifests.size() >= kStepCount / 2; }, 60s));
    all_read_manifests.merge(std::exchange(read_manifests, {}));
  }
  EXPECT_TRUE(is_complete());
  EXPECT_EQ(all_read_manifests.size(), kStepCount);
}

TEST(Archive, TimeLimitEndsOnlyALongFinalAudit) {
  constexpr std::uint64_t kStepCount = 200;
  for (const bool is_slow : {false, true}) {
    StorageCluster cluster(3, kLayout, {.keep_last = 1, .keep_every = 1}, true);
    ASSERT_TRUE(cluster.commit_steps(kStepCount));
    cluster.get_simulator().run_for(60s);
    if (is_slow)
      cluster.get_simulator().get_archive().slowdown = to_seconds(1s) / to_seconds(HardwareProfile{}.read_latency);
    cluster.get_storage(0).set_archive_time_limit(cluster.get_machine(0).get_platform().clock.get_time());
    cluster.update_log([](SharedLog& log) {
      log.settings.final_step = {kStepCount};
      log.state = RunState::kFinished;
    });
    const SharedLog& log = cluster.get_log();
    const auto has_ended = [&] {
      return !log.failure.empty() || parse_archive_state(log.variables).completed_epoch != Epoch{};
    };
    ASSERT_TRUE(cluster.get_simulator().run_until(has_ended, 1h));
    EXPECT_EQ(log.failure, is_slow ? describe_final_audit_timeout() : "");
    EXPECT_EQ(list_archived_steps(cluster.get_archive()).size(), kStepCount);
  }
}

TEST(Archive, SlowProbesAndAuditsDoNotPreventTheExit) {
  StorageCluster cluster(3, kLayout, kSettings, true);
  ASSERT_TRUE(cluster.commit_steps(8));
  cluster.get_simulator().run_for(60s);
  cluster.get_simulator().get_archive().slowdown = to_seconds(1s) / to_seconds(HardwareProfile{}.read_latency);
  cluster.update_log([](SharedLog& log) { log.state = RunState::kFinished; });
  EXPECT_TRUE(cluster.get_simulator().run_until(
      [&] { return parse_archive_state(cluster.get_log().variables).completed_epoch != Epoch{}; }, 1h));
}

TEST(Archive, BacklogCausesAWarningUntilItIsWritten) {
  StorageCluster cluster(3, kLayout, {.keep_last = 1, .keep_every = 1}, true);
  const auto list_warnings = [&] { return list_archive_warnings(parse_archive_state(cluster.get_log().variables)); };
  Volume& archive = cluster.get_simulator().get_archive();
  archive.slowdown = to_seconds(100ms) / to_seconds(HardwareProfile{}.read_latency);
  ASSERT_TRUE(cluster.commit_steps(10));
  EXPECT_THAT(list_warnings(), ElementsAre());
  ASSERT_TRUE(cluster.commit_steps(190));
  cluster.get_simulator().run_for(60s);
  EXPECT_THAT(list_warnings(), ElementsAre(HasSubstr("the archive is slow")));
  archive.slowdown = 1;
  cluster.get_simulator().run_for(60s);
  EXPECT_THAT(list_warnings(), ElementsAre());
}

TEST(Archive, ManifestIsWrittenWithoutCopyingItsReductions) {
  StorageCluster cluster(3, kLayout, kSettings, true);
  ASSERT_TRUE(cluster.commit_steps(2));
  const ReductionValues values(std::vector<double>(4096, 1));
  cluster.update_log([&](SharedLog& log) { log.commits.front().reductions.push_back({{Step{1}}, values}); });
  bool shares_values = false;
  cluster.get_simulator().get_archive().intercept_write = [&](const std::string&, std::uint64_t, BufferChain& data) {
    for (const Buffer& piece : data) shares_values |= piece.data() == values.get_bytes().data();
    return std::error_code();
  };
  ASSERT_TRUE(cluster.finish_run());
  EXPECT_TRUE(shares_values);
  expect_archive_holds(cluster, {{2}});
}

TEST(Archive, CatchesUpAfterHang) {
  StorageCluster cluster(3, kLayout, kSettings, true);
  ASSERT_TRUE(cluster.commit_steps(3));
  Volume& archive = cluster.get_simulator().get_archive();
  archive.slowdown = to_seconds(100s) / to_seconds(HardwareProfile{}.read_latency);
  cluster.get_simulator().run_for(5s);  // Every node probes its mount, and hangs.
  ASSERT_TRUE(cluster.commit_steps(2));
  archive.slowdown = 1;
  cluster.get_simulator().run_for(90s);
  EXPECT_TRUE(list_archived_steps(cluster.get_archive()).empty());
  cluster.get_simulator().run_for(30s);
  expect_archive_holds(cluster, {{4}});
}

TEST(Archive, FailureOfEarlierInvocationDoesNotReleaseTheNodes) {
  StorageCluster cluster(3, kLayout, kSettings, true);
  ASSERT_TRUE(cluster.commit_steps(3));
  cluster.update_log([](SharedLog& log) { log.variables[kArchiveFailureVariable.key] = "true"; });
  cluster.get_simulator().get_archive().slowdown = 1000;
  ASSERT_TRUE(cluster.finish_run());
  expect_archive_holds(cluster, {{3}});
}

TEST(Archive, CompletesAfterRootDeathWithDuplicateAndCorruptRecords) {
  StorageCluster cluster(5, kLayout, kSettings, true);
  cluster.get_simulator().get_archive().is_failing = true;
  ASSERT_TRUE(cluster.commit_steps(7));
  cluster.compute_step({8});
  cluster.get_machine(0).pause();
  cluster.get_simulator().run_for(100ms);
  cluster.get_machine(0).kill();
  cluster.get_machine(1).kill();
  cluster.start_epoch();
  ASSERT_TRUE(cluster.commit_steps(1));
  for (auto& [name, file] : cluster.get_machine(2).get_volume().files) file.corrupt_byte(200);
  cluster.get_simulator().get_archive().is_failing = false;
  ASSERT_TRUE(cluster.finish_run());
  expect_archive_holds(cluster, {{4}, {8}});
}

TEST(Archive, RefusesDirectoryOfAnotherRun) {
  StorageCluster cluster(3, kLayout, kSettings, true);
  cluster.get_simulator().run_for(1s);
  cluster.get_simulator().get_archive().files[kArchiveIdentityName].write(0,
                                                                          encode_manifest({{{"workload", "other"}}}));
  cluster.start_epoch();
  cluster.get_simulator().run_for(1s);
  EXPECT_THAT(cluster.get_log().failure, HasSubstr("belongs to another run"));
}

TEST(Archive, NewClusterReadsBaseStepByShares) {
  StorageCluster first(5, kLayout, kSettings, true);
  ASSERT_TRUE(first.commit_steps(6));
  ASSERT_TRUE(first.finish_run());
  StorageCluster second(3, kLayout, kSettings, true);
  second.get_simulator().get_archive().files = first.get_simulator().get_archive().files;
  const ArchivedRun run = find_archived_run(second.get_archive()).value_or(ArchivedRun{});
  ASSERT_EQ(run.base_step, Step{6});
  EXPECT_EQ(run.read_commits({3}).front().step, Step{3});
  second.update_log([&](SharedLog& log) {
    log.commits = first.get_log().commits;
    log.variables = run.variables;
  });
  second.start_epoch();
  second.get_simulator().run_for(1s);

  std::vector<Hash128> hashes;
  Storage& storage = second.get_storage(1);
  Volume& archive = second.get_simulator().get_archive();
  archive.slowdown = to_seconds(30s) / to_seconds(HardwareProfile{}.read_latency);
  storage.list_records({6}, {.archive_share = RecordShare{1, 3}}, [&](const std::vector<RecordSummary>& summaries) {
    for (const RecordSummary& summary : summaries) {
      storage.read_record({6}, summary.patch, [&](const auto& record) { hashes.push_back(record.value().hash); });
    }
  });
  second.get_simulator().run_for(20s);
  EXPECT_THAT(second.get_log().pause_reasons, ElementsAre(testing::Pair(testing::_, HasSubstr("has not answered"))));
  archive.slowdown = 1;
  second.get_simulator().run_for(20s);
  EXPECT_TRUE(second.get_log().pause_reasons.empty());
  EXPECT_THAT(hashes, ElementsAre(first.create_record({6}, 1).hash, first.create_record({6}, 6).hash));
  EXPECT_TRUE(second.wait_for_min_copies(3));
  ASSERT_TRUE(second.commit_steps(3));
  ASSERT_TRUE(second.finish_run());
  expect_archive_holds(second, {{4}, {6}, {8}, {9}});
}

TEST(Archive, OneReadErrorAfterTheFinalStepIsNoLoss) {
  StorageCluster first(3, kLayout, kSettings, true);
  ASSERT_TRUE(first.commit_steps(6));
  ASSERT_TRUE(first.finish_run());
  for (int failing_read_index = 0, read_count = 1; failing_read_index < read_count; ++failing_read_index) {
    StorageCluster second(3, kLayout, kSettings, true);
    Volume& archive = second.get_simulator().get_archive();
    archive.files = first.get_simulator().get_archive().files;
    second.update_log([&](SharedLog& log) {
      log.settings.final_step = {6};
      log.commits = first.get_log().commits;
      log.variables = find_archived_run(second.get_archive()).value_or(ArchivedRun{}).variables;
    });
    read_count = 0;
    archive.intercept_read = [&](const std::string& name, std::uint64_t) {
      const bool is_failing = parse_manifest_name(name) && read_count++ == failing_read_index;
      return is_failing ? std::make_error_code(std::errc::io_error) : std::error_code();
    };
    second.start_epoch();
    ASSERT_TRUE(second.finish_run());
    EXPECT_TRUE(parse_archive_state(second.get_log().variables).lost_steps.is_empty()) << failing_read_index;
  }
}

TEST(Archive, ReadThroughPeersWhoseMountsHangTimesOut) {
  StorageCluster cluster(3, kLayout, kSettings, true);
  ASSERT_TRUE(cluster.commit_steps(4));
  cluster.get_simulator().run_for(10s);
  cluster.update_log([](SharedLog& log) {
    log.variables[kRetentionVariable.key] = format_retention_state({.horizon = {4}, .archived = {4}});
  });
  cluster.get_machine(1).set_mount_state(MountState::kUnmounted);
  cluster.get_simulator().get_archive().is_hung = true;
  bool is_listed = false;
  cluster.get_storage(1).list_records({4}, {.archive_share = RecordShare{}}, [&](const auto&) { is_listed = true; });
  EXPECT_FALSE(cluster.get_simulator().run_until([&] { return is_listed; }, kArchiveTimeout / 2));
  EXPECT_TRUE(cluster.get_simulator().run_until([&] { return is_listed; }, 2 * kArchiveTimeout));
}

TEST(Archive, CorruptManifestIsAnError) {
  const Buffer file = flatten_chain(encode_manifest({{{"workload", "test"}}, {}, {{.step = {1}}}}));
  for (std::size_t offset = 0; offset < file.size(); ++offset) {
    Buffer corrupt = Buffer::copy_from(file.get_bytes());
    corrupt.get_mutable_bytes()[offset] ^= std::byte{1};
    EXPECT_THAT([&] { return decode_manifest("name", corrupt); }, throws_error_with("name is unreadable"));
    EXPECT_THAT([&] { return decode_manifest("name", file.slice(0, offset)); },
                throws_error_with("name is unreadable"));
  }
}

}  // namespace
}  // namespace nudge
