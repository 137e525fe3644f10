// microtome-receive: takes images from scanners and a PACS into a folder, for `microtome import --watch`.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <boost/asio/ip/network_v4.hpp>
#include <csignal>

#include "formats/text.h"
#include "receiver/association.h"

namespace microtome::receiver {
namespace {

namespace ip = boost::asio::ip;

constexpr int kMaxSenders = 64;  // Others wait in the kernel's queue.

struct Arguments {
  Path folder;
  std::string listen = "127.0.0.1:11112";
  std::vector<std::string> allowed;
  std::string title;
};

Result<sockaddr_in> parse_listen(const std::string& text) {
  const std::size_t colon = std::min(text.rfind(':'), text.size());
  const auto port = formats::parse_number<std::uint16_t>(text.substr(std::min(colon + 1, text.size())));
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port.value_or(0))};
  if (port && ::inet_pton(AF_INET, text.substr(0, colon).c_str(), &address.sin_addr) == 1) return address;
  return fail(Code::invalid, "--listen must be an IPv4 address and a port, such as 0.0.0.0:11112");
}

ip::address_v4 host_of(const sockaddr_in& address) { return ip::address_v4(ntohl(address.sin_addr.s_addr)); }

// DICOM has no passwords, so a sender's address is all that stands between the network and the archive.
Result<std::vector<ip::network_v4>> parse_allowed(std::vector<std::string> texts, const sockaddr_in& own) {
  if (texts.empty() && !host_of(own).is_loopback())
    return fail(Code::invalid, "to serve other machines, name each sender or its network with --allow");
  if (texts.empty()) texts = {"127.0.0.0/8"};
  std::vector<ip::network_v4> networks;
  for (const std::string& text : texts) {
    boost::system::error_code error;
    networks.push_back(ip::make_network_v4(text.contains('/') ? text : text + "/32", error).canonical());
    if (error) return fail(Code::invalid, "--allow takes an IPv4 address, or a network such as 10.1.2.0/24");
  }
  return networks;
}

// If the port is 0, it sets the one that it was given.
Result<Fd> listen_on(sockaddr_in& address) {
  Fd socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!socket) return fail_errno(Code::internal, "cannot make a socket");
  const int on = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  auto* generic = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  if (::bind(socket.get(), generic, size) != 0 || ::listen(socket.get(), SOMAXCONN) != 0 ||
      ::getsockname(socket.get(), generic, &size) != 0) {
    return fail_errno(Code::invalid, "cannot listen there");
  }
  return socket;
}

// Nothing is left to do at the end, so a signal may end it at any moment. It returns only in a child.
Result<> run(const Arguments& arguments) {
  ::umask(::umask(0) | S_IRWXO);  // The images name patients.
  sockaddr_in own = MT_TRY(parse_listen(arguments.listen));
  const std::vector<ip::network_v4> allowed = MT_TRY(parse_allowed(arguments.allowed, own));
  MT_TRY(prepare_dcmtk());
  Inbox inbox = MT_TRY(Inbox::open(arguments.folder));
  Fd listener = MT_TRY(listen_on(own));
  spdlog::info("receiving on {}:{}", host_of(own).to_string(), ntohs(own.sin_port));
  const pid_t parent = ::getpid();
  for (int senders = 0;;) {
    sockaddr_in peer{};
    socklen_t size = sizeof peer;
    Fd socket(::accept(listener.get(), reinterpret_cast<sockaddr*>(&peer), &size));
    while (senders > 0 && ::waitpid(-1, nullptr, senders < kMaxSenders ? WNOHANG : 0) > 0) --senders;
    if (!socket) continue;
    const ip::address_v4 host = host_of(peer);
    const auto holds = [&](const ip::network_v4& network) {
      return ip::network_v4(host, network.prefix_length()).canonical() == network;
    };
    if (std::ranges::none_of(allowed, holds)) {
      spdlog::warn("turned {} away, since --allow does not name it", host.to_string());
      continue;
    }
    const pid_t child = ::fork();
    senders += child > 0 ? 1 : 0;
    if (child != 0) continue;
    listener = Fd();
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (::getppid() == parent) serve(std::move(socket), host.to_string(), arguments.title, inbox);
    return {};
  }
}

int parse_and_run(int argc, char** argv) {
  CLI::App app("Receives DICOM images into a folder, for `microtome import --watch`.", "microtome-receive");
  Arguments arguments;
  app.add_option("folder", arguments.folder, "Where to keep the images")->required();
  app.add_option("--listen", arguments.listen, "An IPv4 address and a port")->capture_default_str();
  app.add_option("--allow", arguments.allowed, "A sender's address, or a network; may be repeated")
      ->allow_extra_args(false);
  app.add_option("--title", arguments.title, "The AE title that senders must call. By default any will do");
  app.set_version_flag("--version", MICROTOME_VERSION);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  spdlog::set_default_logger(spdlog::stderr_logger_st("receive"));
  spdlog::set_pattern("%Y-%m-%dT%T.%eZ %l %v", spdlog::pattern_time_type::utc);
  const Result<> result = run(arguments);
  if (result) return 0;
  fmt::print(stderr, "microtome-receive: {}\n", result.error().message);
  return result.error().code == Code::invalid ? 2 : 1;
}

}  // namespace
}  // namespace microtome::receiver

int main(int argc, char** argv) {
  (void)std::signal(SIGPIPE, SIG_IGN);
  (void)std::signal(SIGXFSZ, SIG_IGN);
  try {
    return microtome::receiver::parse_and_run(argc, argv);
  } catch (const std::exception& error) {
    (void)std::fprintf(stderr, "microtome-receive: %s\n", error.what());
    return 1;
  }
}
