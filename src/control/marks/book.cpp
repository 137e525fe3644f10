#include "control/marks/book.h"

#include <numeric>
#include <ranges>
#include <unordered_set>

#include "base/checksum.h"

namespace microtome::control {
namespace {

std::size_t live_bytes_of(const Mark* mark) {
  return mark == nullptr || mark->removed ? 0 : dump(*mark).size();
}

}  // namespace

Result<Sheet> Sheet::parse(const std::string& text) try {
  const Json in = MT_TRY(parse_json(text));
  Sheet sheet{in.at("number"), in.at("full"), in.at("live_marks"), in.at("live_bytes")};
  for (const Json& mark : in.at("marks")) sheet.push(mark, 0);
  sheet.bytes = text.size();
  return sheet;
} catch (const Json::exception& error) {
  return fail(Code::damaged, "a sheet of marks is unreadable: {}", error.what());
}

std::string Sheet::text() const {
  Json out{{"number", number}, {"full", full}, {"live_marks", live_marks}, {"live_bytes", live_bytes}};
  out["marks"] = marks;
  return dump(out);
}

void Sheet::push(Mark mark, std::size_t mark_bytes) {
  last_places[mark.id] = marks.size();
  marks.push_back(std::move(mark));
  bytes += mark_bytes;
}

Book Book::successor() const {
  Book next = *this;
  next.earlier_ = sheets_.size();
  for (const auto& sheet : sheets_ | std::views::drop(earlier_))
    next.earlier_check_ = mix64(next.earlier_check_ + sheet->number + (sheet->marks.size() << 32U) + 1);
  return next;
}

std::uint64_t Book::open_number() const {
  return last() == nullptr ? 0 : last()->number + (last()->full ? 1 : 0);
}

std::size_t Book::bytes() const {
  return std::transform_reduce(sheets_.begin(), sheets_.end(), std::size_t{0}, std::plus(),
                               [](const auto& sheet) { return sheet->bytes; });
}

bool Book::incomplete() const { return std::ranges::any_of(sheets_, &Sheet::lost); }

const Mark* Book::find(const std::string& id, std::uint64_t revision) const {
  for (const auto& sheet : sheets_ | std::views::reverse) {
    const auto place = sheet->last_places.find(id);
    if (place == sheet->last_places.end()) continue;
    for (const Mark& mark : std::span(sheet->marks).first(place->second + 1) | std::views::reverse) {
      if (mark.id == id && (revision == 0 || mark.revision == revision)) return &mark;
    }
  }
  return nullptr;
}

Position Book::position_at(std::size_t index, std::size_t marks) const {
  const std::uint64_t check = marks == 0 ? 0 : crc32(bytes_of(dump(sheets_.at(index)->marks.at(marks - 1))));
  // A place in the earlier logs gets another number when its own log goes round.
  const std::uint64_t shift = index < earlier_ ? mix64(first_number()) : 0;
  return {first_number() + index, marks, check ^ earlier_check_ ^ shift};
}

std::uint64_t Book::first_number() const {
  return (own() == 0 ? 0 : sheets_.at(earlier_)->number) - earlier_;
}

Book::Page Book::since(std::optional<Position> position, std::size_t most_bytes) const {
  if (sheets_.empty()) return {.whole = !position || position->sheet != 0 || position->marks != 0};
  const auto is_known = [&](const Position& at) {
    const std::size_t index = at.sheet - first_number();
    return index < sheets_.size() && at.marks <= sheets_.at(index)->marks.size() &&
           position_at(index, at.marks).check == at.check;
  };
  Page page{.whole = !position || !is_known(*position)};
  const std::size_t start = page.whole ? 0 : position->sheet - first_number();
  std::size_t end = start;
  for (std::size_t bytes = 0; end + 1 < sheets_.size() && bytes < most_bytes;)
    bytes += sheets_.at(++end)->bytes;
  page.more = end + 1 < sheets_.size();
  page.end = position_at(end, sheets_.at(end)->marks.size());
  std::unordered_set<std::string_view> seen;
  for (const std::size_t index : std::views::iota(start, sheets_.size()) | std::views::reverse) {
    const std::size_t skipped = index == start && !page.whole ? position->marks : 0;
    for (const Mark& mark : sheets_.at(index)->marks | std::views::drop(skipped) | std::views::reverse) {
      if (seen.insert(mark.id).second && index <= end) page.marks.push_back(mark);
    }
  }
  std::ranges::reverse(page.marks);
  return page;
}

bool Book::earlier_logs_have(const std::string& id) const {
  return std::ranges::any_of(sheets_ | std::views::take(earlier_),
                             [&](const auto& sheet) { return sheet->last_places.contains(id); });
}

Sheet Book::open_sheet() const {
  if (last() != nullptr && !last()->full) return *last();
  Sheet sheet{.number = open_number()};
  if (earlier_ > 0) {  // They may have grown since the last count.
    for (const Mark& mark : since(std::nullopt, SIZE_MAX).marks) {
      sheet.live_marks += mark.removed ? 0 : 1;
      sheet.live_bytes += live_bytes_of(&mark);
    }
  } else if (last() != nullptr) {
    sheet.live_marks = last()->live_marks;
    sheet.live_bytes = last()->live_bytes;
  }
  if (own() + 1 < bounds_.ring) return sheet;
  for (const Mark& mark : sheets_.at(sheets_.size() + 1 - bounds_.ring)->marks) {
    if (find(mark.id) == &mark && (!mark.removed || earlier_logs_have(mark.id)))
      sheet.push(mark, dump(mark).size());
  }
  sheet.full = sheet.bytes >= bounds_.most_copied_bytes;
  return sheet;
}

// A lost sheet makes the counts too high, and never too low. A removal is never refused.
Result<> Book::append(Sheet& open, const std::vector<Mark>& states) const {
  const std::size_t marks_before = open.live_marks;
  const std::size_t bytes_before = open.live_bytes;
  for (const Mark& state : states) {
    const std::size_t old_bytes = live_bytes_of(find(state.id));
    const std::size_t bytes = dump(state).size();
    open.live_marks -= std::min<std::size_t>(open.live_marks, old_bytes > 0 ? 1 : 0);
    open.live_bytes -= std::min(open.live_bytes, old_bytes);
    open.live_marks += state.removed ? 0 : 1;
    open.live_bytes += state.removed ? 0 : bytes;
    open.push(state, bytes);
  }
  open.full = open.bytes >= bounds_.sheet_bytes;
  if (open.live_marks > std::max(marks_before, bounds_.most_marks))
    return fail(Code::invalid, "a scan has at most {} marks, and this one has {}; remove some first",
                bounds_.most_marks, marks_before);
  if (open.live_bytes > std::max(bytes_before, bounds_.most_bytes))
    return fail(Code::invalid, "a scan's marks take at most {} MiB; remove some, or shorten their texts",
                bounds_.most_bytes / kMiB);
  return {};
}

void Book::put(Sheet sheet) {
  if (last() != nullptr && last()->number == sheet.number) sheets_.pop_back();
  MT_CHECK(last() == nullptr || last()->number + 1 == sheet.number);
  sheets_.push_back(std::make_shared<const Sheet>(std::move(sheet)));
  if (own() > bounds_.ring) sheets_.erase(sheets_.begin() + static_cast<std::ptrdiff_t>(earlier_));
}

}  // namespace microtome::control
