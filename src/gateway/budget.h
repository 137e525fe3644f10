// The bound on the memory that slices hold in a gateway, from before they are cut until they are sent, and
// how it is shared. It knows no sockets, threads or clocks.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/result.h"
#include "base/types.h"

namespace microtome::gateway {

// Who a slice is for.
struct Party {
  std::string token;  // As User::account gives it.
  std::uint64_t connection = 0;
};

// The larger a slice is, and the more its connection and its token hold, the more memory it must leave free.
// So whoever asks for less still finds room. A slice that has to wait takes memory back from readers who
// leave theirs unread, but never from a token that holds less than its own. Thread-safe.
class Budget {
  struct Entry;

 public:
  static constexpr Duration kPatience = 1s;  // A reader keeps its slice at least this long.

  // One slice's memory, which starts as none. Returns it when destroyed, which must be before the budget is.
  class Lease {
   public:
    Lease(Budget& budget, const Party& party);
    ~Lease();
    Lease(const Lease&) = delete;
    Lease& operator=(const Lease&) = delete;

    // Holds at least this much from now on. Fails as `overloaded` if there is no room now, and as `invalid`
    // if there never will be.
    Result<> grow(std::size_t bytes);
    // What `grow` last found no room for, or 0.
    [[nodiscard]] std::size_t lacked() const;
    // Like `grow`, but after a failure the lease is in line for the memory, and has asked for some back. Call
    // it again a little later.
    Result<> insist(std::size_t bytes, Time now);

    // The slice is whole, holds at most `bytes` and waits for its reader. `evict` must end that reader's
    // connection. It runs on any thread, under the budget's lock, so it must only post the work.
    void await_reader(std::size_t bytes, Time now, std::function<void()> evict);

   private:
    Budget& budget_;
    std::list<Entry>::iterator entry_;
  };

  explicit Budget(std::size_t bytes) : capacity_(bytes) {}

  // What work that only gains speed from memory may take. It stops at half of the budget, and leaves the rest
  // to slices.
  [[nodiscard]] std::size_t spare();

 private:
  struct Account {
    std::size_t bytes = 0;
    std::size_t leases = 0;
  };
  struct Entry {
    std::map<std::string, Account>::iterator token;
    std::map<std::uint64_t, Account>::iterator connection;
    std::size_t bytes = 0;
    std::size_t lacked = 0;
    bool in_line = false;
    bool evicted = false;  // Its bytes count until they are really free.
    std::optional<Time> unread_since{};
    std::function<void()> evict{};
  };

  void resize(Entry& entry, std::size_t bytes);
  Result<> grow(Entry& entry, std::size_t bytes);
  [[nodiscard]] std::size_t room_needed(const Entry& entry, std::size_t bytes) const;
  [[nodiscard]] std::size_t owed_to_others(const Entry& entry, std::size_t bytes) const;
  void take_back(const Entry& entry, Time now);

  const std::size_t capacity_;
  std::mutex mutex_;
  std::size_t used_ = 0;
  std::size_t in_line_ = 0;
  std::map<std::string, Account> tokens_;
  std::map<std::uint64_t, Account> connections_;
  std::list<Entry> entries_;  // The oldest first.
};

}  // namespace microtome::gateway
