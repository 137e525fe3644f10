// The client's version logic, on a seeded schedule of replacements, moves, stale catalog reads and outages.
#include "client/viewer.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "ops/slice.h"

namespace microtome::client {
namespace {

class Schedule : Viewer::Host {
 public:
  explicit Schedule(std::uint64_t seed) : random_(seed), viewer_(*this, 2, 1500ms) {
    publish(1, 0);
    schedule_poll();
  }

  void run(std::map<std::string, int>& reached) {
    for (int step = 0; step < 300; ++step) {
      act();
      advance(roll(4) == 0 ? roll(400) * 1ms : roll(20) * 1ms);
    }
    calm_ = true;
    advance(2s);
    EXPECT_EQ(unfinished_, 0);
    ask();
    advance(1s);
    EXPECT_EQ(shown_, history_.back()->record.info.version) << "a running client follows a replacement";
    for (const auto& [what, count] : reached_) reached[what] += count;
  }

  // Whether the runtime may drop a waiting slice that was stuck when a newer one came.
  bool drops_once_unstuck() {
    calm_ = true;
    ask();
    advance(1s);
    const auto move = [&] {
      const SliceOptions options{.supersede = true, .asked_at = *asked_at_.insert(now_).first};
      viewer_.slice("a", {.width = 2, .height = 2}, options, [](const Result<Slice>&) {});
    };
    move();
    flow::Job& job = *jobs_.at(next_job_ - 1);
    job.on_stuck();
    move();
    return job.replaced();
  }

