#include "client/viewer_host.h"

#include "client/known_nodes.h"

namespace microtome::client {
namespace {
constexpr Duration kSlowRoster = 250ms;
}  // namespace

// The viewer waits a moment longer than the directory, so that the directory's account of a failure comes
// first.
ViewerHost::ViewerHost(ops::Engine& engine, catalog::Directory& directory, const std::string& ca_pem,
                       const ClientOptions& options)
    : engine_(engine),
      directory_(directory),
      patience_(options.open_patience),
      busy_patience_(options.busy_patience),
      viewer_(*this, options.prefetch_steps, patience_ + 50ms, busy_patience_),
      poll_(engine.loop(), [this] { viewer_.poll(); }),
      wake_(engine.loop(), [this] { viewer_.wake(); }),
      head_start_(engine.loop(), [this] { greet_recalled_nodes(); }),
      recalled_(recall_roster(ca_pem)),
      opener_(ca_pem, [this](const catalog::Roster& roster) {
        met_ = true;
        engine_.set_roster(roster, directory_.round_trip());
      }) {
  engine.set_roster(recalled_);
  engine.loop().post([this] {
    schedule_poll();
    head_start_.after(kSlowRoster);
  });
}

// A new client needs four round trips to open a scan, and three more to hear from its nodes. On a slow link
// those fit in 2 s only if they overlap.
void ViewerHost::greet_recalled_nodes() {
  if (met_) return;
  std::vector<NodeId> nodes(recalled_.size());
  std::ranges::transform(recalled_, nodes.begin(), &catalog::NodeAddress::id);
  engine_.connect(nodes);
}

void ViewerHost::stop() {
  engine_.loop().run([this] {
    directory_.close();
    viewer_.stop();
  });
  engine_.stop();
  lookups_.stop();
  checks_.stop();
}

ops::Version ViewerHost::version_of(const catalog::ScanRecord& record) const {
  return std::make_shared<const ops::OpenVersion>(record, seed_);
}

Result<ops::Version> ViewerHost::open(const std::string& name, const CallOptions& call) {
  const auto directory = directory_.within({call.stop, call.asked_at.value_or(now())});
  return version_of(MT_TRY(opener_.open(*directory, name)));
}

void ViewerHost::look_up(const std::string& name, Duration extra,
                         std::function<void(const Result<ops::Version>&)> done) {
  const bool taken = lookups_.try_submit([this, name, extra, done, asked_at = now()] {
    directory_.note_turn(asked_at);
    const auto in_time =
        catalog::Wait(asked_at, asked_at, patience_, busy_patience_).next(now(), busy_until(asked_at));
    post([done, found = in_time ? open(name, {.asked_at = asked_at + extra})
                                : std::unexpected(in_time.error())] { done(found); });
  });
  if (!taken) post([done = std::move(done)] { done(no_thread()); });
}

void ViewerHost::ask_hints(std::vector<std::string> names,
                           std::function<void(std::span<const catalog::ScanHint>)> done) {
  const bool asked = !names.empty() && checks_.try_submit([this, names = std::move(names), done] {
    post([done, hints = opener_.hints(directory_, names)] { done(hints); });
  });
  if (!asked) post([done = std::move(done)] { done({}); });
}

}  // namespace microtome::client
