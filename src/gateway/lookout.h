// Looks ahead for the reads that the gateway or its caller makes box by box.
#pragma once

#include "client/read_watch.h"
#include "gateway/api.h"

namespace microtome::gateway {

// Runs a user's long read on the heavy lane that has the least load, and counts towards that while it lives.
client::ReadHost read_host_for(const std::shared_ptr<User>& user);

class Lookout {
 public:
  // The frames are in the order in which they are read. `rebuilds` is as in ReadWatch::Pass.
  Lookout(const Call& call, const ops::Version& version, std::span<const FrameIndex> frames,
          std::uint32_t level, const Box& box, bool rebuilds);

  // So many planes, counted on through the frames, are no longer needed. One thread calls it.
  void pass_planes(std::uint64_t count);
  // Fails as soon as the rest of the box cannot be read. Succeeds at `until`, or after `stop`.
  static Async<Result<>> keep(std::shared_ptr<Lookout> self, Time until, std::stop_token stop);

 private:
  Pool& pool_;
  const Box box_;
  client::ReadWatch watch_;
  std::vector<client::ReadWatch::Pass*> passes_;
  std::size_t passed_ = 0;  // Blocks, in all frames.
};

}  // namespace microtome::gateway
