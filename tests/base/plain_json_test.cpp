#include "base/plain_json.h"

#include <gtest/gtest.h>

#include <random>

namespace microtome {
namespace {

// Unlike ==, it tells 1 from 1.0, and signed numbers from unsigned ones.
std::string with_types(const Json& json) {
  std::string text = dump(json);
  for (const Json& leaf : json.flatten()) text += std::to_string(static_cast<int>(leaf.type()));
  return text;
}

TEST(PlainJson, GivesWhatTheLibraryGivesOrNothing) {
  const std::string sound = R"({"b":[0,-0,-0.0,1.5e-300,2e+30,18446744073709551615,-9223372036854775808],)"
                            R"("a":{"":null,"x y":[[],{},true,false]},"c":{"d":1},"c":{"e":"f"}})";
  ASSERT_TRUE(parse_plain_json(sound).has_value());
  const std::string letters = sound + std::string(
                                          "\\ \n\x7F\x80\xFF"
                                          "E\0",
                                          8);
  std::mt19937 random(1);
  int accepted = 0;
  for (int round = 0; round < 30'000; ++round) {
    std::string text = sound;
    for (int edit = 0; edit <= round % 3; ++edit) {
      const std::size_t at = random() % text.size();
      text.erase(at, random() % 3);
      if (random() % 2 == 0) text.insert(at, 1, letters[random() % letters.size()]);
    }
    if (round % 16 == 0) text.resize(random() % text.size());
    const auto quick = parse_plain_json(text);
    if (!quick.has_value()) continue;
    ++accepted;
    ASSERT_TRUE(Json::accept(text)) << text;
    ASSERT_EQ(with_types(*quick), with_types(Json::parse(text))) << text;
  }
  EXPECT_GT(accepted, 3000);
}

TEST(PlainJson, KeepsTheLimitOnNesting) {
  const auto nested = [](int depth) { return std::string(depth, '[') + std::string(depth, ']'); };
  EXPECT_TRUE(parse_plain_json(nested(kMaxJsonDepth)).has_value());
  EXPECT_FALSE(parse_json(nested(kMaxJsonDepth + 1)).has_value());
}

}  // namespace
}  // namespace microtome
