#include "control/marks/polls.h"

#include "control/names/names.h"

namespace microtome::control {
namespace {

constexpr std::size_t kMostScans = 8192;  // Beyond that, all are forgotten.

Result<MarkPolls::Revisions> as_they_are(const Context& context, MarkPolls::Revisions rows) {
  std::vector<std::string> keys;
  for (auto& [key, modified] : rows) {
    keys.push_back(key);
    modified = 0;
  }
  for (const catalog::Entry& entry : MT_TRY(context.kv.read_keys(keys))) rows[entry.key] = entry.modified;
  return rows;
}

}  // namespace

Result<catalog::MarkPage> MarkPolls::page(const Context& context, const std::string& name,
                                          const std::string& cursor,
                                          const std::function<Result<Reading>()>& read) {
  if (cursor.empty()) return MT_TRY(read()).page;
  if (const std::optional<Known> known = recall(name, cursor)) {
    const Revisions rows = MT_TRY(as_they_are(context, known->rows));
    if (rows == known->rows && context.kv.epoch() == known->epoch) return known->page;
  }
  const catalog::Revision meta = MT_TRY(read_sound_meta(context)).modified;
  const std::uint64_t epoch = context.kv.epoch();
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
