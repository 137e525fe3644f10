// The names and colours of labels.
#pragma once

#include <span>

#include "base/json.h"

namespace microtome {

// A version's record holds its table, and every open reads that record.
inline constexpr std::size_t kMostLabelTableBytes = std::size_t{64} << 10;

// An id is a key, and so text: many readers of JSON round a number above 2^53.
void to_json(Json& out, const LabelTable& table);
void from_json(const Json& in, LabelTable& table);

// Nothing unless the text is a whole number that 64 bits hold, with or without a sign.
std::optional<LabelId> parse_label_id(std::string_view text);

bool fits_record(const LabelTable& table);
// Fails as `invalid` unless the volume may have its table, and its type, labels flag and scaling go together.
Result<> check_labels_of(const Volume& volume);

// As "#rrggbb". Empty unless there are three numbers from 0 to `full`, which an opacity may follow.
std::string colour_text(std::span<const double> rgb, double full);
// From 0 to 255. Absent unless the text is such a colour.
std::optional<std::array<int, 3>> colour_values(std::string_view text);

// Gives a volume of labels the table from its file, or a doubt if that is too large.
void keep_label_table(Volume& volume, LabelTable table);

}  // namespace microtome
