// What each number in a group of names stands for, as far as its values and the text round it tell.
#pragma once

#include <cstdint>

#include "formats/numbering/levels.h"
#include "formats/numbering/names.h"

namespace microtome::formats::numbering {

enum class Role : std::uint8_t {
  unnamed,
  depth,    // z, slice, bregma
  channel,  // ch, or a wavelength
  time,     // t, or a number of minutes
  view,     // A tile, an angle or the like, of which each has its own slices.
  carrier,  // The slide or ribbon that a section lies on.
  setting,  // An exposure or a gain.
  stamp,    // A date, a time of day, or both, in seconds.
};

// What a dash that every name has before the number means.
enum class Dash : std::uint8_t { hyphen, minus, unclear };

struct Meaning {
  Number resolution = 1;  // The value of the last digit.
  int decimals = 0;
  Role role = Role::unnamed;
  std::optional<Dash> dash{};
  bool measured = false;        // It has a unit, a fraction or a dash that stands apart, as no count has.
  bool position = false;        // It has a unit of length, or follows a word for a coordinate.
  bool of_one_channel = false;  // Its role is `channel`, but it is a fraction, or follows "red channel".
  bool may_be_clock = false;    // It could be hours and minutes, but no date says that it is.
};

// One of the numbers, through all the names.
struct Field : Meaning {
  std::vector<Number> values{};  // One for each name.
  Levels levels{};

  [[nodiscard]] bool varies() const { return levels.size() > 1; }
  [[nodiscard]] bool repeats() const { return levels.size() < values.size(); }
};

// A group of names with their fields. The parts of a date and time are one field.
struct Table {
  explicit Table(Group group);

  // The same with only the names of these indices.
  [[nodiscard]] Table rows(const std::vector<std::size_t>& wanted) const;

  Group names;
  std::vector<Field> fields;

 private:
  Table() = default;
};

}  // namespace microtome::formats::numbering
