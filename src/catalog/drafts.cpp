#include "catalog/drafts.h"

#include <algorithm>

#include "catalog/layout_changes.h"

namespace microtome::catalog {

Layout Sealed::layout(Layout of_draft) const {
  std::erase_if(of_draft.members, [&](const Layout::Member& member) {
    return std::ranges::binary_search(absent, member.node);
  });
  // The extents may have been sealed before the draft was given a third copy.
  if (of_draft.members.size() == 2) set_copies(of_draft, 2, {});
  return of_draft;
}

void DraftProgress::add(const Sealed& more) {
  if (more.extents.empty()) return;
  forget(more.extents);
  if (const auto same = std::ranges::find(sealed, more.absent, &Sealed::absent); same != sealed.end()) {
    same->extents.add(more.extents);
  } else {
    sealed.push_back(more);
  }
}

void DraftProgress::forget(const Ranges& extents) {
  for (Sealed& some : sealed) some.extents = some.extents.without(extents);
  std::erase_if(sealed, [](const Sealed& some) { return some.extents.empty(); });
}

Result<bool> Draft::exchange(Directory& directory, std::optional<DraftProgress> progress) {
  DraftState state = MT_TRY(directory.call(SaveDraft(ingest_, key_, serial_, std::move(progress))));
  ingest_.is_draft = true;
  serial_ = state.serial;
  progress_ = std::move(state.progress);
  info_ = std::move(state.info);
  expired_shares_ = std::move(state.expired_shares);
  return state.saved;
}

Ranges Draft::shares_to_repeat(std::uint32_t share) const {
  const Ranges missing = Ranges(0, info_.shares).without(progress_.ended_shares);
  const bool run_again = expired_shares_.contains(share) && progress_.ended_shares.count() > 1;
  return !run_again && missing.without(expired_shares_).empty() ? missing : Ranges();
}

Result<> Draft::load(Directory& directory) {
  if (in_catalog()) std::ignore = MT_TRY(exchange(directory, std::nullopt));
  return {};
}

// Each lost race is another client's success, so the loop needs no limit.
Result<> Draft::save(Directory& directory, const Update& update) {
  for (;;) {
    update(progress_);
    if (MT_TRY(exchange(directory, progress_))) return {};
  }
}

}  // namespace microtome::catalog
