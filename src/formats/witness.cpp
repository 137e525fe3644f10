#include "formats/witness.h"

#include <algorithm>
#include <cerrno>
#include <mutex>

#include "base/shared_state.h"
#include "base/types.h"
#include "formats/watch.h"

namespace microtome::formats {
namespace {

// The living witnesses. While one of these exists, it also guards their members.
class Witnesses {
 public:
  [[nodiscard]] std::vector<Witness*>& all() const { return shared_.all; }

 private:
  struct Shared {
    std::mutex mutex;
    std::vector<Witness*> all;
  };
  static Shared& shared() {
    static auto* const never_destroyed = new Shared;  // A thread may still read while its process exits.
    return *never_destroyed;
  }

  SharedStateUse use_;
  Shared& shared_ = shared();
  std::scoped_lock<std::mutex> lock_{shared_.mutex};
};

std::size_t hash_of(std::string_view path) { return std::hash<std::string_view>()(path); }

std::array<std::uint32_t, 3> row_of(std::string_view file, FileState state) {
  const std::uint64_t hash = hash_of(file);
  return {static_cast<std::uint32_t>(hash >> 32), static_cast<std::uint32_t>(hash), state};
}

}  // namespace

FileState state_of(const struct stat& status) {
  std::uint64_t hash = 0;
  for (const std::int64_t fact : {status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec,
                                  status.st_ctim.tv_sec, status.st_ctim.tv_nsec})
    hash = mix64(hash + static_cast<std::uint64_t>(fact));
  return std::max<FileState>(static_cast<FileState>(hash), 1);
}

void TreeState::add(std::string_view file, FileState state) { files_.push_back(row_of(file, state)); }

void TreeState::sort() { std::ranges::sort(files_); }

std::optional<FileState> TreeState::find(std::string_view file) const {
  if (!file.starts_with(prefix_) || file.substr(prefix_.size()).starts_with("../")) return std::nullopt;
  const auto found = std::ranges::lower_bound(files_, row_of(file, 0));
  return found != files_.end() && *found == row_of(file, found->back()) ? found->back() : 0;
}

Witness::Witness() { Witnesses().all().push_back(this); }

Witness::~Witness() { std::erase(Witnesses().all(), this); }

void Witness::expect(const Path& file, FileState state) {
  const Witnesses lock;
  if (files_.emplace(hash_of(file.native()), state).first->second != state && verdict_)
    verdict_ = refuse_changed(file);
}

const TreeState& Witness::expect(TreeState tree) {
  const Witnesses lock;
  return trees_.emplace_back(std::move(tree));
}

void Witness::object(Error error) {
  const Witnesses lock;
  if (verdict_) verdict_ = std::unexpected(std::move(error));
}

Result<> Witness::verdict() const {
  const Witnesses lock;
  return verdict_;
}

std::optional<FileState> Witness::expected(const Path& file, std::size_t hash) const {
  if (const auto found = files_.find(hash); found != files_.end()) return found->second;
  for (const TreeState& tree : trees_) {
    if (const std::optional<FileState> state = tree.find(file.native())) return state;
  }
  return std::nullopt;
}

void Witness::saw(const Path& file, FileState state) {
  const std::size_t hash = hash_of(file.native());
  for (const Witnesses witnesses; Witness * witness : witnesses.all()) {
    if (witness->verdict_ && witness->expected(file, hash).value_or(state) != state)
      witness->verdict_ = state == 0 ? refuse_gone(file) : refuse_changed(file);
  }
}

void Witness::failed_to_see(const Path& file, int os_error) {
  if (means_absent(os_error)) return saw(file, 0);
  for (const Witnesses witnesses; Witness * witness : witnesses.all()) {
    if (witness->verdict_ && witness->expected(file, hash_of(file.native()))) witness->verdict_ = refuse_unseen(file, os_error);
  }
}

bool means_absent(int os_error) { return os_error == ENOENT || os_error == ENOTDIR; }

std::unexpected<Error> refuse_gone(const Path& path) {
  auto gone =
      refusal(path, "is gone, or a part of it is: it was unmounted, or changed while it was being read");
  gone.error().os_error = ENOENT;
  return gone;
}

}  // namespace microtome::formats
