// A Viewer's requests: each waits for a version that suits it, runs on that, and is delivered.
#include "client/viewer.h"

#include "client/viewer_request.h"
#include "flow/gather.h"

namespace microtome::client {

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
  if (request->takes_turns() && !job->order.background) job->turn = turn_;
  job->in_turn = job->turn && !out_of_turn;
  job->watched = request->options.supersede && !getenv("PROGRAM");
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

std::vector<std::shared_ptr<Viewer::Request>> Viewer::requests_for(const std::string& name) const {
  std::vector<std::shared_ptr<Request>> found;
  for (const auto& [id, request] : requests_) {
    if (request->name == name) found.push_back(request);
  }
  return found;
}

}  // namespace microtome::client
