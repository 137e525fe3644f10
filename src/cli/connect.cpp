#include "cli/command.h"

namespace microtome::cli {

Result<std::unique_ptr<Client>> Globals::connect() const {
  // A command's 2 s include its start and its end, which take up to 0.4 s on a crowded machine.
  return Client::connect(MT_TRY(ClientConfig::load(cluster)),
                         {.open_patience = std::chrono::milliseconds(1450)});
}

}  // namespace microtome::cli
