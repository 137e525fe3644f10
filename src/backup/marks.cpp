#include "backup/marks.h"

#include "backup/history.h"

namespace microtome::backup {
namespace {

// Adds the saved marks that the cluster lacks or has in an earlier state. Returns how many of them matter.
std::size_t keep_lacking(std::vector<Mark>& marks, const std::vector<Mark>& saved) {
  std::map<std::string, std::size_t> places;
  for (const Mark& mark : marks) places.emplace(mark.id, places.size());
  std::size_t lacking = 0;
  for (const Mark& mark : saved) {
    const auto place = places.find(mark.id);
    if (place == places.end() ? mark.removed : !catalog::is_later(mark, marks[place->second])) continue;
    (place == places.end() ? marks.emplace_back() : marks[place->second]) = mark;
    ++lacking;
  }
  return lacking;
}

// A restore into another cluster gives the scan another lineage, and keeps the marks' ids.
bool are_of_one_scan(const SavedMarks& saved, const catalog::MarkPage& now) {
  if (saved.lineage == now.lineage) return true;
  std::set<std::pair<std::string, std::int64_t>> known;
  for (const Mark& mark : saved.marks) known.emplace(mark.id, mark.created_unix_ms);
  return std::ranges::any_of(
      now.marks, [&](const Mark& mark) { return known.contains({mark.id, mark.created_unix_ms}); });
}

// Whether the cluster's scan came from the copy, by a restore that ended before it had given it a mark.
Result<bool> came_from(const Job& job, const ScanInfo& saved, const ScanInfo& current) {
  if (scan_digest(saved) != scan_digest(current)) return false;
  if (saved.version == current.version) return true;
  return !had(MT_TRY(job.directory.call(catalog::GetNameState(current.name))), saved.version);
}

}  // namespace

Result<> save_marks(const Job& job, const ScanInfo& scan, const Path& earlier, bool mend) {
  const Path copy = job.folder.copy_of(scan);
  catalog::MarkPage now = MT_TRY(catalog::read_marks(job.directory, scan.name));
  if (now.version != scan.version) return fail(Code::conflict, "{} was replaced", dump(scan.name));
  if (mend) MT_TRY(uncache(marks_in(copy)));
  std::size_t lacking = 0;
  for (const Path& source : std::set{copy, earlier}) {
    const Result<SavedMarks> saved = Folder::marks_of(source);
    if (saved && (source == copy || are_of_one_scan(*saved, now)))
      lacking += keep_lacking(now.marks, saved->marks);
    if (saved || (saved.error().code == Code::damaged && (mend || source != copy))) continue;
    return fail(saved.error().code, "{}{}", saved.error().message,
                saved.error().code == Code::damaged ? "; add --verify to make it anew" : "");
  }
  if (lacking > 0) {
    job.warn(
        fmt::format("{}: the cluster lacks {} of its marks or their last changes, which the backup keeps; "
                    "`microtome restore DIR` brings them back",
                    dump(scan.name), lacking));
  } else if (now.incomplete) {
    job.warn(fmt::format("{}: some of its marks were lost with nodes that were given up", dump(scan.name)));
  }
  return now.marks.empty() ? Result<>() : job.folder.write(copy, {now.lineage, std::move(now.marks)});
}

Result<> check_marks(const Path& copy) {
  MT_TRY(uncache(marks_in(copy)));
  MT_TRY(Folder::marks_of(copy));
  return {};
}

Result<std::size_t> restore_marks(const Job& job, const ScanInfo& saved, const Path& copy,
                                  const std::string& name, bool stored) {
  const SavedMarks marks = MT_TRY(Folder::marks_of(copy));
  if (marks.marks.empty()) return 0;
  const ScanInfo current = MT_TRY(job.directory.open(name)).info;
  if (!stored && !are_of_one_scan(marks, MT_TRY(catalog::read_marks(job.directory, name))) &&
      !MT_TRY(came_from(job, saved, current)))
    return 0;
  std::size_t restored = 0;
  for (std::span<const Mark> rest = marks.marks; !rest.empty();) {
    MT_TRY(job.check_stop());
    const auto batch = rest.first(catalog::batch_length(rest));
    restored +=
        MT_TRY(job.directory.call(catalog::RestoreMarks(name, current.version, {batch.begin(), batch.end()})))
            .marks.size();
    rest = rest.subspan(batch.size());
  }
  return restored;
}

}  // namespace microtome::backup
