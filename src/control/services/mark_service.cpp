#include "control/services/mark_service.h"

#include <fmt/ranges.h>

#include <ranges>
#include <sstream>

#include "control/marks/changes.h"
#include "control/marks/library.h"
#include "control/marks/polls.h"
#include "control/marks/turns.h"
#include "control/names/lineage.h"
#include "control/names/version_records.h"
#include "control/services/scan_service.h"
#include "wire/audit.h"

namespace microtome::control {
namespace {

constexpr std::size_t kPageBytes = 2 * kMiB;
// A short change can rewrite a long mark, and a sheet must fit one transaction.
constexpr std::size_t kMostStateBytes = 64 * kKiB;
constexpr std::size_t kMostIdsLogged = 8;
constexpr Duration kChangeTime =
    8s;  // Of waiting and of losing races, before the caller is told to try again.
constexpr Duration kLongestPause = 100ms;

// A cursor is of one lineage and one digest, since a change of either may change every mark.
std::string cursor_start(const catalog::ScanRecord& record) {
  return fmt::format("{:x}-{}-", record.lineage(), mark_digest(record.info));
}

std::optional<Position> position_in(const catalog::ScanRecord& record, std::string cursor) {
  const std::string start = cursor_start(record);
  if (!cursor.starts_with(start)) return std::nullopt;
  std::ranges::replace(cursor, '-', ' ');
  std::istringstream fields(cursor.substr(start.size()));
  Position position;
  fields >> position.sheet >> position.marks >> position.check;
  return fields ? std::optional(position) : std::nullopt;
}

std::vector<Mark> as_shown(std::vector<Mark> marks, const ScanInfo& scan) {
  for (const std::string digest = mark_digest(scan); Mark & mark : marks)
    mark.outdated = mark.digest != digest;
  return marks;
}

Result<ScanRow> read_scan(const Context& context, const std::string& name) {
  ScanRow row = MT_TRY(read_name(context, name));
  if (!row.value.commit.record) return no_such_scan(row.value.commit);
  return row;
}

class Service {
 public:
  explicit Service(const Context& context) : context_(context) {}

  Result<Json> read(const wire::Principal& who, const Json& fields) {
    const auto in = fields.get<catalog::ReadMarks>();
    const std::string name = MT_TRY(permitted_name(who, in.name));
    if (in.ids.size() > catalog::kMostMarkChanges) return catalog::too_many_marks();
    catalog::MarkPage page = MT_TRY(
        polls_.page(context_, name, in.ids.empty() ? in.since : "", [&] { return read_page(name, in); }));
    if (!page.marks.empty())
      wire::audit_reading(who, fmt::format("read the marks of {} version {}", dump(name), page.version));
    page.you = who.name;
    page.may_mark = who.has_role(wire::Role::mark, name);
    page.may_change_all = who.has_role(wire::Role::ingest, name);
    return page;
  }

  Result<Json> change(const wire::Principal& who, const Json& fields) {
    const auto in = fields.get<catalog::ChangeMarks>();
    const std::string name = MT_TRY(permitted_name(who, in.name));
    MT_TRY(check_size(in.changes));
    const std::vector<MarkChange> changes = MT_TRY(parse_mark_changes(in.changes));
    MT_TRY(check_ids(changes));
    return write(
        who, "marked", name, in.version, [&](const Book& book, const ScanInfo& scan) -> Result<Plan> {
          const Occasion occasion{scan, who.name, who.has_role(wire::Role::ingest, name),
                                  context_.view.clock().unix_ms(context_.runtime)};
          Plan plan;
          for (std::size_t bytes = 0; const MarkChange& change : changes) {
            if (bytes >= kMostStateBytes) break;
            const auto measured = in.statistics.find(change.id);
            const MarkStatistics* statistics = measured == in.statistics.end() ? nullptr : &measured->second;
            const Mark* made = made_by(book, change, who.name);
            const Mark state = made != nullptr ? *made : MT_TRY(changed(book, change, statistics, occasion));
            bytes += dump(state).size();
            (made != nullptr ? plan.stored : plan.wanted).push_back(state);
          }
          return plan;
        });
  }

  Result<Json> restore(const wire::Principal& who, const Json& fields) {
    const auto in = fields.get<catalog::RestoreMarks>();
    const std::string name = MT_TRY(permitted_name(who, in.name));
    MT_TRY(check_size(in.marks));
    MT_TRY(check_ids(in.marks));
    for (const Mark& mark : in.marks) MT_TRY(check_mark(mark));
    std::vector<Mark> lacked;
    return write(who, "restored the marks of", name, in.version, [&](const Book& book, const ScanInfo&) {
      Plan plan{.stored = lacked};
      for (const Mark& mark : in.marks) {
        if (auto state = restored(book, mark)) plan.wanted.push_back(*std::move(state));
      }
      lacked = plan.wanted;
      return plan;
    });
  }

 private:
  Result<MarkPolls::Reading> read_page(const std::string& name, const catalog::ReadMarks& in) {
    const ScanRow scan = MT_TRY(read_scan(context_, name));
    const catalog::ScanRecord& record = scan.value.commit.record.value();
    const auto [book, sheet] = MT_TRY(library_.read(context_, record.lineage()));
    Book::Page page = in.ids.empty() ? book.since(position_in(record, in.since), kPageBytes) : Book::Page();
    for (const std::string& id : in.ids) {
      if (const Mark* mark = book.find(id)) page.marks.push_back(*mark);
    }
    return MarkPolls::Reading{{.version = record.info.version,
                               .lineage = record.lineage(),
                               .marks = as_shown(std::move(page.marks), record.info),
                               .cursor = fmt::format("{}{}-{}-{}", cursor_start(record), page.end.sheet,
                                                     page.end.marks, page.end.check),
                               .whole = page.whole,
                               .more = page.more,
                               .incomplete = book.incomplete()},
                              {{scan.key, scan.modified}, {sheet.key, sheet.modified}}};
  }

