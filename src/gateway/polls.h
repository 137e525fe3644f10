// Asks for the readers' version hints. Readers who wait together share a call, so a backlog makes the calls
// fewer and not the wait longer. It knows no sockets.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "base/pool.h"
#include "catalog/directory.h"

namespace microtome::gateway {

// A hint only says whether to read the catalog, which each reader does with its own token. So one token's
// answer serves any other that asked about the same scans before the call began. Thread-safe.
class Polls {
 public:
  using Names = std::vector<std::string>;
  using Hints = std::vector<catalog::ScanHint>;  // One for each name, or none at all.

  struct Poll {
    std::string token;
    Names names;
    std::function<Hints(const Names&)> call;  // With that token. It blocks.
    std::function<void(Hints)> done;          // Runs once, on any thread.
    std::optional<std::string>
        prefix{};  // As prefix_of gives it. Tokens with the same can ask for one another.
  };

  explicit Polls(std::size_t threads) : idle_threads_(threads), pool_(threads) {}

  void add(Poll poll);
  // The scan's last hint, if the call for it began at `since` or later, which must be within the last second.
  std::optional<catalog::ScanHint> recall(const std::string& name, Time since);

 private:
  using Line = std::list<std::pair<std::uint64_t, Poll>>;  // In the order of their numbers.

  // False if no poll waits, after which the thread counts as idle.
  bool serve_oldest();
  // Moves the polls that suit, of those with a number below `end`, to `taken`.
  void take(Line& taken, std::uint64_t end, const std::function<bool(const Poll&)>& suits);

  std::mutex mutex_;
  Line waiting_;
  std::uint64_t next_number_ = 0;
  std::map<std::string, std::pair<Time, catalog::ScanHint>> recent_;
  Time swept_at_;
  std::size_t idle_threads_;
  Pool pool_;
};

}  // namespace microtome::gateway
