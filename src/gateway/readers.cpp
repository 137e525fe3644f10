#include "gateway/readers.h"

#include "gateway/ticks.h"

namespace microtome::gateway {
namespace {

constexpr std::size_t kMaxVisits = 2048;
constexpr Duration kMaxIdleTime = 60s;
// A reader with no request for this long polls only this often. Its next request then checks its scan first.
constexpr Duration kRestTime = 5s;
constexpr Duration kTrustTime = 1s;  // Nodes check each ask too. This covers requests that need none.

}  // namespace

// Apart from `make`, `slice` and the counts, it all runs on the lane's thread, and that is where it ends.
class Readers::Reader final : client::Viewer::Host, public std::enable_shared_from_this<Reader> {
 public:
  static std::shared_ptr<Reader> make(Lane& lane, std::shared_ptr<User> user) {
    const std::shared_ptr<Reader> reader(new Reader(lane, std::move(user)), [](Reader* unused) {
      unused->lane.engine->loop().post([ended = std::unique_ptr<Reader>(unused)] {});
    });
    reader->post([&started = *reader] { started.schedule_poll(); });
    return reader;
  }
  Reader(const Reader&) = delete;
  Reader& operator=(const Reader&) = delete;
  // The cancelled jobs still refer to the viewer until the engine has finished them.
  ~Reader() override {
    viewer_.stop();
    lane.engine->pump();
    --lane.load;
  }

  void slice(Errand errand, client::Viewer::Done done) {
    ++unfinished;
    ++lane.load;
    lane.engine->loop().post(
        [self = shared_from_this(), errand = std::move(errand), done = std::move(done)]() mutable {
          self->used_at_ = Clock::now();
          if (self->resting_) self->schedule_poll();
          if (errand.opened) std::ignore = self->viewer_.show(errand.opened, errand.options.asked_at);
          if (const ops::Version opened = self->user_->opened(errand.scan)) self->viewer_.adopt(opened);
          const auto finish = [&reader = *self, done](Result<Slice> slice) {
            --reader.unfinished;
            --reader.lane.load;
            done(std::move(slice));
          };
          if (errand.operation)
            return self->viewer_.run(errand.scan, std::move(errand.operation), errand.options, finish);
          if (errand.box) return self->viewer_.read(errand.scan, *errand.box, errand.options, finish);
          self->viewer_.slice(errand.scan, errand.request, errand.options, finish, errand.tiles);
        });
  }

  Lane& lane;
  std::atomic<int> unfinished = 0;

 private:
  Reader(Lane& on, std::shared_ptr<User> user) : lane(on), user_(std::move(user)) { ++lane.load; }

  // For other threads, which may outlast the reader. A task runs only if it is still there.
  std::function<void(Task)> poster() {
    return [weak = weak_from_this(), &loop = lane.engine->loop()](Task task) {
      loop.post([weak, task = std::move(task)]() mutable {
        if (const auto alive = weak.lock()) task();
      });
    };
  }

  [[nodiscard]] Time now() const override { return Clock::now(); }
  void post(Task task) override { poster()(std::move(task)); }
  void cancel(flow::JobId job, const Error& reason) override { lane.engine->cancel(job, reason); }
  [[nodiscard]] Time busy_until(Time began) const override { return user_->cluster().busy_until(began); }
  void schedule_poll() override {
    resting_ = unfinished == 0 && now() - used_at_ > kRestTime;
    poll_.after(until_tick(resting_ ? kRestTime : client::Viewer::kPollInterval));
  }
  void schedule_wake(Time time) override { wake_.after(std::max<Duration>(time - now(), 0s)); }

  flow::JobId run(std::unique_ptr<flow::Job> job) override {
    job->order.caller = user_->caller();
    job->user = user_->account();
    job->deadline.latest = flow::Deadline::kEarlier;  // The answer has yet to travel to the reader.
    job->memory_bytes = 0;  // The gateway's budget has admitted it, so it need not wait for others to end.
    lane.engine->vouch(user_->caller()->token);
    return lane.engine->run(std::move(job));
  }

