// Serves the files of assets.h.
#pragma once

#include "gateway/reply.h"

namespace microtome::gateway {

// Nothing if there is no such file. Each file is compressed only once.
std::optional<Reply> asset_reply(const std::string& name, bool gzip);

}  // namespace microtome::gateway
