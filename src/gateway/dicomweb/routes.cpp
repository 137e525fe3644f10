#include "gateway/dicomweb/routes.h"

#include "gateway/dicomweb/finder.h"
#include "gateway/dicomweb/retrieve.h"

namespace microtome::gateway::dicomweb {
namespace {

constexpr std::array<std::string_view, 3> kLevels{"studies", "series", "instances"};  // By Level.
constexpr std::uint64_t kMostImages = 100'000;                                        // In one answer.

std::unexpected<Error> absent() {
  return fail(Code::not_found, "no such study, series or instance; a scan gets new UIDs when it is replaced");
}

Study only(Study study, const Target& target) {
  std::erase_if(study, [&](const Series& series) {
    return series.study_uid() != target.study || (!target.series.empty() && series.uid() != target.series);
  });
  return study;
}

// Whether an error may only mean that the scan no longer has the name under which it was tried.
bool may_have_moved(const Error& error) {
  return error.code == Code::not_found || error.code == Code::conflict || error.code == Code::denied;
}

// Empty if that name does not have the target.
Async<Result<Study>> open_series(Call call, std::string name, Target target) {
  const auto opened = co_await open_scan(call.readers->user(), name, Clock::now());
  if (!opened && may_have_moved(opened.error())) co_return Study();
  co_return only(Series::of(MT_CO_TRY(opened)->record.info, target.series), target);
}

// Each scan is opened, so that the audit trail names it.
Async<Result<Study>> find_series(Call call, Target target) {
  if (const auto name = call.commons.dicom_names.find(call.request.token, target.series)) {
    if (Study found = MT_CO_TRY(co_await open_series(call, *name, target)); !found.empty()) co_return found;
  }
  const Finder finder(call);
  const auto search = [finder, target]() -> Result<Study> {
    return only(MT_TRY(finder.study(target.study)), target);
  };
  const Study listed = MT_CO_TRY(co_await on_pool(call.commons.cluster.listings, finder.deadline(), search));
  Study found;
  while (found.size() < listed.size()) {
    const Series& next = listed[found.size()];
    const Study frames = MT_CO_TRY(co_await open_series(call, next.scan().name, target));
    if (frames.empty() || frames.front().uid() != next.uid())
      co_return fail(Code::unavailable, "a scan of the study has just changed; ask again");
    found.insert(found.end(), frames.begin(), frames.end());
  }
  co_return found;
}

Result<std::vector<Images>> images_of(const Study& found, const Target& target) {
  std::vector<Images> wanted;
  for (const Series& series : found) {
    MT_TRY(series.check_size());
    if (target.instance.empty()) wanted.push_back({series, 0, series.planes()});
    if (const auto plane = series.plane_of(target.instance)) wanted.push_back({series, *plane, 1});
  }
  std::uint64_t count = 0;
  for (const Images& images : wanted) count += images.count;
  if (count == 0) return absent();
  if (count > kMostImages)
    return fail(Code::invalid, "an answer has at most {} images; ask for one series at a time", kMostImages);
  return wanted;
}

// It reads no catalog for a scan that the user has open, since a read of voxels follows the versions itself.
Async<Result<Reply>> retrieve_frame(Call call, Target target) {
  const auto name = call.commons.dicom_names.find(call.request.token, target.series);
  if (const ops::Version opened = name ? call.readers->user()->opened(*name) : nullptr) {
    if (const auto wanted = images_of(only(Series::of(opened->record.info, target.series), target), target)) {
      Result<Reply> reply = co_await send_frame(call, wanted->front());
      if (reply || !may_have_moved(reply.error())) co_return reply;
    }
  }
  const Study found = MT_CO_TRY(co_await find_series(call, target));
  const std::vector<Images> wanted = MT_CO_TRY(images_of(found, target));
  co_return co_await send_frame(call, wanted.front());
}

Async<Result<Reply>> search(Call call, Target within, Level level) {
  const Query query = MT_CO_TRY(Query::parse(call.request.params, level));
  const Finder finder(call);
  const auto run = [=, gzip = takes_gzip(call.request)] {
    Result<Reply> reply = finder.search(within, level, query);
    if (reply && gzip && !reply->body.empty()) compress(*reply);
    return reply;
  };
  co_return co_await on_pool(call.commons.cluster.listings, finder.deadline(), run);
}

}  // namespace

Async<Result<Reply>> answer(Call call) {
  std::vector<std::string> rest(call.request.path.begin() + 1, call.request.path.end());
  std::erase(rest, "");
  Target target;
  std::size_t depth = 0;
  for (std::string* uid : {&target.study, &target.series, &target.instance}) {
    if (rest.size() < 2 || rest[0] != kLevels.at(depth)) break;
    if (!is_uid(rest[1])) co_return fail(Code::invalid, "a UID is up to 64 digits and dots");
    *uid = rest[1];
    rest.erase(rest.begin(), rest.begin() + 2);
    ++depth;
  }
  for (std::size_t level = depth; level < kLevels.size(); ++level) {
    if (rest.size() == 1 && rest[0] == kLevels.at(level))
      co_return co_await search(call, target, static_cast<Level>(level));
  }
  if (auto accept = call.request.params.text("accept")) call.request.accept = *std::move(accept);
  MT_CO_TRY(call.request.params.finish());
  if (depth > 0 && (rest.empty() || rest == std::vector<std::string>{"metadata"})) {
    Study found = MT_CO_TRY(co_await find_series(call, target));
    const auto unfit = [](const Series& series) { return !series.check_size(); };
    const std::size_t left_out = std::ranges::all_of(found, unfit) ? 0 : std::erase_if(found, unfit);
    std::vector<Images> wanted = MT_CO_TRY(images_of(found, target));
    Reply reply = MT_CO_TRY(co_await (rest.empty() ? send_files : send_metadata)(call, std::move(wanted)));
    if (left_out > 0 && reply.status == 200) {
      reply.status = 206;
      reply.headers.emplace_back(
          "Warning", fmt::format("299 microtome \"{} series that DICOM cannot hold left out\"", left_out));
    }
    co_return reply;
  }
  if (depth < kLevels.size() || rest.size() != 2 || rest[0] != "frames")
    co_return fail(Code::not_found,
                   "DICOMweb here has searches, metadata, frames and instances, and no such path");
  if (rest[1] != "1") co_return fail(Code::not_found, "an instance has only frame 1");
  co_return co_await retrieve_frame(call, target);
}

}  // namespace microtome::gateway::dicomweb
