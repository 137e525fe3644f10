#include "wire/request.h"

#include <gtest/gtest.h>

namespace microtome::wire {
namespace {

struct Sum {
  int total;
  MT_FIELDS(Sum, total)
};

struct Add {
  int left;
  int right;
  std::optional<int> extra;
  bool negate;
  MT_REQUEST(Add, "test.add", Sum, left, right, extra, negate)
};

// A caller cannot leave a field out, not even one that may be absent on the wire.
static_assert(std::is_constructible_v<Add, int, int, std::nullopt_t, bool>);
static_assert(!std::is_constructible_v<Add, int, int, std::nullopt_t>);
static_assert(!std::is_default_constructible_v<Add> && !std::is_aggregate_v<Add>);

Result<Message> answer(const Json& fields) {
  const auto add = [](const Principal&, const Add& in) -> Result<Sum> {
    if (in.left < 0) return fail(Code::invalid, "negative");
    const int total = in.left + in.right + in.extra.value_or(0);
    return Sum(in.negate ? -total : total);
  };
  return handler_of<Add>(add)({}, {fields});
}

TEST(Request, EveryFieldReachesTheHandlerAndTheReplyComesBack) {
  const Json fields = Add(1, 20, 300, true);
  EXPECT_EQ(fields, (Json{{"left", 1}, {"right", 20}, {"extra", 300}, {"negate", true}}));
  EXPECT_EQ(reply_to<Add>(fields_of(answer(fields))).value().total, -321);
  EXPECT_EQ(reply_to<Add>(fields_of(answer(Add(-1, 0, 0, false)))).error().message, "negative");
}

TEST(Request, AbsentFieldsAreZeroAndUnknownOnesAreIgnored) {
  EXPECT_EQ(answer({{"left", 1}, {"right", 2}}).value().fields.at("total"), 3);
  EXPECT_EQ(answer({{"left", 1}, {"later", 2}}).value().fields.at("total"), 1);
  EXPECT_FALSE(decode<Add>({{"left", 1}, {"right", "2"}}));
  EXPECT_EQ(reply_to<Add>(Json{{"total", "3"}}).error().code, Code::internal);
}

}  // namespace
}  // namespace microtome::wire
