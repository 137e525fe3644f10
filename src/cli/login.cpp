// Signs in through a browser on this machine, which brings the provider's answer to a loopback port (RFC
// 8252).
#include <fmt/chrono.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/url/parse.hpp>

#include "cli/admin.h"
#include "cluster/config.h"
#include "signon/guest.h"
#include "signon/openid.h"

namespace microtome::cli {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;

constexpr Duration kPatience = 10min;

struct Options {
  std::string output;
  std::uint16_t port = 8469;
};

// Waits for the request whose query has the right `state`. Browsers also open connections that stay silent.
class Listener {
 public:
  using Query = std::map<std::string, std::string>;

  Result<> bind(std::uint16_t port) {
    try {
      acceptor_ = tcp::acceptor(loop_, {asio::ip::address_v4::loopback(), port});
    } catch (const boost::system::system_error& error) {
      return fail(Code::invalid, "cannot listen on port {}: {}", port, error.code().message());
    }
    return {};
  }

  [[nodiscard]] std::string url() const {
    return fmt::format("http://127.0.0.1:{}/", acceptor_.local_endpoint().port());
  }

  // Empty if none came in time.
  Query await(const std::string& state) {
    state_ = state;
    asio::co_spawn(loop_, accept(), asio::detached);
    loop_.run_for(kPatience);
    return answer_;
  }

 private:
  asio::awaitable<void> accept() {
    for (;;)
      asio::co_spawn(loop_, serve(co_await acceptor_.async_accept(asio::use_awaitable)), asio::detached);
  }

  asio::awaitable<void> serve(tcp::socket socket) {
    boost::beast::flat_buffer buffer;
    http::request_parser<http::empty_body> request;
    request.header_limit(64 * kKiB);  // Other programs on this machine may have set cookies.
    co_await http::async_read(socket, buffer, request, asio::use_awaitable);
    Query query;
    const auto url = boost::urls::parse_origin_form(request.get().target()).value();
    for (const auto& param : url.params()) query[param.key] = param.value;
    const bool awaited = query["state"] == state_;
    http::response<http::string_body> page(awaited ? http::status::ok : http::status::not_found, 10,
                                           awaited ? "You can close this page." : "");
    page.set(http::field::content_type, "text/plain");
    boost::system::error_code ignored;
    http::write(socket, page, ignored);
    if (!awaited) co_return;
    answer_ = query;
    loop_.stop();
  }

  asio::io_context loop_;
  tcp::acceptor acceptor_{loop_};
  std::string state_;
  Query answer_;
};

Result<> log_in(const Options& options, const Globals& globals) {
  MT_TRY(cluster::check_replaceable(options.output));
  ClientConfig config = MT_TRY(globals.config());
  Admin nodes = MT_TRY(Admin::connect(config));
  const auto ask = std::bind_front(signon::ask_as_guest, std::ref(nodes.directory()), config.ca_pem);
  Listener listener;
  MT_TRY(listener.bind(options.port));
  Json fields{{"redirect_uri", listener.url()}};
  const signon::Attempt attempt = MT_TRY(ask("session.begin", fields));
  remark("Open this in a browser on this machine:\n{}\n", printable(attempt.url));
  Listener::Query answer = listener.await(attempt.state);
  if (answer.empty()) return fail(Code::denied, "nobody signed in within {} minutes", kPatience / 1min);
  if (!answer.contains("code")) return fail(Code::denied, "the provider answered {}", dump(answer["error"]));
  fields.update({{"code", answer["code"]}, {"verifier", attempt.verifier}});
  const Json session = MT_TRY(ask("session.open", fields));
  config.token = session.at("token");
  if (!options.output.empty()) MT_TRY(cluster::save_client_file(options.output, config));
  globals.print(session, options.output.empty()
                             ? config.token
                             : fmt::format("{} is signed in until {:%FT%TZ}.", dump(session.at("name")),
                                           fmt::gmtime(session.at("expires_unix_s").get<std::time_t>())));
  return {};
}

Result<> log_out(const Globals& globals) {
  const Json answer = MT_TRY(MT_TRY(Admin::connect(globals)).directory().call("session.end", Json::object()));
  if (answer.at("ended") == false)
    return fail(Code::invalid, "this token is not from a sign-in, so only an admin can revoke it");
  globals.print(answer, "");
  return {};
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("-o,--output", options->output, "The client file to write; by default the token is printed");
  app.add_option("--port", options->port,
                 "The provider must allow http://127.0.0.1:PORT/; 0 takes a free port")
      ->capture_default_str();
  return [options](const Globals& globals) { return log_in(*options, globals); };
}

const Command kLogin("login", "Sign in at the cluster's OpenID provider, through a browser", declare);
const Command kLogout("logout", "End the session of this client file",
                      [](CLI::App&) -> Action { return log_out; });

}  // namespace
}  // namespace microtome::cli
