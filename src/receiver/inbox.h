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

  // Gives the draft, which is whole and synced, its final name. After success it survives a power cut.
  // An earlier image of that name with other bytes moves to .replaced/SERIES_UID, since it too was confirmed.
  [[nodiscard]] Result<> keep(std::string_view instance_uid);

 private:
  Inbox(Path folder, Fd lock) : folder_(std::move(folder)), lock_(std::move(lock)) {}

  [[nodiscard]] Result<> enter(const Path& series);
  [[nodiscard]] Result<> put_in_place(const Path& path) const;
  [[nodiscard]] Result<> set_aside(const Path& earlier) const;

  Path folder_;
  Fd lock_;
  Path series_;  // The folder of the last image. Its own entry has been synced.
  Fd series_fd_;
};

}  // namespace microtome::receiver
