#include "control/repair/audit_memo.h"

#include <gtest/gtest.h>

#include "cluster/process.h"
#include "cluster/scratch.h"

namespace microtome::cluster {
namespace {

namespace fs = std::filesystem;

constexpr VersionId kVersion = 7;
constexpr std::uint64_t kShare = 1;

// A node that has audited one version, saved that and stopped.
struct AuditedNode : testing::Test {
  AuditedNode() {
    const auto store = open();
    const auto writer = store->write(kVersion, 2).value();
    const std::array blobs{store::Blob{0, bytes_of("voxels")}, store::Blob{1, bytes_of("more")}};
    EXPECT_TRUE(writer->append(blobs));
    EXPECT_TRUE(writer->seal());
    control::AuditMemo memo(scratch.path, *store);
    std::uint64_t state = 0;
    const auto is_steady = [&] {  // That of a file which has just been written is not.
      const std::uint64_t before = std::exchange(state, memo.state_of(kVersion, kShare));
      return state != 0 && state == before;
    };
    EXPECT_TRUE(wait_until(is_steady, 30s));
    memo.note_complete(kVersion, state);
    EXPECT_TRUE(memo.save());
  }

  [[nodiscard]] std::unique_ptr<store::Store> open() const {
    return store::Store::open({.cluster_id = "test", .disks = {scratch.path / "disk"}}).value();
  }
  [[nodiscard]] Path segment() const { return *fs::directory_iterator(scratch.path / "disk/segments"); }

  // A disk that is slow to answer gives no fingerprint, so it may be asked again.
  [[nodiscard]] bool is_whole_after_restart(Duration patience = 0s, std::uint64_t share = kShare) const {
    const auto store = open();
    control::AuditMemo memo(scratch.path, *store);
    return wait_until([&] { return memo.was_complete(kVersion, memo.state_of(kVersion, share)); }, patience);
  }

  Scratch scratch;
};

TEST_F(AuditedNode, IsWholeAfterARestartUnlessItsShareHasChanged) {
  EXPECT_TRUE(is_whole_after_restart(30s));
  EXPECT_FALSE(is_whole_after_restart(0s, kShare + 1));
}

TEST_F(AuditedNode, AuditsAgainIfAFileWasCutOrRemovedMeanwhile) {
  fs::resize_file(segment(), 1);
  EXPECT_FALSE(is_whole_after_restart());
  fs::remove(segment());
  EXPECT_FALSE(is_whole_after_restart());
}

}  // namespace
}  // namespace microtome::cluster
