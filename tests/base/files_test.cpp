#include "base/files.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

namespace microtome {
namespace {

TEST(Files, AReplacedFileKeepsItsOwnerAndAnyModeThatShutsOthersOut) {
  const Path folder = Path(testing::TempDir()) / fmt::format("files-{}", ::getpid());
  const Path file = folder / "key";
  const uid_t user = ::geteuid() == 0 ? 4242 : ::geteuid();
  ASSERT_EQ(::mkdir(folder.c_str(), 0700), 0);
  for (const auto& [before, after] : {std::pair(0640U, 0640U), std::pair(0644U, 0600U)}) {
    ASSERT_TRUE(write_file_durably(file, "old"));
    const bool given = ::chown(file.c_str(), user, ::getegid()) == 0;
    ASSERT_EQ(::chmod(file.c_str(), before), 0);
    ASSERT_TRUE(write_file_durably(file, "new"));
    struct stat status{};
    ASSERT_EQ(::stat(file.c_str(), &status), 0);
    EXPECT_EQ(status.st_uid, given ? user : ::geteuid());
    EXPECT_EQ(status.st_mode & ACCESSPERMS, after);
  }
  remove_all(folder);
}

}  // namespace
}  // namespace microtome
