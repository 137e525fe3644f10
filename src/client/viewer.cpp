#include "client/viewer.h"

#include "flow/gather.h"
#include "ops/handover.h"
#include "ops/slice.h"

namespace microtome::client {
namespace {

using ops::OpenVersion;

constexpr Duration kWarmingTime = 300ms;  // The last of a successor's extents are asked for by then.
constexpr Duration kInMotion = 200ms;     // Since the scan's last request.
constexpr std::size_t kMaxOpenScans = 4096;
constexpr std::size_t kScansPolled = 256;  // Those that were used last, and any more that are in motion.
constexpr Duration kTrustTime = 1s;        // Of a confirmation.
constexpr Duration kCheckTime = 1200ms;    // A scan whose check takes longer is served as it is known.
constexpr Duration kInUse = 5s;            // Since the scan's last request.

auto rank(const OpenVersion& version) {
  return std::pair(version.record.info.version, version.record.layout_epoch);
}

auto rank(const catalog::ScanHint& hint) { return std::pair(hint.version, hint.layout_epoch); }

Error went_back(const std::string& name, std::uint64_t floor) {
  return {Code::unavailable, fmt::format("the catalog has no version of {} as new as {}", dump(name), floor)};
}

// Why the catalog's version does not suit a request. Only one that has been shown is known to have existed.
Error too_old(const OpenVersion& version, std::uint64_t floor, const SliceOptions& options) {
  const ScanInfo& info = version.record.info;
  const Result<> expected = check_version(info, options.expected_version);
  if (!expected && info.version >= floor) return expected.error();
  return went_back(info.name, std::max(floor, options.min_version));
}

}  // namespace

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
      slice->cluster_busy = slice->out_of_turn || slice->coarsening > 1 || viewer.pacer_->congested(viewer.host_.now());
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

