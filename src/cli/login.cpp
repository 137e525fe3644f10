// Signs on through a gateway by the device flow, so the browser may be on any machine.
#include <fmt/chrono.h>

#include <thread>

#include "cli/admin.h"
#include "cluster/config.h"
#include "signon/fetch.h"

namespace microtome::cli {
namespace {

constexpr Duration kPatience = 40s;  // Longer than the gateway's.
constexpr Duration kSlowerBy = 5s;   // RFC 8628, 3.5.

struct Options {
  std::string gateway;
  std::string ca_file;
  std::string output;
};

Result<Json> take_step(const Options& options, signon::Form form) {
  const std::string root = options.gateway.substr(0, options.gateway.find_last_not_of('/') + 1);
  const auto [status, body] = MT_TRY(signon::fetch({.url = root + "/v1/sign-on",
                                                    .ca_file = options.ca_file,
                                                    .form = std::move(form),
                                                    .patience = kPatience}));
  if (status == 200 && (body.contains("url") || body.contains("token") || body.contains("slow_down")))
    return body;
  if (const std::string message = signon::text_in(body, "message"); !message.empty())
    return fail(parse_code(signon::text_in(body, "error")), "{}", printable(message));
  return fail(status >= 502 ? Code::unavailable : Code::invalid,
              "the server answered with status {}, and not as a Microtome gateway does", status);
}

Result<Json> await_session(const Options& options, const Json& attempt) {
  Duration interval = attempt.value("interval_s", 5) * 1s;
  const Time deadline = Clock::now() + (attempt.value("expires_s", 0) * 1s);
  while (Clock::now() < deadline) {
    std::this_thread::sleep_for(interval);
    Result<Json> answer =
        take_step(options, {{"step", "poll"}, {"device_code", signon::text_in(attempt, "device_code")}});
    if (answer ? answer->contains("token")
               : answer.error().code != Code::unavailable && answer.error().code != Code::overloaded)
      return answer;
    if (!answer) remark("microtome: waiting: {}\n", answer.error().message);
    if (!answer || answer->value("slow_down", false)) interval += kSlowerBy;
  }
  return fail(Code::denied, "nobody signed on before the code expired");
}

Result<> log_in(const Options& options, const Globals& globals) {
  MT_TRY(signon::check_url("the gateway", options.gateway));
  MT_TRY(cluster::check_replaceable(options.output));
  const Json attempt = MT_TRY(take_step(options, {{"step", "device"}}));
  remark("In a browser on any machine, open\n{}\nand give the code {}\n",
         printable(signon::text_in(attempt, "url")), printable(signon::text_in(attempt, "user_code")));
  const Json session = MT_TRY(await_session(options, attempt));
  const ClientConfig config{MT_TRY(decode<std::vector<std::string>>(session.value("seeds", Json()))),
                            signon::text_in(session, "token"), signon::text_in(session, "ca_pem")};
  if (options.output.empty()) return globals.print(session, config.token), Result<>();
  MT_TRY(cluster::save_client_file(options.output, config));
  globals.print(session,
                fmt::format("{} is signed on until {:%FT%TZ}.", printable(signon::text_in(session, "name")),
                            fmt::gmtime(session.value("expires_unix_s", std::time_t{0}))));
  return {};
}

Result<> log_out(const Globals& globals) {
  const Json answer = MT_TRY(MT_TRY(Admin::connect(globals)).directory().call("session.end", Json::object()));
  if (answer.at("ended") == false)
    return fail(Code::invalid, "this token is not from a sign-on, so only an admin can revoke it");
  globals.print(answer, "");
  return {};
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("GATEWAY", options->gateway, "The viewer's address, such as https://scans.example.org")
      ->required();
  app.add_option("--ca-file", options->ca_file, "The gateway's certificate authority, if not the system's")
      ->check(CLI::ExistingFile);
  app.add_option("-o,--output", options->output, "The client file to write; by default the token is printed");
  return [options](const Globals& globals) { return log_in(*options, globals); };
}

const Command kLogin("login", "Sign on with your organisation's account", declare);
const Command kLogout("logout", "End the session of this client file",
                      [](CLI::App&) -> Action { return log_out; });

}  // namespace
}  // namespace microtome::cli
