// A Viewer's scans: which version of each is the newest, and how long that can be trusted.
#include "client/viewer_request.h"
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
