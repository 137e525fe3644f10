#include "base/files.h"
#include "cli/admin.h"

namespace microtome::cli {
namespace {

struct Options {
  std::string file;
  bool off = false;
};

Result<> run(const Options& options, const Globals& globals) {
  Json request = Json::object();
  if (options.off) request["provider"] = nullptr;
  if (!options.file.empty()) request["provider"] = MT_TRY(parse_json(MT_TRY(read_file(options.file))));
  const Json answer = MT_TRY(MT_TRY(Admin::connect(globals)).call("token.sign_on", request));
  const Json& provider = answer.at("provider");
  globals.print(answer, provider.is_null() ? "Single sign-on is off." : provider.dump(2));
  return {};
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  auto* file = app.add_option("FILE", options->file, "JSON that names the provider and each group's grants")
                   ->check(CLI::ExistingFile);
  app.add_flag("--off", options->off, "Stop using the provider, and end its sessions")->excludes(file);
  return [options](const Globals& globals) { return run(*options, globals); };
}

const Command kCommand("sign-on", "Show or set the OpenID provider at which people sign in", declare);

}  // namespace
}  // namespace microtome::cli
