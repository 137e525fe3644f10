#include "import/run.h"

#include <set>

#include "base/parallel.h"
#include "base/sleep.h"
#include "import/removal.h"

namespace microtome::import {
namespace {

using Kind = Outcome::Kind;

constexpr Duration kShortestPoll = 250ms;
constexpr int kPollsShare = 10;  // Looking at the files takes at most one part in this many of the time.
constexpr Duration kFirstRetry = 5s;
constexpr Duration kLongestRetry = 10min;

class Watcher {
 public:
  Watcher(const Cluster& cluster, const Settings& settings, const Waits& waits, const Listener& listener)
      : cluster_(cluster),
        settings_(settings),
        waits_(waits),
        listener_(listener),
        importer_(cluster, settings) {}

  void run() {
    Archive archive = settings_.archive_at(settings_.root);
    Duration pause{};
    while (sleep_for(pause, settings_.stop)) {
      // It may outlast every node that it first knew. The client learns of new ones at each ingest.
      std::ignore = cluster_.directory.within({settings_.stop})->roster();
      const Time start = Clock::now();
      if (Result<Contents> contents = archive.survey(settings_.stop)) take_in(*std::move(contents), start);
      pause = std::clamp<Duration>(kPollsShare * (Clock::now() - start), kShortestPoll, 1min);
    }
  }

 private:
  struct State {
    formats::Stamp stamp = 0;
    Time since;  // When that stamp was first seen.
    Time due;    // When to look at the item next.
    bool busy = false;
    bool tried = false;
    bool put_off = false;  // It is due once no other item is pending, or else after a further quiet time.
    std::set<std::string> told{};  // What has been reported of it, so that nothing is twice.
    std::vector<Path> named{};     // The other files that its header named when it was last opened.
    formats::Stamp named_stamp = 0;
  };

  static formats::Stamp stamp_of(const std::vector<Path>& files) {
    formats::Stamp sum = 0;
    for (const Path& file : files) sum += glance_at(file).stamp;
    return sum;
  }

  // The files are as they were at some time after `start`.
  void take_in(Contents contents, Time start) {
    const std::scoped_lock lock(mutex_);
    for (const auto& [path, error] : contents.unreadable) {
      if (!unreadable_.contains(path)) listener_.outcome(failure(path, error));
    }
    unreadable_ = std::move(contents.unreadable);
    importer_.note_survey(contents);
    std::map<std::string, ZipSet> sets;
    for (ZipSet& set : importer_.zip_sets())
      sets.emplace(fmt::format("{}+{}", set.series.begin()->first, *set.series.begin()->second.begin()), set);
    std::erase_if(states_, [&](const auto& one) {
      return !one.second.busy && !contents.items.contains(one.first) && !sets.contains(one.first);
    });
    bool pending = false;
    for (const auto& [key, item] : contents.items)
      pending |= item.kind != formats::FileKind::dicom && !state_of(key, item.stamp).tried;
    for (auto& [key, item] : contents.items) {
      State& state = state_of(key, item.stamp);
      if (state.busy) continue;
      // Their first stamp is taken after they were read, so that too counts as a change.
      if (const formats::Stamp stamp = stamp_of(state.named);
          std::exchange(state.named_stamp, stamp) != stamp)
        state.due = Clock::now() + waits_.quiet;
      if (start < state.due && (!state.put_off || pending)) continue;
      state.busy = true;
      pool_.submit(
          [this, &state, age = start - state.since, item = std::move(item)] { work(item, age, state); });
    }
    // Their zip files have been quiet, so they wait only for files that may be further parts.
    for (auto& [key, set] : sets) {
      State& state = state_of(key, set.stamp);
      if (state.busy || (start < state.due && (state.tried || pending || !set.unzipped.empty()))) continue;
      state.busy = true;
      pool_.submit([this, &state, age = Clock::now() - state.since, set = std::move(set)] {
        finish(importer_.store(set, {.waits = age + waits_.quiet < waits_.incomplete}), age, Time::max(),
               state);
      });
    }
  }

