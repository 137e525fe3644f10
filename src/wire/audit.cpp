#include "wire/audit.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"

namespace microtome::wire {
namespace {

constexpr std::size_t kMaxSpells = 16384;
constexpr std::size_t kMaxAttemptBytes = 512;

std::string line_of(const Principal& who, std::string_view deed) {
  std::string line = fmt::format("audit: {} {}; token {} from {}", dump(who.name), deed, dump(who.token_id),
                                 dump(who.address));
  if (who.linked_version != 0) line += " by a link";
  if (!who.origin.empty()) line += " for " + dump(who.origin);
  return printable(line);
}

AuditLog& process_log() {
  static AuditLog log([](const std::string& line) { spdlog::info("{}", line); });
  return log;
}

std::function<Result<>(const std::string&)>& change_writer() {
  static std::function<Result<>(const std::string&)> write = [](const std::string& line) {
    spdlog::info("{}", line);
    return Result<>();
  };
  return write;
}

}  // namespace

void AuditLog::change(const Principal& who, std::string_view deed) { write_(line_of(who, deed)); }

void AuditLog::reading(const Principal& who, std::string_view deed, Time now) {
  std::string line = line_of(who, deed);
  const std::scoped_lock lock(mutex_);
  if (repeats(line, now)) return;
  if (now - hour_began_ >= 1h) {
    hour_began_ = now;
    variants_.clear();
  }
  if (const std::size_t address_bytes = who.origin.find(' '); address_bytes != std::string::npos) {
    const std::string stem = line.substr(0, line.size() - dump(who.origin).size());
    if (has_variant(line, stem) && ++variants_[who.token_id] > kMaxVariants) {
      line = stem + dump(who.origin.substr(0, address_bytes) + " forwarding too many addresses to log");
      if (repeats(line, now)) return;
    }
  }
  write_first(line, now);
}

// Whether another line starts with `stem`.
bool AuditLog::has_variant(const std::string& line, const std::string& stem) const {
  auto other = spells_.lower_bound(stem);
  if (other != spells_.end() && other->first == line) ++other;
  return other != spells_.end() && other->first.starts_with(stem);
}

void AuditLog::refusal(const Principal& who, std::string_view attempt, const Error& reason, Time now) {
  const std::string line = line_of(
      who, fmt::format("was refused {}: {}", attempt.substr(0, kMaxAttemptBytes), dump(reason.message)));
  const std::scoped_lock lock(mutex_);
  if (repeats(line, now)) return;
  if (now - minute_began_ >= 1min) {
    minute_began_ = now;
    refusals_.clear();
  }
  const std::size_t count = ++refusals_[who.token_id];
  if (count <= kMaxRefusals) write_first(line, now);
  if (count == kMaxRefusals + 1) change(who, "was refused too often to log the rest of this minute");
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
void AuditLog::write_first(const std::string& line, Time now) {
  if (spells_.size() >= kMaxSpells) {
    std::erase_if(spells_, [&](const auto& entry) { return now - entry.second.seen_at >= kPause; });
    if (spells_.size() > kMaxSpells / 2) spells_.clear();
  }
  spells_[line] = {now, now};
  write_(line);
}

Result<> audit_or_refuse(const Principal& who, std::string_view deed) {
  const Result<> written = change_writer()(line_of(who, deed));
  if (written) return {};
  return fail(Code::unavailable, "a node cannot write its audit log: {}", written.error().message);
}

void audit_change(const Principal& who, std::string_view deed) { std::ignore = audit_or_refuse(who, deed); }

void write_changes_with(std::function<Result<>(const std::string&)> write) {
  change_writer() = std::move(write);
}

void audit_reading(const Principal& who, std::string_view deed) {
  process_log().reading(who, deed, Clock::now());
}

void audit_refusal(const Principal& who, std::string_view attempt, const Error& reason) {
  if (reason.code == Code::denied) process_log().refusal(who, attempt, reason, Clock::now());
}

}  // namespace microtome::wire
