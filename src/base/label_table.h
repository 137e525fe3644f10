// The names and colours of labels.
#pragma once

#include <span>

#include "base/json.h"

namespace microtome {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Label, name, colour)

// Fails as `invalid` unless a scan's description may hold it.
Result<> check_label_table(const LabelTable& table);

// As "#rrggbb". Empty unless there are three numbers from 0 to `full`, which an opacity may follow.
std::string colour_text(std::span<const double> rgb, double full);
// From 0 to 255. Absent unless the text is such a colour.
std::optional<std::array<int, 3>> colour_values(const std::string& text);

// Gives a volume the table from its file, or a doubt if that cannot be kept.
void keep_label_table(Volume& volume, LabelTable table);

}  // namespace microtome
