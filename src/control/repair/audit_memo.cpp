#include "control/repair/audit_memo.h"

#include <algorithm>

#include "base/json_file.h"

namespace microtome::control {
namespace {

struct Saved {
  std::map<VersionId, std::uint64_t> complete;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Saved, complete)

}  // namespace

// A damaged file needs no checksum, since a wrong state matches nothing.
AuditMemo::AuditMemo(const Path& dir, store::Store& store)
    : file_(dir.empty() ? Path() : dir / "audited.json"),
      store_(store),
      complete_(load_json<Saved>(file_).value_or(Saved()).complete) {}

std::uint64_t AuditMemo::state_of(VersionId id, std::uint64_t share_hash) {
  const std::uint64_t files = store_.fingerprint(id);
  return files == 0 ? 0 : mix64(files + mix64(share_hash));
}

bool AuditMemo::was_complete(VersionId id, std::uint64_t state) {
  const std::scoped_lock lock(mutex_);
  const auto found = complete_.find(id);
  return found != complete_.end() && found->second == state;
}

void AuditMemo::note_complete(VersionId id, std::uint64_t state) {
  const std::scoped_lock lock(mutex_);
  if (state != 0 && std::exchange(complete_[id], state) != state) unsaved_ = true;
}

Result<> AuditMemo::save() {
  const std::scoped_lock saving(saving_);
  std::unique_lock lock(mutex_);
  if (!std::exchange(unsaved_, false) || file_.empty()) return {};
  lock.unlock();
  std::vector<VersionId> held = store_.versions();
  std::ranges::sort(held);
  lock.lock();
  std::erase_if(complete_, [&](const auto& entry) { return !std::ranges::binary_search(held, entry.first); });
  const Saved saved{complete_};
  lock.unlock();
  return save_json(file_, saved);
}

}  // namespace microtome::control
