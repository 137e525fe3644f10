#include "wire/audit.h"

#include <gtest/gtest.h>

namespace microtome::wire {
namespace {

const Time kStart = Time() + 24h;

class Audit : public testing::Test {
 protected:
  std::vector<std::string> lines;
  AuditLog log{[this](const std::string& line) { lines.push_back(line); }};
  Principal ann{.name = "ann\n", .token_id = "1a", .address = "10.0.0.2", .origin = "192.0.2.7"};
};

TEST_F(Audit, ScrubbingIsOneLineAnHourOrAfterEachPause) {
  for (Time now = kStart; now < kStart + 90min; now += 1s) log.reading(ann, {"viewed", "a"}, now);
  ASSERT_EQ(lines.size(), 2);
  EXPECT_EQ(lines[0], R"(audit: "ann\n" viewed "a"; token "1a" from "10.0.0.2" for "192.0.2.7")");
  log.reading(ann, {"viewed", "a"}, kStart + 90min + AuditLog::kPause);
  ann.origin = "192.0.2.8";
  log.reading(ann, {"viewed", "a"}, kStart + 90min + AuditLog::kPause);
  EXPECT_EQ(lines.size(), 4);
}

TEST_F(Audit, ACallerWhoVariesItsOriginCannotFloodTheLogOrHideAScan) {
  const auto view = [&](int origin, const char* deed, Time now) {
    ann.origin = fmt::format("10.0.0.3 forwarding {}", origin);
    log.reading(ann, {deed}, now);
    return lines.back();
  };
  for (int k = 0; k < 30'000; ++k) view(k, "viewed \"a\"", kStart);
  EXPECT_EQ(lines.size(), AuditLog::kMaxVariants + 2);
  EXPECT_TRUE(lines.back().ends_with(R"(for "10.0.0.3 forwarding too many addresses to log")"));
  EXPECT_TRUE(view(7, "viewed \"b\"", kStart).ends_with("forwarding 7\""));
  EXPECT_TRUE(view(8, "viewed \"a\"", kStart + 1h).ends_with("forwarding 8\""));
}

TEST_F(Audit, AFloodOfRefusalsIsBoundedAndHidesNoOtherToken) {
  const Error denied{Code::denied, "no"};
  for (int k = 0; k < 1000; ++k) log.refusal({.address = std::to_string(k)}, "entry", denied, kStart);
  ASSERT_EQ(lines.size(), AuditLog::kMaxRefusals + 1);
  EXPECT_TRUE(lines.back().contains("too often"));
  log.refusal(ann, "entry", denied, kStart);
  log.refusal({.address = "999"}, "entry", denied, kStart + 1min);
  EXPECT_EQ(lines.size(), AuditLog::kMaxRefusals + 3);
}

}  // namespace
}  // namespace microtome::wire
