// DICOMweb for reading, as docs/dicomweb.md describes it.
#pragma once

#include "gateway/call.h"

namespace microtome::gateway::dicomweb {

inline bool is_named_by(const std::vector<std::string>& path) {
  return !path.empty() && path[0] == "dicom-web";
}

Async<Result<Reply>> answer(Call call);

}  // namespace microtome::gateway::dicomweb
