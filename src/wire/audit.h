// The audit log: who did what, from where, and who was refused. docs/security.md defines its lines.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <string>

#include "wire/rpc.h"

namespace microtome::wire {

// What somebody did. Whatever a caller chose must be in `detail` and `text` as JSON.
struct Deed {
  std::string action;  // Never a caller's text.
  std::string scan{};
  std::string detail{};
  std::string text =
      action + (scan.empty() ? "" : ' ' + dump(scan)) + (detail.empty() ? "" : ' ' + detail);  // For the log.
};

// Something that concerns the whole cluster.
inline Deed managed(const std::string& text) { return {"managed", "", text, text}; }

// It hears of each deed that is logged. `repeats` is false for a change.
using Witness = std::function<void(const Principal& who, const Deed& deed, bool repeats)>;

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

  void set_witness(Witness witness);

  void change(const Principal& who, const Deed& deed);
  void reading(const Principal& who, const Deed& deed, Time now);
  void refusal(const Principal& who, std::string_view attempt, const Error& reason, Time now,
               std::string_view scan = "");

 private:
  struct Spell {
    Time written_at;
    Time seen_at;
  };

  bool repeats(const std::string& line, Time now);
  [[nodiscard]] bool has_variant(const std::string& line, const std::string& stem) const;
  void write(const Principal& who, const Deed& deed, bool repeats);
  void write_first(const Principal& who, const Deed& deed, Time now);

  const std::function<void(const std::string&)> write_;
  std::mutex mutex_;
  Witness witness_;
  std::map<std::string, Spell> spells_;          // By line.
  std::map<std::string, std::size_t> refusals_;  // By token, in this minute.
  std::map<std::string, std::size_t> variants_;  // By token, in this hour.
  Time minute_began_;
  Time hour_began_;
};

// These write to the process's log.

void set_audit_witness(Witness witness);
// Something that changes the cluster. Each has a line.
void audit_change(const Principal& who, const Deed& deed);
// Something that shows or copies data.
void audit_reading(const Principal& who, const Deed& deed);
// Does nothing unless `reason` is `denied`.
void audit_refusal(const Principal& who, std::string_view attempt, const Error& reason,
                   std::string_view scan = "");

}  // namespace microtome::wire
