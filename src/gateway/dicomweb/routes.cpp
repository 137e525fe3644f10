#include "gateway/dicomweb/routes.h"

#include "gateway/dicomweb/finder.h"
#include "gateway/dicomweb/retrieve.h"

namespace microtome::gateway::dicomweb {
namespace {

constexpr std::array<std::string_view, 3> kLevels{"studies", "series", "instances"};  // By Level.

std::unexpected<Error> absent() {
  return fail(Code::not_found, "no such study, series or instance; a scan gets new UIDs when it is replaced");
}

Study only(Study study, const Target& target) {
  std::erase_if(study, [&](const Series& series) {
    return series.study_uid() != target.study || (!target.series.empty() && series.uid() != target.series);
  });
  return study;
}

// With `if_open` it reads no catalog for a scan that the user has open. That suits a read of voxels, which
// follows the scan's versions by itself.
Async<Result<Study>> find_series(Call call, Target target, bool if_open) {
  User& user = *call.readers->user();
  if (const auto name = call.commons.dicom_names.find(user.account(), target.series)) {
    if (const ops::Version opened = if_open ? user.opened(*name) : nullptr) {
      if (Study found = only(Series::of(opened->record.info, target.series), target); !found.empty())
        co_return found;
    }
    Request request = about(call.request, *name);
    const Call of_scan{request, call.readers, call.connection, call.commons};
    const ops::Version newest = MT_CO_TRY(co_await of_scan.open());
    co_return only(Series::of(newest->record.info, target.series), target);
  }
  const Finder finder(call);
  const auto search = [finder, target]() -> Result<Study> {
    return only(MT_TRY(finder.study(target.study)), target);
  };
  co_return co_await on_pool(call.commons.cluster.listings, finder.deadline(), search);
}

Async<Result<std::vector<Images>>> find_images(Call call, Target target, bool if_open = false) {
  MT_CO_TRY(call.request.params.finish());
  const Study found = MT_CO_TRY(co_await find_series(call, target, if_open));
  std::vector<Images> wanted;
  for (const Series& series : found) {
    MT_CO_TRY(series.check_size());
    if (target.instance.empty()) wanted.push_back({series, 0, series.planes()});
    if (const auto plane = series.plane_of(target.instance)) wanted.push_back({series, *plane, 1});
  }
  if (wanted.empty()) co_return absent();
  co_return wanted;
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
  if (depth > 0 && (rest.empty() || rest == std::vector<std::string>{"metadata"})) {
    std::vector<Images> wanted = MT_CO_TRY(co_await find_images(call, target));
    co_return co_await (rest.empty() ? send_files : send_metadata)(call, std::move(wanted));
  }
  if (depth < kLevels.size() || rest.size() != 2 || rest[0] != "frames")
    co_return fail(Code::not_found,
                   "DICOMweb here has searches, metadata, frames and instances, and no such path");
  if (rest[1] != "1") co_return fail(Code::not_found, "an instance has only frame 1");
  const std::vector<Images> wanted = MT_CO_TRY(co_await find_images(call, target, true));
  Result<Reply> reply = co_await send_frame(call, wanted.front());
  co_return !reply && reply.error().code == Code::conflict ? absent() : reply;
}

}  // namespace microtome::gateway::dicomweb
