// Tags and filters as users write them.
#pragma once

#include <span>
#include <vector>

#include "base/result.h"
#include "microtome/attributes.h"

namespace microtome {

// Each text is KEY=VALUE. Keys are put in lower case. No message repeats a value, which may name a patient.
Result<Attributes> parse_tags(std::span<const std::string> texts);

// A scan's attributes in one string, which takes a fraction of a map's memory and is quicker to search.
class PackedAttributes {
 public:
  PackedAttributes() = default;
  explicit PackedAttributes(const Attributes& attributes);

 private:
  friend class Filter;
  std::string lines_;  // "\nKEY=VALUE" for each, in lower case.
};

// Chooses scans as ListOptions::contains and ListOptions::where say.
class Filter {
 public:
  static Result<Filter> parse(std::string_view contains, std::span<const std::string> where);

  [[nodiscard]] bool takes_name(std::string_view name) const;
  [[nodiscard]] bool takes(std::string_view name, const PackedAttributes& attributes) const;

 private:
  struct Condition {
    std::string line_start;  // "\nKEY=", or empty for any key.
    std::string pattern;
    std::string literal;  // Text that any value which fits must hold.
    bool range = false;

    [[nodiscard]] bool fits(std::string_view value) const;
    [[nodiscard]] bool holds(std::string_view name, std::string_view lines) const;
  };

  std::string contains_;
  std::vector<Condition> conditions_;
};

}  // namespace microtome
