#include "sim/mark_workload.h"

#include "catalog/edits.h"

namespace microtome::sim {
namespace {

constexpr std::array kNames{"shared", "moved"};
constexpr std::string_view kForeign = "of another scan";

Result<std::vector<Mark>> send(catalog::Directory& directory, const std::string& name,
                               const std::vector<MarkChange>& changes) {
  return MT_TRY(directory.call(catalog::ChangeMarks(name, 0, changes, {}))).marks;
}

void note(Oracle& oracle, MarkLedger& ledger, const Mark& mark) {
  if (mark.text == kForeign) oracle.violate("mark_stays_with_its_scan", mark.id);
  if (ledger.texts.try_emplace({mark.id, mark.revision}, mark.text).first->second != mark.text)
    oracle.violate("no_reader_overwrites_another", mark.id);
  if (Mark& latest = ledger.latest[mark.id]; latest.revision < mark.revision) latest = mark;
}

void compare(Oracle& oracle, const std::map<std::string, Mark>& told,
             const std::map<std::string, Mark>& read) {
  for (const auto& [id, mark] : told) {
    if (!read.contains(id) || read.at(id).revision < mark.revision)
      oracle.violate("confirmed_mark_is_kept", fmt::format("{} revision {}", id, mark.revision));
  }
}

}  // namespace

MarkWorkload::MarkWorkload(World& world, Oracle& oracle, MarkLedger& ledger)
    : world_(world), oracle_(oracle), ledger_(ledger) {
  const auto repeat = [this](auto operation, Duration longest_pause) {
    Client& client =
        clients_.emplace_back(world_, wire::Principal{std::to_string(clients_.size()), wire::Role::ingest});
    threads_.push_back(client.process.spawn([this, operation, longest_pause, &client] {
      while (!stopping_) {
        (this->*operation)(*client.directory);
        world_.scheduler.sleep(world_.scheduler.between(0s, longest_pause));
      }
    }));
  };
  repeat(&MarkWorkload::move, 6s);
  repeat(&MarkWorkload::mark, 1s);
  repeat(&MarkWorkload::mark, 1s);
  repeat(&MarkWorkload::mark_another, 2s);
  repeat(&MarkWorkload::follow, 1s);
}

std::string MarkWorkload::either_name() const { return kNames.at(world_.scheduler.below(2)); }

// Long ones fill sheets.
MarkChange MarkWorkload::new_mark() {
  return {.id = fmt::format("{:016x}", ++ledger_.ids),
          .points = std::vector<Vec3>{{1, 2, 3}},
          .text = std::string(world_.scheduler.below(kMostMarkTextBytes), 'x')};
}

void MarkWorkload::move(catalog::Directory& directory) {
  const std::size_t place = ledger_.begun ? world_.scheduler.below(2) : 0;
  const std::string name = kNames.at(place);
  const auto current = directory.open(name);
  if (!current && ledger_.begun) return;
  if (current && world_.scheduler.chance(0.5)) {
    const catalog::Edit rename{.kind = catalog::Edit::Kind::rename, .new_name = kNames.at(1 - place)};
    if (catalog::edit_scan(directory, name, rename)) ++world_.counts["renamed with marks"];
    return;
  }
  auto pending = directory.begin_ingest(name, true);
  if (!pending || !world_.upload(*pending, small_scan())) return;
  pending->replaces = current ? current->info.version : 0;
  ledger_.begun = true;
  if (directory.commit_ingest(*pending, small_scan()) && current) ++world_.counts["replaced with marks"];
}

void MarkWorkload::mark(catalog::Directory& directory) {
  std::vector<MarkChange> changes{new_mark()};
  if (!ledger_.latest.empty() && world_.scheduler.chance(0.5)) {
    const Mark& contested = ledger_.latest.begin()->second;
    changes.push_back({.action = MarkAction::edit,
                       .id = contested.id,
                       .revision = contested.revision,
                       .text = std::to_string(ledger_.ids)});
  }
  const auto made = send(directory, either_name(), changes);
  if (!made && made.error().code == Code::conflict) ++world_.counts["mark met another"];
  if (!made) return;
  ++world_.counts["marked"];
  for (const Mark& state : *made) note(oracle_, ledger_, state);
}

void MarkWorkload::mark_another(catalog::Directory& directory) {
  MarkChange change = new_mark();
  change.text = kForeign;
  std::ignore = send(directory, std::string(1, static_cast<char>('a' + world_.scheduler.below(4))), {change});
}

void MarkWorkload::follow(catalog::Directory& directory) {
  const auto before = ledger_.latest;
  const auto page = catalog::read_marks(directory, either_name(), cursor_);
  if (!page) return;
  ++world_.counts[page->whole ? "read all marks" : "followed marks"];
  if (page->incomplete) oracle_.violate("no_sheet_is_lost", page->cursor);
  if (page->whole) followed_.clear();
  cursor_ = page->cursor;
  for (const Mark& mark : page->marks) note(oracle_, ledger_, followed_[mark.id] = mark);
  compare(oracle_, before, followed_);
}

void check_marks(World& world, Oracle& oracle, MarkLedger& ledger, catalog::Directory& admin) {
  std::map<std::string, Mark> read;
  for (const char* name : kNames) {
    for (const Mark& mark : catalog::read_marks(admin, name).value_or(catalog::MarkPage()).marks)
      note(oracle, ledger, read[mark.id] = mark);
  }
  compare(oracle, ledger.latest, read);
  std::map<std::uint64_t, std::set<std::string>> owners;
  std::set<std::uint64_t> books;
  for (const auto& [key, entry] : world.catalog.entries) {
    if (!key.starts_with(control::key::kScans)) continue;
    const control::CommitRecord commit = Json::parse(entry.value).get<control::ScanEntry>().commit;
    for (const auto* record : commit.stored()) owners[record->lineage()].insert(commit.name);
    if (!commit.name.starts_with(control::kSheetSign)) continue;
    ++world.counts[commit.sheet.empty()            ? "erased sheet"
                   : commit.name.ends_with("0000") ? "sheet"
                                                   : "later sheet"];
    if (!commit.sheet.empty()) books.insert(std::stoull(commit.name.substr(7, 16), nullptr, 16));
  }
  for (const std::uint64_t lineage : books) {
    if (owners[lineage].size() != 1)
      oracle.violate("marks_have_one_owner", fmt::format("{:x} has {}", lineage, owners[lineage].size()));
  }
}

}  // namespace microtome::sim
