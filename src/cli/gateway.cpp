#include "gateway/gateway.h"

#include <csignal>
#include <cstdlib>

#include "base/limits.h"
#include "cli/command.h"

namespace microtome::cli {
namespace {

struct Arguments {
  std::string listen = "127.0.0.1:8470";
  std::string cert;
  std::string key;
  std::vector<std::string> origins;
  std::string provider;
  std::string neuroglancer = gateway::kNoNeuroglancer;
  std::size_t memory_mb =
      std::min<std::size_t>(gateway::GatewayOptions().memory_bytes, usable_memory_bytes() / 2) / kMiB;
};

Result<> run(const Arguments& arguments, const Globals& globals) {
  const gateway::GatewayOptions options{.cluster = MT_TRY(globals.config()),
                                        .listen = arguments.listen,
                                        .cert_file = arguments.cert,
                                        .key_file = arguments.key,
                                        .memory_bytes = arguments.memory_mb * kMiB,
                                        .allowed_origins = arguments.origins,
                                        .neuroglancer = arguments.neuroglancer,
                                        .provider_file = arguments.provider};
  // Renewal tools send SIGHUP. The gateway needs no signal, since it reads the files for each connection.
  (void)std::signal(SIGHUP, SIG_IGN);
  // Until it serves, it has no reader to tell of a stop.
  for (const int signal : {SIGINT, SIGTERM}) (void)std::signal(signal, [](int) { std::_Exit(0); });
  return gateway::serve(options, [&](const std::string& url) { globals.print({{"url", url}}, url); });
}

Action declare(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  app.add_option("--listen", arguments->listen, "HOST:PORT; port 0 takes a free one")->capture_default_str();
  auto* cert = app.add_option("--tls-cert", arguments->cert, "PEM certificate chain; required off loopback");
  auto* key = app.add_option("--tls-key", arguments->key, "Its PEM private key");
  cert->check(CLI::ExistingFile)->needs(key);
  key->check(CLI::ExistingFile)->needs(cert);
  app.add_option("--memory-mb", arguments->memory_mb, "The most memory for slices being merged or sent")
      ->check(CLI::Range(16, 1 << 20))
      ->capture_default_str();
  app.add_option("--allow-origin", arguments->origins,
                 "A site whose pages may read OME-Zarr and DICOMweb; may be repeated");
  app.add_option("--neuroglancer", arguments->neuroglancer, "The Neuroglancer page that links open, or none")
      ->capture_default_str();
  app.add_option("--provider", arguments->provider, "A file that describes an OpenID provider, for sign-on")
      ->check(CLI::ExistingFile);
  return [arguments](const Globals& globals) { return run(*arguments, globals); };
}

const Command kCommand("gateway", "Serve the viewer, the HTTP API and the WebSocket", declare);

}  // namespace
}  // namespace microtome::cli
