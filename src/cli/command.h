// What every command of the `microtome` program shares. A command is one file that defines a Command.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdio>
#include <functional>
#include <memory>
#include <string>

#include "base/json.h"
#include "microtome/client.h"

namespace microtome::cli {

std::chrono::steady_clock::time_point process_start();

// Prints to standard error. A failure is ignored, since the terminal may have just closed.
template <class... Arguments>
void remark(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  (void)std::fputs(fmt::format(format, std::forward<Arguments>(arguments)...).c_str(), stderr);
}

// Options that every command accepts, before or after its name.
struct Globals {
  std::string cluster;
  std::vector<std::string> seeds;
  bool json = false;
  // When the process began. A command's 2 s count from then.
  std::chrono::steady_clock::time_point started_at = process_start();
  mutable bool printed = false;  // An error that follows must not print a second JSON object.

  // The client file's, with `seeds` before its own.
  [[nodiscard]] Result<ClientConfig> config() const;
  [[nodiscard]] Result<std::unique_ptr<Client>> connect() const;
  // Prints `object` with --json, and otherwise `text`.
  void print(const Json& object, const std::string& text) const;
};

// Adds --expect-version. `version` must outlive the parsing.
inline void add_expected_version(CLI::App& app, std::uint64_t& version) {
  app.add_option("--expect-version", version, "Fail unless this is the scan's current version")
      ->check(CLI::Range(std::uint64_t{1}, std::uint64_t{INT64_MAX}).description(""));
}

// Runs after parsing. Its error becomes one line on stderr and the exit status.
using Action = std::function<Result<>(const Globals&)>;

// Registers a command. `declare` adds its options and returns what to do with them.
struct Command {
  Command(const char* name, const char* summary, Action (*declare)(CLI::App&)) noexcept;
};

}  // namespace microtome::cli
