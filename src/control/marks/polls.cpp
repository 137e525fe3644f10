#include "control/marks/polls.h"

#include <algorithm>

#include "control/names/names.h"

namespace microtome::control {
namespace {

constexpr std::size_t kMostScans = 8192;  // Beyond that, all are forgotten.
constexpr Duration kPace = 50ms;  // A poll holds a thread of its gateway and one of its node while it waits.

std::vector<Result<bool>> unchanged(const Context& context, std::span<const MarkPolls::Revisions> polls) {
  MarkPolls::Revisions now;
  std::vector<std::string> keys;
  for (const auto& rows : polls) {
    for (const auto& [key, modified] : rows) {
      if (now.emplace(key, 0).second) keys.push_back(key);
    }
  }
  const auto entries = context.kv.read_keys(keys);
  // Many long rows may not fit one reply, so each of several polls is left to a reading of its own.
  if (!entries && polls.size() > 1) return std::vector<Result<bool>>(polls.size(), false);
  if (!entries) return {std::unexpected(entries.error())};
  for (const catalog::Entry& entry : *entries) now[entry.key] = entry.modified;
  std::vector<Result<bool>> answers;
  for (const auto& rows : polls) answers.emplace_back(std::ranges::includes(now, rows));
  return answers;
}

}  // namespace

MarkPolls::MarkPolls(const Context& context)
    : context_(context), checks_(context.runtime, kPace, std::bind_front(unchanged, std::cref(context))) {}

Result<catalog::MarkPage> MarkPolls::page(const std::string& name, const std::string& cursor,
                                          const std::function<Result<Reading>()>& read) {
  if (cursor.empty()) return MT_TRY(read()).page;
  const std::optional<Known> known = recall(name, cursor);
  if (known && MT_TRY(checks_.get(known->rows)) && context_.kv.epoch() == known->epoch) return known->page;
  const catalog::Revision meta = MT_TRY(read_sound_meta(context_)).modified;
  const std::uint64_t epoch = context_.kv.epoch();
  Reading reading = MT_TRY(read());
  reading.rows[key::kMeta] = meta;
  // A lost sheet may come back, which writes none of these rows.
  const catalog::MarkPage& page = reading.page;
  if (page.marks.empty() && !page.whole && !page.more && !page.incomplete) keep(name, {reading, epoch});
  return std::move(reading.page);
}

std::optional<MarkPolls::Known> MarkPolls::recall(const std::string& name, const std::string& cursor) {
  const std::scoped_lock lock(mutex_);
  const auto found = known_.find(name);
  if (found == known_.end() || found->second.page.cursor != cursor) return std::nullopt;
  return found->second;
}

void MarkPolls::keep(const std::string& name, Known known) {
  const std::scoped_lock lock(mutex_);
  if (known_.size() >= kMostScans) known_.clear();
  known_[name] = std::move(known);
}

}  // namespace microtome::control
