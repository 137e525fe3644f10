#include "gateway/mark_routes.h"

#include "client/marks.h"
#include "gateway/lookout.h"

namespace microtome::gateway {
namespace {

constexpr Duration kListingPatience = 30s;

Result<Reply> reply_with(const MarkList& list, bool csv, const std::shared_ptr<Budget::Lease>& lease) {
  Reply reply = csv ? text_reply(marks_csv(list)) : json_reply(marks_json(list));
  if (csv) reply.content_type = "text/csv; charset=utf-8";
  reply.headers = {{"Microtome-Version", std::to_string(list.version)}};
  MT_TRY(lease->grow(reply.body.size()));
  reply.lease = lease;
  return reply;
}

}  // namespace

Async<Result<Reply>> list_marks(Call call) {
  Params& params = call.request.params;
  const MarkListOptions options{{call.request.stop, call.request.asked_at()},
                                params.text("since").value_or(""),
                                params.choice<bool>("removed", {"false", "true"}).value_or(false)};
  const bool csv = params.choice<bool>("format", {"json", "csv"}).value_or(false);
  const std::uint64_t expected = expected_version(params);
  MT_CO_TRY(params.finish());
  const std::shared_ptr<User> user = call.readers->user();
  const auto lease =
      std::make_shared<Budget::Lease>(call.commons.budget, Party{user->account(), call.connection});
  const auto work = [=, name = call.request.path[2], gzip = takes_gzip(call.request)]() -> Result<Reply> {
    const MarkList list = MT_TRY(catalog::list_marks(*user->directory(options), name, options));
    MT_TRY(check_version({.name = name, .version = list.version}, expected));
    Reply reply = MT_TRY(reply_with(list, csv, lease));
    if (gzip && !list.marks.empty()) compress(reply);
    return reply;
  };
  co_return co_await on_pool(call.commons.mark_reads, call.request.arrived_at + kListingPatience, work);
}

Async<Result<Reply>> change_marks(Call call) {
  if (!call.request.posted) {
    Reply reply = refusal(405, "only a POST changes marks");
    reply.headers = {{"Allow", "POST"}};
    co_return reply;
  }
  Params& params = call.request.params;
  const MarkChangeOptions options{{.asked_at = call.request.asked_at()}, expected_version(params)};
  const std::optional<std::string> text = params.text("changes");
  if (!text) params.reject("give the changes");
  MT_CO_TRY(params.finish());
  const auto changes = MT_CO_TRY(parse_mark_changes(MT_CO_TRY(parse_json(text.value_or("")))));
  // Ids make a change longer, and the node is given no more than one call takes.
  std::vector<MarkChange> longest = changes;
  for (MarkChange& change : longest) change.id.resize(16, '0');
  if (catalog::batch_length<MarkChange>(longest) < changes.size()) co_return catalog::too_many_marks();
  const auto work = [=, user = call.readers->user(), name = call.request.path[2]]() -> Result<Reply> {
    const client::StatisticsHost host{.reads = read_host_for(user), .open = [&](const std::string& scan) {
                                        return user->open(scan, Clock::now());
                                      }};
    const auto directories = [&](Time asked_at) { return user->directory({.asked_at = asked_at}); };
    return json_reply(marks_json(MT_TRY(client::change_marks(host, directories, name, changes, options))));
  };
  Commons& commons = call.commons;
  Pool& pool =
      std::ranges::any_of(changes, client::may_measure) ? commons.region_changes : commons.mark_changes;
  co_return co_await on_pool(pool, Time::max(), work);
}

}  // namespace microtome::gateway
