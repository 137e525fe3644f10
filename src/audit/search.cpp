#include "audit/search.h"

#include <cstring>

#include "audit/outbox.h"
#include "base/parallel.h"
#include "base/printable.h"

namespace microtome::audit {
namespace {

constexpr unsigned kThreads = 4;
constexpr std::size_t kMaxFoundBytes = 32 * kMiB;
// An event is no later than this after the start of its part, or after its outbox's last mark.
constexpr std::int64_t kSpanMs = 2 * kDayMs;

// Visits the events whose lines have the text. Most lines are never parsed.
void for_each_with(std::string_view lines, const std::string& text, const auto& visit) {
  while (const void* hit = ::memmem(lines.data(), lines.size(), text.data(), text.size())) {
    lines.remove_prefix(lines.rfind('\n', static_cast<const char*>(hit) - lines.data()) + 1);
    const std::string_view line = take_line(lines);
    visit(std::strtoll(line.begin(), nullptr, 10), line);
  }
}

std::string field(const std::string& text) { return text.empty() ? "\t" : '\t' + text + '\t'; }

class Search {
 public:
  Search(const Query& query, std::size_t limit)
      : query_(query), limit_(limit), since_ms_(query.since_unix_ms) {}

  void read(Trail& trail, const std::string& part) {
    if (begun_unix_ms(part) + (2 * kSpanMs) < since_ms_) return;
    const Result<std::string> lines = trail.read(part);
    if (!lines && lines.error().code == Code::damaged) ++damaged_parts_;
    if (!lines) return;
    for_each_with(*lines, field(scan_.empty() ? user_ : scan_), std::bind_front(&Search::consider, this));
    for_each_with(*lines, field(kMark), [&](std::int64_t unix_ms, std::string_view line) {
      const auto mark = Event::parse(line);
      const std::scoped_lock lock(mutex_);
      if (mark && mark->kind == kMark && unix_ms >= marks_[mark->token].unix_ms) marks_[mark->token] = *mark;
    });
  }

  [[nodiscard]] Found found() const {
    Found found{.more = more_, .damaged_parts = damaged_parts_};
    Repeats repeats;
    for (const std::string& line : lines_) {
      const Event event = Event::parse(line).value_or(Event());
      if (repeats.has(event)) continue;
      repeats.add(event);
      found.lines += line;
    }
    for (const auto& [id, mark] : marks_) {
      if (mark.action != kStopped && mark.unix_ms + kSpanMs >= since_ms_ &&
          mark.unix_ms < query_.until_unix_ms)
        found.unfinished.push_back(mark);
    }
    return found;
  }

 private:
  void consider(std::int64_t unix_ms, std::string_view line) {
    if (unix_ms < since_ms_ || unix_ms >= query_.until_unix_ms) return;
    const auto event = Event::parse(line);
    if (!event || event->kind == kMark || (!scan_.empty() && event->scan != scan_) ||
        (!user_.empty() && event->user != user_))
      return;
    const std::scoped_lock lock(mutex_);
    if (lines_.emplace(line).second) bytes_ += line.size();
    while (lines_.size() > limit_ || bytes_ > kMaxFoundBytes) {
      more_ = true;
      bytes_ -= lines_.extract(lines_.begin()).value().size();
      since_ms_ = std::stoll(*lines_.begin());
    }
  }

  const Query& query_;
  const std::size_t limit_;
  const std::string scan_ = printable(query_.scan);
  const std::string user_ = printable(query_.user);
  std::atomic<std::int64_t> since_ms_;  // It rises once there are too many events.
  std::atomic<std::size_t> damaged_parts_ = 0;
  std::mutex mutex_;
  std::set<std::string> lines_;
  std::size_t bytes_ = 0;
  bool more_ = false;
  std::map<std::string, Event> marks_;  // The last of each outbox.
};

}  // namespace

Found search(Trail& trail, const Query& query, std::size_t limit) {
  const Listing listing = trail.listing();
  const std::vector<Listing::value_type> newest_first(listing.rbegin(), listing.rend());
  Search search(query, limit);
  parallel_each(listing.size(), std::min(kThreads, usable_cores()),
                [&](std::size_t part) { search.read(trail, newest_first[part].first); });
  return search.found();
}

}  // namespace microtome::audit
