// Typed reads and writes of the catalog.
#pragma once

#include <functional>
#include <optional>

#include "catalog/kv.h"
#include "control/kv/schema.h"

namespace microtome::control {

// A value as it was read. An absent key gives the default value and revision 0.
template <class T>
struct Row {
  std::string key;
  T value{};
  catalog::Revision modified = 0;

  [[nodiscard]] bool exists() const { return modified != 0; }
};

template <class T>
Result<Row<T>> parse_row(const catalog::Entry& entry) {
  const auto json = parse_json(entry.value);
  auto value = json ? decode<T>(*json) : std::unexpected(json.error());
  if (!value) {
    return fail(Code::damaged, "the catalog's key {} is unreadable: {}", dump(entry.key),
                value.error().message);
  }
  return Row<T>{entry.key, *std::move(value), entry.modified};
}

// Fails as `unavailable` if any of the entries is damaged. Those are deleted and the catalog is closed, so
// that it is rebuilt as after any other forgetting.
Result<> check_entries(catalog::Kv& kv, const std::vector<catalog::Entry>& entries);

// Linearizable.
template <class T>
Result<Row<T>> read_row(catalog::Kv& kv, const std::string& key) {
  const auto entries = MT_TRY(kv.read({key}));
  MT_TRY(check_entries(kv, entries));
  return entries.empty() ? Row<T>{key} : parse_row<T>(entries.front());
}

enum class Freshness : std::uint8_t { linearizable, any };

// Visits the range a page at a time, until `visit` returns false. Pages are not one snapshot.
Result<> scan_range(catalog::Kv& kv, catalog::Range range, Freshness freshness,
                    const std::function<Result<bool>(const catalog::Entry&)>& visit);

// Every row under a prefix that holds few of them.
template <class T>
Result<std::vector<Row<T>>> read_rows(catalog::Kv& kv, const char* prefix,
                                      Freshness freshness = Freshness::linearizable) {
  std::vector<Row<T>> rows;
  MT_TRY(scan_range(kv, catalog::Range::under(prefix), freshness,
                    [&](const catalog::Entry& entry) -> Result<bool> {
                      rows.push_back(MT_TRY(parse_row<T>(entry)));
                      return true;
                    }));
  return rows;
}

// Requires a controller's term. A catalog that starts afresh repeats revisions, so the holder must match too.
inline catalog::Transaction::Guard term_guard(const Row<NodeId>& term) {
  return {term.key, term.modified, dump(term.value)};
}

// A transaction that takes effect only if the rows it names are as they were read. Each write is also
// copied under change/, so that the controller can follow the catalog without scanning it.
class Change {
 public:
  Change& require(catalog::Transaction::Guard guard) {
    transaction_.guards.push_back(std::move(guard));
    return *this;
  }
  template <class T>
  Change& require(const Row<T>& row) {
    return require({row.key, row.modified});
  }
  template <class T>
  Change& put(const Row<T>& row) {
    return require(row).put(row.key, row.value);
  }
  template <class T>
  Change& erase(const Row<T>& row) {
    transaction_.deletes.push_back(row.key);
    transaction_.puts.emplace_back(key::kChanges + row.key, "");
    return require(row);
  }
  // Unconditional.
  Change& put(const std::string& key, const Json& value);

  // Room is left for a few more rows.
  [[nodiscard]] bool full() const;

  // Fails as `conflict` if a row has changed.
  Result<> commit(catalog::Kv& kv) const;
  // Puts the row, commits, and gives the row its new revision.
  template <class T>
  Result<> save(catalog::Kv& kv, Row<T>& row) {
    row.modified = MT_TRY(kv.commit(put(row).transaction_));
    return {};
  }
  // Commits, but a changed row gives false.
  Result<bool> attempt(catalog::Kv& kv) const;

 private:
  catalog::Transaction transaction_;
};

// How often a read-and-swap is repeated before `contended` is returned.
inline constexpr int kSwapAttempts = 16;
std::unexpected<Error> contended(const std::string& what);

}  // namespace microtome::control
