#include "formats/dicom/masking.h"

#include <utf8proc.h>

#include <span>

#include "base/fold_case.h"
#include "formats/text.h"

namespace microtome::formats::dicom {
namespace {

// Shorter ids and titles, such as 1 and Mr, are also found in T1 and MR.
constexpr std::size_t kTellingBytes = 3;
constexpr std::size_t kMostJoinedParts = 5;

// One character, with any accents that follow it.
struct Character {
  std::string text;
  std::string folded{};
  bool cased = false;  // Scripts that have no case may also have no spaces between words.
  bool digit = false;
};

std::vector<Character> characters_of(std::string_view text) {
  std::vector<Character> characters;
  while (!text.empty()) {
    utf8proc_int32_t code = 0;
    const auto* bytes = reinterpret_cast<const utf8proc_uint8_t*>(text.data());
    const std::size_t size = std::max<utf8proc_ssize_t>(utf8proc_iterate(bytes, std::ssize(text), &code), 1);
    const utf8proc_category_t kind = utf8proc_category(code);
    if (kind != UTF8PROC_CATEGORY_MN || characters.empty()) {
      characters.push_back({.cased = kind >= UTF8PROC_CATEGORY_LU && kind <= UTF8PROC_CATEGORY_LT,
                            .digit = kind == UTF8PROC_CATEGORY_ND});
    }
    characters.back().text += text.substr(0, size);
    text.remove_prefix(size);
  }
  for (Character& character : characters) character.folded = fold_case(character.text);
  return characters;
}

struct Secret {
  explicit Secret(std::string_view text) {
    for (const Character& character : characters_of(text)) folded += character.folded;
  }

  // How many characters from `start` on spell it, or zero. Only a long number counts inside a word.
  [[nodiscard]] std::size_t length_at(std::span<const Character> text, std::size_t start) const {
    std::string_view rest = folded;
    std::size_t end = start;
    for (; end < text.size() && !rest.empty() && rest.starts_with(text[end].folded); ++end)
      rest.remove_prefix(text[end].folded.size());
    if (!rest.empty() || end == start) return 0;
    if (folded.size() >= kTellingBytes && folded.find_first_of("0123456789") != std::string::npos)
      return end - start;
    const auto joined = [&](const Character& inner, const Character& outer) {
      return (inner.cased && outer.cased) || (inner.digit && (outer.cased || outer.digit));
    };
    const bool in_word = (start > 0 && joined(text[start], text[start - 1])) ||
                         (end < text.size() && joined(text[end - 1], text[end]));
    return in_word ? 0 : end - start;
  }

  std::string folded;
};

// Two parts of a name, or one and an initial, written as one word: DoeJane, jdoe.
void add_joined(std::span<const std::string_view> parts, std::vector<Secret>& secrets) {
  for (const std::string_view part : parts) {
    for (const std::string_view other : parts) {
      if (part == other || !characters_of(other)[0].cased) continue;
      for (const std::string& added : {std::string(other), characters_of(other)[0].text}) {
        if (part.size() + added.size() <= kTellingBytes) continue;
        secrets.emplace_back(std::string(part) + added);
        secrets.emplace_back(added + std::string(part));
      }
    }
  }
}

std::vector<Secret> secrets_of(std::string_view name, std::string_view id) {
  std::vector<Secret> secrets{Secret(id)};
  for (const std::string_view spelling : split(name, "=")) {
    const std::vector<std::string_view> parts = split(spelling, "^ ,_-.'");
    add_joined(std::span(parts).first(std::min(parts.size(), kMostJoinedParts)), secrets);
    for (const std::string_view part : parts) {
      const bool title = std::count(spelling.begin(), part.begin(), '^') >= 3;
      if (part.size() >= (title ? kTellingBytes : 2)) secrets.emplace_back(part);
    }
  }
  return secrets;
}

}  // namespace

std::string masked(std::string_view text, std::string_view name, std::string_view id) {
  const std::vector<Secret> secrets = secrets_of(name, id);
  const std::vector<Character> characters = characters_of(text);
  std::string out;
  for (std::size_t at = 0; at < characters.size();) {
    std::size_t length = 0;
    for (const Secret& secret : secrets) length = std::max(length, secret.length_at(characters, at));
    out += length > 0 ? "#" : characters[at].text;
    at += std::max<std::size_t>(length, 1);
  }
  return out;
}

}  // namespace microtome::formats::dicom
