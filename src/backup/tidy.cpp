#include "backup/tidy.h"

#include <ranges>

namespace microtome::backup {
namespace {

using Kind = Outcome::Kind;

class Tidier {
 public:
  Tidier(const Folder& folder, const Evidence& evidence, bool prune)
      : folder_(folder), evidence_(evidence), prune_(prune) {
    for (const auto& [name, scan] : evidence.listed) {
      by_voxels_.emplace(voxels_of_copy(folder.copy_of(scan)), &scan);
      by_home_.emplace(folder.home_of(name), &scan);
    }
  }

  Result<std::vector<Outcome>> run() && {
    for (const Path& home : MT_TRY(folder_.homes())) {
      const Result<Record> record = Folder::read(home);
      // Saving a listed scan has reported its record.
      if (!record && (record.error().code == Code::not_found || by_home_.contains(home))) continue;
      const Result<> done = record ? tidy_home(home, *record) : std::unexpected(record.error());
      if (done) continue;
      outcomes_.push_back({record ? record->name : home.filename().string(), Kind::failed, 0,
                           done.error().message, done.error().code});
    }
    return std::move(outcomes_);
  }

 private:
  [[nodiscard]] bool is_saved(const ScanInfo* scan) const { return evidence_.is_saved(*scan); }
  [[nodiscard]] bool is_checked(const ScanInfo* scan) const {
    return evidence_.checked.contains(folder_.copy_of(*scan));
  }
  // The listed scans with the copy's voxels.
  [[nodiscard]] auto heirs_of(const Path& copy) const {
    const auto [first, last] = by_voxels_.equal_range(voxels_of_copy(copy));
    return std::ranges::subrange(first, last) | std::views::values;
  }

  // Whether no living scan depends on a copy whose version has left its name. One that was renamed does until
  // it is saved under its new name, and only a listing of every name can show that it has none.
  [[nodiscard]] bool is_settled(const Record& record, const catalog::NameState& state,
                                const Path& copy) const {
    if (!std::ranges::all_of(heirs_of(copy), std::bind_front(&Tidier::is_saved, this))) return false;
    if (!may_be_renamed(state, version_of_copy(copy)) || state.history.sees_all) return true;
    std::vector<ScanInfo> described = record.displaced;
    if (record.scan) described.push_back(*record.scan);
    const auto own = std::ranges::find(described, copy, std::bind_front(&Folder::copy_of, &folder_));
    return std::ranges::any_of(heirs_of(copy), [&](const ScanInfo* heir) {
      return own == described.end() || same_ingest(*own, *heir);
    });
  }

  // Whether this cluster had the version and ended it, or else still has its voxels and it has no marks.
  [[nodiscard]] bool has_ended(const Record& record, const catalog::NameState& state,
                               const Path& copy) const {
    const std::uint64_t version = version_of_copy(copy);
    const bool left = version < state.version || version == state.removed_version;
    const bool proven = left && had(state, version) && !record.foreign.contains(copy.filename());
    return (proven || (!heirs_of(copy).empty() && !has_marks(copy))) && is_settled(record, state, copy);
  }

  // The copies that stay in its place must have been read by this run.
  [[nodiscard]] bool may_delete(const Record& record, const ScanInfo* current, const Path& copy) const {
    if (!is_finished(copy)) return current == nullptr && record.removed;
    return prune_ && record.ended.contains(copy.filename()) && (current == nullptr || is_checked(current)) &&
           std::ranges::all_of(heirs_of(copy), std::bind_front(&Tidier::is_checked, this));
  }

  // Only the catalog's record of a removal counts. A name that is merely absent is left as it is.
  Result<> note_removal(Record& record, const catalog::NameState& state) {
    MT_TRY(check_not_behind(record, nullptr, state));
    const bool in_force = record.scan && !record.removed;
    if (state.removed_version < (in_force ? record.scan->version : record.last_version)) {
      if (in_force && !had(state, record.scan->version))
        remark(record, "the cluster lacks it; `microtome restore DIR` brings it back");
    } else if (!in_force || is_settled(record, state, folder_.copy_of(*record.scan))) {
      if (in_force) {
        for (const ScanInfo* heir : heirs_of(folder_.copy_of(*record.scan)))
          MT_TRY(check_tags_went_along(record, *heir, state));
      }
      record.removed = true;
      record.reused = false;
      record.last_version = std::max(record.last_version, state.removed_version);
    } else {
      remark(record, "it is kept, since it may have another name under which this backup has not saved it");
    }
    return {};
  }

