// The different values that a number takes in a group of names, and how evenly they are spread.
#pragma once

#include <optional>
#include <vector>

namespace microtome::formats::numbering {

// It holds every whole number of 19 digits, as a time stamp may be.
using Number = long double;

class Levels {
 public:
  Levels() = default;
  // `resolution` is the value of the last digit that is written.
  Levels(std::vector<Number> values, Number resolution);

  [[nodiscard]] const std::vector<Number>& values() const { return values_; }  // Rising.
  [[nodiscard]] std::size_t size() const { return values_.size(); }
  [[nodiscard]] Number lowest() const { return values_.front(); }
  [[nodiscard]] Number highest() const { return values_.back(); }
  [[nodiscard]] Number step() const { return step_; }  // The smallest.

  // Most of the steps from the lowest value to the highest have a value.
  [[nodiscard]] bool regular() const { return highest() - lowest() < step_ * (2 * size() - 1); }
  // It is regular, and goes up by one in its last digit.
  [[nodiscard]] bool by_ones() const { return size() > 1 && regular() && step_ < 1.5L * resolution_; }
  // It goes up by ones, and leaves none out.
  [[nodiscard]] bool consecutive() const { return by_ones() && widest_ < 1.5L * resolution_; }
  // Every step is a whole number of the smallest.
  [[nodiscard]] bool on_grid() const;

  // The indices of the values after which the step is wider than rounding or a stage's jitter explains.
  // A `measured` value may be rounded so coarsely that its steps are one and two in the last digit.
  [[nodiscard]] std::vector<std::size_t> gaps(bool measured) const;

 private:
  [[nodiscard]] Number step_after(std::size_t i) const { return values_[i + 1] - values_[i]; }
  // How far any value is from where even steps would put it.
  [[nodiscard]] Number deviation() const;
  [[nodiscard]] bool is_rounded(bool measured) const;

  std::vector<Number> values_;
  Number resolution_ = 1;
  Number step_ = 1;
  Number widest_ = 0;
};

}  // namespace microtome::formats::numbering
