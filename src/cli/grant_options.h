// The options by which `token create` and `group set` are told of grants.
#pragma once

#include "access/scopes.h"
#include "cli/command.h"

namespace microtome::cli {

struct GrantOptions {
  std::string role;
  std::vector<std::string> prefixes;
  std::vector<std::string> grants;

  void declare(CLI::App& app) {
    app.add_option("--role", role, "What it may do under each --prefix; read by default")
        ->check(CLI::IsMember({"metrics", "add", "read", "mark", "ingest", "admin"}));
    app.add_option("--prefix", prefixes, "Only scans whose names start with this; may be repeated")
        ->allow_extra_args(false);
    app.add_option("--grant", grants, "ROLE:PREFIX, for a role that differs by prefix; may be repeated")
        ->allow_extra_args(false);
  }

  // Empty if no option was given.
  [[nodiscard]] std::vector<std::string> scopes() const {
    std::vector<std::string> all;
    const std::string word = role.empty() ? "read" : role;
    if (prefixes.empty() && !role.empty()) all.push_back(word);
    for (const std::string& prefix : prefixes) all.push_back(fmt::format("{}:{}", word, prefix));
    all.insert(all.end(), grants.begin(), grants.end());
    return all;
  }
};

}  // namespace microtome::cli
