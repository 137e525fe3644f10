#include "backup/tidy.h"

#include <gtest/gtest.h>

#include "base/files.h"

namespace microtome::backup {
namespace {

// The folder has version 2 of a scan, which has left its name.
struct Tidy : testing::Test {
  Tidy() {
    EXPECT_TRUE(folder.write(Record{scan.name, scan.version, false, scan}));
    create_directory(folder.copy_of(scan));
  }
  ~Tidy() override { remove_all(path); }

  bool prunes(std::uint64_t last, catalog::NameHistory history) {
    evidence.states.insert_or_assign(scan.name,
                                     catalog::NameState(last, last, false, {}, std::move(history)));
    EXPECT_TRUE(tidy(folder, evidence, true));
    return !exists(folder.copy_of(scan));
  }

  Path path = Path(testing::TempDir()) / fmt::format("tidy-{}", ::getpid());
  Folder folder = Folder::for_writing(path).value();
  ScanInfo scan{.name = "ct", .version = 2};
  Evidence evidence{};
};

TEST_F(Tidy, AbsenceFromAListingThatMissesNamesProvesNothing) {
  EXPECT_FALSE(prunes(2, catalog::NameHistory{{}, 2, false}));
  EXPECT_TRUE(prunes(2, catalog::NameHistory{{}, 2, true}));
}

TEST_F(Tidy, AnEarlierReleaseCannotReadADisplacedScanThatHasFrames) {
  scan.volume.time_points = 3;
  ASSERT_TRUE(folder.write({.name = scan.name, .displaced = {scan}}));
  EXPECT_TRUE(read_file(record_in(folder.home_of(scan.name))).value().contains("uint16 in frames"));
  EXPECT_EQ(Folder::read(folder.home_of(scan.name)).value().displaced.at(0).volume.time_points, 3);
}

TEST_F(Tidy, AHigherNumberEndsOnlyAVersionThatTheClusterHad) {
  EXPECT_FALSE(prunes(1000, catalog::NameHistory{{{1, 1000}}, 0, true}));
  EXPECT_TRUE(prunes(1000, catalog::NameHistory{{{2, 1000}}, 0, true}));
}

TEST_F(Tidy, ARenamedScanMustHaveBeenReadUnderItsNewName) {
  const catalog::NameHistory renamed{{}, 2, false};
  ScanInfo& heir = evidence.listed["new"] = scan;
  heir.name = "new";
  EXPECT_FALSE(prunes(2, renamed));
  evidence.saved[heir.name] = heir.version;
  EXPECT_FALSE(prunes(2, renamed));
  evidence.checked.insert(folder.copy_of(heir));
  EXPECT_TRUE(prunes(2, renamed));
}

}  // namespace
}  // namespace microtome::backup
