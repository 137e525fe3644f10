#include "client/pairing.h"

#include <gtest/gtest.h>

namespace microtome::client {
namespace {

// viewer/test/attributes.test.js has the same cases.
TEST(Pairing, ANameAgreesWithItsOtherWaysOfWriting) {
  for (const auto& [a, b, other] : {
           std::tuple("OBRIEN^PAT^M", "Pat O’Brien", false),
           {"VANDERBERG^JO", "Jo van der Berg", false},
           {"LEE^ANN^MARIE", "Ann M. Lee", false},
           {"Yamada^Tarou=山田^太郎", "山田太郎", false},
           {"WALESA^LECH", "Lech Wałęsa", false},
           {"LEE^ANN^MARIE", "Ann B. Lee", true},
           {"Ann Lee", "Joanna Lee", true},
           {"Subject S", "Subject B", true},
           {"Subject 1", "Subject 12", true},
           {"Mouse 1-12", "Mouse 11-2", true},
       }) {
    const ScanInfo one{.attributes = {{"patient_name", a}}};
    const ScanInfo two{.attributes = {{"patient_name", b}}};
    EXPECT_EQ(pairing_doubt(one, two).has_value(), other) << a;
    EXPECT_EQ(pairing_doubt(two, one).has_value(), other) << a;
  }
}

}  // namespace
}  // namespace microtome::client
