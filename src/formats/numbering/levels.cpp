#include "formats/numbering/levels.h"

#include <algorithm>
#include <cmath>

namespace microtome::formats::numbering {
namespace {

constexpr Number kJitter = 0.25;  // Of a step.
// Fewer values do not show that their steps follow the pattern of rounding.
constexpr std::size_t kLeastRounded = 5;

}  // namespace

Levels::Levels(std::vector<Number> values, Number resolution)
    : values_(std::move(values)), resolution_(resolution) {
  std::ranges::sort(values_);
  values_.erase(std::ranges::unique(values_).begin(), values_.end());
  for (std::size_t i = 0; i + 1 < size(); ++i) {
    step_ = i == 0 ? step_after(i) : std::min(step_, step_after(i));
    widest_ = std::max(widest_, step_after(i));
  }
}

bool Levels::on_grid() const {
  for (std::size_t i = 0; i + 1 < size(); ++i) {
    if (std::abs(std::remainder(step_after(i), step_)) > kJitter * step_) return false;
  }
  return true;
}

Number Levels::deviation() const {
  Number most = 0;
  for (std::size_t i = 1; i < size(); ++i)
    most = std::max(most, std::abs(values_[i] - lowest() - ((highest() - lowest()) * i / (size() - 1))));
  return most;
}

bool Levels::is_rounded(bool measured) const {
  const Number digit = 1.001L * resolution_;
  if (size() < kLeastRounded || widest_ > step_ + digit || deviation() > digit) return false;
  if (step_ > digit) return true;
  // A step of two could be two steps of one, unless those never follow each other.
  for (std::size_t i = 0; i + 2 < size(); ++i) {
    if (values_[i + 2] - values_[i] < 2 * digit) return false;
  }
  return measured;
}

std::vector<std::size_t> Levels::gaps(bool measured) const {
  const bool alike = widest_ <= (1 + kJitter) * step_;
  if (is_rounded(measured) || (alike && deviation() <= kJitter * step_)) return {};
  // Where a slice is missing, the steps that are only rounded up are no gaps.
  const Number limit = std::min((step_ + widest_) / 2, 1.6L * step_);
  std::vector<std::size_t> found;
  for (std::size_t i = 0; i + 1 < size(); ++i) {
    if (step_after(i) > limit) found.push_back(i);
  }
  return found;
}

}  // namespace microtome::formats::numbering
