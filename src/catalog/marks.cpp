#include "catalog/marks.h"

#include <numbers>
#include <ranges>

#include "geometry/lattice.h"

namespace microtome {
namespace {

using namespace geometry;  // NOLINT(google-build-using-namespace)

constexpr double kFarthest = 1e9;
constexpr double kFlatness = 1e-3;  // How far a corner may be off the plane, as a part of the region's size.

bool is_id(std::string_view id) {
  return id.size() == 16 && id.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

Result<> check_text(std::string text) {
  if (text.size() > kMostMarkTextBytes)
    return fail(Code::invalid, "a mark's text has at most {} bytes", kMostMarkTextBytes);
  std::ranges::replace_if(text, [](char c) { return c == '\n' || c == '\r' || c == '\t'; }, ' ');
  if (is_plain_text(text)) return {};
  return fail(Code::invalid,
              "a mark's text must be UTF-8, with no control characters but tabs and line ends");
}

Result<> check_flat(const std::vector<Vec3>& corners) {
  const Vec3 normal = plane_normal(corners);
  double size = 0;
  double off = 0;
  for (const Vec3& corner : corners) {
    size = std::max(size, length(corner - corners[0]));
    off = std::max(off, std::abs(dot(corner - corners[0], unit(normal))));
  }
  if (!(length(normal) > 1e-9 * size * size))
    return fail(Code::invalid, "a region's corners must not lie on one line");
  if (off > kFlatness * size) return fail(Code::invalid, "a region's corners must lie in one plane");
  return {};
}

}  // namespace

Vec3 plane_normal(const std::vector<Vec3>& corners) {
  const auto from_first = [&](const Vec3& corner) { return corner - corners[0]; };
  const auto spokes = corners | std::views::transform(from_first);
  const Vec3 longest = std::ranges::max(spokes, {}, length);
  const auto across = [&](const Vec3& spoke) { return cross(longest, spoke); };
  return std::ranges::max(spokes | std::views::transform(across), {}, length);
}

std::optional<double> Mark::length() const {
  if (kind != MarkKind::ruler) return std::nullopt;
  return geometry::length(points.at(1) - points.at(0));
}

std::optional<double> Mark::degrees() const {
  if (kind != MarkKind::angle) return std::nullopt;
  const Vec3 one = points.at(0) - points.at(1);
  const Vec3 other = points.at(2) - points.at(1);
  return std::atan2(geometry::length(cross(one, other)), dot(one, other)) * 180 / std::numbers::pi;
}

std::optional<double> Mark::area() const {
  if (kind != MarkKind::region) return std::nullopt;
  Vec3 twice{};
  for (std::size_t k = 2; k < points.size(); ++k)
    twice = twice + cross(points[k - 1] - points[0], points[k] - points[0]);
  return geometry::length(twice) / 2;
}

Result<> check_points(MarkKind kind, const std::vector<Vec3>& points) {
  if (kind == MarkKind::region && (points.size() < 3 || points.size() > kMostCorners))
    return fail(Code::invalid, "a region has 3 to {} corners, not {}", kMostCorners, points.size());
  if (const std::size_t count = std::to_underlying(kind) + 1U;
      kind != MarkKind::region && points.size() != count)
    return fail(Code::invalid, "a mark of the kind {} has {} point{}, not {}", name_of(kind), count,
                count > 1 ? "s" : "", points.size());
  if (!std::ranges::all_of(points | std::views::join, [](double x) { return std::abs(x) <= kFarthest; }))
    return fail(Code::invalid, "a mark's coordinates must be numbers within {:.0f} of zero", kFarthest);
  if (kind == MarkKind::angle && (points[0] == points[1] || points[2] == points[1]))
    return fail(Code::invalid, "an angle's ends must differ from its vertex");
  return kind == MarkKind::region ? check_flat(points) : Result<>();
}

Result<> check_change(const MarkChange& change) {
  const bool adds = change.action == MarkAction::add;
  if (!is_id(change.id) && !(adds && change.id.empty()))
    return fail(Code::invalid, "a mark's id has 16 hexadecimal digits, in lower case");
  if (adds != (change.revision == 0))
    return fail(Code::invalid, "{}", adds ? "a new mark has no revision" : "give the mark's latest revision");
  if (change.action > MarkAction::edit && (change.points || change.text))
    return fail(Code::invalid, "only a new mark or an edit has points or a text");
  MT_TRY(check_text(change.text.value_or("")));
  if (adds) return check_points(change.kind, change.points.value_or(std::vector<Vec3>()));
  if (!change.points) return {};
  // The count tells the kind, but for a region of three corners.
  const std::size_t kind = std::clamp<std::size_t>(change.points->size(), 1, 4) - 1;
  return check_points(static_cast<MarkKind>(kind), *change.points);
}

Result<> check_mark(const Mark& mark) {
  if (mark.id.empty() || mark.revision == 0) return fail(Code::invalid, "a mark needs an id and a revision");
  return check_change({.id = mark.id, .kind = mark.kind, .points = mark.points, .text = mark.text});
}

namespace catalog {

Result<MarkPage> read_marks(Directory& directory, const std::string& name, const std::string& since) {
  MT_TRY(check_scan_name(name));
  std::map<std::string, Mark> marks;
  MarkPage page{.cursor = since, .more = true};
  bool whole = false;
  while (page.more) {
    page = MT_TRY(directory.call(ReadMarks(name, page.cursor, {})));
    whole |= page.whole;
    if (page.whole) marks.clear();
    for (const Mark& mark : page.marks) marks[mark.id] = mark;
  }
  page.whole = whole;
  page.marks.clear();
  for (auto& [id, mark] : marks) page.marks.push_back(std::move(mark));
  std::ranges::sort(page.marks, {}, [](const Mark& mark) { return std::tie(mark.created_unix_ms, mark.id); });
  return page;
}

Result<MarkList> list_marks(Directory& directory, const std::string& name, const MarkListOptions& options) {
  MarkPage page = MT_TRY(read_marks(directory, name, options.since));
  if (page.whole && !options.removed) std::erase_if(page.marks, std::mem_fn(&Mark::removed));
  return MarkList{name,     page.version,  std::move(page.marks), page.cursor, page.whole, page.incomplete,
                  page.you, page.may_mark, page.may_change_all};
}

}  // namespace catalog
}  // namespace microtome
