#include "gateway/sign_on.h"

namespace microtome::gateway {
namespace {

constexpr Duration kPatience = 30s;  // The provider is asked three times.

}  // namespace

Async<Reply> answer_sign_on(Request request, const Guest& guest, Commons& commons) {
  Json fields{{"origin", guest.origin}};
  for (const char* name : {"redirect_uri", "code", "verifier"}) {
    if (const auto value = request.params.text(name)) fields[name] = *value;
  }
  if (const Result<> read = request.params.finish(); !read) co_return error_reply(read.error());
  const char* method = fields.contains("code")           ? "session.open"
                       : fields.contains("redirect_uri") ? "session.begin"
                                                         : "session.offered";
  const Turns::Turn place = commons.requests.take("");
  if (!place) co_return too_many_requests();
  const auto ask = [&cluster = commons.cluster, method, fields] {
    return cluster.ask_as_guest(method, fields);
  };
  const Result<Json> answer = co_await on_pool(commons.cluster.sign_ins, request.arrived_at + kPatience, ask);
  co_return answer ? json_reply(*answer) : error_reply(answer.error());
}

Async<Result<Reply>> sign_out(Call call) {
  MT_CO_TRY(call.request.params.finish());
  const auto ask = [user = call.readers->user(), asked_at = call.request.asked_at()]() -> Result<Reply> {
    return json_reply(MT_TRY(user->ask("session.end", Json::object(), asked_at)));
  };
  co_return co_await on_pool(call.commons.cluster.listings, call.request.arrived_at + kPatience, ask);
}

}  // namespace microtome::gateway
