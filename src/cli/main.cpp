#include <sys/resource.h>

#include <csignal>
#include <map>
#include <regex>

#include "base/printable.h"
#include "cli/command.h"

namespace microtome::cli {
namespace {

struct Entry {
  const char* summary;
  Action (*declare)(CLI::App&);
};

std::map<std::string, Entry>& commands() {
  static std::map<std::string, Entry> all;
  return all;
}

int report(const Error& error, const Globals& globals) {
  if (globals.json && !globals.printed)
    globals.print({{"error", code_name(error.code)}, {"message", error.message}}, "");
  remark("microtome: {}\n", printable(error.message));
  switch (error.code) {
    case Code::invalid:
    case Code::conflict:
      return 2;
    case Code::unavailable:
      return 3;
    case Code::not_found:
      return 4;
    default:
      return 1;
  }
}

// A node or a benchmark holds thousands of sockets.
void raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

// CLI11 takes a whole number with a leading zero for octal. It takes an empty argument, which a script's
// unset variable gives, for 0 or for none. Only a search may be empty, and a name is checked by its command.
void read_strictly(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    const std::string type = option->get_type_name();
    const bool may_be_empty =
        type.starts_with("TEXT") && (app.get_name() == "ls" || option->get_positional());
    if (option->get_items_expected_min() > 0 && !may_be_empty)
      option->transform([](const std::string& text) {
        return text.empty() ? throw CLI::ValidationError("its value is empty") : text;
      });
    if (!type.starts_with("INT") && !type.starts_with("UINT")) continue;
    option->transform([](const std::string& text) {
      return std::regex_replace(text, std::regex(R"(^(\s*[+-]?)0+(?=\d))"), "$1");
    });
  }
  for (CLI::App* command : app.get_subcommands({})) read_strictly(*command);
}

// What the command did stays done, but a caller that lacks its output must not take it for a success.
int check_output(const Globals& globals) {
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return 0;
  globals.printed = true;
  return report({Code::internal, "the command ran, but its output could not be written"}, globals);
}

int run(int argc, char** argv) {
  CLI::App app("Microtome stripes 3-D scans over a cluster and cuts slices next to the disks.", "microtome");
  Globals globals;
  app.add_option("--cluster", globals.cluster, "A local cluster's folder, or a client file")
      ->envname("MICROTOME_CLUSTER");
  app.add_option("--seed", globals.seeds, "A running node, if those in the client file have gone")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_flag("--json", globals.json, "Print one JSON object");
  app.set_version_flag("--version", MICROTOME_VERSION);
  app.require_subcommand(1)->fallthrough();
  std::map<const CLI::App*, Action> actions;
  for (const auto& [name, entry] : commands()) {
    CLI::App* command = app.add_subcommand(name, entry.summary);
    actions[command] = entry.declare(*command);
  }
  read_strictly(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    if (error.get_exit_code() != 0) return report({Code::invalid, error.what()}, globals);
    if (error.get_name() == "CallForVersion" && !app.get_subcommands().empty())
      return report({Code::invalid, "this command has no --version; see its --help for --expect-version"},
                    globals);
    app.exit(error);
    return check_output(globals);
  }
  const Result<> result = actions.at(app.get_subcommands().front())(globals);
  return result ? check_output(globals) : report(result.error(), globals);
}

}  // namespace

Command::Command(const char* name, const char* summary, Action (*declare)(CLI::App&)) noexcept {
  commands()[name] = {summary, declare};
}

void Globals::print(const Json& object, const std::string& text) const {
  if (json || !text.empty()) (void)std::puts(printable(json ? dump(object) : text, "\n").c_str());
  (void)std::fflush(stdout);
  printed = true;
}

}  // namespace microtome::cli

int main(int argc, char** argv) {
  (void)std::signal(SIGPIPE, SIG_IGN);
  microtome::cli::raise_descriptor_limit();
  try {
    return microtome::cli::run(argc, argv);
  } catch (const std::exception& error) {
    return microtome::cli::report({microtome::Code::internal, error.what()}, {});
  }
}
