// Books of marks in the catalog. Each sheet is the commit record of a name that no scan can have. So it is
// replicated, repaired, scrubbed and rebuilt just as a scan's commit record is.
#pragma once

#include <list>
#include <mutex>

#include "control/marks/book.h"
#include "control/names/names.h"

namespace microtome::control {

// The rows that the catalog has of a lineage's sheets. They are not confirmed.
Result<std::vector<ScanRow>> read_sheet_rows(const Context& context, std::uint64_t lineage);

struct OpenBook {
  Book book;
  ScanRow row;  // Where its open sheet goes.
};

// Keeps the books that were last used, so that only their last sheets are read again. Thread-safe.
class Library {
 public:
  // As sure as `read_name`.
  Result<OpenBook> read(const Context& context, std::uint64_t lineage);

 private:
  struct Kept {
    std::uint64_t lineage = 0;
    Book book;
    std::uint64_t floor = 0;     // Of its own log.
    catalog::Revision meta = 0;  // A rebuild changes it, and may bring back a sheet.
    Rank last{};                 // Of its last sheet.
    std::size_t bytes = 0;
  };

  using Sheets = std::map<std::uint64_t, Sheet>;  // By number.

  static std::string sheet_name(const Kept& kept, std::uint64_t number);
  // Absent if an earlier log changed meanwhile.
  static Result<std::optional<Kept>> load(const Context& context, std::uint64_t lineage, std::uint64_t floor);
  static Result<> load_log(const Context& context, Kept& kept, Sheets sheets);
  // Absent if the book has gone round its ring, or has lost its end, since it was read.
  static Result<std::optional<ScanRow>> follow(const Context& context, Kept& kept);
  std::optional<Kept> recall(std::uint64_t lineage, catalog::Revision meta);
  void keep(Kept kept);

  std::mutex mutex_;
  std::list<Kept> kept_;  // The last used first.
};

}  // namespace microtome::control
