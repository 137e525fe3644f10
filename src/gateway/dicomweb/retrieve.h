// Metadata, frames and files (WADO-RS, PS3.18, 10.4).
#pragma once

#include "gateway/call.h"
#include "gateway/dicomweb/series.h"

namespace microtome::gateway::dicomweb {

// Neighbouring planes of a series.
struct Images {
  Series series;
  std::uint32_t first = 0;
  std::uint32_t count = 0;
};

Async<Result<Reply>> send_metadata(Call call, std::vector<Images> wanted);
// The pixels of the first image.
Async<Result<Reply>> send_frame(Call call, Images wanted);
Async<Result<Reply>> send_files(Call call, std::vector<Images> wanted);

}  // namespace microtome::gateway::dicomweb
