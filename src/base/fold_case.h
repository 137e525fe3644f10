#pragma once

#include <string>
#include <string_view>

namespace microtome {

// Unicode's NFKC case folding. Texts that differ only in case, or in how their accents are coded, fold to the
// same bytes. Text that is not UTF-8 is returned as it is.
std::string fold_case(std::string_view text);

}  // namespace microtome
