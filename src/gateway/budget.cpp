#include "gateway/budget.h"

#include <algorithm>
#include <tuple>
#include <vector>

namespace microtome::gateway {
namespace {

// A slice leaves free a multiple of what its connection will hold and a part of what its token does, up to a
// part of the whole.
constexpr std::size_t kConnectionMultiple = 4;
constexpr std::size_t kTokenPart = 16;
constexpr std::size_t kHeadroomPart = 8;

}  // namespace

Budget::Lease::Lease(Budget& budget, const Party& party) : budget_(budget) {
  const std::scoped_lock lock(budget_.mutex_);
  entry_ = budget_.entries_.insert(budget_.entries_.end(),
                                   {budget_.tokens_.try_emplace(party.token).first,
                                    budget_.connections_.try_emplace(party.connection).first});
  ++entry_->token->second.leases;
  ++entry_->connection->second.leases;
}

Budget::Lease::~Lease() {
  const std::scoped_lock lock(budget_.mutex_);
  budget_.resize(*entry_, 0);
  if (--entry_->token->second.leases == 0) budget_.tokens_.erase(entry_->token);
  if (--entry_->connection->second.leases == 0) budget_.connections_.erase(entry_->connection);
  budget_.entries_.erase(entry_);
}

Result<> Budget::Lease::grow(std::size_t bytes) {
  const std::scoped_lock lock(budget_.mutex_);
  return budget_.grow(*entry_, bytes);
}

std::size_t Budget::Lease::lacked() const {
  const std::scoped_lock lock(budget_.mutex_);
  return entry_->lacked;
}

Result<> Budget::Lease::insist(std::size_t bytes, Time now) {
  const std::scoped_lock lock(budget_.mutex_);
  Result<> grown = budget_.grow(*entry_, bytes);
  if (entry_->lacked == 0) return grown;
  if (!std::exchange(entry_->in_line, true)) ++budget_.in_line_;
  budget_.take_back(*entry_, now);
  return grown;
}

void Budget::Lease::await_reader(std::size_t bytes, Time now, std::function<void()> evict) {
  const std::scoped_lock lock(budget_.mutex_);
  budget_.resize(*entry_, std::min(bytes, entry_->bytes));
  entry_->unread_since = now;
  entry_->evict = std::move(evict);
}

std::size_t Budget::spare() {
  const std::scoped_lock lock(mutex_);
  return (capacity_ / 2) - std::min(used_, capacity_ / 2);
}

void Budget::resize(Entry& entry, std::size_t bytes) {
  for (std::size_t* total : {&used_, &entry.token->second.bytes, &entry.connection->second.bytes})
    *total = *total - entry.bytes + bytes;
  entry.bytes = bytes;
  entry.lacked = 0;
  if (std::exchange(entry.in_line, false)) --in_line_;
}

Result<> Budget::grow(Entry& entry, std::size_t bytes) {
  if (bytes <= entry.bytes) return {};
  if (const std::size_t most = capacity_ - (capacity_ / kHeadroomPart); bytes > most) {
    return fail(Code::invalid,
                "the request is too large: it needs {} MiB, and this gateway has {} MiB for one",
                bytes / kMiB + 1, most / kMiB);
  }
  const std::size_t needed = used_ + room_needed(entry, bytes);
  if (needed > capacity_ || (in_line_ > 0 && needed + owed_to_others(entry, bytes) > capacity_)) {
    entry.lacked = bytes;
    return fail(Code::overloaded, "the gateway has no memory free for this slice");
  }
  resize(entry, bytes);
  return {};
}

std::size_t Budget::room_needed(const Entry& entry, std::size_t bytes) const {
  const std::size_t more = bytes - entry.bytes;
  const std::size_t headroom = (kConnectionMultiple * (entry.connection->second.bytes + more)) +
                               (entry.token->second.bytes / kTokenPart);
  return more + std::min(headroom, capacity_ / kHeadroomPart);
}

// A slice gives way to those in line whose tokens would still hold less than its own does, and to those of
// its own token that came first and are no larger.
std::size_t Budget::owed_to_others(const Entry& entry, std::size_t bytes) const {
  std::size_t owed = 0;
  for (bool earlier = true; const Entry& other : entries_) {
    earlier = earlier && &other != &entry;
    if (!other.in_line) continue;
    const bool first = other.token == entry.token
                           ? earlier && other.lacked <= bytes
                           : other.token->second.bytes + other.lacked <= entry.token->second.bytes + bytes &&
                                 (earlier || other.token->second.bytes < entry.token->second.bytes);
    if (first) owed = std::max(owed, other.lacked);
  }
  return owed;
}

// It cuts nobody off unless that makes enough room. The richest tokens and connections go first.
void Budget::take_back(const Entry& entry, Time now) {
  std::size_t needed = used_ + room_needed(entry, entry.lacked);
  std::size_t at_hand = 0;
  std::vector<Entry*> unread;
  for (Entry& other : entries_) {
    if (other.evicted) {
      needed -= other.bytes;
    } else if (other.unread_since && now - *other.unread_since >= kPatience &&
               other.connection != entry.connection &&
               (other.token == entry.token ||
                other.token->second.bytes >=
                    entry.token->second.bytes + std::min(other.bytes, entry.lacked))) {
      unread.push_back(&other);
      at_hand += other.bytes;
    }
  }
  if (needed <= capacity_ || needed - at_hand > capacity_) return;
  std::ranges::sort(unread, std::greater(), [&](const Entry* each) {
    return std::tuple(each->token->second.bytes, each->connection->second.bytes,
                      now - each->unread_since.value_or(now));
  });
  for (Entry* victim : unread) {
    if (needed <= capacity_) break;
    victim->evicted = true;
    victim->evict();
    needed -= victim->bytes;
  }
}

}  // namespace microtome::gateway
