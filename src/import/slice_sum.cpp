#include "import/slice_sum.h"

#include <bitset>
#include <vector>

#include "import/provenance.h"

namespace microtome::import {
namespace {

constexpr std::size_t kMostBits = 4096;  // In hex they fill an attribute.
constexpr std::size_t kSpareBits = 32;
constexpr std::string_view kDigits = "0123456789abcdef";

using Bits = std::bitset<kMostBits>;

Bits bits_of(std::string_view hex) {
  Bits bits;
  for (std::size_t i = 0; i < hex.size(); ++i) {
    const std::size_t digit = kDigits.find(hex[i]);
    for (std::size_t bit = 0; bit < 4; ++bit) bits[(4 * i) + bit] = ((digit >> bit) & 1) != 0;
  }
  return bits;
}

Bits row_of(const std::string& mark, std::size_t digits) {
  std::string hex;
  while (hex.size() < digits) hex += mark_of(mark, hex.size());
  return bits_of(hex.substr(0, digits));
}

}  // namespace

std::string sum_of_slices(const std::set<std::string>& marks, std::size_t room) {
  const std::size_t digits = std::min(room + kSpareBits + 3, kMostBits) / 4;
  Bits sum;
  for (const std::string& mark : marks) sum ^= row_of(mark, digits);
  std::string hex;
  for (; hex.size() < digits; sum >>= 4) hex += kDigits[(sum & Bits(15)).to_ulong()];
  return hex;
}

std::optional<std::set<std::string>> summed_slices(const std::string& sum,
                                                   const std::set<std::string>& marks) {
  const std::size_t width = 4 * sum.size();
  if (width > kMostBits || marks.size() + kSpareBits > width) return std::nullopt;
  struct Row {
    Bits bits;
    Bits parts{};  // The marks whose rows it is the sum of.
  };
  std::vector<Row> basis(width);  // By lowest bit.
  // Returns the lowest bit that no earlier row can clear, or the width.
  const auto reduce = [&](Row& row) {
    for (std::size_t bit = 0; bit < width; ++bit) {
      if (!row.bits[bit]) continue;
      if (!basis[bit].bits[bit]) return bit;
      row.bits ^= basis[bit].bits;
      row.parts ^= basis[bit].parts;
    }
    return width;
  };
  for (std::size_t index = 0; const std::string& mark : marks) {
    Row row{row_of(mark, sum.size()), Bits().set(index++)};
    if (const std::size_t bit = reduce(row); bit < width) basis[bit] = row;
  }
  Row wanted{bits_of(sum)};
  if (reduce(wanted) < width) return std::nullopt;
  std::set<std::string> found;
  for (std::size_t index = 0; const std::string& mark : marks) {
    if (wanted.parts[index++]) found.insert(mark);
  }
  return found;
}

}  // namespace microtome::import
