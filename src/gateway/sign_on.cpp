#include "gateway/sign_on.h"

#include <spdlog/spdlog.h>

#include "access/sessions.h"
#include "base/files.h"

namespace microtome::gateway {
namespace {

constexpr Duration kPatience = 30s;  // A step asks the provider up to four times, and then the cluster.

enum class Step : std::uint8_t { begin, finish, device, poll };

struct Order {
  Step step = Step::begin;
  std::string redirect_uri;
  std::string code;
  std::string verifier;
  std::string device_code;
};

Result<Order> read_order(Params& params) {
  const auto step = params.choice<Step>("step", {"begin", "finish", "device", "poll"});
  const auto needed = [&](const char* name, bool is_needed) {
    std::string value = is_needed ? params.text(name).value_or("") : "";
    if (is_needed && value.empty()) params.reject(fmt::format("this step needs {}", name));
    return value;
  };
  Order order{step.value_or(Step::begin), needed("redirect_uri", step == Step::begin || step == Step::finish),
              needed("code", step == Step::finish), needed("verifier", step == Step::finish),
              needed("device_code", step == Step::poll)};
  MT_TRY(params.finish());
  return order;
}

// The answer has all that a client file needs.
Result<Json> begin_session(const SignOn& sign_on, User& gateway, const signon::Person& person) {
  const access::SessionOrder order{person.name, person.subject, person.groups, sign_on.provider.session_s};
  Json session = MT_TRY(gateway.ask("session.begin", order, Clock::now()));
  session.update({{"seeds", sign_on.cluster.seeds}, {"ca_pem", sign_on.cluster.ca_pem}});
  return session;
}

Result<Json> take_step(const SignOn& sign_on, User& gateway, const Order& order) {
  const signon::Provider& provider = sign_on.provider;
  if (order.step == Step::begin) return provider.begin(order.redirect_uri);
  if (order.step == Step::device) return provider.begin_device();
  if (order.step == Step::finish)
    return begin_session(sign_on, gateway,
                         MT_TRY(provider.finish(order.code, order.verifier, order.redirect_uri)));
  const auto polled = MT_TRY(provider.poll(order.device_code));
  return polled.person ? begin_session(sign_on, gateway, *polled.person)
                       : Json{{"slow_down", polled.slow_down}};
}

Async<Result<Json>> answer(Params& params, const Guest& guest, Commons& commons) {
  SignOn* sign_on = commons.sign_on;
  if (!params.has("step")) {
    MT_CO_TRY(params.finish());
    co_return Json{{"offered", sign_on != nullptr}};
  }
  const Order order = MT_CO_TRY(read_order(params));
  if (sign_on == nullptr) co_return fail(Code::invalid, "this gateway has no provider; ask for a token");
  const auto gateway = std::make_shared<User>(commons.cluster, guest.caller(sign_on->cluster.token));
  const auto work = [=] {
    Result<Json> outcome = take_step(*sign_on, *gateway, order);
    if (!outcome) spdlog::warn("a sign-on failed: {}", dump(outcome.error().message));
    return outcome;
  };
  co_return co_await on_pool(sign_on->calls, Clock::now() + kPatience, work);
}

}  // namespace

Result<std::unique_ptr<SignOn>> SignOn::load(const std::string& provider_file, const ClientConfig& cluster) {
  const auto written = parse_json(MT_TRY(read_file(provider_file)));
  if (!written)
    return fail(Code::invalid, "{} is not JSON", provider_file);  // The cause could quote the secret.
  const auto provider = signon::Provider::parse(*written);
  if (!provider) return fail(Code::invalid, "{}: {}", provider_file, provider.error().message);
  if (cluster.token.empty())
    return fail(Code::invalid, "--provider needs a client file whose token has the grant {}",
                access::kSignOn);
  return std::make_unique<SignOn>(*provider, cluster);
}

Async<Reply> answer_sign_on(Request request, const Guest& guest, Commons& commons) {
  const Result<Json> outcome = co_await answer(request.params, guest, commons);
  co_return outcome ? json_reply(*outcome) : error_reply(outcome.error());
}

Async<Result<Reply>> sign_out(Call call) {
  MT_CO_TRY(call.request.params.finish());
  const auto end = [user = call.readers->user()]() -> Result<Reply> {
    return json_reply(MT_TRY(user->ask("session.end", Json::object(), Clock::now())));
  };
  co_return co_await on_pool(call.commons.cluster.listings, Clock::now() + kPatience, end);
}

}  // namespace microtome::gateway
