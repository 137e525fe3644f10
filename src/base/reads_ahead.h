// For a Source that fetches ahead of its reads. An ingest tells it where to stop.
#pragma once

#include <cstdint>

namespace microtome {

class ReadsAhead {
 public:
  virtual ~ReadsAhead() = default;
  // Until the next call, no read reaches this plane. It is never called during a read.
  virtual void reads_end_before(std::uint32_t plane) = 0;
};

}  // namespace microtome
