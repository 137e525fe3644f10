// The log of a scan's marks against a map, on a ring so small that it goes round many times.
#include <gtest/gtest.h>

#include <random>

#include "control/marks/changes.h"

namespace microtome::control {
namespace {

constexpr BookBounds kSmall{
    .ring = 8, .sheet_bytes = 1500, .most_copied_bytes = 2000, .most_marks = 25, .most_bytes = 6000};

// As the service stores it, through its text.
Result<Mark> apply(Book& book, const MarkChange& change, const std::string& who = "ann") {
  const ScanInfo scan{.name = "a", .version = 1, .volume = {.dims = {9, 9, 9}}};
  Mark state = MT_TRY(changed(book, change, nullptr, {scan, who, false, 1000}));
  for (bool stored = false; !stored;) {
    Sheet sheet = book.open_sheet();
    stored = !sheet.full;
    if (stored) MT_TRY(book.append(sheet, {state}));
    book.put(Sheet::parse(sheet.text()).value());
  }
  return state;
}

MarkChange point(std::uint64_t id, std::string text) {
  return {.id = fmt::format("{:016x}", id), .points = std::vector<Vec3>{{1, 2, 3}}, .text = std::move(text)};
}

struct Follower {
  void catch_up(const Book& book) {
    for (bool more = true; more;) {
      const Book::Page page = book.since(position, 2000);
      restarts += page.whole ? 1 : 0;
      if (page.whole) texts.clear();
      for (const Mark& mark : page.marks) {
        texts[mark.id] = mark.text;
        if (mark.removed) texts.erase(mark.id);
      }
      position = page.end;
      more = page.more;
    }
  }

  std::optional<Position> position;
  std::map<std::string, std::string> texts;
  int restarts = 0;
};

// A new log begins at each of those steps.
void go_round(const std::set<std::uint64_t>& floors) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): repeatable.
  Book book(kSmall);
  std::map<std::string, std::string> model;
  Follower eager;
  Follower lazy;
  int refusals = 0;
  for (std::uint64_t step = 1; step <= 4000; ++step) {
    if (floors.contains(step)) book = book.successor();
    MarkChange change = point(step, std::string(random() % 90, 'x'));
    // The first marks are never touched again, so they are carried on each time.
    if (model.size() > 12 && random() % 4 > 0) {
      const std::string id =
          std::next(model.begin(), static_cast<int>(12 + (random() % (model.size() - 12))))->first;
      change = {random() % 4 == 0 ? MarkAction::remove : MarkAction::edit, id, book.find(id)->revision};
      if (change.action == MarkAction::edit) change.text = std::to_string(step);
    }
    const Result<Mark> made = apply(book, change);
    refusals += made ? 0 : 1;
    ASSERT_TRUE(made || change.action != MarkAction::remove);
    if (made) model[made->id] = made->text;
    if (made && made->removed) model.erase(made->id);
    ASSERT_LE(model.size(), kSmall.most_marks);
    ASSERT_EQ(book.open_sheet().live_marks, model.size());
    eager.catch_up(book);
    ASSERT_EQ(eager.texts, model) << step;
    if (step % 200 != 0) continue;
    lazy.catch_up(book);
    ASSERT_EQ(lazy.texts, model) << step;
  }
  EXPECT_GT(book.last()->number, 20 * kSmall.ring);
  EXPECT_GT(refusals, 0);
  EXPECT_EQ(eager.restarts, 1 + floors.size());
  EXPECT_GT(lazy.restarts, 10);
}

TEST(MarkBook, LosesNoLiveMarkAsItGoesRound) { go_round({}); }

TEST(MarkBook, BringsNoRemovedMarkBackFromAnEarlierLog) { go_round({30, 400, 410}); }

TEST(MarkBook, UndoesStepByStepAndAnEditBringsARemovedMarkBack) {
  Book book;
  const std::string id = apply(book, point(1, "one")).value().id;
  const auto step = [&](MarkAction action, const std::optional<std::string>& text = {}) {
    const auto mark =
        apply(book, {.action = action, .id = id, .revision = book.find(id)->revision, .text = text});
    return mark ? mark->text + (mark->removed ? " removed" : "") : "refused";
  };
  using enum MarkAction;
  EXPECT_EQ(step(edit, "two"), "two");
  EXPECT_EQ(step(remove), "two removed");
  EXPECT_EQ(step(remove), "refused");
  EXPECT_EQ(step(undo), "two");
  EXPECT_EQ(step(undo), "one");
  EXPECT_EQ(step(undo), "one removed");
  EXPECT_EQ(step(undo), "refused");
  EXPECT_EQ(step(edit), "one");
}

TEST(MarkBook, KnowsARepeatFromAnotherChange) {
  Book book;
  const MarkChange add = point(1, "one");
  const MarkChange edit{.action = MarkAction::edit, .id = add.id, .revision = 1, .text = "two"};
  ASSERT_TRUE(apply(book, add) && apply(book, edit));
  EXPECT_EQ(made_by(book, add, "ann")->revision, 1);
  EXPECT_EQ(made_by(book, edit, "ann")->revision, 2);
  EXPECT_EQ(made_by(book, edit, "bo"), nullptr);
  EXPECT_EQ(made_by(book, point(1, "other"), "ann"), nullptr);
  EXPECT_EQ(made_by(book, {MarkAction::remove, add.id, 1}, "ann"), nullptr);
  EXPECT_EQ(apply(book, {MarkAction::remove, add.id, 1}).error().code, Code::conflict);
  EXPECT_EQ(apply(book, {MarkAction::remove, add.id, 2}, "bo").error().code, Code::denied);
}

}  // namespace
}  // namespace microtome::control
