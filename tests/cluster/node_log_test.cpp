#include "cluster/monitoring/node_log.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include "scratch.h"
#include "wire/audit.h"

namespace microtome::cluster {
namespace {

namespace fs = std::filesystem;
using Use = bool (*)(const Path& folder);

constexpr std::size_t kNearlyFull = (32 * kMiB) - 200;

bool logs(const std::string& deed) { return wire::audit_or_refuse({}, deed).has_value(); }
bool logs_past_the_limit() { return logs("during" + std::string(300, 'x')); }

// Whether the log has every line, and has rotated, once `use` has passed its limit and ended its fault.
bool outlasts(Use use) {
  const Scratch scratch;
  const Path file = scratch.path / "node.log";
  if (!write_file_durably(file, "earliest")) return false;
  fs::resize_file(file, kNearlyFull);
  log_to(file);
  if (!use(scratch.path) || !logs("after")) return false;
  const std::string old = read_file(scratch.path / "node.1.log").value_or("");
  return old.starts_with("earliest") && old.contains("during") &&
         read_file(file).value_or("").contains("after");
}

// The log is the whole process's.
void expect_to_outlast(Use use) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(std::_Exit(outlasts(use) ? 0 : 1), testing::ExitedWithCode(0), "");
}

TEST(NodeLog, GoesOnIfNoNewFileCanBeOpened) {
  expect_to_outlast([](const Path&) {
    rlimit limit{};
    ::getrlimit(RLIMIT_NOFILE, &limit);
    const rlimit none{0, limit.rlim_max};
    return logs("before") && ::setrlimit(RLIMIT_NOFILE, &none) == 0 && logs_past_the_limit() &&
           ::setrlimit(RLIMIT_NOFILE, &limit) == 0;
  });
}

TEST(NodeLog, LosesNoLineIfAnOldFileCannotBeRenamed) {
  expect_to_outlast([](const Path& folder) {
    for (int number = 1; number < 8; ++number) {
      if (!write_file_durably(folder / fmt::format("node.{}.log", number), "")) return false;
    }
    fs::create_directories(folder / "node.8.log/in-the-way");
    return logs_past_the_limit() && fs::remove_all(folder / "node.8.log") > 0;
  });
}

}  // namespace
}  // namespace microtome::cluster
