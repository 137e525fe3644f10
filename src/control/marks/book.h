// The marks of one scan, as a log of their states. It knows no catalog and no clock.
//
// The log is cut into numbered sheets, and only the last one changes. Sheet N takes the place of sheet
// N - `ring`. So that this loses no mark, a sheet begins with a copy of the live marks whose latest state is
// on the sheet that will go next. Earlier states and removed marks last until their sheet goes.
//
// Nodes that are given up may return with sheets that the others lack. So each rise of the version floor
// begins another log, which overwrites none of theirs. A book shows its earlier logs before its own.
#pragma once

#include <deque>
#include <memory>
#include <unordered_map>

#include "catalog/marks.h"

namespace microtome::control {

// Tests use smaller ones. `ring` is part of the format, and full sheets must hold well over `most_bytes`.
struct BookBounds {
  std::uint64_t ring = 1024;
  std::size_t sheet_bytes = 32 * kKiB;  // It is full from then on.
  // A new sheet takes a change unless its copies are this long. So a change seldom waits for a run of sheets.
  std::size_t most_copied_bytes = 160 * kKiB;
  std::size_t most_marks = kMostMarks;
  std::size_t most_bytes = kMostMarkBytes;
};

struct Sheet {
  std::uint64_t number = 0;
  bool full = false;
  std::size_t live_marks = 0;  // These two count the whole book, up to this sheet's end.
  std::size_t live_bytes = 0;
  std::vector<Mark> marks{};

  // These are not stored.
  bool lost = false;
  std::size_t bytes = 0;                                       // Of `marks`, as JSON.
  std::unordered_map<std::string, std::size_t> last_places{};  // By id.

  static Result<Sheet> parse(const std::string& text);
  [[nodiscard]] std::string text() const;
  void push(Mark mark, std::size_t mark_bytes);
};

// The place after so many marks of a sheet.
struct Position {
  std::uint64_t sheet = 0;  // Its number. Those of earlier logs count back from its own log's first.
  std::size_t marks = 0;
  std::uint64_t check = 0;  // Tells two histories apart.
};

// Copies are cheap, since they share their sheets.
class Book {
 public:
  explicit Book(BookBounds bounds = {}) : bounds_(bounds) {}
  // An empty log that follows all of this book's.
  [[nodiscard]] Book successor() const;

  [[nodiscard]] const BookBounds& bounds() const { return bounds_; }
  [[nodiscard]] const Sheet* last() const { return own() == 0 ? nullptr : sheets_.back().get(); }
  // The number of the sheet that the next change goes to.
  [[nodiscard]] std::uint64_t open_number() const;
  [[nodiscard]] std::size_t bytes() const;
  [[nodiscard]] bool incomplete() const;
  // The mark's latest state, or that revision. Null if the book lacks it.
  [[nodiscard]] const Mark* find(const std::string& id, std::uint64_t revision = 0) const;

  struct Page {
    std::vector<Mark> marks;
    Position end;
    bool whole = false;  // It starts at the book's beginning.
    bool more = false;
  };
  // The latest states of the marks that have changed since the position, or of all if that is unknown. It
  // ends with the sheet that passes `most_bytes`.
  [[nodiscard]] Page since(std::optional<Position> position, std::size_t most_bytes) const;

  // The sheet that the next change goes to. If it is full already, it must be stored as it is first.
  [[nodiscard]] Sheet open_sheet() const;
  // Adds new states of different marks to that. Fails as `invalid` if the scan would pass a limit.
  [[nodiscard]] Result<> append(Sheet& open, const std::vector<Mark>& states) const;
  // Takes in a stored sheet, which is the last one or follows it.
  void put(Sheet sheet);

 private:
  [[nodiscard]] std::size_t own() const { return sheets_.size() - earlier_; }
  [[nodiscard]] Position position_at(std::size_t index, std::size_t marks) const;
  [[nodiscard]] std::uint64_t first_number() const;
  [[nodiscard]] bool earlier_logs_have(const std::string& id) const;

  BookBounds bounds_;
  std::deque<std::shared_ptr<const Sheet>> sheets_;  // Those of the earlier logs, and then its own in a row.
  std::size_t earlier_ = 0;                          // The count of the former.
  std::uint64_t earlier_check_ = 0;                  // Changes when they do.
};

}  // namespace microtome::control
