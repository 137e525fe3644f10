// Runs a Viewer on an engine's thread, and reads the catalog for it on others.
#pragma once

#include "base/runtime.h"
#include "client/opener.h"
#include "client/viewer.h"
#include "ops/engine.h"

namespace microtome::client {

// Its own methods are for other threads.
class ViewerHost : Viewer::Host {
 public:
  ViewerHost(ops::Engine& engine, catalog::Directory& directory, const std::string& ca_pem,
             const ClientOptions& options);

  [[nodiscard]] Viewer& viewer() { return viewer_; }
  // It tells the engine of the nodes.
  [[nodiscard]] Opener& opener() { return opener_; }
  [[nodiscard]] ops::Version version_of(const catalog::ScanRecord& record) const;
  // Reads the catalog, and blocks.
  Result<ops::Version> open(const std::string& name, const CallOptions& call);
  // Ends every request as `superseded`, and stops the engine.
  void stop();

 private:
  void greet_recalled_nodes();

  [[nodiscard]] Time now() const override { return Clock::now(); }
  void post(Task task) override { engine_.loop().post(std::move(task)); }
  flow::JobId run(std::unique_ptr<flow::Job> job) override { return engine_.run(std::move(job)); }
  void cancel(flow::JobId job, const Error& reason) override { engine_.cancel(job, reason); }
  void look_up(const std::string& name, Duration extra,
               std::function<void(const Result<ops::Version>&)> done) override;
  void ask_hints(std::vector<std::string> names,
                 std::function<void(std::span<const catalog::ScanHint>)> done) override;
  [[nodiscard]] Time busy_until(Time began) const override { return directory_.busy_until(began); }
  void schedule_poll() override { poll_.after(Viewer::kPollInterval); }
  void schedule_wake(Time time) override { wake_.after(std::max<Duration>(time - now(), 0s)); }

  ops::Engine& engine_;
  catalog::Directory& directory_;
  const Duration patience_;
  const Duration busy_patience_;
  const std::uint16_t seed_ = Runtime::real().random();  // Picks the side of a layout that has two.
  Viewer viewer_;
  wire::Event poll_;
  wire::Event wake_;
  wire::Event head_start_;
  const catalog::Roster recalled_;
  std::atomic<bool> met_ = false;  // The cluster has told its roster.

  Opener opener_;
  Pool lookups_{32};  // Holds at most one look-up for each scan.
  Pool checks_{8};    // These need no quorum, so they never wait behind look-ups.
};

}  // namespace microtome::client
