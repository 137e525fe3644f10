// Tags and filters as users write them.
#pragma once

#include <span>
#include <vector>

#include "base/date_range.h"
#include "base/result.h"
#include "microtome/attributes.h"

namespace microtome {

// Each text is KEY=VALUE. Keys are put in lower case. No message repeats a value, which may name a patient.
Result<Attributes> parse_tags(std::span<const std::string> texts);

// Chooses scans as ListOptions::contains and ListOptions::where say.
class Filter {
 public:
  // Its texts are folded, as must be the values that it is given.
  struct Condition {
    std::string key;  // Empty for the name and any attribute.
    std::string pattern;
    std::string literal;             // Text that any value which fits must hold.
    std::optional<DateRange> dates;  // In place of the pattern.

    // An empty value stands for an absent one.
    [[nodiscard]] bool fits(std::string_view value) const;
    // Whether a condition without a key applies to this attribute.
    [[nodiscard]] bool looks_at(std::string_view attribute) const;
    [[nodiscard]] bool holds(std::string_view name, const Attributes& attributes) const;
  };

  static Result<Filter> parse(std::string_view contains, std::span<const std::string> where);
  // Removes differences of case and accents.
  static std::string fold(std::string_view text);

  [[nodiscard]] bool takes_name(std::string_view name) const;
  [[nodiscard]] bool takes(std::string_view name, const Attributes& attributes) const;

  // What the folded name must contain.
  [[nodiscard]] const std::string& name_part() const { return contains_; }
  [[nodiscard]] std::span<const Condition> conditions() const { return conditions_; }

 private:
  std::string contains_;
  std::vector<Condition> conditions_;
};

}  // namespace microtome
