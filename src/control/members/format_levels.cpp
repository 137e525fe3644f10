#include "control/members/format_levels.h"

namespace microtome::control {

std::uint32_t readable_format_level() { return 2; }

Result<> check_readable(const FormatLevels& levels) {
  if (levels.required <= readable_format_level()) return {};
  return fail(
      Code::invalid,
      "the cluster has been upgraded to format level {}, and this program reads only level {}; install "
      "the release that the other nodes run",
      levels.required, readable_format_level());
}

}  // namespace microtome::control
