#include "client/committing.h"

#include "base/shared_state.h"
#include "base/sleep.h"
#include "flow/group.h"

namespace microtome::client {
namespace {

constexpr Duration kSettlingTime = 4s;  // For a stop to learn what became of a commit.
constexpr Duration kTidyingTime = 2s;

// Requests a stop once its time has passed.
class TimeLimit {
 public:
  explicit TimeLimit(Duration limit)
      : timer_(start_thread([this, limit](const std::stop_token& ended) {
          if (sleep_for(limit, ended)) source_.request_stop();
        })) {}
  [[nodiscard]] std::stop_token stop() const { return source_.get_token(); }

 private:
  std::stop_source source_;
  std::jthread timer_;
};

}  // namespace

// A commit that has been sent may land whatever its sender does next. So a stop races it with an order to
// abandon the ingest, and then repeats the commit, which only reports who won. A draft may be hours of work,
// so it is not abandoned: its commit either lands, or is left to the next run.
Result<catalog::ScanRecord> commit(catalog::Directory& directory, const catalog::PendingIngest& ingest,
                                   const ScanInfo& info, const std::stop_token& stop) {
  if (stop.stop_requested()) return flow::cancelled();
  auto record = directory.within({stop})->commit_ingest(ingest, info);
  if (record || record.error().code != Code::superseded) return record;
  const TimeLimit limit(kSettlingTime);
  const auto briefly = directory.within({limit.stop()});
  Result<> ready;
  do {
    if (!ingest.is_draft) ready = briefly->abandon_ingest(ingest);
  } while (!ready && sleep_for(100ms, limit.stop()));
  if (ready) record = briefly->commit_ingest(ingest, info);
  if (record) return record;
  if (record.error().code == Code::conflict) return flow::cancelled();
  return fail(Code::unavailable,
              "cannot tell whether {} was committed: it was stopped during its commit, and the catalog does "
              "not answer",
              dump(ingest.name));
}

void abandon(catalog::Directory& directory, const catalog::PendingIngest& ingest) {
  std::ignore = directory.within({TimeLimit(kTidyingTime).stop()})->abandon_ingest(ingest);
}

}  // namespace microtome::client
