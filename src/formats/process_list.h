// A list that a whole process shares.
#pragma once

#include <mutex>
#include <vector>

#include "base/shared_state.h"

namespace microtome::formats {

// There is one list for each type of entry. It is locked while one of these exists.
template <class Entry>
class ProcessList {
 public:
  [[nodiscard]] std::vector<Entry>& all() const { return shared_.all; }

 private:
  struct Shared {
    std::mutex mutex;
    std::vector<Entry> all;
  };
  static Shared& shared() {
    static auto* const never_destroyed = new Shared;  // A thread may still read while its process exits.
    return *never_destroyed;
  }

  SharedStateUse use_;
  Shared& shared_ = shared();
  std::scoped_lock<std::mutex> lock_{shared_.mutex};
};

}  // namespace microtome::formats
