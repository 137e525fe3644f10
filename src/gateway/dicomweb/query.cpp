#include "gateway/dicomweb/query.h"

#include <fnmatch.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/attributes.h"
#include "formats/text.h"
#include "gateway/dicomweb/series.h"

namespace microtome::gateway::dicomweb {
namespace {

constexpr std::uint32_t kMostResults = 1000;
constexpr std::uint32_t kMostInstances = 20'000;

struct Key {
  const char* keyword;
  Tag tag;
  Level level;
  std::string_view attribute{};  // That of a scan which holds it, if there is one. `*` is any, or the name.
};

constexpr auto kKeys = std::to_array<Key>({
    {"StudyInstanceUID", kStudyInstanceUid, Level::study, "study_uid"},
    {"StudyDate", kStudyDate, Level::study, "study_date"},
    {"StudyDescription", kStudyDescription, Level::study},
    {"ModalitiesInStudy", kModalitiesInStudy, Level::study, "modality"},
    {"PatientName", kPatientName, Level::study, "*"},
    {"PatientID", kPatientId, Level::study, "*"},
    {"PatientBirthDate", kPatientBirthDate, Level::study},
    {"PatientSex", kPatientSex, Level::study},
    {"StudyTime", kStudyTime, Level::study},
    {"StudyID", kStudyId, Level::study},
    {"AccessionNumber", kAccessionNumber, Level::study},
    {"ReferringPhysicianName", kReferringPhysicianName, Level::study},
    {"SeriesInstanceUID", kSeriesInstanceUid, Level::series},
    {"Modality", kModality, Level::series, "modality"},
    {"SeriesDate", kSeriesDate, Level::series, "series_date"},
    {"SeriesNumber", kSeriesNumber, Level::series},
    {"SeriesDescription", kSeriesDescription, Level::series},
    {"BodyPartExamined", kBodyPartExamined, Level::series},
    {"SOPInstanceUID", kSopInstanceUid, Level::instance},
    {"SOPClassUID", kSopClassUid, Level::instance},
    {"InstanceNumber", kInstanceNumber, Level::instance},
});

// FIRST-LAST, either of which may be empty, or one value.
std::pair<std::string, std::string> ends_of(const std::string& range) {
  const std::size_t dash = range.find('-');
  return {range.substr(0, dash), range.substr(dash + 1)};
}

bool is_date_or_empty(std::string_view text) {
  return text.empty() || (text.size() == 8 && formats::trim(text, "0123456789").empty());
}

std::string with_dashes(std::string date) { return date.empty() ? date : date.insert(6, "-").insert(4, "-"); }

bool fits(std::string_view vr, const std::string& value, const std::string& wanted) {
  if (vr == "UI") return value == wanted;
  if (vr == "IS") return formats::parse_number<int>(value) == formats::parse_number<int>(wanted);
  if (vr == "DA") {
    const auto [first, last] = ends_of(wanted);
    return value >= first && (last.empty() || value <= last);
  }
  const std::string pattern = boost::replace_all_copy(Filter::fold(wanted), "[", "[[]");
  return ::fnmatch(pattern.c_str(), Filter::fold(value).c_str(), FNM_NOESCAPE) == 0;
}

// What a scan's attribute must fit. Nothing, if a scan that lacks it could be shown with the wanted value.
std::optional<std::string> pattern_for(std::string_view vr, std::string wanted) {
  if (vr == "DA") return with_dashes(ends_of(wanted).first) + ".." + with_dashes(ends_of(wanted).second);
  if (vr == "UI") return may_be_own_study(wanted) ? std::nullopt : std::optional(wanted);
  if (vr == "CS" && fits(vr, "OT", wanted)) return std::nullopt;
  // What is shown may have been cut short, or have had characters replaced.
  std::ranges::replace_if(wanted, [](char c) { return c == '?' || c == '/' || c == '_'; }, '*');
  return wanted + '*';
}

}  // namespace

Result<Query> Query::parse(Params& params, Level level) {
  Query query;
  const std::uint32_t most = level == Level::instance ? kMostInstances : kMostResults;
  query.limit = std::min(params.number<std::uint32_t>("limit").value_or(most), most);
  query.offset = params.number<std::uint32_t>("offset").value_or(0);
  params.texts("includefield");  // A result has all that is known of its level.
  params.choice<bool>("fuzzymatching", {"false", "true"});
  for (const Key& key : kKeys) {
    if (key.level > level) break;
    const std::string wanted = params.text(key.keyword)
                                   .or_else([&] { return params.text(key.tag.number); })
                                   .or_else([&] { return params.text(formats::lower(key.tag.number)); })
                                   .value_or("");
    if (formats::trim(wanted, "*").empty()) continue;
    const std::string_view vr = key.tag.vr;
    if (vr == "DA" && !(is_date_or_empty(ends_of(wanted).first) && is_date_or_empty(ends_of(wanted).second)))
      return fail(Code::invalid, "{} must be YYYYMMDD, or a range such as 20240101-20241231", key.keyword);
    const auto choices = formats::split(wanted, vr == "UI" || vr == "CS" ? ",\\" : "\\");
    query.matches_.push_back({key.tag, key.level, {choices.begin(), choices.end()}});
    const auto pattern = choices.size() == 1 ? pattern_for(vr, std::string(choices.front())) : std::nullopt;
    if (pattern && !key.attribute.empty())
      query.where_.push_back(fmt::format("{}={}", key.attribute, *pattern));
  }
  MT_TRY(params.finish());
  return query;
}

bool Query::Match::holds(const DataSet& attributes) const {
  const std::vector<std::string> values = attributes.values(tag.number);
  return std::ranges::find_first_of(values, choices, std::bind_front(fits, tag.vr)) != values.end();
}

bool Query::takes(Level level, const DataSet& attributes) const {
  return std::ranges::all_of(
      matches_, [&](const Match& match) { return match.level != level || match.holds(attributes); });
}

bool Query::may_take(const DataSet& attributes) const {
  return std::ranges::all_of(matches_, [&](const Match& match) {
    return !attributes.json().contains(match.tag.number) || match.holds(attributes);
  });
}

}  // namespace microtome::gateway::dicomweb
