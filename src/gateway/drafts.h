// The paths that write: /v1/scans/NAME/drafts, and those under it.
#pragma once

#include "gateway/api.h"

namespace microtome::gateway {

inline constexpr std::size_t kMostUploadBytes = 64 * kMiB;  // Of one request's voxels.

bool names_draft(const std::vector<std::string>& path);
Async<Result<Reply>> write_draft(Call call);

}  // namespace microtome::gateway
