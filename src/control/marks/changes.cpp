#include "control/marks/changes.h"

namespace microtome::control {
namespace {

Result<> place(Mark& mark, const std::vector<Vec3>& points, const MarkStatistics* statistics,
               const ScanInfo& scan) {
  MT_TRY(check_points(mark.kind, points));
  MT_TRY(picked_volume(scan.volume, {mark.frame.time, mark.frame.channel}));
  mark.points = points;
  mark.coordinates = coordinates_of(scan.volume);
  mark.version = scan.version;
  mark.digest = mark_digest(scan);
  if (mark.kind != MarkKind::region) return {};
  if (statistics == nullptr) return fail(Code::invalid, "a region must come with its statistics");
  mark.statistics = *statistics;
  mark.statistics->unit = scan.volume.unit;
  return {};
}

// Undoing a mark's first state removes it.
Result<Mark> undone(const Book& book, Mark mark) {
  if (mark.undoes_to == 0) {
    if (!std::exchange(mark.removed, true)) return mark;
    return fail(Code::invalid, "the mark {} has nothing more to undo", mark.id);
  }
  if (const Mark* earlier = book.find(mark.id, mark.undoes_to)) return *earlier;
  return fail(Code::not_found, "the earlier states of the mark {} are no longer kept", mark.id);
}

Result<Mark> next_state(const Book& book, const Mark& last, const MarkChange& change) {
  if (change.action == MarkAction::undo) return undone(book, last);
  if (change.action == MarkAction::remove && last.removed)
    return fail(Code::not_found, "the mark {} is removed already", last.id);
  Mark mark = last;
  mark.undoes_to = last.revision;
  mark.removed = change.action == MarkAction::remove;
  return mark;
}

}  // namespace

std::string mark_digest(const ScanInfo& scan) { return scan_digest(scan).substr(0, 16); }

const Mark* made_by(const Book& book, const MarkChange& change, const std::string& who) {
  const Mark* mark = book.find(change.id, change.revision + 1);
  if (mark == nullptr || mark->revision != change.revision + 1) return nullptr;
  if (mark->changed_by != who || mark->last_change != change.action) return nullptr;
  const bool adds = change.action == MarkAction::add;
  if (adds && (mark->kind != change.kind || mark->frame != change.frame)) return nullptr;
  const bool same = change.points.value_or(mark->points) == mark->points &&
                    change.text.value_or(adds ? "" : mark->text) == mark->text;
  return same ? mark : nullptr;
}

Result<Mark> changed(const Book& book, const MarkChange& change, const MarkStatistics* statistics,
                     const Occasion& occasion) {
  const Mark* last = book.find(change.id);
  Mark mark{.id = change.id,
            .kind = change.kind,
            .frame = change.frame,
            .author = occasion.who,
            .created_unix_ms = occasion.unix_ms};
  if (change.action == MarkAction::add) {
    if (last != nullptr) return fail(Code::conflict, "another mark has the id {}", change.id);
  } else if (last == nullptr) {
    return fail(Code::not_found, "{} has no mark {}", dump(occasion.scan.name), change.id);
  } else if (last->author != occasion.who && !occasion.may_change_all) {
    return fail(Code::denied, "the mark {} is by {}, and changing another's mark needs the role ingest",
                change.id, dump(last->author));
  } else if (last->revision != change.revision) {
    return fail(Code::conflict, "the mark {} is at revision {}, by {}; look at it, and try again", change.id,
                last->revision, dump(last->changed_by));
  } else {
    mark = MT_TRY(next_state(book, *last, change));
  }
  if (change.points) MT_TRY(place(mark, *change.points, statistics, occasion.scan));
  if (change.text) mark.text = *change.text;
  mark.revision = change.revision + 1;
  mark.last_change = change.action;
  mark.changed_by = occasion.who;
  mark.changed_unix_ms = std::max(occasion.unix_ms, last == nullptr ? 0 : last->changed_unix_ms + 1);
  return mark;
}

std::optional<Mark> restored(const Book& book, Mark saved) {
  const Mark* last = book.find(saved.id);
  if (last != nullptr && !catalog::is_later(saved, *last)) return std::nullopt;
  saved.outdated = false;
  if (last == nullptr) return saved;
  saved.revision = std::max(saved.revision, last->revision + 1);
  saved.undoes_to = last->revision;
  return saved;
}

}  // namespace microtome::control
