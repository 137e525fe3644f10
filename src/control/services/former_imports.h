// What the catalog tells importers and backups of the imported scans that names have lost.
#pragma once

#include "control/context.h"

namespace microtome::control {

// CommitRecord::former_imports, without that of the current version.
std::vector<std::uint64_t> ended_imports(const CommitRecord& commit);

// Gives the prefix of every known token. It must not block.
using TokenPrefixes = std::function<std::set<std::string>()>;

// Serves scan.former_name and scan.former_imports.
void serve_former_imports(wire::Router& router, const Context& context, TokenPrefixes prefixes);

}  // namespace microtome::control