  [[nodiscard]] bool takes_turns() const { return options.when_busy != WhenBusy::wait && !options.background; }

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

void Viewer::stop() {
  stopped_ = true;
  while (!requests_.empty())
    abort(std::shared_ptr(requests_.begin()->second), {Code::superseded, "the client is closing"});
}

void Viewer::slice(const std::string& name, const SliceRequest& request, const SliceOptions& options,
                   Done done, std::shared_ptr<ops::Tiles> tiles) {
  if (options.supersede) supersede(options.view);
  run(name, slice_operation(request, std::move(tiles)), options, std::move(done));
}

void Viewer::run(const std::string& name, std::unique_ptr<Operation> operation, SliceOptions options,
                 Done done) {
  start(std::make_shared<Request>(*this, name, std::move(operation), std::move(options), std::move(done)));
}

// The runtime drops the replaced slices that have jobs. Of those that wait for the catalog, each scan's
// oldest stays, so that a viewer in motion learns of a failed open in time.
void Viewer::supersede(std::uint8_t view) {
  std::set<std::string_view> opening;
  std::vector<std::shared_ptr<Request>> late;
  for (const auto& [id, older] : requests_) {
    if (!older->operation || !older->operation->replaceable()) continue;
    if (older->options.view != view || older->options.background) continue;
    older->replaced = true;
    if (!older->job && !older->begun && !opening.insert(older->name).second &&
        pacer_->too_late(older->deadline.asked_at, host_.now()))
      late.push_back(older);
  }
  for (const auto& older : late) abort(older, {Code::superseded, "a newer request took its place"});
}

void Viewer::read(const std::string& name, const ops::BoxOrder& box, SliceOptions options, Done done) {
  options.min_version = std::max(options.min_version, box.version);
  run(name, box_operation(box), std::move(options), std::move(done));
}

void Viewer::find(const std::string& name, const SliceOptions& options,
                  std::function<void(Result<Version>)> done) {
  const auto found = [this, name, done = std::move(done)](const Result<Slice>& slice) {
    done(slice ? Result<Version>(newest(name)) : std::unexpected(slice.error()));
  };
  run(name, nullptr, options, found);
}

void Viewer::start(const std::shared_ptr<Request>& request) {
  if (stopped_) return deliver(request, fail(Code::superseded, "the client is closing"));
  if (requests_.size() >= flow::Gather::kMaxJobs)
    return deliver(request, fail(Code::overloaded, "this client has {} slices unfinished", requests_.size()));
  notice_pause();
  requests_[request->id] = request;
  request->opens_before = scans_[request->name].opens;
  request->on_stop.emplace(request->options.stop, [this, weak = std::weak_ptr(request)] {
    host_.post([this, weak] {
      if (const auto stopped = weak.lock()) abort(stopped, {Code::superseded, "cancelled"});
    });
  });
  dispatch(request);
}

// A timer calls this at least every kPollInterval. A much longer gap means that the process was paused, and
// that the polls have followed nothing. A read that was under way may be out of date, or have failed for the
// pause alone, so it is repeated. Each request waits anew for that, but only once, so that it ends.
void Viewer::notice_pause() {
  const Time now = host_.now();
  if (polling_) wake_by(now + kPollInterval);
  if (now - std::exchange(ran_at_, now) <= kTrustTime) return;
  for (auto& [name, scan] : scans_) {
    scan.polled = false;
    scan.open_again = scan.opening;
  }
  for (const auto& [id, request] : requests_) {
    if (std::exchange(request->paused, true)) continue;
    request->checked_by = now + kCheckTime;
    if (request->job || suits(*request)) continue;
    request->opens_before = scans_[request->name].opens;
    request->wait.emplace(request->deadline.asked_at, now, patience_, busy_patience_);
  }
}

// The polls follow a scan that is in use, as fast as any node can tell. Any other may have changed long ago.
void Viewer::use(const std::string& name) {
  notice_pause();
  Scan& scan = scans_[name];
  const Time now = host_.now();
  const bool followed = scan.polled && now - scan.used_at < kInUse;
  scan.used_at = now;
  scan.dormant = false;
  if (scan.version && !followed && now - scan.confirmed_at > kTrustTime) {
    // If the polls have failed to confirm it, another hint may use up the time and tell no more.
    if (std::exchange(scan.polled, true) && !scan.opening) refresh(name);
    scan.changed = false;
    scan.checked_by = now + kCheckTime;
    check({name}, [] {});
  }
}

bool Viewer::suits(const Request& request) const {
  const Version version = newest(request.name);
  return version &&
         version->record.info.version >= std::max(floor(request.name), request.options.min_version);
}

void Viewer::dispatch(const std::shared_ptr<Request>& request) {
  if (!request->done) return;
  Scan& scan = scans_[request->name];
  use(request->name);
  if (!suits(*request)) scan.hand_over();
  const Time now = host_.now();
  if (!request->wait) request->wait.emplace(request->deadline.asked_at, now, patience_, busy_patience_);
  const Time gives_up_at = request->wait->deadline();
  const Time checked_by = std::min(scan.checked_by, request->checked_by);
  if (!suits(*request)) {
    request->opens_before = scan.opens;
    wait(*request, gives_up_at);
    refresh(request->name);
  } else if (const Time until = request->outcome ? checked_by : std::min(checked_by, gives_up_at);
             now < until) {
    wait(*request, until);
  } else if (auto outcome = std::exchange(request->outcome, {});
             outcome && request->version == scan.version) {
    deliver(request, *std::move(outcome));
  } else {
    request->unchecked = now < checked_by;
    request->wait.reset();
    cut(request, Version(scan.version));
  }
}

void Viewer::cut(const std::shared_ptr<Request>& request, const Version& version) {
  const ScanInfo& info = version->record.info;
  request->version = version;
  if (const Result<> expected = check_version(info, request->options.expected_version); !expected)
    return settle(request, std::unexpected(expected.error()));
  if (!request->operation) return settle(request, Slice{.scan = {version, &info}});
  const bool out_of_turn = request->takes_turns() && turn_->is_out(host_.now());
  const bool coarse = out_of_turn && request->options.when_busy == WhenBusy::coarsen;
  auto made = request->operation->make_job({version, request->options, *images_, request, coarse});
  if (!made) return settle(request, std::unexpected(made.error()));
  std::unique_ptr<flow::Job> job = *std::move(made);
  request->stuck = false;
  job->deadline = request->deadline;
  job->order.background |= request->options.background;
  job->pacer = job->order.background ? background_pacer_ : (out_of_turn ? coarse_pacer_ : pacer_);
  if (request->takes_turns()) job->turn = turn_;
  job->in_turn = job->turn && !out_of_turn;
  job->watched = request->options.supersede;
  job->view = request->options.view;
  job->audience = request->options.audience;
  job->replaced = [request] { return request->replaced || request->options.replaced.stop_requested(); };
  job->traced = request->options.trace;
  request->job = host_.run(std::move(job));
}

void Viewer::wait(Request& request, Time until) {
  request.wakes_at = until;
  wake_by(until);
}

void Viewer::wake_by(Time time) {
  if (time < wake_at_) host_.schedule_wake(wake_at_ = time);
}

void Viewer::wake() {
  const Time now = host_.now();
  wake_at_ = Time::max();
  notice_pause();
  std::vector<std::shared_ptr<Request>> due;
  for (const auto& [id, request] : requests_) {
    if (request->job) continue;
    request->wakes_at <= now ? due.push_back(request) : wait(*request, request->wakes_at);
  }
  for (const auto& request : due) {
    if (suits(*request) || !request->wait || now < request->wait->deadline()) {
      dispatch(request);
    } else if (const auto until = request->wait->next(now, host_.busy_until(request->wait->began()))) {
      wait(*request, *until);
    } else {
      abort(request, until.error());
    }
  }
}

// A request that has no time left for a check is cut beside it, so that an outage is told in time. Any other
// outcome may be that of a version which ended long ago, and waits for the check.
void Viewer::settle(const std::shared_ptr<Request>& request, Result<Slice> slice) {
  if (!request->done) return;
  const bool outage = !slice && slice.error().code == Code::unavailable && !scans_[request->name].changed;
  if (!request->unchecked || outage) return deliver(request, std::move(slice));
  request->outcome = std::move(slice);
  dispatch(request);
}

void Viewer::deliver(const std::shared_ptr<Request>& request, Result<Slice> slice) {
  if (!request->done) return;
  if (slice) floors_[request->name] = slice->scan->version;
  request->on_stop.reset();
  requests_.erase(request->id);
  std::exchange(request->done, nullptr)(std::move(slice));
}

void Viewer::abort(const std::shared_ptr<Request>& request, const Error& reason) {
  if (request->job) host_.cancel(*request->job, reason);
  deliver(request, std::unexpected(reason));
}

std::uint64_t Viewer::floor(const std::string& name) const {
  const auto found = floors_.find(name);
  return found == floors_.end() ? 0 : found->second;
}

Viewer::Version Viewer::newest(const std::string& name) const {
  const auto found = scans_.find(name);
  return found == scans_.end() ? nullptr : found->second.version;
}

void Viewer::forget(const std::string& name) {
  const auto found = scans_.find(name);
  if (found == scans_.end()) return;
  found->second.version = found->second.successor = nullptr;
  found->second.polled = false;
}

// All who view a scan learn of its new version together, and no cache holds any of it. So each spreads its
// reads over a few slices of the old version.
void Viewer::warm_successor(const std::string& name, const SliceRequest& request) {
  const Scan& scan = scans_[name];
  if (!scan.successor || requests_.size() > flow::Gather::kMaxJobs / 2) return;
  const double share = to_ms(host_.now() - scan.successor_since) / to_ms(kWarmingTime);
  auto job = std::make_unique<ops::ReadAheadJob>(scan.successor, request, share);
  job->deadline = {host_.now()};
  host_.run(std::move(job));
}

// Whether the version replaces one that is in motion, and that still serves every request.
bool Viewer::can_wait(const OpenVersion& version) const {
  const ScanInfo& info = version.record.info;
  const Scan& scan = scans_.at(info.name);
  return prefetch_steps_ > 0 && scan.version && !scan.successor && host_.now() >= scan.checked_by &&
         scan.version->record.info.version < info.version && host_.now() - scan.used_at < kInMotion &&
         std::ranges::all_of(
             requests_for(info.name), [](const auto& request) { return request->job && !request->stuck; });
}

void Viewer::learn(const Version& version) {
  Scan& scan = scans_[version->record.info.name];
  if (std::exchange(scan.dormant, false) || !scan.version) scan.used_at = host_.now();
  if (!scan.version || rank(*version) > rank(*scan.version))
    scan.version = ops::handed_over(scan.version, version, host_.now());
  if (scan.successor && rank(*scan.successor) <= rank(*scan.version)) scan.successor.reset();
  if (scans_.size() > kMaxOpenScans) {
    const auto oldest = std::ranges::min_element(scans_, {}, [&](const auto& entry) {
      return held_.contains(entry.first) ? Time::max() : entry.second.used_at;
    });
    if (&oldest->second != &scan && !held_.contains(oldest->first) && !oldest->second.opening &&
        requests_for(oldest->first).empty())
      scans_.erase(oldest);
  }
}

Result<Viewer::Version> Viewer::show(const Version& version, std::optional<Time> asked_at) {
  const std::string& name = version->record.info.name;
  learn(version);
  Scan& scan = scans_[name];
  scan.confirmed_at = std::max(scan.confirmed_at, asked_at.value_or(host_.now()));
  Version best = newest(name);
  if (best->record.info.version < floor(name)) return std::unexpected(went_back(name, floor(name)));
  floors_[name] = best->record.info.version;
  return best;
}

void Viewer::keep(const Version& version) {
  const std::string& name = version->record.info.name;
  const bool in_use = scans_.contains(name) && !scans_.at(name).dormant;
  std::ignore = show(version);
  if (in_use) return;
  scans_.at(name).dormant = true;
  scans_.at(name).used_at = {};
}

void Viewer::adopt(const Version& version) {
  if (!scans_[version->record.info.name].polled) learn(version);
}

bool Viewer::show(ScanInfo& info) {
  if (const Version known = newest(info.name);
      known && rank(*known) > std::pair(info.version, info.layout_epoch))
    info = known->record.info;
  if (info.version < floor(info.name)) return false;
  floors_[info.name] = info.version;
  return true;
}

std::vector<std::shared_ptr<Viewer::Request>> Viewer::requests_for(const std::string& name) const {
  std::vector<std::shared_ptr<Request>> found;
  for (const auto& [id, request] : requests_) {
    if (request->name == name) found.push_back(request);
  }
  return found;
}

// All who view a scan read its new version together, which can slow the catalog. If they then gave up and
// asked again, they would keep it slow, and stay on the old version. So that read outlasts a request.
void Viewer::refresh(const std::string& name) {
  Scan& scan = scans_[name];
  scan.open_again = scan.opening;
  if (std::exchange(scan.opening, true)) return;
  ++scan.opens;
  const Duration extra = std::exchange(scan.news, {}) ? patience_ : Duration();
  host_.look_up(name, extra, [this, name, now = host_.now()](const Result<Version>& found) {
    on_refreshed(name, now, found);
  });
}

void Viewer::on_refreshed(const std::string& name, Time asked_at, const Result<Version>& found) {
  notice_pause();
  Scan& scan = scans_[name];
  if (found && can_wait(**found)) {
    scan.successor = *found;
    scan.successor_since = host_.now();
  } else if (found) {
    learn(*found);
  }
  if (found) scan.confirmed_at = std::max(scan.confirmed_at, asked_at);
  const bool gone = !found && found.error().code == Code::not_found;
  if (gone) forget(name);
  const std::uint64_t opens = scan.opens;
  scan.opening = false;
  // The read may have begun before the change that the nodes have told of since.
  if (scan.news && (scan.news->removed ? gone : found && rank(**found) >= rank(*scan.news)))
    scan.news.reset();
  if (scan.open_again || scan.news) {
    refresh(name);
  } else {
    scan.checked_by = {};
  }
  for (const auto& request : requests_for(name)) {
    const bool proven = request->opens_before < opens;
    if (!request->job) {
      if (suits(*request) || (!proven && !scan.opening)) {
        dispatch(request);
      } else if (proven) {  // Otherwise the read that has just started will settle it.
        abort(request, found ? too_old(**found, floor(name), request->options) : found.error());
      }
    } else if (request->unchecked && gone && proven) {
      abort(request, found.error());
    } else if ((request->stuck || request->unchecked) && request->version != scan.version) {
      request->restart = true;
      host_.cancel(*request->job, {Code::superseded, "the scan has changed"});
    }
  }
  if (!scan.version && !scan.opening) scans_.erase(name);
}

void Viewer::poll() {
  polling_ = true;
  notice_pause();
  std::vector<std::pair<Time, const std::string*>> by_use;
  for (auto& [name, scan] : scans_) {
    scan.hand_over();
    if (held_.contains(name)) scan.used_at = host_.now();
    if (scan.version && (!scan.dormant || held_.contains(name))) by_use.emplace_back(scan.used_at, &name);
  }
  std::ranges::sort(by_use, std::greater(), [](const auto& entry) { return entry.first; });
  std::vector<std::string> names;
  const Time now = host_.now();
  for (const auto& [used_at, name] : by_use) {
    Scan& scan = scans_[*name];
    const bool included = names.size() < kScansPolled || now - used_at <= 2 * kPollInterval;
    if (included) names.push_back(*name);
    scan.polled = included && (scan.polled || now - scan.confirmed_at <= kTrustTime);
  }
  check(names, [this] {
    polling_ = false;
    notice_pause();
    host_.schedule_poll();
  });
}

void Viewer::check(const std::vector<std::string>& names, const std::function<void()>& then) {
  host_.ask_hints(names, [this, names, then, now = host_.now()](std::span<const catalog::ScanHint> hints) {
    for (std::size_t k = 0; k < names.size(); ++k)
      on_hint(names[k], now, k < hints.size() ? hints[k] : catalog::ScanHint{.unsure = true});
    then();
  });
}

// A hint can confirm a version or prompt a catalog read, but only the catalog replaces a version.
void Viewer::on_hint(const std::string& name, Time asked_at, const catalog::ScanHint& hint) {
  const Version known = newest(name);
  if (!known) return;
  Scan& scan = scans_[name];
  const Time now = host_.now();
  const auto told = rank(hint);
  const bool changed = hint.removed || told > rank(*known);
  scan.changed = scan.changed || changed;
  if (changed || told != rank(*known) || hint.unsure) {
    // No news is not the same as no change, so a scan in use is read before its trust runs out.
    const bool due = now - scan.used_at < kInUse && now - scan.confirmed_at > kTrustTime - kPollInterval;
    if (changed && (!scan.news || told >= rank(*scan.news))) scan.news = hint;
    if ((changed || due) && !scan.opening) refresh(name);
    return;
  }
  scan.confirmed_at = std::max(scan.confirmed_at, asked_at);
  if (now - asked_at > kTrustTime || std::exchange(scan.checked_by, {}) == Time()) return;
  for (const auto& request : requests_for(name)) {
    if (!request->job && suits(*request)) dispatch(request);
  }
}

}  // namespace microtome::client
