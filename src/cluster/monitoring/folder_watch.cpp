#include "cluster/monitoring/folder_watch.h"

#include <unistd.h>

#include "cluster/monitoring/node_log.h"
#include "store/store.h"

namespace microtome::cluster {

constexpr Duration kPeriod = 3s;

FolderWatch::FolderWatch(const Fd& file) {
  ticker_.start([this, &file, patience = store::StoreOptions().hung_after] {
    hung_at_ = Clock::now() + patience;
    sync_log();  // It waits for any line that is being written.
    if (::pwrite(file.get(), "\n", 1, 0) == 1) ::fdatasync(file.get());
    hung_at_ = Time::max();
    return kPeriod;
  });
}

bool FolderWatch::hung() const { return Clock::now() > hung_at_.load(); }

}  // namespace microtome::cluster
