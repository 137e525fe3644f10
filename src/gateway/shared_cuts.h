// A presentation's followers ask for the same planes at the same time, so a gateway cuts each of those once.
#pragma once

#include <deque>

#include "gateway/slicer.h"

namespace microtome::gateway {

// The slices that are being cut for followers, and those that lately were. Thread-safe.
class SharedCuts {
 public:
  static constexpr Duration kLife = 3s;  // Followers on slower links ask later.
  static constexpr std::size_t kMaxKeptBytes = 256 * kMiB;
  static constexpr std::size_t kMaxKept = 4096;

  using Cut = std::function<Async<Result<Parcel>>(SliceOrder)>;
  using IsCurrent = std::function<Async<bool>(std::shared_ptr<const ScanInfo>)>;

  // It keeps slices only in memory that the budget has to spare.
  explicit SharedCuts(Budget& budget) : budget_(budget) {}

  // Gives a slice of the same account and `likeness` that is at hand or under way, or else one from `cut`.
  // Each party is charged as if it had a copy, so one that reads slowly is cut off as any reader is. A slice
  // that is at hand must pass `is_current`.
  Async<Result<Parcel>> get(Party party, std::string likeness, SliceOrder order, Cut cut,
                            IsCurrent is_current);
  // Frees those that are old, or are past the limits.
  void trim(Time now);

 private:
  using Waiters = std::vector<std::function<void(Result<Parcel>)>>;
  struct Kept {
    Time at;
    std::size_t bytes = 0;
    std::string key;
  };

  std::optional<Parcel> at_hand(const std::string& key);
  Async<Result<Parcel>> join_or_cut(std::string key, SliceOrder order, Cut cut);
  void keep(const std::string& key, const Parcel& parcel);

  Budget& budget_;
  std::mutex mutex_;
  std::map<std::pair<std::string, bool>, Waiters>
      under_way_;  // A bulk cut may be slow, so only bulk joins it.
  std::map<std::string, Parcel> parcels_;
  std::deque<Kept> kept_;  // The oldest first.
  std::size_t kept_bytes_ = 0;
};

// Equal for two `slice` messages that ask for the same answer.
std::string likeness_of(Json message);

}  // namespace microtome::gateway
