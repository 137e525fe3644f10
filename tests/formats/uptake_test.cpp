// A PET's factor to SUV, or the reason for having none.
#include "base/suv.h"
#include "formats/files.h"

namespace microtome::formats {
namespace {

constexpr std::uint32_t kSeriesDate = 0x0008'0021;
constexpr std::uint32_t kAcquisitionDate = 0x0008'0022;
constexpr std::uint32_t kSeriesTime = 0x0008'0031;
constexpr std::uint32_t kAcquisitionTime = 0x0008'0032;
constexpr std::uint32_t kMaker = 0x0008'0070;
constexpr std::uint32_t kWeight = 0x0010'1030;
constexpr std::uint32_t kInjectionTime = 0x0018'1072;
constexpr std::uint32_t kDose = 0x0018'1074;
constexpr std::uint32_t kHalfLife = 0x0018'1075;
constexpr std::uint32_t kInjection = 0x0018'1078;
constexpr std::uint32_t kDuration = 0x0018'1242;
constexpr std::uint32_t kCorrections = 0x0028'0051;
constexpr std::uint32_t kSlope = 0x0028'1053;
constexpr std::uint32_t kUnits = 0x0054'1001;
constexpr std::uint32_t kSuvType = 0x0054'1006;
constexpr std::uint32_t kDecay = 0x0054'1102;
constexpr std::uint32_t kReference = 0x0054'1300;

// A text may be two, for the two slices, with a bar between them. An empty one is absent.
using Facts = std::map<std::uint32_t, std::string>;

// 70 kg and 350 MBq, so that the factor is this, doubled for each half-life.
constexpr double kUndecayed = 2e-4;

class UptakeTest : public FolderTest {
 protected:
  // Two beds, scanned one half-life after the injection. A frame's mean activity is 298.3 s into it.
  Attributes of(Facts facts) {
    facts.merge(Facts{{kSeriesDate, "20240301"},
                      {kAcquisitionDate, "20240301"},
                      {kSeriesTime, "110000"},
                      {kAcquisitionTime, "110000|111000"},
                      {kReference, "298300|898300"},
                      {kDuration, "600000"},
                      {kWeight, "70"},
                      {kInjectionTime, "092000"},
                      {kDose, "350000000"},
                      {kHalfLife, "6000"},
                      {kCorrections, "DECY\\ATTN"},
                      {kSlope, "2|3"},
                      {kUnits, "BQML"},
                      {kDecay, "START"}});
    for (const int z : {0, 1}) {
      Dicom slice = Dicom::slice(z).text(0x0008'0060, "CS", "PT");
      Dicom tracer;
      for (const auto& [tag, both] : facts) {
        const std::string text = z == 0 ? both.substr(0, both.find('|')) : both.substr(both.find('|') + 1);
        (tag >= kInjectionTime && tag <= kInjection ? tracer : slice).text(tag, "LO", text);
      }
      put(std::to_string(z), slice.sequence(0x0054'0016, {tracer}).file());
    }
    return must(open_source(folder))->attributes();
  }
};

TEST_F(UptakeTest, EveryWayToStateTheFactsGivesTheFactor) {
  const double usual = 2 * kUndecayed;
  const Facts rewritten{{kSeriesTime, "150000"}};
  const auto with = [](Facts facts, Facts more) { return more.merge(facts), more; };
  for (const auto& [name, facts, factor] : std::vector<std::tuple<std::string, Facts, double>>{
           {"usual", {}, usual},
           {"a slice with no counts", {{kSlope, "2|0"}}, usual},
           {"grams and MBq", {{kWeight, "70000"}, {kDose, "350"}}, usual},
           {"corrected to the injection", {{kDecay, "ADMIN"}, {kInjectionTime, ""}}, kUndecayed},
           {"not corrected",
            {{kDecay, "NONE"}, {kCorrections, "ATTN"}, {kAcquisitionTime, "110000"}},
            usual * std::exp2(298.3 / 6000)},
           {"a later Series Time", rewritten, usual},
           {"a Series Time that no slice bears out", {{kSeriesTime, "100000"}}, usual},
           {"nothing but the Series Time", {{kReference, ""}, {kAcquisitionTime, "110500"}}, usual},
           {"one Acquisition Time for all beds", {{kAcquisitionTime, "111000"}}, usual},
           {"GE's reference", with(rewritten, {{kMaker, "GE MEDICAL SYSTEMS"}, {kReference, "0|600000"}}),
            usual},
           {"GE's own time, with its date not shifted",
            {{0x0009'0010, "GEMS_PETD_01"}, {0x0009'100D, "20240311124000"}, {kInjection, "20240301092000"}},
            2 * usual},
           {"Siemens' own time",
            {{0x0071'0010, "SIEMENS MED PT"}, {0x0071'1022, "20240301124000"}},
            2 * usual},
           {"another maker's element", {{0x0071'0010, "OTHER"}, {0x0071'1022, "20240301124000"}}, usual},
           {"injected before midnight",
            {{kSeriesTime, "004000"}, {kAcquisitionTime, "004000|005000"}, {kInjectionTime, "230000"}},
            usual},
           {"scanned through midnight, with one date",
            {{kSeriesTime, "235500"}, {kAcquisitionTime, "235500|000500"}, {kInjectionTime, "221500"}},
            usual},
           {"dates shifted apart", {{kInjection, "19991231092000"}}, usual},
           {"scanned from before the injection", {{kInjectionTime, "110100"}}, kUndecayed * std::exp2(-0.01)},
           {"three days over a leap day", {{kHalfLife, "259200"}, {kInjection, "20240227110000"}}, usual},
           {"two zones", {{0x0018'9701, "20240301110000+0100"}, {kInjection, "20240301082000+0000"}}, usual},
           {"SUV already", {{kUnits, "GML"}, {kWeight, ""}}, 1},
           {"Philips' factor to SUV",
            {{kUnits, "CNTS"}, {0x7053'0010, "Philips PET Private Group"}, {0x7053'1000, "0.003"}},
            0.003},
           {"Philips' factor to Bq/ml",
            {{kUnits, "CNTS"}, {0x7053'0010, "Philips PET Private Group"}, {0x7053'1009, "5"}},
            5 * usual}}) {
    const Attributes found = of(facts);
    EXPECT_NEAR(suv_factor(found).value_or(0) / factor, 1, 1e-4) << name << ": " << describe_suv(found);
    EXPECT_FALSE(found.contains(kSuvMissing)) << name;
  }
  EXPECT_EQ(of({}).at(kSuvBasis), "70 kg, 350 MBq, 100.0 min after injection, half-life 6000 s");
}

TEST_F(UptakeTest, WhatTheFilesDoNotSayIsNotGuessed) {
  for (const auto& [facts, reason] : std::vector<std::pair<Facts, std::string>>{
           {{{kWeight, ""}}, "no weight"},
           {{{kWeight, "70|0"}}, "no weight"},
           {{{kWeight, "70|80"}}, "disagree"},
           {{{kWeight, "1e308"}, {kDose, "1e-300"}}, "out of range"},
           {{{kDose, "-1"}}, "no dose"},
           {{{kHalfLife, "nan"}}, "no half-life"},
           {{{kInjectionTime, ""}}, "no time of injection"},
           {{{kInjectionTime, "noon"}}, "no time of injection"},
           {{{kInjectionTime, "130000"}}, "after the scan"},
           {{{kInjectionTime, "000000"}}, "six half-lives"},
           {{{kHalfLife, "259200"}}, "lasts for days"},
           {{{kHalfLife, "259200"}, {kInjection, "19600227110000"}}, "lasts for days"},
           {{{kSeriesTime, "150000"}, {kDuration, ""}}, "for which time"},
           {{{kAcquisitionTime, ""}}, "for which time"},
           {{{kDecay, ""}}, "how decay was corrected"},
           {{{kDecay, "NONE"}}, "how decay was corrected"},
           {{{kDecay, "NONE"}, {kCorrections, "ATTN"}}, "each slice needs another factor"},
           {{{kCorrections, "DECY"}}, "attenuation"},
           {{{kUnits, "CNTS"}}, "not calibrated"},
           {{{kUnits, "BQML|GML"}}, "differ in modality or unit"},
           {{{kUnits, "GML"}, {kSuvType, "LBM"}}, "another kind"}}) {
    const Attributes found = of(facts);
    EXPECT_FALSE(found.contains(kSuvFactor)) << reason;
    EXPECT_TRUE(describe_suv(found).contains(reason)) << reason << ": " << describe_suv(found);
  }
}

TEST(Suv, OnlyAPositiveNumberIsAFactorAndOnlyAPetLacksOne) {
  for (const char* text : {"0", "-1", "inf", "nan", "2 kg", "1e999"})
    EXPECT_EQ(suv_factor({{kSuvFactor, text}}), std::nullopt) << text;
  EXPECT_EQ(describe_suv({{"modality", "CT"}}), "");
  EXPECT_TRUE(describe_suv({{"modality", "PT"}}).contains("stored without weight, dose and time"));
}

}  // namespace
}  // namespace microtome::formats
