// The audit log: who did what, from where, and who was refused. docs/security.md defines its lines.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <string>

#include "wire/rpc.h"

namespace microtome::wire {

// Keeps reading and refusals from overwriting the log. It has no clock or file of its own. Thread-safe.
class AuditLog {
 public:
  // A repeated line is written again after a pause this long, or after an hour without one.
  static constexpr Duration kPause = 5min;
  static constexpr Duration kLongestSpell = 1h;
  // For each token in a minute. Callers without a good token count as one.
  static constexpr std::size_t kMaxRefusals = 60;
  // For each token in an hour: lines that differ from another only in their origin, which a caller can vary
  // at will. Past this, they keep only the origin's first address.
  static constexpr std::size_t kMaxVariants = 4096;

  explicit AuditLog(std::function<void(const std::string&)> write) : write_(std::move(write)) {}

  void change(const Principal& who, std::string_view deed);
  void reading(const Principal& who, std::string_view deed, Time now);
  void refusal(const Principal& who, std::string_view attempt, const Error& reason, Time now);

 private:
  struct Spell {
    Time written_at;
    Time seen_at;
  };

  bool repeats(const std::string& line, Time now);
  [[nodiscard]] bool has_variant(const std::string& line, const std::string& stem) const;
  void write_first(const std::string& line, Time now);

  const std::function<void(const std::string&)> write_;
  std::mutex mutex_;
  std::map<std::string, Spell> spells_;          // By line.
  std::map<std::string, std::size_t> refusals_;  // By token, in this minute.
  std::map<std::string, std::size_t> variants_;  // By token, in this hour.
  Time minute_began_;
  Time hour_began_;
};

// These write to the process's log. Whatever a caller chose must be in `deed` or `attempt` as JSON.

// Something that is about to change the cluster. Its line is synced. If that fails, as `unavailable`, the
// change must not be made.
Result<> audit_or_refuse(const Principal& who, std::string_view deed);
// The same for what a full log must not stop: a revocation, a recovery, or the news that a change was not
// made.
void audit_change(const Principal& who, std::string_view deed);
// Says how those two write and sync a line. Call it before other threads start.
void write_changes_with(std::function<Result<>(const std::string&)> write);
// Something that shows or copies data.
void audit_reading(const Principal& who, std::string_view deed);
// Does nothing unless `reason` is `denied`.
void audit_refusal(const Principal& who, std::string_view attempt, const Error& reason);

}  // namespace microtome::wire
