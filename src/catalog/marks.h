// The calls that read and change a scan's marks, and the marks' JSON forms.
#pragma once

#include <set>

#include "catalog/directory.h"
#include "microtome/marks.h"

namespace microtome {

std::string_view name_of(MarkKind kind);
std::string_view name_of(MarkAction action);
Result<MarkKind> parse_mark_kind(std::string_view name);

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MarkStatistics, voxels, not_finite, min, max, mean, deviation,
                                                unit)
// As it is stored and sent between programs, without the fields that have their default.
void to_json(Json& out, const Mark& mark);
void from_json(const Json& in, Mark& mark);
void to_json(Json& out, const MarkChange& change);

// As users get them.
Json mark_json(const Mark& mark);
Json marks_json(const std::vector<Mark>& marks);
Json marks_json(const MarkList& list);
// From a user's list. A field that is unknown, or that the change would not use, is an error.
Result<std::vector<MarkChange>> parse_mark_changes(const Json& list);

// These fail as `invalid`.
Result<> check_points(MarkKind kind, const std::vector<Vec3>& points);
Result<> check_change(const MarkChange& change);
Result<> check_mark(const Mark& mark);

// Perpendicular to the widest triangle of corners that has the first and the one farthest from it.
Vec3 plane_normal(const std::vector<Vec3>& corners);

}  // namespace microtome

namespace microtome::catalog {

// Of one call. A node makes, and answers with, only the first if their marks take over 64 KiB.
inline constexpr std::size_t kMostMarkChanges = 256;
inline constexpr std::size_t kMostMarkChangeBytes = 128 * kKiB;

inline std::unexpected<Error> too_many_marks() {
  return fail(Code::invalid, "one call takes at most {} marks, of {} KiB in all", kMostMarkChanges,
              kMostMarkChangeBytes / kKiB);
}

struct MarkPage {
  std::uint64_t version = 0;
  std::uint64_t lineage = 0;  // See ScanRecord.
  std::vector<Mark> marks{};  // Removed ones too, in the order of their last changes.
  std::string cursor{};
  bool whole = false;  // The cursor was not this scan's, or too old, so the page is the first.
  bool more = false;
  bool incomplete = false;
  std::string you{};
  bool may_mark = false;
  bool may_change_all = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MarkPage, version, lineage, marks, cursor, whole, more,
                                                incomplete, you, may_mark, may_change_all)

struct ReadMarks {
  std::string name;
  std::string since;
  std::set<std::string> ids;  // If there are any, only these marks.
  MT_REQUEST(ReadMarks, "scan.marks", MarkPage, name, since, ids)
};

struct ChangedMarks {
  std::vector<Mark> marks;
  MT_FIELDS(ChangedMarks, marks)
};

// A change that the caller has made already is not made again, and is answered as it was then.
struct ChangeMarks {
  std::string name;
  std::uint64_t version;                             // The one that must be current, or 0.
  Json changes;                                      // See `parse_mark_changes`.
  std::map<std::string, MarkStatistics> statistics;  // By id, for each region that gets points.
  MT_REQUEST(ChangeMarks, "scan.mark", ChangedMarks, name, version, changes, statistics)
};

// Stores those of the marks that the scan lacks, or has only in an earlier state, and answers with them.
struct RestoreMarks {
  std::string name;
  std::uint64_t version;
  std::vector<Mark> marks;
  MT_REQUEST(RestoreMarks, "scan.restore_marks", ChangedMarks, name, version, marks)
};

// Whether `one` is a later state of a mark than `other`.
inline bool is_later(const Mark& one, const Mark& other) {
  return one.changed_unix_ms > other.changed_unix_ms;
}

// All pages as one, with the oldest mark first.
Result<MarkPage> read_marks(Directory& directory, const std::string& name, const std::string& since = {});
Result<MarkList> list_marks(Directory& directory, const std::string& name, const MarkListOptions& options);

// The length of the longest start of the list that fits one call.
template <class T>
std::size_t batch_length(std::span<const T> items) {
  std::size_t count = 0;
  for (std::size_t bytes = 1; count < std::min(items.size(), kMostMarkChanges); ++count) {
    bytes += dump(items[count]).size() + 1;
    if (count > 0 && bytes > kMostMarkChangeBytes) break;
  }
  return count;
}

}  // namespace microtome::catalog