  struct Plan {
    std::vector<Mark> wanted{};
    std::vector<Mark> stored{};  // The answer, once nothing is wanted.
  };
  using Planner = std::function<Result<Plan>(const Book&, const ScanInfo&)>;

  static Result<> check_size(const Json& list) {
    if (list.size() <= catalog::kMostMarkChanges && dump(list).size() <= catalog::kMostMarkChangeBytes)
      return {};
    return catalog::too_many_marks();
  }

  static Result<> check_ids(const auto& list) {
    for (std::set<std::string> ids{""}; const auto& one : list) {
      if (!ids.insert(one.id).second)
        return fail(Code::invalid, "each change in one call must have the id of another mark");
    }
    return {};
  }

  // The texts stay out, since a purge does not erase the log.
  static Result<> log(const wire::Principal& who, std::string_view deed, const ScanInfo& scan,
                      const std::vector<Mark>& states) {
    std::string line = fmt::format("{} {} version {}", deed, dump(scan.name), scan.version);
    for (const Mark& state : states | std::views::take(kMostIdsLogged))
      line += fmt::format(", {} {}", name_of(state.last_change), state.id);
    if (states.size() > kMostIdsLogged) line += fmt::format(" and {} more", states.size() - kMostIdsLogged);
    return wire::audit_or_refuse(who, line);
  }

  // The scan's version and epoch stay, so viewers notice nothing.
  Result<> note_first_mark(const Row<Meta>& meta, ScanRow row) const {
    CommitRecord& commit = row.value.commit;
    MT_TRY(check_replicable(context_, commit.name));
    note_marks(commit, commit.record.value().lineage());
    stamp_change(context_, row.value);
    if (MT_TRY(Change().require(meta).put(row).attempt(context_.kv)))
      tell_holders(context_, std::nullopt, MT_TRY(read_name(context_, commit.name)).value);
    return {};
  }

  // It answers only from what it reads back, and so only with what is replicated.
  Result<Json> write(const wire::Principal& who, std::string_view deed, const std::string& name,
                     std::uint64_t version, const Planner& planner) {
    const Time deadline = context_.runtime.now() + kChangeTime;
    const auto turn = turns_.take(context_.runtime, name, deadline);
    if (!turn) return fail(Code::overloaded, "too many marks are being changed at once; try again");
    std::optional<catalog::ScanRecord> written_on;  // Once a write has been tried.
    bool swapped = false;
    const auto refuse = [&](Error error) {
      if (written_on && !swapped) std::ignore = audit(who, "lost a race for", name, written_on->info.version);
      return std::unexpected(std::move(error));
    };
    for (Duration pause = 2ms;;) {
      if (swapped) {  // The name may be another scan's by now.
        const Book book = MT_TRY(library_.read(context_, written_on->lineage())).book;
        const Result<Plan> plan = planner(book, written_on->info);
        if (plan && plan->wanted.empty())
          return catalog::ChangedMarks(as_shown(plan->stored, written_on->info));
        return fail(Code::unavailable, "the marks were erased or lost before they could be confirmed");
      }
      if (context_.runtime.now() > deadline) return refuse(contended(name).error());
      const auto meta = MT_TRY(read_sound_meta(context_));
      if (meta.value.settings.formats.written < 2)
        return fail(Code::invalid, "marks can be stored only once every node has run release 0.8");
      const Result<ScanRow> row = read_scan(context_, name);
      if (!row) return refuse(row.error());
      const catalog::ScanRecord& record = row->value.commit.record.value();
      auto [book, sheet_row] = MT_TRY(library_.read(context_, record.lineage()));
      const Result<Plan> plan = planner(book, record.info);
      if (plan && plan->wanted.empty()) return catalog::ChangedMarks(as_shown(plan->stored, record.info));
      if (const Result<> same = check_version(record.info, version); !same) return refuse(same.error());
      if (!plan) return refuse(plan.error());
      Sheet sheet = book.open_sheet();
      const bool has_room = !sheet.full;
      if (const Result<> fits = has_room ? book.append(sheet, plan->wanted) : Result<>(); !fits)
        return refuse(fits.error());
      if (!record.has_marks) {
        MT_TRY(note_first_mark(meta, *row));
        continue;
      }
      // A sheet that cannot be replicated would close the scan's marks to readers too.
      MT_TRY(check_replicable(context_, sheet_row.value.commit.name));
      if (!written_on) MT_TRY(log(who, deed, record.info, plan->wanted));
      written_on = record;
      sheet_row.value.commit.sheet = sheet.text();
      stamp_change(context_, sheet_row.value);
      if (MT_TRY(Change().require(meta).require(*row).put(sheet_row).attempt(context_.kv))) {
        swapped = has_room;
      } else {
        pause = std::min(2 * pause, kLongestPause);
        context_.runtime.sleep(Duration(context_.runtime.random() % pause.count()));
      }
    }
  }

  const Context& context_;
  Library library_;
  MarkPolls polls_;
  MarkTurns turns_;
};

}  // namespace

void serve_marks(wire::Router& router, const Context& context) {
  const auto service = std::make_shared<Service>(context);
  const auto add = [&](const char* name, wire::Role role, auto method) {
    serve(router, name, role, wire::Lane::control, std::bind_front(method, service));
  };
  add(catalog::ReadMarks::kMethod, wire::Role::read, &Service::read);
  add(catalog::ChangeMarks::kMethod, wire::Role::mark, &Service::change);
  add(catalog::RestoreMarks::kMethod, wire::Role::admin, &Service::restore);
}

}  // namespace microtome::control
