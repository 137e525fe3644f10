#include "catalog/fill.h"

#include <algorithm>
#include <limits>

namespace microtome::geometry {

void to_json(Json& out, const Shape& shape) {
  out = {shape.dims, shape.levels, shape.kept};
  if (shape.frames() > 1) out.push_back({shape.time_points, shape.channels});
}

void from_json(const Json& in, Shape& shape) {
  shape = {.dims = in.at(0), .levels = in.at(1), .kept = in.at(2)};
  if (in.size() > 3) {
    in.at(3).at(0).get_to(shape.time_points);
    in.at(3).at(1).get_to(shape.channels);
  }
  if (const auto sound = check_shape(shape); !sound)
    throw Json::other_error::create(501, sound.error().message, &in);
}

}  // namespace microtome::geometry

namespace microtome::catalog {
namespace {

// A gap is written five bits at a time, lowest first. Neither range of digits needs escaping in JSON.
constexpr unsigned kDigitBits = 5;
constexpr unsigned kDigits = 1U << kDigitBits;
constexpr unsigned kLastDigit = '0';
constexpr unsigned kInnerDigit = '^';

}  // namespace

bool ExtentList::contains(ExtentId extent) const { return std::ranges::binary_search(ids, extent); }

void to_json(Json& out, const ExtentList& list) {
  std::string text;
  ExtentId next = 0;
  for (const ExtentId extent : list.ids) {
    ExtentId gap = extent - std::exchange(next, extent + 1);
    for (; gap >= kDigits; gap >>= kDigitBits) text += static_cast<char>(kInnerDigit + (gap % kDigits));
    text += static_cast<char>(kLastDigit + gap);
  }
  out = std::move(text);
}

void from_json(const Json& in, ExtentList& list) {
  const auto malformed = [&] { return Json::other_error::create(501, "malformed list of extents", &in); };
  list.ids.clear();
  std::uint64_t next = 0;
  unsigned shift = 0;
  for (const unsigned char letter : in.get_ref<const std::string&>()) {
    const bool last = letter < kInnerDigit;
    const unsigned digit = letter - (last ? kLastDigit : kInnerDigit);
    if (digit >= kDigits || shift >= std::numeric_limits<ExtentId>::digits) throw malformed();
    next += std::uint64_t{digit} << shift;
    if (next > std::numeric_limits<ExtentId>::max()) throw malformed();
    shift = last ? 0 : shift + kDigitBits;
    if (last) list.ids.push_back(static_cast<ExtentId>(next++));
  }
  if (shift != 0) throw malformed();
}

}  // namespace microtome::catalog
