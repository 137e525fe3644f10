// The folder that images are received into: SERIES_UID/INSTANCE_UID.dcm, and two hidden folders.
#pragma once

#include "base/files.h"

namespace microtome::receiver {

// A file under its final name is always whole and synced. Several processes may share one Inbox by forking.
class Inbox {
 public:
  // Makes the folder, and deletes the drafts of an earlier run. Fails if another receiver has it.
  static Result<Inbox> open(const Path& folder);

  // Where this process writes an image while it arrives.
  [[nodiscard]] Path draft() const;

  // Gives the draft its final name, if it has all of its `bytes`. After success it survives a power cut.
  // An earlier image of that name with other bytes moves to .replaced, since it too was confirmed.
  [[nodiscard]] Result<> keep(std::string_view instance_uid, std::uint64_t bytes) const;

 private:
  Inbox(Path folder, Fd lock) : folder_(std::move(folder)), lock_(std::move(lock)) {}

  [[nodiscard]] Result<> set_aside(const Path& earlier) const;

  Path folder_;
  Fd lock_;
};

}  // namespace microtome::receiver
