// The commit records that this node keeps, as notes in its store.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <unordered_map>

#include "control/names/version_records.h"

namespace microtome::control {

// The names that start with `prefix` and come after `after`, up to `last` unless that is empty.
struct NameRange {
  std::string prefix{};
  std::string after{};
  std::string last{};
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NameRange, prefix, after, last)

// One page of a node's commit records.
struct RankPage {
  std::map<std::string, Rank> ranks;
  bool more = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RankPage, ranks, more)

// The latest versions that an operator has asked to discard.
struct Fence {
  std::vector<VersionId> swept;  // They may not commit, even if a catalog that has them pending is put back.
  std::vector<VersionId>
      discarded;  // No node had a commit record of these, so one that turns up later is void.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Fence, swept, discarded)

// An asker that knows of fewer nodes may ask the wrong ones, and one with earlier Quorums too few. So a
// request of marker.put, marker.ranks or marker.list says what the asker knows, and the reply adds the rest.
Json with_known(const ClusterView& view, Json request);
void learn_news(SharedView& view, const Json& reply);

// How far a node that has joined has got. See Newcomer.
enum class Standing : std::uint8_t { stranger, introduced, settled };

// Serves marker.put, marker.ranks, marker.list, marker.get, marker.fence, marker.fenced and marker.fences.
// A commit record is only ever replaced by a newer one. Asked about a name, the node answers from its records
// too. It tells no ranks while disks that it has yet to read may hide a commit record, and so counts as
// silent. Thread-safe.
class CommitStore {
 public:
  CommitStore(wire::Router& router, store::Store& store, VersionRecords& records, const SharedView& view);

  // Keeps the commit record unless the node has a newer one, and answers with the rank now held. `first` is
  // for a change that has never been replicated.
  Result<Json> offer(const CommitRecord& commit, bool first);
  // Whether it has a commit record of the name with a lower rank.
  bool keeps_below(const std::string& name, const Rank& rank);
  // Takes in the commit records of disks that have returned, and writes again those that the disks have lost,
  // and the fence. It then notes which disks it does without, so that the next run does not wait for them.
  void mend();
  // Writes again a few of the commit records that `mend` found on one disk, though two could have them. So
  // few that other writes hardly wait.
  void spread_some();
  // Call it once nothing on the unread disks is needed. A node with any disk then counts as having lost them.
  // Returns whether that is news, and so calls for `mend`.
  bool give_up_unread() { return sight_ == Sight::some && !unread_given_up_.exchange(true); }
  // A digest of the versions that it knows to be discarded.
  std::uint64_t discards();
  [[nodiscard]] Standing standing() const { return standing_; }
  void set_standing(Standing standing) { standing_ = standing; }

 private:
  struct Kept {
    Rank rank;
    std::string text;
  };

  // How many of its commit records the disks have shown in this run. A note is on two of them.
  enum class Sight : std::uint8_t { none, some, all };

  struct OnDisks {
    std::string_view key;
    std::size_t count = 0;
  };
  using Copies = std::unordered_map<std::string_view, OnDisks>;  // By a note's text.

  using Paths = std::multiset<std::string>;

  // The disks that hold no commit record that is needed. A disk that could not be written keeps an older copy
  // of this note, so the highest serial counts.
  struct Spared {
    std::uint64_t serial = 0;
    Paths disks;
    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Spared, serial, disks)
  };

  // Held while a note is written. Each name has one, so that the syncs of many overlap.
  std::mutex& writing(const std::string& name) { return writing_.at(name_hash(name) % writing_.size()); }
  std::vector<std::unique_lock<std::mutex>> stop_writers() { return {writing_.begin(), writing_.end()}; }
  std::optional<Kept> kept(const std::string& name);
  [[nodiscard]] Sight sight_of(const std::vector<store::DiskStatus>& disks) const;
  [[nodiscard]] Result<> check_sight() const;
  // These take in what the disks have.
  void load_spared();
  std::size_t load_fence();  // Returns how many disks have all of it.
  void load_commits(const Copies& copies);
  void note_spared(const Paths& unread);
  Result<> fence_off(const Fence& more);
  RankPage ranks(const std::vector<std::string>& names);
  RankPage list(const NameRange& names);
  Json get(const std::vector<std::string>& names);

  store::Store& store_;
  VersionRecords& records_;
  const SharedView& view_;
  std::atomic<Standing> standing_ = Standing::settled;
  std::atomic<Sight> sight_ = Sight::none;
  std::atomic<bool> unread_given_up_ = false;
  std::array<std::mutex, 16> writing_;  // Taken before `mutex_`.
  std::mutex mutex_;  // An entry of `kept_` changes only under this and its name's. `fence_` needs all.
  std::map<std::string, Kept> kept_;
  Fence fence_;
  Spared spared_;                         // Under all of `writing_`.
  std::vector<std::string> on_one_disk_;  // Names. Under `mutex_`.
};

}  // namespace microtome::control