 private:
  int roll(int sides) { return static_cast<int>(random_() % sides); }
  void after(Duration delay, Task task) { events_.emplace(now_ + delay, std::move(task)); }
  void advance(Duration span) {
    const Time end = now_ + span;
    while (!events_.empty() && events_.begin()->first <= end) {
      auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    now_ = end;
  }

  void publish(std::uint64_t version, std::uint64_t epoch) {
    catalog::ScanRecord record{.nonce = version, .layout = {{{0}, {1}}}, .layout_epoch = epoch};
    record.info = {.name = "a", .version = version};
    record.info.volume.dims = {8, 8, 8};
    history_.push_back(std::make_shared<const ops::OpenVersion>(record));
  }

  void act() {
    const catalog::ScanRecord& latest = history_.back()->record;
    const int action = roll(20);
    if (action == 0) return publish(latest.info.version + 1, 0);
    if (action == 1) return publish(latest.info.version, latest.layout_epoch + 1);
    if (action > 2) return ask();
    // The caller sees a version in a listing, which may be an old one.
    ScanInfo listed = history_[roll(static_cast<int>(history_.size()))]->record.info;
    if (viewer_.show(listed)) see(listed.version);
  }

  void see(std::uint64_t version) {
    EXPECT_GE(version, shown_);
    shown_ = version;
  }

  // The plane misses the scan, so that a slice is whole without any tile.
  void ask() {
    SliceOptions options{.supersede = roll(4) == 0,
                         .min_version = roll(10) == 0 ? history_.back()->record.info.version : 0};
    options.asked_at = *asked_at_.insert(now_ - 1us).first;  // The clock itself never shows such a time.
    ++unfinished_;
    viewer_.slice("a", {.origin = {0, 0, -99}, .width = 2, .height = 2}, options,
                  [this, least = options.min_version, calls = 0](const Result<Slice>& slice) mutable {
                    EXPECT_EQ(++calls, 1);
                    --unfinished_;
                    ++reached_[slice ? "ok" : std::string(code_name(slice.error().code))];
                    if (!slice) return;
                    EXPECT_GE(slice->scan->version, least);
                    see(slice->scan->version);
                  });
  }

  [[nodiscard]] Time now() const override { return now_; }
  void post(Task task) override { after(0s, std::move(task)); }
  void schedule_poll() override {
    after(Viewer::kPollInterval, [this] { viewer_.poll(); });
  }

  void schedule_wake(Time time) override {
    after(time - now_, [this] { viewer_.wake(); });
  }

  void end(flow::JobId id, const Result<>& outcome) {
    auto job = jobs_.extract(id);
    if (!job) return;
    if (outcome && version_of(*job.mapped()).info.version < shown_) ++reached_["overtaken"];
    job.mapped()->finish(outcome);
  }
  static const catalog::ScanRecord& version_of(const flow::Job& job) {
    return dynamic_cast<const ops::VersionJob&>(job).version()->record;
  }

  // Jobs end in any order. One of an earlier version or layout may find its extents gone.
  flow::JobId run(std::unique_ptr<flow::Job> job) override {
    if (dynamic_cast<const ops::SliceJob*>(job.get()) != nullptr)
      EXPECT_TRUE(asked_at_.contains(job->deadline.asked_at))
          << "a slice that starts again keeps its deadline";
    const flow::JobId id = next_job_++;
    jobs_[id] = std::move(job);
    after(roll(30) * 1ms, [this, id] {
      if (!jobs_.contains(id)) return;
      flow::Job& begun = *jobs_[id];
      if (begun.replaced && begun.replaced()) return end(id, fail(Code::superseded, "dropped"));
      begun.begin({});
      const bool outdated = &version_of(begun) != &history_.back()->record;
      if (calm_ || roll(outdated ? 3 : 30) != 0) return after(roll(200) * 1ms, [this, id] { end(id, {}); });
      begun.on_stuck();
      after(flow::Deadline::kWait, [this, id] { end(id, fail(Code::unavailable, "no holder")); });
    });
    return id;
  }
  void cancel(flow::JobId job, const Error& reason) override {
    post([this, job, reason] { end(job, std::unexpected(reason)); });
  }

  // A read is true at some moment between its start and its answer, unless the catalog has been rolled back.
  void look_up(const std::string& /*name*/, Duration /*extra*/,
               std::function<void(const Result<ops::Version>&)> done) override {
    after(roll(100) * 1ms, [this, done] {
      Result<ops::Version> found = history_.back();
      if (!calm_ && roll(8) == 0) found = history_[roll(static_cast<int>(history_.size()))];
      if (!calm_ && roll(10) == 0) found = fail(Code::unavailable, "no quorum");
      after(roll(100) * 1ms, [done, found] { done(found); });
    });
  }
  void ask_hints(std::vector<std::string> names,
                 std::function<void(std::span<const catalog::ScanHint>)> done) override {
    const catalog::ScanRecord& latest = history_.back()->record;
    const std::vector<catalog::ScanHint> hints(calm_ || roll(4) != 0 ? names.size() : 0,
                                               {latest.info.version, latest.layout_epoch});
    after(roll(50) * 1ms, [done = std::move(done), hints] { done(hints); });
  }

  std::mt19937_64 random_;
  Viewer viewer_;
  Time now_ = Time(1h);
  std::multimap<Time, Task> events_;
  std::vector<ops::Version> history_;
  std::map<flow::JobId, std::unique_ptr<flow::Job>> jobs_;
  std::set<Time> asked_at_;
  flow::JobId next_job_ = 1;
  std::uint64_t shown_ = 0;
  int unfinished_ = 0;
  bool calm_ = false;
  std::map<std::string, int> reached_;
};

TEST(Viewer, NoVersionGoesBackAndEveryRequestEndsOnce) {
  std::map<std::string, int> reached;
  for (std::uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Schedule(seed).run(reached);
  }
  for (const char* what : {"ok", "unavailable", "superseded", "overtaken"})
    EXPECT_GT(reached[what], 100) << what;
}

// Otherwise a holder's short silence leaves a backlog that a paced viewer needs many seconds to serve.
TEST(Viewer, ASliceThatWasStuckForAWhileCanStillBeReplaced) { EXPECT_TRUE(Schedule(1).drops_once_unstuck()); }

}  // namespace
}  // namespace microtome::client
