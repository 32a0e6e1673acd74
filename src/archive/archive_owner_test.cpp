#include "archive/archive_owner.h"

#include "storage/testing/matchers.h"
#include "storage/testing/storage_cluster.h"

namespace nudge {
namespace {

class ArchiveOwnerTest : public testing::Test {
 protected:
  /// A manifest of step 2 with this run's key and another digest.
  [[nodiscard]] ArchiveManifest create_manifest() {
    cluster_.get_simulator().run_for(std::chrono::seconds(1));
    CommitRecord commit{.step = {2}, .previous_step = {1}};
    commit.patch_count = 7;
    return {.run_identity = find_archive_key(cluster_.get_archive()).value_or(RunKey{}).identity, .commits = {commit}};
  }

  void write_file(const std::string& name, const BufferChain& bytes) {
    auto& files = cluster_.get_simulator().get_archive().files;
    files.erase(name);
    files[name].write(0, bytes);
  }

  void expect_refusal(const ArchiveManifest& manifest, std::uint64_t step_count, const std::string& expected_cause) {
    write_file(format_manifest_name({2}), encode_manifest(manifest));
    ASSERT_TRUE(cluster_.commit_steps(step_count));
    ASSERT_TRUE(cluster_.finish_run());
    EXPECT_THAT(cluster_.get_log().failure, testing::HasSubstr(expected_cause));
    EXPECT_EQ(flatten_chain(encode_manifest(read_manifest(cluster_.get_archive(), {2}))),
              flatten_chain(encode_manifest(manifest)));
    EXPECT_THAT(list_archived_steps(cluster_.get_archive()), testing::ElementsAre(Step{2}));
  }

  StorageCluster cluster_{3, {.patch_count = 7}, {.keep_last = 1}, true};
};

TEST_F(ArchiveOwnerTest, StepWithAnotherDigestIsNotReplaced) {
  expect_refusal(create_manifest(), 2, "its step 2 has the digest");
}

TEST_F(ArchiveOwnerTest, StepOfAnotherOriginIsNotReplaced) {
  ArchiveManifest manifest = create_manifest();
  kOriginVariable.set_value(manifest.variables, {.step = {1}, .digest = "ab"});
  expect_refusal(manifest, 2, "the origin (--from) is step 1 with digest ab");
}

TEST_F(ArchiveOwnerTest, CorruptIdentityFileDoesNotFreeArchiveOfAnotherRun) {
  ArchiveManifest manifest = create_manifest();
  manifest.run_identity["seed"] = "other";
  write_file(kArchiveIdentityName, encode(std::string("corrupt")));
  expect_refusal(manifest, 3, "seed is 'other'");
}

}  // namespace
}  // namespace nudge
