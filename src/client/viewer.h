// A client's open scans and their version floors, and its slices from request to delivery. It all lives
// on one thread, so that raising a floor and delivering a slice cannot overlap. It has no socket or clock.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "base/pool.h"
#include "base/runtime.h"
#include "catalog/directory.h"
#include "client/motion.h"
#include "client/operation.h"

namespace microtome::client {

class Viewer {
 public:
  using Version = ops::Version;
  using Done = std::function<void(Result<Slice>)>;

  static constexpr Duration kPollInterval = 400ms;

  // The viewer's thread, its runtime and the catalog. Callbacks come later, on that thread.
  class Host {
   public:
    virtual ~Host() = default;
    [[nodiscard]] virtual Time now() const = 0;
    virtual void post(Task task) = 0;  // Thread-safe.
    virtual flow::JobId run(std::unique_ptr<flow::Job> job) = 0;
    virtual void cancel(flow::JobId job, const Error& reason) = 0;
    // It waits for the catalog as long as a request does, and then for `extra`.
    virtual void look_up(const std::string& name, Duration extra,
                         std::function<void(const Result<Version>&)> done) = 0;
    // As in Directory.
    [[nodiscard]] virtual Time busy_until(Time began) const { return began; }
    // Gives a hint for each name, or none at all.
    virtual void ask_hints(std::vector<std::string> names,
                           std::function<void(std::span<const catalog::ScanHint>)> done) = 0;
    // Calls `poll` after kPollInterval.
    virtual void schedule_poll() = 0;
    // Calls `wake` at this time, and not at the one that was set before.
    virtual void schedule_wake(Time time) = 0;
  };

  // A request waits for the catalog as catalog::Wait says.
  Viewer(Host& host, std::uint32_t prefetch_steps, Duration patience,
         Duration busy_patience = ClientOptions().busy_patience)
      : host_(host), prefetch_steps_(prefetch_steps), patience_(patience), busy_patience_(busy_patience) {}

  // Ends every request as `superseded`, now and from now on.
  void stop();
  // Looks for newer versions of the open scans.
  void poll();
  // Goes on with the requests that have waited for as long as they may.
  void wake();

  // Runs the operation on the scan's newest version, and again if that is overtaken meanwhile.
  void run(const std::string& name, std::unique_ptr<Operation> operation, SliceOptions options, Done done);
  // `tiles` is as in `slice_operation`.
  void slice(const std::string& name, const SliceRequest& request, const SliceOptions& options, Done done,
             std::shared_ptr<ops::Tiles> tiles = nullptr);
  // The voxels of a box come as a slice's `pixels`. A newer slice never supersedes it.
  void read(const std::string& name, const ops::BoxOrder& box, SliceOptions options, Done done);

  // The version that a slice would be cut from, which it counts as shown.
  void find(const std::string& name, const SliceOptions& options, std::function<void(Result<Version>)> done);

  // Takes note of a version that the catalog has just given, and returns the newest that is known, which it
  // counts as shown. If the version has waited since, `asked_at` is when the catalog was asked.
  Result<Version> show(const Version& version, std::optional<Time> asked_at = {});
  // The same for a listing's entry. False if it is too old to show, and nothing newer is at hand.
  bool show(ScanInfo& info);
  // Starts from a version that was opened elsewhere, unless it follows the scan already. It is checked
  // before use.
  void adopt(const Version& version);
  // Like `show`, but a scan that is not open yet costs no polls until it is used, and is the first to be
  // closed.
  void keep(const Version& version);
  // Until a hold is released, the scan counts as in use, and stays open however many others are opened.
  void hold(const std::string& name) { held_.insert(name); }
  void release(const std::string& name) { held_.erase(held_.find(name)); }
  // The newest version that is known, or null.
  [[nodiscard]] Version newest(const std::string& name) const;
  // The highest version that has been shown.
  [[nodiscard]] std::uint64_t floor(const std::string& name) const;
  void forget(const std::string& name);

 private:
  class Request;

  struct Scan {
    Version version;  // Null until it is opened.
    // A newer version that the nodes are reading ahead. It takes over at the next poll, or once it is needed.
    Version successor;
    Time successor_since;
    Motion motion;
    Time used_at;
    Time confirmed_at;        // No later change had been acknowledged by then.
    Time checked_by;          // Until then, requests wait for a confirmation that is on its way.
    bool changed = false;     // So the nodes have said since that check began.
    bool polled = false;      // No poll has left it out since it was last confirmed or checked.
    std::uint64_t opens = 0;  // Catalog reads that have been started.
    std::optional<catalog::ScanHint> news;  // Of a change, since the last catalog read began.
    bool dormant = false;                   // See `keep`.
    bool opening = false;
    bool open_again = false;

    void hand_over() {
      if (successor) version = std::exchange(successor, nullptr);
    }
  };

  void supersede(std::uint8_t view);
  void start(const std::shared_ptr<Request>& request);
  void use(const std::string& name);
  void notice_pause();
  void dispatch(const std::shared_ptr<Request>& request);
  void cut(const std::shared_ptr<Request>& request, const Version& version);
  void wait(Request& request, Time until);
  void wake_by(Time time);
  void settle(const std::shared_ptr<Request>& request, Result<Slice> slice);
  void deliver(const std::shared_ptr<Request>& request, Result<Slice> slice);
  void abort(const std::shared_ptr<Request>& request, const Error& reason);
  void warm_successor(const std::string& name, const SliceRequest& request);
  [[nodiscard]] bool can_wait(const ops::OpenVersion& version) const;
  void learn(const Version& version);
  void refresh(const std::string& name);
  void on_refreshed(const std::string& name, Time asked_at, const Result<Version>& found);
  void check(const std::vector<std::string>& names, const std::function<void()>& then);
  void on_hint(const std::string& name, Time asked_at, const catalog::ScanHint& hint);
  [[nodiscard]] bool suits(const Request& request) const;
  [[nodiscard]] std::vector<std::shared_ptr<Request>> requests_for(const std::string& name) const;

  Host& host_;
  const std::uint32_t prefetch_steps_;
  const Duration patience_;
  const Duration busy_patience_;
  std::shared_ptr<ops::ImagePool> images_ = ops::ImagePool::join();
  const std::shared_ptr<flow::Pacer> pacer_ = std::make_shared<flow::Pacer>();
  const std::shared_ptr<flow::Pacer> background_pacer_ = std::make_shared<flow::Pacer>();
  const std::shared_ptr<flow::Pacer> coarse_pacer_ = std::make_shared<flow::Pacer>();
  const std::shared_ptr<flow::Turn> turn_ = std::make_shared<flow::Turn>(Runtime::real().random());
  std::map<std::string, Scan> scans_;
  std::map<std::string, std::uint64_t> floors_;  // Never forgotten.
  std::multiset<std::string> held_;
  std::map<std::uint64_t, std::shared_ptr<Request>> requests_;
  std::uint64_t next_request_ = 0;
  Time wake_at_ = Time::max();
  Time ran_at_;
  bool polling_ = false;
  bool stopped_ = false;
};

}  // namespace microtome::client
