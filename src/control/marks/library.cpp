#include "control/marks/library.h"

namespace microtome::control {
namespace {

constexpr std::size_t kMostKeptBytes = 64 * kMiB;  // As JSON. The last book stays, whatever its size.
constexpr std::size_t kMostKeptBooks = 1024;

std::string sheets_of(std::uint64_t lineage) { return fmt::format("{}marks-{:016x}-", kSheetSign, lineage); }

std::string sheet_name(std::uint64_t lineage, const Book& book, std::uint64_t number) {
  return fmt::format("{}{:04}", sheets_of(lineage), number % book.bounds().ring);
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

// A sheet is begun only once the one before it is full and replicated. So a full sheet that has a successor
// needs no confirming, and any other is read again.
Result<Library::Kept> Library::load(const Context& context, std::uint64_t lineage) {
  std::map<std::uint64_t, Sheet> sheets;
  for (const ScanRow& row : MT_TRY(read_sheet_rows(context, lineage))) {
    if (auto sheet = MT_TRY(sheet_in(row))) std::swap(sheets[sheet->number], *sheet);
  }
  Kept kept{lineage, Book()};
  if (sheets.empty()) return kept;
  const std::uint64_t last = sheets.rbegin()->first;
  for (std::uint64_t number = last - std::min(last, kept.book.bounds().ring - 1); number < last; ++number) {
    std::optional<Sheet> sheet;
    if (auto found = sheets.extract(number)) sheet = std::move(found.mapped());
    if (!sheet || !sheet->full)
      sheet = MT_TRY(sheet_in(MT_TRY(read_name(context, sheet_name(lineage, kept.book, number)))));
    if (sheet && sheet->number > number) return contended("the scan's marks");
    if (!sheet || sheet->number < number) sheet = Sheet{.number = number, .lost = true};
    sheet->lost |= !std::exchange(sheet->full, true);
    kept.book.put(*std::move(sheet));
  }
  kept.book.put(std::move(sheets.at(last)));
  return kept;
}

Result<std::optional<ScanRow>> Library::follow(const Context& context, Kept& kept) {
  Book& book = kept.book;
  const bool confirmed = book.last() == nullptr || kept.last != Rank();
  for (std::uint64_t number = confirmed ? book.open_number() : book.last()->number;; ++number) {
    ScanRow row = MT_TRY(read_name(context, sheet_name(kept.lineage, book, number)));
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
    const catalog::Revision meta = MT_TRY(read_sound_meta(context)).modified;
    std::optional<Kept> kept = attempt == 0 ? recall(lineage, meta) : std::nullopt;
    const bool loads = !kept;
    if (loads) kept = MT_TRY(load(context, lineage));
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
