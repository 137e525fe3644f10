#include <unistd.h>

#include <ctime>
#include <sstream>

#include "base/address.h"
#include "base/files.h"
#include "base/types.h"
#include "cli/command.h"

namespace microtome::cli {

// Loading the program is slow on a crowded machine. A much older process did something else before its
// `exec`.
Time process_start() {
  constexpr Duration kLongestLoad = 300ms;
  const std::string stat = read_file("/proc/self/stat").value_or("");
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  std::string skipped;
  for (int field = 3; field < 22; ++field) fields >> skipped;
  std::int64_t ticks = 0;
  timespec now{};
  if (!(fields >> ticks) || ::clock_gettime(CLOCK_BOOTTIME, &now) != 0) return Clock::now();
  const Duration age = (now.tv_sec * 1s) + (now.tv_nsec * 1ns) - (ticks * 1000ms / ::sysconf(_SC_CLK_TCK));
  return Clock::now() - std::clamp<Duration>(age, 0s, kLongestLoad);
}

Result<ClientConfig> Globals::config() const {
  ClientConfig config = MT_TRY(ClientConfig::load(cluster));
  for (const std::string& seed : seeds)
    config.seeds.insert(config.seeds.begin(), MT_TRY(Address::parse(seed)).text());
  return config;
}

Result<std::unique_ptr<Client>> Globals::connect() const {
  // Ending a process takes up to 0.3 s on a crowded machine.
  return Client::connect(MT_TRY(config()), {.open_patience = 1450ms}, {.asked_at = started_at});
}

}  // namespace microtome::cli