  State& state_of(const std::string& key, formats::Stamp stamp) {
    State& state = states_[key];
    if (!state.busy && (state.since == Time() || state.stamp != stamp))
      state = {stamp, Clock::now(), Clock::now() + waits_.quiet};
    return state;
  }

  void work(const Item& item, Duration age, State& state) {
    const bool removable = waits_.remove_after && item.kind == formats::FileKind::dicom;
    const bool removing = removable && age >= waits_.remove_after;
    std::vector<Outcome> outcomes = importer_.store(
        item, {.waits = age < waits_.incomplete, .verifies = removing, .others_pending = !state.put_off},
        [](double) {});
    if (removing && !settings_.stop.stop_requested()) {
      const Result<> removed = remove_stored(cluster_, item, outcomes, settings_);
      if (!removed) outcomes.push_back(failure(item.path, removed.error()));
    }
    // Nothing else touches the state's other fields while it is busy.
    for (const Outcome& outcome : outcomes) {
      if (!item.files.empty() || outcome.files.empty()) continue;
      state.named = outcome.files;
      std::erase_if(state.named,
                    [&](const Path& file) { return (file / "").native().starts_with(item.path + '/'); });
    }
    finish(std::move(outcomes), age,
           removable && !removing ? state.since + waits_.remove_after.value_or(0s) : Time::max(), state);
  }

  // The item is next looked at when it is `due`, or sooner if it was not stored.
  void finish(std::vector<Outcome> outcomes, Duration age, Time due, State& state) {
    if (settings_.stop.stop_requested())
      std::erase_if(outcomes, [](const Outcome& outcome) { return outcome.kind != Kind::imported; });
    const std::scoped_lock lock(mutex_);
    state.busy = false;
    state.tried = true;
    state.put_off = drop_if_put_off(outcomes);
    state.due = state.put_off ? Clock::now() + std::max(waits_.quiet, kFirstRetry) : due;
    for (const Outcome& outcome : outcomes) {
      // A wait that ends in vain becomes a failure with the same reason.
      if (state.told
              .insert(fmt::format("{} {} {} {} {}", outcome.kind == Kind::waiting, outcome.series,
                                  outcome.name, outcome.version, outcome.reason.message))
              .second)
        listener_.outcome(outcome);
      if (outcome.kind == Kind::waiting) state.due = std::min(state.due, state.since + waits_.incomplete);
      // The cause may lie outside the item, as with the cluster or a file that a header names.
      if (outcome.kind == Kind::failed || outcome.kind == Kind::waiting)
        state.due = std::min(state.due, Clock::now() + std::clamp(age / 4, kFirstRetry, kLongestRetry));
    }
  }

  const Cluster& cluster_;
  const Settings& settings_;
  const Waits& waits_;
  const Listener& listener_;
  Importer importer_;
  std::mutex mutex_;  // Guards the states and the listener.
  std::map<std::string, State> states_;
  std::map<std::string, Error> unreadable_;
  Pool pool_{settings_.jobs};  // Last, so that its tasks end first.
};

// Holds back what was not stored of series in zip files, since a later zip file may have the images that they
// lack.
class Reporter {
 public:
  explicit Reporter(const Listener& listener) : listener_(listener) {}

  void add(const Outcome& outcome) {
    const std::string& series = outcome.zipped_series;
    if (!series.empty() && outcome.files.size() > 1) attempts_.emplace(series, outcome.files);
    if (series.empty() || !outcome.name.empty()) return listener_.outcome(outcome);
    held_[series].push_back(outcome);
  }

  // A failure is dropped if its zip files were also opened together with others.
  void finish() {
    for (const auto& [series, failures] : held_) {
      const auto [first, last] = attempts_.equal_range(series);
      for (const Outcome& failure : failures) {
        const auto is_wider = [&](const auto& attempt) {
          return attempt.second != failure.files && std::ranges::includes(attempt.second, failure.files);
        };
        if (std::none_of(first, last, is_wider)) listener_.outcome(failure);
      }
    }
  }

