// A field as it is written, for the code that works out what it stands for.
#pragma once

#include "formats/numbering/fields.h"

namespace microtome::formats::numbering {

struct Column : Field {
  Column(std::string_view text_before, std::vector<std::string_view> written, std::string_view text_after);

  std::string_view before;  // The text since the previous number.
  std::string_view after;
  std::string word;  // The last of `before`, in lower case.
  std::string unit;  // The first of `after`, in lower case.
  std::vector<std::string_view> numbers;
  std::size_t digits = 0;  // The most that any has before its point.
};

// Makes one column, with the role `stamp`, of the parts of each date and time.
void join_stamps(std::vector<Column>& columns);

}  // namespace microtome::formats::numbering
