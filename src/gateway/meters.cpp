#include "gateway/meters.h"

#include <set>

namespace microtome::gateway {
namespace {

metrics::Histogram& wait_for(const char* resource) {
  return metrics::histogram("gateway_wait_seconds", "The waits of slices that could not start at once.",
                            {{"resource", resource}});
}

// The metrics matter most while no node answers. So until one does, a token stands as the nodes last judged
// it.
bool admit(const std::string& token, const Result<>& judgement) {
  constexpr std::size_t kMostRemembered = 64;
  static std::mutex mutex;
  static std::set<std::string> accepted;
  const std::scoped_lock lock(mutex);
  if (judgement) {
    if (accepted.size() == kMostRemembered && !accepted.contains(token)) accepted.clear();
    accepted.insert(token);
  } else if (judgement.error().code == Code::denied) {
    accepted.erase(token);
  }
  return accepted.contains(token);
}

}  // namespace

Meters::Meters()
    : slice(metrics::histogram("gateway_slice_seconds",
                               "A slice's time in the gateway, with its waits and without its sending.")),
      wait_for_turn(wait_for("turn")),
      wait_for_memory(wait_for("memory")) {
  for (int number = 0; number <= std::to_underlying(Code::internal); ++number) {
    const auto code = static_cast<Code>(number);
    errors[code] = &metrics::number("gateway_errors_total",
                                    "Requests, slices and connections that were refused or failed.",
                                    {{"code", std::string(code_name(code))}});
  }
}

const Meters& meters() {
  static const auto* const instance = new Meters;  // Never destroyed: threads may count during exit.
  return *instance;
}

Async<Reply> answer_metrics(Request request, const Guest& guest, Commons& commons) {
  if (request.token.empty()) co_return ask_for_token();
  const Turns::Turn place = commons.requests.take("/metrics");
  if (!place) co_return too_many_requests();
  const auto user = std::make_shared<User>(commons.cluster, guest.caller(request.token));
  const Result<> judgement =
      co_await on_pool(commons.cluster.scrapes, request.arrived_at + Cluster::kPatience,
                       [user, asked_at = request.arrived_at]() -> Result<> {
                         MT_TRY(user->ask("token.scrape", Json::object(), asked_at));
                         return {};
                       });
  if (!admit(request.token, judgement)) co_return refuse_token(judgement.error());
  meters();
  const auto text = std::make_shared<const std::string>(metrics::render());
  co_return Reply{.content_type = metrics::kContentType, .body = bytes_of(*text), .storage = text};
}

}  // namespace microtome::gateway
