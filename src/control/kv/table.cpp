#include "control/kv/table.h"

#include <spdlog/spdlog.h>

#include "catalog/paging.h"
#include "control/kv/seal.h"

namespace microtome::control {
namespace {

bool is_damaged(const catalog::Entry& entry) {
  std::string_view key = entry.key;
  if (const std::string_view prefix = key::kChanges; key.starts_with(prefix)) {
    if (entry.value.empty()) return false;
    key.remove_prefix(prefix.size());
  }
  return !is_intact(key, entry.value);
}

Result<> drop_damaged(catalog::Kv& kv, const catalog::Entry& entry) {
  spdlog::error("the catalog's key {} is damaged", dump(entry.key));
  Row<Meta> meta{key::kMeta, {}, entry.modified};
  if (entry.key != key::kMeta) meta = MT_TRY(read_row<Meta>(kv, key::kMeta));
  catalog::Transaction drop{{{entry.key, entry.modified}, {meta.key, meta.modified}}};
  if (meta.exists()) {
    meta.value.behind = true;
    for (const std::string& key : {meta.key, key::kChanges + meta.key})
      drop.puts.emplace_back(key, seal(meta.key, meta.value));
  }
  if (std::ranges::none_of(drop.puts, [&](const auto& put) { return put.first == entry.key; }))
    drop.deletes.push_back(entry.key);
  const auto dropped = kv.commit(drop);
  if (!dropped && dropped.error().code != Code::conflict) return std::unexpected(dropped.error());
  return {};
}

}  // namespace

Result<> check_entries(catalog::Kv& kv, const std::vector<catalog::Entry>& entries) {
  Result<> outcome;
  for (const catalog::Entry& entry : entries) {
    if (!is_damaged(entry)) continue;
    MT_TRY(drop_damaged(kv, entry));
    outcome =
        fail(Code::unavailable, "an entry of the catalog is damaged; it is rebuilt once the nodes are up");
  }
  return outcome;
}

Result<> scan_range(catalog::Kv& kv, catalog::Range range, Freshness freshness,
                    const std::function<Result<bool>(const catalog::Entry&)>& visit) {
  for (catalog::Paging paging(std::move(range));;) {
    const auto page = MT_TRY(freshness == Freshness::any ? kv.peek(paging.page()) : kv.read(paging.page()));
    MT_TRY(check_entries(kv, page));
    for (const auto& entry : page) {
      if (!MT_TRY(visit(entry))) return {};
    }
    const bool more = page.empty() ? paging.advance(0, "", "")
                                   : paging.advance(page.size(), page.front().key, page.back().key);
    if (!more) return {};
  }
}

Change& Change::put(const std::string& key, const Json& value) {
  const std::string text = seal(key, value);
  transaction_.puts.emplace_back(key, text);
  transaction_.puts.emplace_back(key::kChanges + key, text);
  return *this;
}

bool Change::full() const {
  constexpr std::size_t kFullOperations = 100;
  std::size_t bytes = 0;
  for (const auto& [key, value] : transaction_.puts) bytes += key.size() + value.size();
  // The largest entry, which is written twice, must still fit.
  return bytes > 192 * kKiB ||
         transaction_.guards.size() + transaction_.puts.size() + transaction_.deletes.size() >
             kFullOperations;
}

Result<> Change::commit(catalog::Kv& kv) const {
  std::ignore = MT_TRY(kv.commit(transaction_));
  return {};
}

Result<bool> Change::attempt(catalog::Kv& kv) const {
  const auto revision = kv.commit(transaction_);
  if (!revision && revision.error().code != Code::conflict) return std::unexpected(revision.error());
  return revision.has_value();
}

std::unexpected<Error> contended(const std::string& what) {
  return fail(Code::overloaded, "{} is changing too fast; try again", dump(what));
}

}  // namespace microtome::control
