// DICOM data sets, in the JSON model of PS3.18, annex F.
#pragma once

#include <span>

#include "base/json.h"

namespace microtome::gateway::dicomweb {

struct Tag {
  const char* number;  // Eight hexadecimal digits.
  std::string_view vr;
};

// Those that more than one file names.
inline constexpr Tag kSopClassUid{"00080016", "UI"};
inline constexpr Tag kSopInstanceUid{"00080018", "UI"};
inline constexpr Tag kStudyDate{"00080020", "DA"};
inline constexpr Tag kSeriesDate{"00080021", "DA"};
inline constexpr Tag kStudyTime{"00080030", "TM"};
inline constexpr Tag kAccessionNumber{"00080050", "SH"};
inline constexpr Tag kModality{"00080060", "CS"};
inline constexpr Tag kModalitiesInStudy{"00080061", "CS"};
inline constexpr Tag kReferringPhysicianName{"00080090", "PN"};
inline constexpr Tag kStudyDescription{"00081030", "LO"};
inline constexpr Tag kSeriesDescription{"0008103E", "LO"};
inline constexpr Tag kPatientName{"00100010", "PN"};
inline constexpr Tag kPatientId{"00100020", "LO"};
inline constexpr Tag kPatientBirthDate{"00100030", "DA"};
inline constexpr Tag kPatientSex{"00100040", "CS"};
inline constexpr Tag kBodyPartExamined{"00180015", "CS"};
inline constexpr Tag kStudyInstanceUid{"0020000D", "UI"};
inline constexpr Tag kSeriesInstanceUid{"0020000E", "UI"};
inline constexpr Tag kStudyId{"00200010", "SH"};
inline constexpr Tag kSeriesNumber{"00200011", "IS"};
inline constexpr Tag kInstanceNumber{"00200013", "IS"};

inline constexpr std::string_view kDicomJson = "application/dicom+json";
inline constexpr std::string_view kExplicitLittleEndian = "1.2.840.10008.1.2.1";

class DataSet {
 public:
  // Text is cut to the length that the tag allows, and loses the characters that it forbids. Empty text gives
  // an attribute with no value.
  void put(Tag tag, std::string_view text);
  void put_texts(Tag tag, const std::vector<std::string>& texts);
  void put_numbers(Tag tag, std::span<const double> numbers);
  void put_number(Tag tag, double number) { put_numbers(tag, {&number, 1}); }
  void put_link(Tag tag, const std::string& url) {
    json_[tag.number] = {{"vr", tag.vr}, {"BulkDataURI", url}};
  }
  void add(const DataSet& other) { json_.update(other.json_); }

  // As a file spells them. There are none if the attribute is absent.
  [[nodiscard]] std::vector<std::string> values(const std::string& number) const;
  [[nodiscard]] const Json& json() const { return json_; }

 private:
  Json json_ = Json::object();
};

inline constexpr std::string_view kUuidRoot = "2.25.";

bool is_uid(std::string_view text);
// The same UID for the same text, and another for any other.
std::string uid_for(std::string_view text);

}  // namespace microtome::gateway::dicomweb
