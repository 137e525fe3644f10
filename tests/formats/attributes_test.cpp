// What a DICOM source says of itself, and what it keeps back about its patient.
#include "formats/files.h"
#include "formats/identify.h"

namespace microtome::formats {
namespace {

class AttributesTest : public FolderTest {
 protected:
  Attributes of(const std::string& name, const std::string& id, const std::string& description = "",
                const std::string& issuer = "") {
    const Dicom image = Dicom::slice(0)
                            .text(0x0008'0005, "CS", "ISO_IR 192")
                            .text(0x0008'103E, "LO", description)
                            .text(0x0010'0010, "PN", name)
                            .text(0x0010'0020, "LO", id)
                            .text(0x0010'0021, "LO", issuer);
    return must(open_source(put("a", image.file())))->attributes();
  }
};

TEST_F(AttributesTest, NamesAreMaskedHoweverShortAndInAnyScript) {
  for (const auto& [name, id, text, wanted] : std::vector<std::array<std::string, 4>>{
           {"Li^Na", "7", "Liver LI na 7 T7", "Liver # # # T7"},
           {"MÜLLER^JÖRG", "A123", "Knie müller_Jörg xa1234", "Knie #_# x#4"},
           {"Müller", "", "Mu\u0308ller", "#"},
           {"Smith", "", "head\nSmith", "head?#"},
           {"WEISS", "", "Weiß links", "# links"},
           {"ИВАНОВ^Пётр", "", "Иванов ПЁТР КТ", "# # КТ"},
           {"Wang^Fang=王^芳", "", "王芳胸部", "##胸部"},
           {"Smith-Jones^T^^Mr", "", "MR T1 Jones", "MR T1 #"}}) {
    EXPECT_EQ(of(name, id, text).at("series_description"), wanted);
  }
}

TEST_F(AttributesTest, OnlyARealIdGivesAKeyAndNoSurveyShowsIt) {
  for (const char* id : {"", "ANONYMOUS", "0000", "Unknown"})
    EXPECT_FALSE(of("A", id).contains("patient_key")) << id;
  const std::string key = of("A", "4711", "", "North").at("patient_key");
  EXPECT_EQ(of("B", "4711", "", "North").at("patient_key"), key);
  EXPECT_NE(of("A", "4711", "", "South").at("patient_key"), key);
  const Survey found = survey(folder);
  EXPECT_FALSE(describe(must(found.volume), found.attributes).contains("4711"));
  EXPECT_EQ(std::ranges::count(attribute_keys(), "patient_key"), 0);
}

}  // namespace
}  // namespace microtome::formats
