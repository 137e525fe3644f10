#include "gateway/dicomweb/finder.h"

#include <ranges>
#include <set>

namespace microtome::gateway::dicomweb {
namespace {

constexpr Duration kPatience = 30s;
constexpr std::size_t kMostFilterBytes = kKiB;  // Of a condition's value.

// Two scans are one series if they are copies, or one scan before and after a rename. The later listed stays.
void add(Study& study, const ScanInfo& scan) {
  std::vector<Series> frames = Series::of(scan);
  const auto same = std::ranges::find(study, frames.front().uid(), &Series::uid);
  if (same == study.end()) {
    std::ranges::move(frames, std::back_inserter(study));
  } else {
    std::ranges::move(frames, same);
  }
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

Finder::Finder(List list, Names& names, const Request& request)
    : list_(std::move(list)),
      token_(request.token),
      names_(&names),
      site_(request.site),
      stop_(request.stop),
      deadline_(request.arrived_at + kPatience) {}

Finder::Finder(const Call& call)
    : Finder([user = call.readers->user()](
                 const ListOptions& options) { return user->list(options, Clock::now()); },
             call.commons.dicom_names, call.request) {}

void Finder::note(const Series& series) const {
  names_->note(token_, series.uid(), series.scan().name);
  if (!names_its_study(series.scan())) names_->note(token_, series.study_uid(), series.scan().name);
}

Result<> Finder::in_time() const {
  if (!stop_.stop_requested() && Clock::now() + 2s < deadline_) return {};
  return fail(Code::overloaded, "the search takes too long; narrow it by patient, date or modality");
}

Result<ScanPage> Finder::next_page(ListOptions& options) const {
  MT_TRY(in_time());
  const Json listed = MT_TRY(list_(options));
  ScanPage page{MT_TRY(decode<std::vector<ScanInfo>>(listed.at("scans"))), listed.at("more")};
  if (!page.scans.empty()) options.after = page.scans.back().name;
  options.mark = listed.value("since", std::optional<std::int64_t>());
  for (const auto& [name, rows] :
       MT_TRY(decode<decltype(page.revised)>(listed.value("revised", Json::object()))))
    page.scans.insert(page.scans.end(), rows.begin(), rows.end());
  return page;
}

// The catalog cannot search by a UID that it does not store.
Result<Study> Finder::own_study(const std::string& uid, const std::string& prefix) const {
  ListOptions options{.prefix = prefix};
  for (bool more = true; more;) {
    const ScanPage page = MT_TRY(next_page(options));
    for (const ScanInfo& scan : page.scans) {
      if (!names_its_study(scan) && study_uid_of(scan) == uid) return Series::of(scan);
    }
    more = page.more;
  }
  return {};
}

Result<Finder::Studies> Finder::next_studies(std::span<const std::string>& uids) const {
  Studies studies;
  std::string list;
  for (; !uids.empty() && list.size() + uids.front().size() < kMostFilterBytes; uids = uids.subspan(1)) {
    list += (list.empty() ? "" : ",") + uids.front();
    studies[uids.front()] = {};
  }
  ListOptions options{.where = {"study_uid=" + list}};
  for (bool more = true; more;) {
    const ScanPage page = MT_TRY(next_page(options));
    for (const ScanInfo& scan : page.scans) add(studies[study_uid_of(scan)], scan);
    more = page.more;
  }
  return studies;
}

Result<Study> Finder::study(const std::string& uid) const {
  std::span<const std::string> one(&uid, 1);
  Study study = MT_TRY(next_studies(one)).at(uid);
  if (study.empty() && may_be_own_study(uid)) {
    if (const auto name = names_->find(token_, uid)) study = MT_TRY(own_study(uid, *name));
    if (study.empty()) study = MT_TRY(own_study(uid, ""));
  }
  for (const Series& series : study) note(series);
  return study;
}

// A study's other series may lie on other pages, or fail the conditions. So its UID is searched for in turn.
Result<> Finder::each_study(const Query& query, const Visit& visit) const {
  std::set<std::string> seen;
  ListOptions options{.where = query.where()};
  for (bool more = true; more;) {
    const ScanPage page = MT_TRY(next_page(options));
    more = page.more;
    std::vector<std::string> uids;
    Studies listed;
    for (const ScanInfo& scan : page.scans) {
      const Series first = Series::of(scan).front();
      if (!query.may_take(first.study_attributes()) || !seen.insert(first.study_uid()).second) continue;
      note(first);
      add(listed[uids.emplace_back(first.study_uid())], scan);
    }
    std::span<const std::string> unasked = uids;
    Studies whole;
    for (const std::string& uid : uids) {
      if (!whole.contains(uid)) whole = MT_TRY(next_studies(unasked));
      Study& found = whole.at(uid);
      // A node of release 0.7.2 finds nothing for a list of UIDs.
      if (found.empty())
        found = names_its_study(listed[uid].front().scan()) ? MT_TRY(study(uid)) : listed[uid];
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
