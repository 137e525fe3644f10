#include "cluster/etcd/local_member.h"

#include <fstream>

#include "cluster/process.h"
#include "cluster/scratch.h"

namespace microtome::cluster {
namespace {

namespace fs = std::filesystem;

struct Member : testing::Test {
  [[nodiscard]] Seat seat(std::uint64_t member_id) const {
    return {.address = config.address, .member_id = member_id};
  }

  Scratch dir;
  const NodeConfig config{.address = "127.0.0.1:7000"};
  LocalMember member{dir.path, config, dir.path / "etcd"};
};

// As after a look at the folder that failed.
TEST_F(Member, ALogThatIsInTheWayOfASeatIsSetAside) {
  fs::create_directories(dir.path / "catalog/member/wal/first");
  ASSERT_TRUE(member.take_seat(seat(1)));
  EXPECT_TRUE(member.unborn());
  EXPECT_TRUE(fs::exists(dir.path / "catalog.old/member/wal/first"));
}

TEST_F(Member, ALearnerWhoseFirstStartEndsIsFailing) {
  std::ofstream(dir.path / "etcd") << "#!/bin/sh\necho etcd Version: 3.5.0\n";
  fs::permissions(dir.path / "etcd", fs::perms::owner_all);
  for (const bool learner : {false, true}) {
    ASSERT_TRUE(member.take_seat(seat(learner ? 1 : 0)));
    ASSERT_TRUE(member.start());
    const auto has_ended = [&] {
      member.supervise();
      return !member.running();
    };
    ASSERT_TRUE(wait_until(has_ended, 30s));
    EXPECT_EQ(member.failing(), learner);
  }
}

}  // namespace
}  // namespace microtome::cluster
