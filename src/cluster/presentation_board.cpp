#include "cluster/presentation_board.h"

#include "access/presentations.h"

namespace microtome::cluster {

void PresentationBoard::install(wire::Router& router, const std::string& token_key) {
  using wire::Lane, wire::Principal, wire::Role;
  wire::serve<wire::ShowView>(
      router, Role::read, Lane::quick,
      [this, token_key](const Principal& who, const wire::ShowView& call) -> Result<> {
        MT_TRY(access::check_presenter(who, call.key, token_key));
        return show(who.token_id, call, Clock::now());
      });
  wire::serve<wire::WatchPresentation>(
      router, Role::read, Lane::quick,
      [this](const Principal& who, const wire::WatchPresentation& call) -> Result<wire::PresentationState> {
        MT_TRY(access::check_guest(who));
        return watch(who.token_id, call, Clock::now());
      });
}

Result<PresentationBoard::Entry*> PresentationBoard::entry_for(const std::string& id, Time now) {
  if (!entries_.contains(id)) {
    std::erase_if(entries_, [&](const auto& each) { return now - each.second.used_at > kForgetAfter; });
    if (entries_.size() >= kMaxPresentations)
      return fail(Code::overloaded, "this node relays its limit of {} presentations", kMaxPresentations);
  }
  Entry& entry = entries_[id];
  entry.used_at = now;
  return &entry;
}

Result<> PresentationBoard::show(const std::string& id, const wire::ShowView& call, Time now) {
  MT_TRY(wire::check_view(call.view));
  const std::scoped_lock lock(mutex_);
  Entry& entry = *MT_TRY(entry_for(id, now));
  entry.shown_at = now;
  if (call.number > entry.number) std::tie(entry.number, entry.view) = std::tie(call.number, call.view);
  return {};
}

Result<wire::PresentationState> PresentationBoard::watch(const std::string& id,
                                                         const wire::WatchPresentation& call, Time now) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = *MT_TRY(entry_for(id, now));
  std::erase_if(entry.watchers, [&](const auto& each) { return now - each.second.first >= kLapse; });
  if (entry.watchers.size() < kMaxWatchers || entry.watchers.contains(call.watcher))
    entry.watchers[call.watcher] = {now, call.own};
  wire::Attendance all;
  for (const auto& [watcher, report] : entry.watchers) {
    all.joined += report.second.joined;
    all.following += report.second.following;
    all.cuts += report.second.cuts;
  }
  const bool live = entry.shown_at && now - *entry.shown_at < kLapse;
  return wire::PresentationState(entry.number, entry.number > call.number ? entry.view : "", live, all);
}

}  // namespace microtome::cluster
