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

Position position_at(const Sheet& sheet, std::size_t marks) {
  return {sheet.number, marks, marks == 0 ? 0 : crc32(bytes_of(dump(sheet.marks.at(marks - 1))))};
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

std::uint64_t Book::open_number() const {
  return sheets_.empty() ? 0 : last()->number + (last()->full ? 1 : 0);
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

Book::Page Book::since(std::optional<Position> position, std::size_t most_bytes) const {
  if (sheets_.empty()) return {.whole = !position || position->sheet + position->marks > 0};
  const std::uint64_t first = sheets_.front()->number;
  const auto is_known = [&](const Position& at) {
    if (at.sheet < first || at.sheet > last()->number) return false;
    const Sheet& sheet = *sheets_.at(at.sheet - first);
    return at.marks <= sheet.marks.size() && position_at(sheet, at.marks).check == at.check;
  };
  Page page{.whole = !position || !is_known(*position)};
  const Position start = page.whole ? Position{first} : *position;
  std::uint64_t end = start.sheet;
  for (std::size_t bytes = 0; end < last()->number && bytes < most_bytes;)
    bytes += sheets_.at(++end - first)->bytes;
  page.more = end < last()->number;
  page.end = position_at(*sheets_.at(end - first), sheets_.at(end - first)->marks.size());
  std::unordered_set<std::string_view> seen;
  for (const auto& sheet : sheets_ | std::views::drop(start.sheet - first) | std::views::reverse) {
    const std::size_t skipped = sheet->number == start.sheet ? start.marks : 0;
    for (const Mark& mark : sheet->marks | std::views::drop(skipped) | std::views::reverse) {
      if (seen.insert(mark.id).second && sheet->number <= end) page.marks.push_back(mark);
    }
  }
  std::ranges::reverse(page.marks);
  return page;
}

Sheet Book::open_sheet() const {
  if (sheets_.empty()) return {};
  if (!last()->full) return *last();
  Sheet sheet{.number = open_number(), .live_marks = last()->live_marks, .live_bytes = last()->live_bytes};
  if (sheets_.size() + 1 < bounds_.ring) return sheet;
  for (const Mark& mark : sheets_.at(sheets_.size() + 1 - bounds_.ring)->marks) {
    if (!mark.removed && find(mark.id) == &mark) sheet.push(mark, live_bytes_of(&mark));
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
  if (!sheets_.empty() && last()->number == sheet.number) sheets_.pop_back();
  MT_CHECK(sheets_.empty() || last()->number + 1 == sheet.number);
  sheets_.push_back(std::make_shared<const Sheet>(std::move(sheet)));
  if (sheets_.size() > bounds_.ring) sheets_.pop_front();
}

}  // namespace microtome::control
