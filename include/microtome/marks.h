// What readers draw on a scan. docs/marks.md describes it.
#pragma once

#include "microtome/client.h"

namespace microtome {

inline constexpr std::size_t kMostMarks = 20'000;                     // Of a scan.
inline constexpr std::size_t kMostMarkBytes = std::size_t{16} << 20;  // Of them all, as JSON.
inline constexpr std::size_t kMostMarkTextBytes = 2000;
inline constexpr std::size_t kMostCorners = 256;

// A point has one point, a ruler two, and an angle three with its vertex in the middle. A region has the
// corners of a flat polygon.
enum class MarkKind : std::uint8_t { point, ruler, angle, region };
enum class MarkAction : std::uint8_t { add, edit, remove, undo };

// The real values of a region's voxels, as in RegionStatistics.
struct MarkStatistics {
  std::uint64_t voxels = 0;
  std::uint64_t not_finite = 0;
  std::optional<double> min{};
  std::optional<double> max{};
  std::optional<double> mean{};
  std::optional<double> deviation{};
  std::optional<std::string> unit{};
};

struct Mark {
  std::string id;              // 16 hexadecimal digits.
  std::uint64_t revision = 0;  // 1 when it is added. Each change adds 1.
  MarkKind kind = MarkKind::point;
  std::vector<Vec3> points{};
  std::string coordinates{};  // Those of the points. See `coordinates_of`.
  FrameIndex frame{};
  std::string text{};
  std::string author{};
  std::int64_t created_unix_ms = 0;
  std::string changed_by{};
  std::int64_t changed_unix_ms = 0;
  MarkAction last_change = MarkAction::add;
  std::uint64_t undoes_to = 0;  // The revision that an undo brings back, or 0.
  std::uint64_t version = 0;    // The scan's, when the points were set.
  std::string digest{};         // The start of that version's.
  bool outdated = false;        // The scan's voxels or geometry have changed since.
  bool removed = false;
  std::optional<MarkStatistics> statistics{};

  // Each is absent for the other kinds.
  [[nodiscard]] std::optional<double> length() const;
  [[nodiscard]] std::optional<double> degrees() const;
  [[nodiscard]] std::optional<double> area() const;
};

struct MarkChange {
  MarkAction action = MarkAction::add;
  std::string id{};                 // A new mark gets a random one if this is empty.
  std::uint64_t revision = 0;       // The mark's latest. The change fails as `conflict` if it has another.
  MarkKind kind = MarkKind::point;  // This and `frame` count only for a new mark.
  std::optional<std::vector<Vec3>> points{};  // An edit leaves what is absent.
  std::optional<std::string> text{};
  FrameIndex frame{};
};

struct MarkListOptions : CallOptions {
  std::string since{};   // An earlier list's cursor. Only what has changed is then listed, removals too.
  bool removed = false;  // Also list the removed marks that are still known.
};

struct MarkList {
  std::string name;
  std::uint64_t version = 0;
  std::vector<Mark> marks{};  // The oldest first.
  std::string cursor{};
  bool whole = true;        // These are all of the marks, whatever `since` was.
  bool incomplete = false;  // Some were lost with nodes that an operator gave up.
  std::string you{};        // The caller's name, as in `author`.
  bool may_mark = false;
  bool may_change_all = false;  // And not only its own marks.
};

struct MarkChangeOptions : CallOptions {
  std::uint64_t expected_version = 0;  // As in `Client::open`.
};

// A table with a header. A text that a spreadsheet would run as a formula begins with an apostrophe.
std::string marks_csv(const MarkList& list);

}  // namespace microtome
