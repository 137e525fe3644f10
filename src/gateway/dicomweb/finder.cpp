#include "gateway/dicomweb/finder.h"

#include <ranges>
#include <set>

namespace microtome::gateway::dicomweb {
namespace {

constexpr Duration kPatience = 30s;

void add(Study& study, const ScanInfo& scan) {
  std::ranges::move(Series::of(scan), std::back_inserter(study));
}

// Files of two patients can have one study's UID, and neither may be shown under the other's name.
std::vector<Study> by_patient(const Study& study) {
  std::map<std::array<std::vector<std::string>, 2>, Study> parts;
  for (const Series& series : study) {
    const DataSet shown = series.study_attributes();
    parts[{shown.values(kPatientId.number), shown.values(kPatientName.number)}].push_back(series);
  }
  const auto studies = std::views::values(parts);
  return {studies.begin(), studies.end()};
}

DataSet summary_of(const Study& study) {
  DataSet summary = study.front().study_attributes();
  std::set<std::string> modalities;
  double images = 0;
  for (const Series& series : study) {
    modalities.insert(series.series_attributes().values(kModality.number).at(0));
    images += series.planes();
  }
  summary.put({"00080056", "CS"}, "ONLINE");  // Instance Availability
  summary.put_texts(kModalitiesInStudy, {modalities.begin(), modalities.end()});
  summary.put_number({"00201206", "IS"}, static_cast<double>(study.size()));  // Its series
  summary.put_number({"00201208", "IS"}, images);
  return summary;
}

// The page of results that a query asks for.
class Results {
 public:
  explicit Results(const Query& query) : to_skip_(query.offset), room_(query.limit) {}

  // Returns whether the result is on the page.
  bool add(DataSet attributes, const std::string& url) {
    if (to_skip_ > 0) return --to_skip_, false;
    if ((more_ = room_ == 0)) return false;
    --room_;
    attributes.put({"00081190", "UR"}, url);  // Retrieve URL
    text_ += (text_.empty() ? '[' : ',') + dump(attributes.json());
    return true;
  }

  [[nodiscard]] bool complete() const { return more_; }

  Reply reply() && {
    Reply reply = text_.empty() ? Reply{.status = 204} : text_reply(std::move(text_) + ']');
    reply.content_type = kDicomJson;
    if (more_)
      reply.headers = {{"Warning", "299 microtome \"There are additional results that can be requested\""}};
    return reply;
  }

 private:
  std::uint32_t to_skip_;
  std::uint32_t room_;
  bool more_ = false;
  std::string text_;
};

}  // namespace

Finder::Finder(const Call& call)
    : user_(call.readers->user()),
      names_(&call.commons.dicom_names),
      site_(call.request.site),
      stop_(call.request.stop),
      deadline_(call.request.arrived_at + kPatience) {}

void Finder::note(const Series& series) const {
  names_->note(user_->account(), series.uid(), series.scan().name);
  if (!names_its_study(series.scan())) names_->note(user_->account(), series.study_uid(), series.scan().name);
}

Result<> Finder::in_time() const {
  if (!stop_.stop_requested() && Clock::now() + 2s < deadline_) return {};
  return fail(Code::overloaded, "the search takes too long; narrow it by patient, date or modality");
}

Result<ScanPage> Finder::next_page(ListOptions& options) const {
  MT_TRY(in_time());
  const Json listed = MT_TRY(user_->list(options, Clock::now()));
  ScanPage page{MT_TRY(decode<std::vector<ScanInfo>>(listed.at("scans"))), listed.at("more")};
  if (!page.scans.empty()) options.after = page.scans.back().name;
  return page;
}

Result<Study> Finder::study(const std::string& uid) const {
  Study study;
  const auto gather = [&](ListOptions options, bool by_name) -> Result<> {
    for (bool more = true; more && (study.empty() || !by_name);) {
      const ScanPage page = MT_TRY(next_page(options));
      for (const ScanInfo& scan : page.scans) {
        if (names_its_study(scan) != by_name && study_uid_of(scan) == uid) add(study, scan);
      }
      more = page.more;
    }
    return {};
  };
  // The catalog cannot search by a UID that follows from a name.
  if (may_follow_from_name(uid))
    MT_TRY(gather({.prefix = names_->find(user_->account(), uid).value_or("")}, true));
  MT_TRY(gather({.where = {"study_uid=" + uid}}, false));
  for (const Series& series : study) note(series);
  return study;
}

Result<> Finder::each_study(const Query& query, const Visit& visit) const {
  std::set<std::string> seen;
  ListOptions options{.where = query.where()};
  for (bool first = true, more = true; more; first = false) {
    const ScanPage page = MT_TRY(next_page(options));
    more = page.more;
    std::map<std::string, Study> parts;
    for (const ScanInfo& scan : page.scans) add(parts[study_uid_of(scan)], scan);
    const bool all_listed = first && !more && options.where.empty();
    for (const ScanInfo& scan : page.scans) {
      const std::string uid = study_uid_of(scan);
      if (seen.contains(uid) || !query.may_take(Series::of(scan).front().study_attributes())) continue;
      seen.insert(uid);
      note(parts[uid].front());
      const Study found = all_listed ? parts[uid] : MT_TRY(study(uid));
      if (!std::ranges::all_of(by_patient(found), visit)) return {};
    }
  }
  return {};
}

Result<Reply> Finder::search(const Target& within, Level level, const Query& query) const {
  Results results(query);
  const auto visit_series = [&](const Series& series, DataSet found) {
    found.add(series.series_attributes());
    found.put_number({"00201209", "IS"}, series.planes());  // Its images
    if (!query.takes(Level::series, found)) return;
    if (level == Level::series && results.add(found, series.url(site_))) note(series);
    if (level != Level::instance) return;
    found.add(series.image_attributes());
    for (std::uint32_t plane = 0; plane < series.planes() && !results.complete(); ++plane) {
      series.place(found, plane);
      if (query.takes(Level::instance, found)) results.add(found, series.url(site_, plane));
    }
  };
  const auto visit = [&](const Study& study) {
    const DataSet summary = summary_of(study);
    if (!query.takes(Level::study, summary)) return true;
    if (level == Level::study) results.add(summary, study.front().study_url(site_));
    for (const Series& series : study) {
      if (level == Level::study || results.complete() || !in_time()) break;
      if (within.series.empty() || within.series == series.uid()) visit_series(series, summary);
    }
    return !results.complete() && in_time();
  };
  if (within.study.empty()) {
    MT_TRY(each_study(query, visit));
  } else {
    for (const Study& part : by_patient(MT_TRY(study(within.study)))) visit(part);
  }
  MT_TRY(in_time());
  return std::move(results).reply();
}

}  // namespace microtome::gateway::dicomweb
