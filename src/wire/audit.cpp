#include "wire/audit.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"

namespace microtome::wire {
namespace {

constexpr std::size_t kMaxSpells = 16384;
constexpr std::size_t kMaxAttemptBytes = 512;

std::string line_of(const Principal& who, const Deed& deed) {
  std::string line = fmt::format("audit: {} {}; token {} from {}", dump(who.name), deed.text,
                                 dump(who.token_id), dump(who.address));
  if (who.linked_version != 0) line += " by a link";
  if (!who.origin.empty()) line += " for " + dump(who.origin);
  return printable(line);
}

AuditLog& process_log() {
  static AuditLog log([](const std::string& line) { spdlog::info("{}", line); });
  return log;
}

}  // namespace

void AuditLog::set_witness(Witness witness) {
  const std::scoped_lock lock(mutex_);
  witness_ = std::move(witness);
}

void AuditLog::write(const Principal& who, const Deed& deed, bool repeats) {
  write_(line_of(who, deed));
  if (witness_) witness_(who, deed, repeats);
}

void AuditLog::change(const Principal& who, const Deed& deed) {
  const std::scoped_lock lock(mutex_);
  write(who, deed, false);
}

void AuditLog::reading(const Principal& who, const Deed& deed, Time now) {
  const std::string line = line_of(who, deed);
  const std::scoped_lock lock(mutex_);
  if (repeats(line, now)) return;
  if (now - hour_began_ >= 1h) {
    hour_began_ = now;
    variants_.clear();
  }
  if (const std::size_t address_bytes = who.origin.find(' '); address_bytes != std::string::npos) {
    const std::string stem = line.substr(0, line.size() - dump(who.origin).size());
    if (has_variant(line, stem) && ++variants_[who.token_id] > kMaxVariants) {
      Principal vague = who;
      vague.origin = who.origin.substr(0, address_bytes) + " forwarding too many addresses to log";
      if (!repeats(line_of(vague, deed), now)) write_first(vague, deed, now);
      return;
    }
  }
  write_first(who, deed, now);
}

// Whether another line starts with `stem`.
bool AuditLog::has_variant(const std::string& line, const std::string& stem) const {
  auto other = spells_.lower_bound(stem);
  if (other != spells_.end() && other->first == line) ++other;
  return other != spells_.end() && other->first.starts_with(stem);
}

void AuditLog::refusal(const Principal& who, std::string_view attempt, const Error& reason, Time now,
                       std::string_view scan) {
  scan = scan.substr(0, kMaxAttemptBytes);
  const std::string whole = std::string(attempt) + (scan.empty() ? "" : " of " + dump(scan));
  const Deed deed{"refused", std::string(scan),
                  fmt::format("{}: {}", attempt.substr(0, kMaxAttemptBytes), dump(reason.message)),
                  fmt::format("was refused {}: {}", whole.substr(0, kMaxAttemptBytes), dump(reason.message))};
  const std::string line = line_of(who, deed);
  const std::scoped_lock lock(mutex_);
  if (repeats(line, now)) return;
  if (now - minute_began_ >= 1min) {
    minute_began_ = now;
    refusals_.clear();
  }
  const std::size_t count = ++refusals_[who.token_id];
  if (count <= kMaxRefusals) write_first(who, deed, now);
  if (count == kMaxRefusals + 1) write(who, {"was refused too often to log the rest of this minute"}, false);
}

bool AuditLog::repeats(const std::string& line, Time now) {
  const auto found = spells_.find(line);
  if (found == spells_.end()) return false;
  Spell& spell = found->second;
  if (now - spell.seen_at >= kPause || now - spell.written_at >= kLongestSpell) return false;
  spell.seen_at = now;
  return true;
}

// Forgetting a line costs only that it is written again.
void AuditLog::write_first(const Principal& who, const Deed& deed, Time now) {
  if (spells_.size() >= kMaxSpells) {
    std::erase_if(spells_, [&](const auto& entry) { return now - entry.second.seen_at >= kPause; });
    if (spells_.size() > kMaxSpells / 2) spells_.clear();
  }
  spells_[line_of(who, deed)] = {now, now};
  write(who, deed, true);
}

void set_audit_witness(Witness witness) { process_log().set_witness(std::move(witness)); }

void audit_change(const Principal& who, const Deed& deed) { process_log().change(who, deed); }

void audit_reading(const Principal& who, const Deed& deed) { process_log().reading(who, deed, Clock::now()); }

void audit_refusal(const Principal& who, std::string_view attempt, const Error& reason,
                   std::string_view scan) {
  if (reason.code == Code::denied) process_log().refusal(who, attempt, reason, Clock::now(), scan);
}

}  // namespace microtome::wire
