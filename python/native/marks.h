// The native client's methods for marks. They take and give text.
#pragma once

#include "catalog/marks.h"
#include "waiting.h"

namespace microtome::python {

inline std::string list_marks(Client& client, const std::string& name, std::uint64_t version, bool removed,
                              bool csv) {
  return run_interruptibly([&](const std::stop_token& stop) -> Result<std::string> {
    const MarkList list = MT_TRY(client.marks(name, {{stop}, "", removed}));
    MT_TRY(check_version({.name = name, .version = list.version}, version));
    return csv ? marks_csv(list) : dump(marks_json(list));
  });
}

inline std::string change_marks(Client& client, const std::string& name, std::uint64_t version,
                                const std::string& list) {
  return run_interruptibly([&](const std::stop_token& stop) -> Result<std::string> {
    const auto changes = MT_TRY(parse_mark_changes(MT_TRY(parse_json(list))));
    return dump(marks_json(MT_TRY(client.change_marks(name, changes, {{stop}, version}))));
  });
}

}  // namespace microtome::python
