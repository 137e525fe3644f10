#include <gtest/gtest.h>

#include <fstream>

#include "audit/outbox.h"
#include "audit/search.h"
#include "base/runtime.h"
#include "cluster/scratch.h"

namespace microtome::audit {
namespace {

constexpr std::int64_t kStart = 1'800'000'000'000;
constexpr std::int64_t kMinute = 60'000;

std::string view(std::int64_t unix_ms, const std::string& user = "ann", const std::string& scan = "a") {
  return Event{unix_ms, kUse, user, "viewed", scan}.line();
}

void copy(Trail& from, Trail& to) {
  for (const auto& [name, held] : to.lacking(from.listing()))
    ASSERT_TRUE(to.extend(name, held, from.read(name, held).value()));
}

class AuditTrail : public testing::Test {
 protected:
  [[nodiscard]] Path only_file() const { return *std::filesystem::directory_iterator(folder); }

  cluster::Scratch scratch;
  const Path folder = scratch.path / "one";
  Trail trail{folder};
  Trail other{scratch.path / "other"};
};

TEST_F(AuditTrail, FindsEachUseOnceAndOnlyByItsOwnFields) {
  const std::string first = view(kStart);
  const std::string later = view(kStart + (5 * kMinute));
  const std::string odd = view(kStart + 1, "a", "ann") + view(kStart + 2, "mark", "b\ta\t\nann");
  ASSERT_TRUE(trail.append(later + odd, kStart));
  ASSERT_TRUE(other.append(view(kStart + kMinute) + first + later, kStart));
  copy(other, trail);
  EXPECT_EQ(search(trail, {.scan = "a"}).lines, first + later);
  EXPECT_EQ(search(trail, {.user = "ann"}).lines, first + later);
  EXPECT_EQ(search(trail, {.since_unix_ms = kStart + 1, .until_unix_ms = kStart + kMinute}).lines, odd);
  const Found newest = search(trail, {}, 1);
  EXPECT_TRUE(newest.more && newest.lines == later && newest.unfinished.empty());
}

TEST_F(AuditTrail, ReportsDamageUntilAnotherCopyMendsIt) {
  ASSERT_TRUE(other.append(view(kStart), kStart));
  copy(other, trail);
  for (const char* form : {".log", ".zst"}) {
    EXPECT_EQ(only_file().extension(), form);
    std::fstream(only_file()).seekp(20).put('\xFF');
    EXPECT_EQ(search(trail, {}).damaged_parts, 1);
    copy(other, trail);
    EXPECT_EQ(search(trail, {}).lines, view(kStart));
    ASSERT_TRUE(trail.tidy(kStart + kDayMs, kDayMs));
  }
}

TEST_F(AuditTrail, ACopyThatWasTornOrCompressedTooSoonCatchesUp) {
  ASSERT_TRUE(other.append(view(kStart), kStart));
  copy(other, trail);
  std::ofstream(only_file(), std::ios::app) << "18000";
  Trail restarted(folder);
  ASSERT_TRUE(restarted.tidy(kStart + kDayMs, kDayMs));
  ASSERT_TRUE(other.append(view(kStart, "bo"), kStart));
  copy(other, restarted);
  Trail again(folder);
  EXPECT_EQ(search(again, {}).lines, view(kStart) + view(kStart, "bo"));
}

TEST_F(AuditTrail, DropsWhatIsTooOldOrTooMuchAndDoesNotTakeItBack) {
  for (int day = 0; day < 10; ++day)
    ASSERT_TRUE(other.append(view(kStart + (day * kDayMs)), kStart + (day * kDayMs)));
  Trail small(scratch.path / "small", 200);
  for (Trail* each : {&trail, &small}) {
    copy(other, *each);
    ASSERT_TRUE(each->tidy(kStart + (10 * kDayMs), 5 * kDayMs));
    copy(other, *each);
  }
  EXPECT_EQ(std::pair(trail.listing().size(), trail.full()), std::pair(6UZ, false));
  EXPECT_EQ(std::pair(small.listing().size(), small.full()), std::pair(3UZ, true));
}

TEST_F(AuditTrail, AnOutboxOutlastsACrashAndShowsAnyOtherLoss) {
  const Path file = scratch.path / "outbox";
  std::optional<Outbox> outbox(std::in_place, file, 7, "boot 1");
  const std::string id = outbox->id();
  outbox->add({kStart, kUse, "ann", "viewed", "a"});
  EXPECT_EQ(outbox.emplace(file, 7, "boot 1").id(), id);
  EXPECT_TRUE(outbox->oldest().contains(view(kStart)));
  outbox->close();
  EXPECT_EQ(outbox.emplace(file, 7, "boot 2").id(), id);
  const std::string after_power_cut = outbox.emplace(file, 7, "boot 3", 1).id();
  outbox->add({kStart, kUse, "bo", "viewed", "a"});
  ASSERT_TRUE(trail.append(outbox->oldest(), Runtime::real().unix_ms()));
  std::set<std::string> unfinished;
  for (const Event& mark : search(trail, {}).unfinished) unfinished.insert(mark.token);
  EXPECT_EQ(unfinished, (std::set{id, after_power_cut, outbox->id()}));
  EXPECT_EQ(unfinished.size(), 3);
}

}  // namespace
}  // namespace microtome::audit