  void note_endings(Record& record, const catalog::NameState& state, const ScanInfo* current,
                    const std::vector<Path>& copies) {
    for (const Path& copy : copies) {
      if (!is_finished(copy) || record.ended.contains(copy.filename())) continue;
      if (record.scan && !record.removed && copy == folder_.copy_of(*record.scan)) continue;
      if (current != nullptr && copy == folder_.copy_of(*current)) continue;
      // A foreign copy stays, but no restore may bring it back as a scan that has merely lost its name.
      const std::uint64_t version = version_of_copy(copy);
      if (had(state, version) && may_be_renamed(state, version) && is_settled(record, state, copy))
        record.renamed.erase(copy.filename());
      if (has_ended(record, state, copy)) {
        record.ended.insert(copy.filename());
      } else if (prune_) {
        remark(
            record,
            fmt::format("{} is kept, since the cluster cannot show that this version was replaced or removed",
                        copy.string()));
      }
    }
  }

  Result<> tidy_home(const Path& home, Record record) {
    const ScanInfo* current = by_home_.contains(home) ? by_home_.at(home) : nullptr;
    if (const auto state = evidence_.states.find(record.name); state != evidence_.states.end()) {
      const std::vector<Path> copies = MT_TRY(copies_in(home));
      follow_history(record, state->second, copies);
      if (current == nullptr) MT_TRY(note_removal(record, state->second));
      note_endings(record, state->second, current, copies);
    }
    const Record judged = record;
    const auto doomed = [&](const Path& copy) { return may_delete(judged, current, copy); };
    const auto ended = [&](const ScanInfo& scan) {
      return judged.ended.contains(folder_.copy_of(scan).filename());
    };
    std::erase_if(record.displaced, ended);
    std::erase_if(record.renamed, [&](const auto& one) { return judged.ended.contains(one.first); });
    std::vector<Path> left = MT_TRY(copies_in(home));
    std::erase_if(left, doomed);
    const auto is_gone = [&](const Path& copy) {
      return std::ranges::count(left, home / copy.filename()) == 0;
    };
    if (prune_ && record.removed && record.scan && is_gone(folder_.copy_of(*record.scan)))
      record.scan.reset();
    // On a full disk the record can be written only once the copies have gone.
    std::ignore = folder_.write(record);
    MT_TRY(delete_copies(home, doomed));
    std::erase_if(record.ended, is_gone);
    std::erase_if(record.foreign, is_gone);
    return folder_.write(record);
  }

  void remark(const Record& record, std::string text) {
    outcomes_.push_back({record.name, Kind::skipped, 0, std::move(text)});
  }

  const Folder& folder_;
  const Evidence& evidence_;
  const bool prune_;
  std::multimap<std::string, const ScanInfo*> by_voxels_;
  std::map<Path, const ScanInfo*> by_home_;
  std::vector<Outcome> outcomes_;
};

}  // namespace

Result<States> ask_states(const Job& job, const Scans& present) {
  States states;
  for (const Path& home : MT_TRY(job.folder.homes())) {
    MT_TRY(job.check_stop());
    const Result<Record> record = Folder::read(home);
    const Result<std::vector<Path>> copies = copies_in(home);
    if (!record || !copies) continue;  // `tidy` reports it.
    const auto scan = present.find(record->name);
    const auto is_known = [&](const Path& copy) {
      return copy == job.folder.copy_of(scan->second) || record->ended.contains(copy.filename());
    };
    if (scan != present.end() && std::ranges::all_of(*copies, is_known)) continue;
    const auto state = job.directory.call(catalog::GetNameState(record->name));
    if (state || state.error().code != Code::denied) states.emplace(record->name, MT_TRY(state));
  }
  return states;
}

Result<std::vector<Path>> spare_copies(const Folder& folder, const Scans& scans) {
  std::set<Path> used;
  for (const auto& [name, scan] : scans) used.insert(folder.copy_of(scan));
  std::vector<Path> spare = MT_TRY(folder.copies());
  std::erase_if(spare, [&](const Path& copy) { return used.contains(copy); });
  return spare;
}

Result<std::vector<Outcome>> tidy(const Folder& folder, const Evidence& evidence, bool prune) {
  return Tidier(folder, evidence, prune).run();
}

}  // namespace microtome::backup
