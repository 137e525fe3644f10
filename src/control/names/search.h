// Finding the entries that a listing wants, without reading every entry.
//
// The controller's SearchIndex has each scan's attributes, so it can name the candidates. They are then read
// from the catalog and checked, as in any other listing. If the controller does not answer, every entry is
// read.
#pragma once

#include "base/attributes.h"
#include "control/kv/table.h"

namespace microtome::control {

struct Context;

inline constexpr std::uint64_t kAnyImport = UINT64_MAX;

// The first `limit` names with the prefix that come after `after`. See ListOptions.
struct Search {
  std::string prefix;
  std::string after{};
  std::uint32_t limit = 1;
  std::string contains{};
  std::vector<std::string> where{};
  bool deleted = false;
  std::uint64_t former_import = 0;  // If not 0, it wants the names that list this, or any for kAnyImport.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Search, prefix, after, limit, contains, where, deleted, former_import)

// The conditions of a Search.
class Selection {
 public:
  static Result<Selection> of(const Search& search);

  // Leaves out the scans that fail the test, before pages are counted. The controller's index ignores it.
  void restrict(std::function<bool(const ScanInfo&)> visible) { visible_ = std::move(visible); }

  [[nodiscard]] const Filter& filter() const { return filter_; }
  [[nodiscard]] bool takes_name(std::string_view name) const { return filter_.takes_name(name); }
  [[nodiscard]] bool takes(const CommitRecord& commit) const;
  [[nodiscard]] bool takes(const catalog::ScanRecord& record) const;

 private:
  Selection(Filter filter, const Search& search)
      : filter_(std::move(filter)), deleted_(search.deleted), former_import_(search.former_import) {}

  Filter filter_;
  bool deleted_;
  std::uint64_t former_import_;
  std::function<bool(const ScanInfo&)> visible_;
};

struct Candidates {
  std::uint64_t epoch = 0;  // See Kv::epoch.
  std::vector<std::string> names;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Candidates, epoch, names)

// The reply of controller.page_end: the last name of the page that a Search asks for. It is only a hint, and
// is empty if the page is not full.
struct PageEnd {
  std::string name;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PageEnd, name)

struct Found {
  std::vector<Row<ScanEntry>> rows;  // Each as read_name gives it. It may have changed since it was selected.
  bool more = false;
};

// Disjoint and in order.
using Prefixes = std::vector<std::string>;

// Searches under each of `prefixes`, in place of the search's own. Fails as `unavailable` if the catalog may
// have forgotten a name.
Result<Found> find_names(const Context& context, const Prefixes& prefixes, Search search,
                         const Selection& selection);

}  // namespace microtome::control