 private:
  const Listener& listener_;
  std::map<std::string, std::vector<Outcome>> held_;  // Both are by series.
  std::multimap<std::string, std::vector<Path>> attempts_;
};

}  // namespace

Result<> import_once(const Cluster& cluster, const Settings& settings, const Listener& listener) {
  const Contents contents = MT_TRY(settings.archive_at(settings.root).survey(settings.stop));
  for (const auto& [path, error] : contents.unreadable) listener.outcome(failure(path, error));
  for (const std::string& path : contents.strays)
    listener.outcome({.kind = Kind::ignored, .path = path, .reason = {Code::invalid, "it is no scan"}});
  std::vector<const Item*> items;
  std::uint64_t total_bytes = 1;
  for (const auto& [key, item] : contents.items) {
    items.push_back(&item);
    total_bytes += item.bytes;
  }
  // DICOM comes last, when it is known which series zip files have more of.
  std::ranges::sort(
      items, {}, [](const Item* item) { return std::pair(item->series != 0, std::string_view(item->path)); });
  const std::size_t others = std::ranges::count(items, 0U, &Item::series);

  Importer importer(cluster, settings);
  importer.note_survey(contents);
  std::mutex mutex;
  std::uint64_t done_bytes = 1;
  Reporter reporter(listener);
  const auto report = [&](const std::vector<Outcome>& outcomes) -> Result<> {
    Result<> ending;
    for (const Outcome& outcome : outcomes) {
      const Code code = outcome.reason.code;
      if (code == Code::unavailable || code == Code::superseded) ending = std::unexpected(outcome.reason);
      const std::scoped_lock lock(mutex);
      if (code != Code::superseded) reporter.add(outcome);
    }
    if (settings.stop.stop_requested()) return fail(Code::superseded, "interrupted");
    return ending;
  };
  std::vector<const Item*> put_off;
  const auto settle = [&](const Item& item, std::vector<Outcome> outcomes) {
    if (drop_if_put_off(outcomes)) {
      const std::scoped_lock lock(mutex);
      put_off.push_back(&item);
    }
    return report(outcomes);
  };
  const auto take = [&](std::size_t i) -> Result<> {
    std::uint64_t counted = 0;
    const auto advance = [&](double fraction) {
      const auto bytes = static_cast<std::uint64_t>(fraction * static_cast<double>(items[i]->bytes));
      const std::scoped_lock lock(mutex);
      done_bytes += bytes - std::exchange(counted, bytes);
      listener.progress(done_bytes, total_bytes);
    };
    MT_TRY(settle(*items[i], importer.store(*items[i], {.others_pending = true}, advance)));
    advance(1);
    return {};
  };
  Result<> ended = parallel_for(others, settings.jobs, take);
  if (ended)
    ended =
        parallel_for(items.size() - others, settings.jobs, [&](std::size_t i) { return take(others + i); });
  const auto take_put_off = [&] {
    const std::vector<const Item*> again = std::exchange(put_off, {});
    return parallel_for(again.size(), settings.jobs, [&](std::size_t i) {
      return settle(*again[i], importer.store(*again[i], {}, [](double) {}));
    });
  };
  if (ended) ended = take_put_off();
  const std::vector<ZipSet> sets = importer.zip_sets();
  if (ended) ended = take_put_off();  // The zip files that an item waited for may have gone.
  if (ended) {
    ended = parallel_for(sets.size(), settings.jobs,
                         [&](std::size_t i) { return report(importer.store(sets[i], {})); });
  }
  reporter.finish();
  return ended;
}

void watch(const Cluster& cluster, const Settings& settings, const Waits& waits, const Listener& listener) {
  Watcher(cluster, settings, waits, listener).run();
}

}  // namespace microtome::import
