#include "gateway/dicomweb/data_set.h"

#include <openssl/sha.h>

#include <boost/algorithm/string/case_conv.hpp>

namespace microtome::gateway::dicomweb {
namespace {

constexpr std::size_t kShortBytes = 16;
constexpr std::size_t kLongBytes = 64;

std::string fitted(std::string text, std::string_view vr) {
  if (vr == "UR") return text;
  std::ranges::replace(text, '\\', '/');  // It separates values.
  if (vr == "CS") {
    boost::to_upper(text, std::locale::classic());
    std::ranges::replace_if(text, [](unsigned char c) { return c != ' ' && std::isalnum(c) == 0; }, '_');
  }
  std::size_t size = std::min(text.size(), vr == "CS" || vr == "SH" ? kShortBytes : kLongBytes);
  while (size > 0 && (text[size] & 0xC0) == 0x80) --size;  // Not within a character.
  return text.substr(0, size);
}

constexpr std::array kNameGroups{"Alphabetic", "Ideographic", "Phonetic"};

Json person(std::string_view name) {
  Json groups = Json::object();
  for (const char* group : kNameGroups) {
    const std::string_view part = name.substr(0, name.find('='));
    if (!part.empty()) groups[group] = fitted(std::string(part), "PN");
    name.remove_prefix(std::min(name.size(), part.size() + 1));
  }
  return groups;
}

std::string spelt(const Json& value) {
  if (value.is_string()) return value;
  if (value.is_number_integer()) return dump(value);
  std::string text;
  if (value.is_object()) {
    for (const char* group : kNameGroups) text += value.value(group, "") + '=';
    return text.substr(0, text.find_last_not_of('=') + 1);
  }
  text = fmt::format("{}", value.get<double>());
  for (int digits = 15; text.size() > kShortBytes; --digits)
    text = fmt::format("{:.{}g}", value.get<double>(), digits);
  return text;
}

}  // namespace

void DataSet::put(Tag tag, std::string_view text) {
  put_texts(tag, std::vector(text.empty() ? 0 : 1, std::string(text)));
}

void DataSet::put_texts(Tag tag, const std::vector<std::string>& texts) {
  Json& attribute = json_[tag.number] = {{"vr", tag.vr}};
  for (const std::string& text : texts)
    attribute["Value"].push_back(tag.vr == "PN" ? person(text) : Json(fitted(text, tag.vr)));
}

void DataSet::put_numbers(Tag tag, std::span<const double> numbers) {
  Json& attribute = json_[tag.number] = {{"vr", tag.vr}};
  for (const double number : numbers)
    attribute["Value"].push_back(tag.vr == "DS" ? Json(number + 0.0) : Json(std::llround(number)));
}

std::vector<std::string> DataSet::values(const std::string& number) const {
  std::vector<std::string> texts;
  if (!json_.contains(number)) return texts;
  for (const Json& value : json_[number].value("Value", Json::array())) texts.push_back(spelt(value));
  return texts;
}

bool is_uid(std::string_view text) {
  return !text.empty() && text.size() <= kLongBytes && !text.contains("..") && text.front() != '.' &&
         text.find_first_not_of("0123456789.") == std::string_view::npos;
}

// A UUID of version 8 (RFC 9562), under the root that PS3.5, B.2 gives to UUIDs.
std::string uid_for(std::string_view text) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  digest[6] = (digest[6] & 0x0F) | 0x80;
  digest[8] = (digest[8] & 0x3F) | 0x80;
  __uint128_t number = 0;
  for (const unsigned char byte : std::span(digest).first<16>()) number = (number << 8) | byte;
  return fmt::format("{}{}", kUuidRoot, number);
}

}  // namespace microtome::gateway::dicomweb
