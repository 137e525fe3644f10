#include <gtest/gtest.h>

#include "base/attributes.h"

namespace microtome {
namespace {

bool finds(const std::string& condition, const std::string& key, const std::string& value) {
  return Filter::parse("", {&condition, 1}).value().takes("scan", {{key, value}});
}

TEST(Filter, TakesDatesAsPeopleAndDicomWriteThem) {
  for (const char* stored : {"2024-03-09", "20240309", "2024/3/9", "2024-03-09T10:30"}) {
    for (const std::string value :
         {"20240101..20251231", "2024-3..2024-5", "20240309", "2024-3-9", "2024.03.09", "2024", "2024-03",
          "20240101-20240309", "20240309-", "-20240309", "..2024", "2024-03..2024", ".."})
      EXPECT_TRUE(finds("study_date=" + value, "study_date", stored)) << value << ' ' << stored;
    for (const std::string value : {"20240310..", "2024-4..2024-10", "..20240308", "2023", "-20240308"})
      EXPECT_FALSE(finds("study_date=" + value, "study_date", stored)) << value << ' ' << stored;
  }
  EXPECT_TRUE(finds("study_date=202403*", "study_date", "2024-03-09"));
  EXPECT_FALSE(finds("study_date=2024..", "study_date", "unknown"));
  EXPECT_TRUE(finds("study_date=unknown", "study_date", "unknown"));
  EXPECT_TRUE(finds("due_date=03/09/2024", "due_date", "03/09/2024"));
}

TEST(Filter, RefusesDatesThatItCannotBeSureOf) {
  for (const std::string value :
       {"03/09/2024", "240309", "1.3.2024..1.5.2024", "2024-13..", "2025..2024", "2024*..", "2024-2025"}) {
    const std::string condition = "study_date=" + value;
    EXPECT_FALSE(Filter::parse("", {&condition, 1}).has_value()) << value;
  }
}

TEST(Filter, IgnoresCaseAndAccents) {
  for (const auto& [a, b] : Attributes{{"YILMAZ", "Yılmaz"},
                                       {"İpek", "ipek"},
                                       {"Παπαδόπουλος", "ΠΑΠΑΔΟΠΟΥΛΟΣ"},
                                       {"Müller", "MULLER"},
                                       {"Łódź", "lodz"},
                                       {"O’Neil", "o'neil"}}) {
    EXPECT_TRUE(finds("*=*" + a + '*', "patient_name", b)) << a;
    EXPECT_TRUE(finds("patient_name=" + b, "patient_name", a)) << a;
  }
  EXPECT_FALSE(finds("patient_name=カト", "patient_name", "カド"));
  EXPECT_FALSE(finds("patient_name=राम", "patient_name", "रमा"));
}

TEST(Filter, TakesAListOfUids) {
  for (const char* uid : {"1.2", "1.3"}) EXPECT_TRUE(finds("study_uid=1.2,1.3", "study_uid", uid));
  EXPECT_FALSE(finds("study_uid=1.2,1.3", "study_uid", "1"));
  EXPECT_FALSE(finds("modality=CT,MR", "modality", "CT"));
}

TEST(Filter, PassesOverOnlyDicomsOwnUidsForAShortWord) {
  EXPECT_TRUE(finds("*=*s-17*", "sample_uid", "S-17"));
  EXPECT_FALSE(finds("*=*840*", "series_uid", "1.2.840.113619"));
}

}  // namespace
}  // namespace microtome
