#pragma once

#include <string>
#include <string_view>

namespace microtome {

// Unicode's NFKC case folding. Texts that differ only in case, or in how their accents are coded, fold to the
// same bytes. Text that is not UTF-8 is returned as it is.
std::string fold_case(std::string_view text);

// As fold_case, and also takes the accents off Latin, Greek and Cyrillic letters. The marks of other scripts
// tell one letter from another, and stay.
std::string fold_case_and_accents(std::string_view text);

}  // namespace microtome
