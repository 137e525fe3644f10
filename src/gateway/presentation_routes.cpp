#include "gateway/presentation_routes.h"

#include "gateway/links.h"
#include "wire/presentation_calls.h"

namespace microtome::gateway {
namespace {

constexpr std::int64_t kLifeS = 4LL * 3600;  // By default.

Async<Result<Json>> ask(const Call& call, const char* method, const Json& fields) {
  const Time asked_at = call.request.asked_at();
  return on_pool(call.commons.cluster.catalog_reads, call.commons.cluster.patience(asked_at),
                 [=, user = call.readers->user()] { return user->ask(method, fields, asked_at); });
}

}  // namespace

Async<Result<Reply>> begin_presentation(Call call) {
  const std::int64_t life_s = call.request.params.number<std::uint32_t>("expires_s").value_or(kLifeS);
  const ScanInfo scan = MT_CO_TRY(co_await call.open_expected());
  const Json wanted(
      {{"name", scan.name}, {"version", scan.version}, {"life_s", life_s}, {wire::kNeedsRevision, 7}});
  Json answer = MT_CO_TRY(co_await ask(call, wire::kBeginPresentation, wanted));
  answer["url"] = fmt::format("{}/#token={}", call.request.site, answer.value("token", ""));
  co_return json_reply(answer);
}

Async<Result<Reply>> end_presentation(Call call) {
  const auto key = call.request.params.text("key");
  MT_CO_TRY(call.request.params.finish());
  if (!key && !is_guest(call.request.token)) co_return json_reply({{"ended", false}});  // As in a sign-out.
  const Json fields = wire::EndPresentation(key.value_or(""));
  MT_CO_TRY(co_await ask(call, wire::EndPresentation::kMethod, fields));
  co_return json_reply({{"ended", true}});
}

}  // namespace microtome::gateway