  void look_up(const std::string& name, Duration extra,
               std::function<void(const Result<ops::Version>&)> done) override {
    user_->open_in_turn(name, extra, [done = std::move(done), post = poster()](Result<ops::Version> version) {
      post([done, found = std::move(version)] { done(found); });
    });
  }

  void ask_hints(std::vector<std::string> names,
                 std::function<void(std::span<const catalog::ScanHint>)> done) override {
    if (names.empty()) return post([done = std::move(done)] { done({}); });
    user_->poll(std::move(names), [done = std::move(done), post = poster()](Polls::Hints hints) {
      post([done, hints = std::move(hints)] { done(hints); });
    });
  }

  const std::shared_ptr<User> user_;
  Time used_at_ = Clock::now();
  bool resting_ = false;  // It is waiting kRestTime for its next poll.
  client::Viewer viewer_{*this, ClientOptions().prefetch_steps, Cluster::kPatience};
  wire::Event poll_{lane.engine->loop(), [this] {
                      resting_ = false;
                      viewer_.poll();
                    }};
  wire::Event wake_{lane.engine->loop(), [this] { viewer_.wake(); }};
};

void Readers::slice(Weight weight, Errand errand, client::Viewer::Done done) {
  const std::scoped_lock lock(mutex_);
  auto& own = readers_.at(std::to_underlying(weight));
  auto& lanes = user_->cluster().lanes(weight);
  auto idlest =
      std::ranges::min_element(own, {}, [](const auto& reader) { return reader->unfinished.load(); });
  if (own.empty() || (spread_ && (*idlest)->unfinished > 0 && own.size() < lanes.size())) {
    Lane& lane = *std::ranges::min_element(lanes, {}, [&](const Lane& each) {
      const bool taken = std::ranges::any_of(own, [&](const auto& reader) { return &reader->lane == &each; });
      return std::pair(taken, each.load.load());
    });
    idlest = own.insert(own.end(), Reader::make(lane, user_));
  }
  (*idlest)->slice(std::move(errand), std::move(done));
}

Async<Result<std::shared_ptr<Readers>>> Visitors::admit(wire::Caller caller, Time asked_at) {
  const Key key(caller.token, caller.origin);
  std::shared_ptr<Readers> readers = recall(key);
  if (!readers)
    readers = std::make_shared<Readers>(std::make_shared<User>(cluster_, std::move(caller)), true);
  MT_CO_TRY(co_await readers->user()->check(kTrustTime, asked_at));
  co_return remember(key, readers);
}

std::shared_ptr<Readers> Visitors::recall(const Key& key) {
  const std::scoped_lock lock(mutex_);
  const auto found = visits_.find(key);
  return found == visits_.end() ? nullptr : found->second.readers;
}

std::shared_ptr<Readers> Visitors::remember(const Key& key, const std::shared_ptr<Readers>& readers) {
  const std::scoped_lock lock(mutex_);
  if (visits_.size() >= kMaxVisits && !visits_.contains(key)) {
    // The account with the most visits gives up its oldest.
    std::map<std::string_view, int> counts;
    for (const auto& entry : visits_) ++counts[entry.second.readers->user()->account()];
    visits_.erase(std::ranges::min_element(visits_, {}, [&](const auto& entry) {
      return std::pair(-counts[entry.second.readers->user()->account()], entry.second.at);
    }));
  }
  Visit& visit = visits_.try_emplace(key, readers).first->second;
  visit.at = Clock::now();
  return visit.readers;
}

void Visitors::trim() {
  const std::scoped_lock lock(mutex_);
  std::erase_if(visits_,
                [now = Clock::now()](const auto& entry) { return now - entry.second.at > kMaxIdleTime; });
}

}  // namespace microtome::gateway
