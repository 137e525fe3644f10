#include "control/marks/library.h"

#include <charconv>

namespace microtome::control {
namespace {

constexpr std::size_t kMostKeptBytes = 64 * kMiB;  // As JSON. The last book stays, whatever its size.
constexpr std::size_t kMostKeptBooks = 1024;

std::string sheets_of(std::uint64_t lineage) { return fmt::format("{}marks-{:016x}-", kSheetSign, lineage); }

std::uint64_t floor_in(std::string_view sheet_name) {
  std::uint64_t floor = 0;
  if (const std::size_t sign = sheet_name.find('@'); sign != std::string_view::npos)
    std::from_chars(sheet_name.begin() + sign + 1, sheet_name.end(), floor);
  return floor;
}

// Absent if the name has never had one, or it was erased.
Result<std::optional<Sheet>> sheet_in(const ScanRow& row) {
  if (row.value.commit.sheet.empty()) return std::nullopt;
  return MT_TRY(Sheet::parse(row.value.commit.sheet));
}

}  // namespace

Result<std::vector<ScanRow>> read_sheet_rows(const Context& context, std::uint64_t lineage) {
  constexpr std::uint32_t kSheetsAtOnce = 12;  // The largest still fit one message.
  catalog::Range range = catalog::Range::under(key::scan(sheets_of(lineage)));
  range.limit = kSheetsAtOnce;
  std::vector<ScanRow> rows;
  for (;;) {
    const auto entries = MT_TRY(context.kv.read(range));
    MT_TRY(check_entries(context.kv, entries));
    for (const catalog::Entry& entry : entries) rows.push_back(MT_TRY(parse_row<ScanEntry>(entry)));
    if (entries.size() < kSheetsAtOnce) return rows;
    range.from = entries.back().key + '\0';
  }
}

std::string Library::sheet_name(const Kept& kept, std::uint64_t number) {
  return fmt::format("{}{:04}{}", sheets_of(kept.lineage), number % kept.book.bounds().ring,
                     kept.floor == 0 ? "" : fmt::format("@{}", kept.floor));
}

Result<std::optional<Library::Kept>> Library::load(const Context& context, std::uint64_t lineage,
                                                   std::uint64_t floor) {
  std::map<std::uint64_t, Sheets> logs{{0, {}}, {floor, {}}};
  for (const ScanRow& row : MT_TRY(read_sheet_rows(context, lineage))) {
    if (auto sheet = MT_TRY(sheet_in(row)))
      std::swap(logs[floor_in(row.value.commit.name)][sheet->number], *sheet);
  }
  Kept kept{lineage, Book()};
  for (auto& [its_floor, sheets] : logs) {
    if (its_floor != 0 && !MT_TRY(follow(context, kept))) return std::nullopt;
    kept = {lineage, kept.book.successor(), its_floor};
    MT_TRY(load_log(context, kept, std::move(sheets)));
  }
  return kept;
}

// A sheet is begun only once the one before it is full and replicated. So a full sheet that has a successor
// needs no confirming, and any other is read again.
Result<> Library::load_log(const Context& context, Kept& kept, Sheets sheets) {
  if (sheets.empty()) return {};
  const std::uint64_t last = sheets.rbegin()->first;
  for (std::uint64_t number = last - std::min(last, kept.book.bounds().ring - 1); number < last; ++number) {
    std::optional<Sheet> sheet;
    if (auto found = sheets.extract(number)) sheet = std::move(found.mapped());
    if (!sheet || !sheet->full)
      sheet = MT_TRY(sheet_in(MT_TRY(read_name(context, sheet_name(kept, number)))));
    if (sheet && sheet->number > number) return contended("the scan's marks");
    if (!sheet || sheet->number < number) sheet = Sheet{.number = number, .lost = true};
    sheet->lost |= !std::exchange(sheet->full, true);
    kept.book.put(*std::move(sheet));
  }
  kept.book.put(std::move(sheets.at(last)));
  return {};
}

Result<std::optional<ScanRow>> Library::follow(const Context& context, Kept& kept) {
  Book& book = kept.book;
  const bool confirmed = book.last() == nullptr || kept.last != Rank();
  for (std::uint64_t number = confirmed ? book.open_number() : book.last()->number;; ++number) {
    ScanRow row = MT_TRY(read_name(context, sheet_name(kept, number)));
    const bool begun = book.last() != nullptr && book.last()->number == number;
    if (begun && row.value.commit.rank() == kept.last) return row;
    std::optional<Sheet> sheet = MT_TRY(sheet_in(row));
    if (!sheet || sheet->number != number) {
      if (begun || (sheet && sheet->number > number)) return std::nullopt;
      return row;
    }
    kept.last = row.value.commit.rank();
    book.put(*std::move(sheet));
    if (!book.last()->full) return row;
  }
}

Result<OpenBook> Library::read(const Context& context, std::uint64_t lineage) {
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    const Row<Meta> settled = MT_TRY(read_sound_meta(context));
    const catalog::Revision meta = settled.modified;
    // The catalog may have gone back to before a rise.
    const std::uint64_t floor =
        std::max(settled.value.settings.version_floor, context.view.get()->settings.version_floor);
    std::optional<Kept> kept = attempt == 0 ? recall(lineage, meta) : std::nullopt;
    const bool loads = !kept || kept->floor < floor;
    if (loads) kept = MT_TRY(load(context, lineage, floor));
    if (!kept) continue;
    std::optional<ScanRow> row = MT_TRY(follow(context, *kept));
    // A damaged sheet may have been deleted meanwhile, and would seem lost.
    if (!row || (loads && MT_TRY(read_sound_meta(context)).modified != meta)) continue;
    kept->meta = meta;
    keep(*kept);
    return OpenBook{std::move(kept->book), *std::move(row)};
  }
  return contended("the scan's marks");
}

std::optional<Library::Kept> Library::recall(std::uint64_t lineage, catalog::Revision meta) {
  const std::scoped_lock lock(mutex_);
  const auto found = std::ranges::find(kept_, lineage, &Kept::lineage);
  if (found == kept_.end() || found->meta != meta || found->book.incomplete()) return std::nullopt;
  return *found;
}

void Library::keep(Kept kept) {
  kept.bytes = kept.book.bytes();
  std::size_t bytes = 0;
  std::size_t books = 0;
  const std::scoped_lock lock(mutex_);
  kept_.remove_if([&](const Kept& other) {
    if (other.lineage == kept.lineage) return true;
    bytes += other.bytes;
    return ++books >= kMostKeptBooks || bytes + kept.bytes > kMostKeptBytes;
  });
  kept_.push_front(std::move(kept));
}

}  // namespace microtome::control
