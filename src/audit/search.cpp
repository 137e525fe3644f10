#include "audit/search.h"

#include <fmt/chrono.h>

#include <cstring>
#include <set>

#include "base/parallel.h"
#include "base/printable.h"

namespace microtome::audit {
namespace {

constexpr unsigned kThreads = 4;
constexpr std::size_t kMaxFoundBytes = 16 * kMiB;  // Compressed, they must fit one message.
// A part ends a day after its start, and a node leaves a mark each day. The rest allows for their clocks.
constexpr std::int64_t kSpanMs = 4 * kDayMs;

// Visits the lines that have the text. Most lines are never parsed.
void for_each_with(std::string_view lines, const std::string& text, const auto& visit) {
  while (const void* hit = ::memmem(lines.data(), lines.size(), text.data(), text.size())) {
    lines.remove_prefix(lines.rfind('\n', static_cast<const char*>(hit) - lines.data()) + 1);
    visit(take_line(lines));
  }
}

std::string field(const std::string& text) { return text.empty() ? "\t" : '\t' + text + '\t'; }

class Search {
 public:
  Search(const Query& query, std::size_t limit)
      : query_(query), limit_(limit), since_ms_(query.since_unix_ms) {}

  void read(const ReadPart& read_part, const std::string& part) {
    if (begun_unix_ms(part) + kSpanMs < since_ms_) return;
    const Result<std::string> lines = read_part(part);
    if (!lines) {
      ++unread_parts_;
      return;
    }
    for_each_with(*lines, field(scan_.empty() ? user_ : scan_), std::bind_front(&Search::consider, this));
    for_each_with(*lines, field(kMark), [&](std::string_view line) {
      const auto mark = Event::parse(line);
      const std::scoped_lock lock(mutex_);
      if (mark && mark->kind == kMark) marks_[mark->user][mark->unix_ms] = mark->token;
    });
  }

  [[nodiscard]] Found found() const {
    Found found;
    Repeats repeats;
    for (const std::string& line : lines_) {
      if (repeats.is_new(Event::parse(line).value_or(Event()))) found.lines += line;
    }
    for (const auto& [node, ids] : marks_) {
      for (auto last = ids.begin(), next = std::next(last); next != ids.end(); last = next++) {
        if (next->second != last->second && next->first >= since_ms_ && last->first < query_.until_unix_ms)
          found.gaps.push_back(
              fmt::format("node {} lost its log between {} and {}, perhaps with its last events", node,
                          time_text(last->first), time_text(next->first)));
      }
    }
    if (unread_parts_ > 0)
      found.gaps.push_back(fmt::format("{} of the trail's files cannot be read", unread_parts_.load()));
    if (more_) found.gaps.emplace_back("there are too many events; ask for the earlier ones with --until");
    return found;
  }

 private:
  void consider(std::string_view line) {
    const std::int64_t unix_ms = std::strtoll(line.begin(), nullptr, 10);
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
  std::atomic<std::size_t> unread_parts_ = 0;
  std::mutex mutex_;
  std::set<std::string> lines_;
  std::size_t bytes_ = 0;
  bool more_ = false;
  std::map<std::string, std::map<std::int64_t, std::string>> marks_;  // Each node's ids, by time.
};

}  // namespace

Found search(const Listing& parts, const ReadPart& read, const Query& query, std::size_t limit) {
  const std::vector<Listing::value_type> newest_first(parts.rbegin(), parts.rend());
  Search search(query, limit);
  parallel_each(parts.size(), std::min(kThreads, usable_cores()),
                [&](std::size_t part) { search.read(read, newest_first[part].first); });
  Found found = search.found();
  if (!parts.empty()) found.since_unix_ms = begun_unix_ms(parts.begin()->first);
  return found;
}

std::string time_text(std::int64_t unix_ms) { return fmt::format("{:%FT%TZ}", fmt::gmtime(unix_ms / 1000)); }

}  // namespace microtome::audit
