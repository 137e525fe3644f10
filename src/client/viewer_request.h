// One request of a Viewer, from its start to its delivery. Only the Viewer's own sources include this.
#pragma once

#include "client/viewer.h"

namespace microtome::client {

inline constexpr Duration kCheckTime = 1200ms;  // A scan whose check takes longer is served as it is known.

class Viewer::Request : public ops::ImageListener, public std::enable_shared_from_this<Request> {
 public:
  Request(Viewer& owner, std::string scan, std::unique_ptr<Operation> asked, SliceOptions how, Done then)
      : viewer(owner),
        name(std::move(scan)),
        operation(std::move(asked)),
        options(std::move(how)),
        done(std::move(then)) {}

  std::optional<SliceRequest> on_begin(const SliceRequest& request) override {
    begun = true;
    if (request.curve) return std::nullopt;
    viewer.warm_successor(name, request);
    return viewer.scans_[name].motion.predict(request, viewer.prefetch_steps_);
  }
  // The version may have moved to other nodes, or been replaced and reclaimed.
  void on_stuck() override {
    stuck = begun = true;  // While that lasts it is not dropped, so a viewer in motion learns of the outage.
    viewer.scans_[name].hand_over();
    viewer.refresh(name);
  }
  void on_end(Result<Slice> slice) override {
    job.reset();
    if (slice && operation) operation->describe(*slice);
    if (slice) {
      slice->out_of_turn = takes_turns() && viewer.turn_->is_out(viewer.host_.now());
      slice->cluster_busy =
          slice->out_of_turn || slice->coarsening > 1 || viewer.pacer_->congested(viewer.host_.now());
    }
    const bool overtaken = slice && slice->scan->version < viewer.floor(name);
    const Version newest = viewer.newest(name);
    const bool outdated = !slice && slice.error().code == Code::unavailable && newest && newest != version;
    // A node has found that the version has left the token's prefix. The name may have another by now.
    const bool left = !slice && slice.error().code == Code::not_found &&
                      std::exchange(refused, version->record.id()) != version->record.id();
    if (left && newest == version) viewer.forget(name);
    if (std::exchange(restart, false) || overtaken || outdated || left) {
      viewer.dispatch(shared_from_this());
    } else {
      viewer.settle(shared_from_this(), std::move(slice));
    }
  }

  [[nodiscard]] bool takes_turns() const {
    return options.when_busy != WhenBusy::wait && !options.background;
  }

  Viewer& viewer;
  const std::uint64_t id = viewer.next_request_++;
  const std::string name;
  const std::unique_ptr<Operation> operation;  // If it is null, only the version is wanted.
  const SliceOptions options;
  const flow::Deadline deadline{options.asked_at.value_or(viewer.host_.now())};
  Time checked_by = viewer.host_.now() + kCheckTime;  // Its wait in a queue does not count.
  Done done;                                          // Empty once it has been called.
  std::optional<std::stop_callback<std::function<void()>>> on_stop;
  std::optional<flow::JobId> job;     // Absent while it waits for the catalog.
  std::optional<catalog::Wait> wait;  // Of that wait.
  Time wakes_at = Time::max();
  Version version;
  VersionId refused = 0;                 // The last version that a node would not serve it.
  std::uint64_t opens_before = 0;        // Only a later catalog read can prove that the request must fail.
  bool unchecked = false;                // It was cut while its version was being checked.
  std::optional<Result<Slice>> outcome;  // Of that cut, until the check ends.
  bool begun = false;
  bool replaced = false;  // By a newer slice of its view.
  bool stuck = false;
  bool restart = false;
  bool paused = false;  // It has been given its time again after a pause.
};

}  // namespace microtome::client
