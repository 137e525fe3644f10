// A set of numbers, such as extents or layers, whose cost follows its runs and not its size.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/json.h"

namespace microtome {

class Ranges {
 public:
  using Run = std::array<std::uint32_t, 2>;  // The first number, and one past the last.

  Ranges() = default;
  explicit Ranges(std::uint32_t first, std::uint32_t end) { add(first, end); }

  void add(std::uint32_t first, std::uint32_t end);
  void add(const Ranges& other);
  [[nodiscard]] Ranges without(const Ranges& other) const;
  [[nodiscard]] Ranges within(const Ranges& other) const { return without(without(other)); }
  // A superset of at most so many runs, made by closing the narrowest gaps.
  [[nodiscard]] Ranges coarsened(std::size_t most_runs) const;

  [[nodiscard]] bool contains(std::uint32_t number) const;
  [[nodiscard]] bool empty() const { return runs_.empty(); }
  [[nodiscard]] std::uint64_t count() const;
  // In rising order. No two touch.
  [[nodiscard]] const std::vector<Run>& runs() const& { return runs_; }
  [[nodiscard]] std::vector<Run> runs() && { return std::move(runs_); }
  bool operator==(const Ranges&) const = default;

 private:
  std::vector<Run> runs_;
};

// In JSON it is the list of its runs.
void to_json(Json& out, const Ranges& ranges);
void from_json(const Json& in, Ranges& ranges);

}  // namespace microtome
