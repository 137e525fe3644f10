// Lets one request read several keys in one trip to the catalog.
#pragma once

#include <algorithm>
#include <deque>

#include "control/context.h"

namespace microtome::control {

// Reads that go through `context()` are answered from what `fetch` found, for as long as they keep to its
// order. Any other read, or a commit, drops the rest. So no answer is older than the one before it. For one
// thread.
class ReadAhead final : public catalog::Kv {
 public:
  explicit ReadAhead(const Context& outer)
      : kv_(outer.kv), context_{outer.self,     outer.runtime,      *this,        outer.rpc, outer.view,
                                outer.pass_key, outer.part_extents, outer.started} {}

  // Nothing else that the caller does between this and those reads may need to come before them.
  Result<> fetch(const std::vector<std::string>& keys) {
    auto entries = MT_TRY(read_keys(keys));
    for (const std::string& key : keys) {
      const auto found = std::ranges::find(entries, key, &catalog::Entry::key);
      fetched_.push_back(found == entries.end() ? catalog::Entry{key} : std::move(*found));
    }
    return {};
  }
  [[nodiscard]] const Context& context() const { return context_; }

  Result<std::vector<catalog::Entry>> read(const catalog::Range& range) override {
    if (!range.to.empty() || range.modified_after != 0) fetched_.clear();
    fetched_.erase(fetched_.begin(), std::ranges::find(fetched_, range.from, &catalog::Entry::key));
    if (fetched_.empty()) return kv_.read(range);
    std::vector<catalog::Entry> entries;
    if (fetched_.front().modified != 0) entries.push_back(std::move(fetched_.front()));
    fetched_.pop_front();
    return entries;
  }
  Result<std::vector<catalog::Entry>> read_keys(std::span<const std::string> keys) override {
    fetched_.clear();
    return kv_.read_keys(keys);
  }
  Result<std::vector<catalog::Entry>> peek(const catalog::Range& range) override { return kv_.peek(range); }
  Result<catalog::Revision> commit(const catalog::Transaction& transaction) override {
    fetched_.clear();
    return kv_.commit(transaction);
  }
  [[nodiscard]] std::uint64_t epoch() const override { return kv_.epoch(); }
  [[nodiscard]] Time quorum_seen_at() const override { return kv_.quorum_seen_at(); }

 private:
  catalog::Kv& kv_;
  const Context context_;
  std::deque<catalog::Entry> fetched_;  // A key that is absent has the revision 0.
};

}  // namespace microtome::control
