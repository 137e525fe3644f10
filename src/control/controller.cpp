#include "control/controller.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "control/kv/read_ahead.h"
#include "control/members/decisions.h"
#include "control/recovery/continuity.h"
#include "control/recovery/rebuild.h"

namespace microtome::control {
namespace {

constexpr Duration kHeartbeat = 1s;
constexpr Duration kTick = 500ms;
constexpr Duration kStartTick = 20ms;
constexpr Duration kAuditTime = 10s;
constexpr Duration kViewingTime = 1min;  // A viewer who rests is likely to go on.
constexpr Duration kIsolationTime = 5s;
constexpr Duration kSharingPatience = 100ms;  // The most that a search waits for the assurance of others.
constexpr std::size_t kViewsPerHeartbeat = 64;
constexpr std::size_t kLargeCatalog = 1024;  // Names. `status` waits for their load, rather than repeat it.
constexpr std::size_t kDropsPerTransaction = 60;

std::unexpected<Error> doubt() {
  return fail(Code::unavailable, "the catalog has not been compared with the commit records");
}

CatalogState state_of(const Mirror& mirror) {
  if (!mirror.sound()) return CatalogState::behind;
  return mirror.proven ? CatalogState::proven : CatalogState::unproven;
}

Runs runs_of(const LiveNodes& nodes) {
  Runs runs;
  for (const auto& [node, vitals] : nodes) {
    if (vitals.catalog_run != 0) runs[node] = vitals.catalog_run;
  }
  return runs;
}

std::map<NodeId, std::int64_t> times_of(const LiveNodes& nodes) {
  std::map<NodeId, std::int64_t> times;
  for (const auto& [node, vitals] : nodes) times[node] = vitals.unix_ms;
  return times;
}

}  // namespace

Controller::Controller(const Context& context, const Row<NodeId>& term)
    : context_(context),
      term_(term),
      audit_(context),
      jobs_(context, audit_, term, stopping_),
      orphan_scan_(context, audit_, term),
      rollout_(context, audit_, term_),
      assurance_(
          context.runtime, [this] { return vouch({}); }, kSharingPatience),
      last_company_(context.runtime.now()) {
  for (const auto step : {&Controller::heartbeat, &Controller::plan, &Controller::inspect}) {
    loops_.emplace_back(context.runtime, std::bind_front(step, this));
  }
  loops_.emplace_back(context.runtime, [this] { return orphan_scan_.step(); });
  loops_.emplace_back(context.runtime, [this] { return rollout_.step(); });
}

Controller::~Controller() {
  stopping_ = true;
  for (Loop& loop : loops_) loop.stop();
}

// Brings the mirror up to date.
Result<> Controller::confirm_term(catalog::Revision least_pulse) {
  if (!loaded_) return fail(Code::unavailable, "the controller is starting");
  std::ignore = MT_TRY(audit_.follow(Freshness::linearizable));
  ReadAhead ahead(context_);
  if (least_pulse != 0) MT_TRY(ahead.fetch({term_.key, key::kPulse}));
  // A successor drops changes that this mirror has not seen.
  const auto term = MT_TRY(read_row<NodeId>(ahead, term_.key));
  if (term.modified != term_.modified || term.value != term_.value) {
    return fail(Code::unavailable, "this node is no longer the controller");
  }
  if (!audit_.with(std::mem_fn(&Mirror::sound)))
    return fail(Code::unavailable, "the catalog is being rebuilt");
  if (least_pulse != 0 && MT_TRY(read_row<Json>(ahead, key::kPulse)).modified < least_pulse) return doubt();
  return {};
}

// A copy from before the last pulse lacks that pulse, and a later one comes back in another epoch.
Result<Assurance> Controller::vouch(const std::vector<std::string>& names) {
  if (!audit_.with(std::mem_fn(&Mirror::proven))) return doubt();
  MT_TRY(confirm_term(pulse_));
  return audit_.with([&](Mirror& mirror) -> Result<Assurance> {
    mirror.enter(context_.kv.epoch());
    if (!mirror.proven) return doubt();
    Assurance assurance{mirror.epoch};
    for (const auto& name : names) {
      if (const auto scan = mirror.scans.find(name); scan != mirror.scans.end())
        assurance.ranks[name] = scan->second.rank;
    }
    return assurance;
  });
}

Result<Candidates> Controller::search(const Search& search) {
  const std::uint64_t epoch = MT_TRY(assurance_.get()).epoch;
  const Selection selection = MT_TRY(Selection::of(search));
  return Candidates{epoch, audit_.search_index().find(search, selection)};
}

Result<PageEnd> Controller::page_end(const Search& search) {
  const auto names = audit_.search_index().find(search, MT_TRY(Selection::of(search)));
  return PageEnd{names.empty() || names.size() < search.limit ? "" : names.back()};
}

Result<Json> Controller::report(const LiveNodes& live) {
  const auto [subjects, sound] =
      audit_.with([](const Mirror& mirror) { return std::pair(mirror.scans.size(), mirror.sound()); });
  // The comparison has its own timeouts, so the time serves as its progress.
  if (!compared_ && subjects >= kLargeCatalog && (!loaded_ || sound))
    return Json{{"loading", subjects + (loaded_ ? context_.uptime() / 1s : 0)}};
  MT_TRY(confirm_term());
  const std::uint64_t epoch = context_.kv.epoch();
  MT_TRY(compare_commits(live));
  NodeSet awaited = prove();
  if (context_.kv.epoch() != epoch) awaited.clear();  // An election has voided the comparison.
  Json repair = queue_.progress();
  repair["copied_extents"] = jobs_.copied_extents();
  repair["without_room"] = 0;
  audit_.for_each_in(
      &Mirror::attention, [&](const Mirror& mirror, const std::string& name, const ScanState& scan) {
        const auto drains = [&](const catalog::Layout::Member& placed) {
          return mirror.members.contains(placed.node) &&
                 mirror.members.at(placed.node).value.duty == Duty::draining;
        };
        if (!scan.stall || scan.stall->reason.empty()) return;
        // Removing a damaged scan ends the alarm, unless a drain waits for it.
        if (scan.deleted_stamp_ms && std::ranges::none_of(scan.layout->members, drains)) return;
        for (const char* count : {"failing", "stuck"}) repair[count] = repair[count].get<std::size_t>() + 1;
        if (scan.stall->no_room) repair["without_room"] = repair["without_room"].get<std::size_t>() + 1;
        if (repair["stuck"] != 1) return;
        repair["error"] = fmt::format("{}{}: {}", scan.deleted_stamp_ms ? "a deleted version of " : "",
                                      dump(name_in(name)), scan.stall->reason);
      });
  return Json{{"catalog", "ok"},
              {"tally", audit_.tally(live)},
              {"repair", repair},
              {"awaited_nodes", awaited},
              {"unaccounted_versions", orphan_scan_.unaccounted()},
              {"unfreeable_versions", orphan_scan_.unfreeable()}};
}

bool Controller::outdated() { return was_sound_ && !audit_.with(std::mem_fn(&Mirror::sound)); }

// Liveness stays in memory. The catalog hears only of a node that is lost or comes back.
Duration Controller::heartbeat() {
  const Time start = context_.runtime.now();
  const auto view = context_.view.get();
  const Heartbeat heartbeat = audit_.with([&](Mirror& mirror) {
    const Planner planner(mirror, *view, start);
    NodeSet down = planner.down();
    std::erase_if(down, [&](NodeId node) { return !mirror.node(node).since; });
    Heartbeat word{context_.self, down, loaded_ ? state_of(mirror) : CatalogState::unknown};
    for (const auto& [id, node] : mirror.nodes) {
      if (node.settled) word.settled.insert(id);
      if (node.vitals.read_only) word.read_only.insert(id);
    }
    word.runs = mirror.recorded_runs;
    word.round = mix64(start.time_since_epoch().count()) + context_.self;
    word.clocks = clocks_;
    return word;
  });
  const auto answered =
      context_.ask<Vitals>(view->nodes(), "node.ping", {{"heartbeat", heartbeat}}, kSilence);
  note_liveness(view->nodes(), answered);
  clocks_ =
      compare_clocks(heartbeat.round, view->nodes(), times_of(answered), context_.runtime.now() - start);
  spread_view(answered);
  heard_nodes_ = true;
  if (answered.size() > answered.count(context_.self)) last_company_ = start;
  isolated_ = start - last_company_ > kIsolationTime;
  return start + kHeartbeat - context_.runtime.now();
}

void Controller::note_liveness(const NodeSet& asked, const LiveNodes& answered) {
  const Time now = context_.runtime.now();
  const auto view = context_.view.get();
  const Duration lost_after = 1s * view->settings.lost_after_s;
  const std::int64_t unix_ms = context_.view.clock().unix_ms(context_.runtime);
  audit_.with([&](Mirror& mirror) {
    for (const NodeId node : asked) mirror.nodes.try_emplace(node);

    for (auto& [id, node] : mirror.nodes) {
      const auto found = answered.find(id);
      const Vitals vitals = found == answered.end() ? Vitals{} : found->second;
      node.set_up(vitals.readable, now, lost_after);
      node.vitals = vitals;
      for (const VersionId version : vitals.viewed) {
        if (const auto subject = mirror.subject_of(version))
          mirror.scan(*subject).viewed_until = now + kViewingTime;
      }
      node.in_maintenance = view->settings.maintenance.covers(id, unix_ms);
      if (node.in_maintenance) node.excuse_absences();
      // A node that knows that it cannot write also says when it can again.
      if (vitals.readable && !vitals.writable) {
        node.passed_over_until = {};
        node.passed_over_for = {};
      }
    }
  });
}

// A node answers with the members that it knows better, so a wiped controller relearns the cluster.
void Controller::spread_view(const LiveNodes& answered) {
  const auto view = context_.view.get();
  std::vector<NodeId> stale;
  for (const auto& [node, vitals] : answered) {
    if (vitals.view_digest != view->digest && node != context_.self) stale.push_back(node);
  }
  if (stale.empty()) return;
  std::ranges::rotate(stale,
                      stale.begin() + static_cast<std::ptrdiff_t>(context_.runtime.random() % stale.size()));
  stale.resize(std::min(stale.size(), kViewsPerHeartbeat));
  const Json request = describe(*view);
  for (const auto& [node, reply] :
       context_.ask({stale.begin(), stale.end()}, "node.learn", request, kSilence)) {
    if (const auto members = decode<std::vector<Member>>(reply.value("members", Json())))
      context_.view.merge(*members);
    context_.view.learn_settings(reply);
  }
}

// Changes pile up while there is no controller, so they are dropped a page at a time before the load.
Result<> Controller::load() {
  const Time start = context_.runtime.now();
  catalog::Revision newest = term_.modified;
  std::vector<catalog::Entry> changes;
  MT_TRY(scan_range(context_.kv, catalog::Range::under(key::kChanges), Freshness::linearizable,
                    [&](const catalog::Entry& entry) {
                      changes.push_back({entry.key, "", entry.modified});
                      newest = std::max(newest, entry.modified);
                      return true;
                    }));
  MT_TRY(drop_changes(changes));
  MT_TRY(audit_.load(newest));
  std::ignore = MT_TRY(audit_.follow(Freshness::linearizable));
  loaded_ = true;
  if (const auto scans = audit_.with([](const Mirror& mirror) { return mirror.scans.size(); });
      scans >= kLargeCatalog)
    spdlog::info("the controller loaded {} scans in {:.1f} s", scans,
                 to_ms(context_.runtime.now() - start) / 1000);
  return {};
}

// One that has changed again stays for the next tick, and so do its neighbours.
Result<> Controller::drop_changes(const std::vector<catalog::Entry>& changes) {
  for (std::size_t first = 0; first < changes.size() && !stopping_; first += kDropsPerTransaction) {
    catalog::Transaction drop{{term_guard(term_)}};
    for (std::size_t k = first; k < std::min(changes.size(), first + kDropsPerTransaction); ++k) {
      drop.guards.push_back({changes[k].key, changes[k].modified});
      drop.deletes.push_back(changes[k].key);
    }
    const auto dropped = context_.kv.commit(drop);
    if (!dropped && dropped.error().code != Code::conflict) return std::unexpected(dropped.error());
  }
  return {};
}

Duration Controller::plan() {
  if (!loaded_ && !load()) return kTick;
  if (const auto changes = audit_.follow(Freshness::any)) (void)drop_changes(*changes);
  audit_.with([&](Mirror& mirror) {
    mirror.enter(context_.kv.epoch());
    std::vector<Member> members;
    for (const auto& [id, row] : mirror.members) members.push_back(row.value);
    context_.view.merge(members);
    if (mirror.meta.exists()) context_.view.heed_catalog(mirror.meta.value.settings, mirror.proven);
    if (const auto earliest_ms = context_.view.clock().earliest_ms(context_.runtime))
      mirror.date_deletions(*earliest_ms, context_.runtime.now());
  });
  if (!heard_nodes_) return kStartTick;
  const auto view = context_.view.get();
  // No job is planned on a duty or a setting that is about to be put right.
  if (auto change = audit_.with([&](const Mirror& mirror) { return restate_decision(mirror, *view); })) {
    (void)change->require(term_guard(term_)).commit(context_.kv);
    return kTick;
  }
  const Time now = context_.runtime.now();
  std::vector<ControllerJob> jobs =
      audit_.with([&](Mirror& mirror) { return Planner(mirror, *view, now).jobs(); });
  queue_.refill(std::move(jobs), now);
  rouse_workers();
  return kTick;
}

Duration Controller::inspect() {
  if (!loaded_ || !heard_nodes_) return kStartTick;
  if (!audit_.with(std::mem_fn(&Mirror::sound))) {
    if (was_sound_) return kTick;  // The term is about to end.
    const std::uint64_t epoch = context_.kv.epoch();
    const auto rebuilt = rebuild(context_, false);
    if (!rebuilt && std::exchange(last_refusal_, rebuilt.error().message) != rebuilt.error().message) {
      spdlog::error("cannot rebuild the catalog: {}", last_refusal_);
    }
    if (!rebuilt || !audit_.follow(Freshness::linearizable)) return kHeartbeat;
    if (context_.view.get()->tolerates(rebuilt->silent)) note_proof(epoch);
  }
  LiveNodes live;
  const bool large = audit_.with([&](const Mirror& mirror) {
    was_sound_ = was_sound_ || mirror.sound();
    for (const auto& [id, node] : mirror.nodes) {
      if (node.up) live[id] = node.vitals;
    }
    return mirror.scans.size() >= kLargeCatalog;
  });
  if (large) prove();           // If the catalog has run on, searches need not wait for the comparison.
  (void)compare_commits(live);  // Nodes that were not compared are tried on the next tick.
  compared_ = true;
  prove();
  (void)record_runs(live);
  (void)record_stamps();
  audit_.audit(live, kAuditTime);
  return kTick;
}

// Either the commit records of enough witnesses agree with the catalog, or it has run on since that was so.
NodeSet Controller::prove() {
  const std::uint64_t epoch = context_.kv.epoch();
  const auto view = context_.view.get();
  NodeSet unseen = view->witnesses();
  const bool proven = audit_.with([&](Mirror& mirror) {
    mirror.enter(epoch);
    for (const auto& [id, row] : mirror.members) {
      if (row.value.witnesses()) unseen.insert(id);  // The view may not have taken it in yet.
    }
    std::erase_if(unseen, [&](NodeId node) { return mirror.node(node).survey_stamp.has_value(); });
    return mirror.proven = mirror.proven || (mirror.sound() && context_.view.get()->tolerates(unseen));
  });
  if (proven) return {};
  const auto then = read_row<Runs>(context_.kv, key::kRuns);
  if (!then || !etcd_ran_continuously(context_, then->value, kSilence)) return unseen;
  note_proof(epoch);
  return {};
}

// `epoch` is from before the evidence was gathered.
void Controller::note_proof(std::uint64_t epoch) {
  if (!confirm_term()) return;
  audit_.with([&](Mirror& mirror) {
    mirror.enter(context_.kv.epoch());
    mirror.proven |= mirror.epoch == epoch;
  });
}

// The runs were seen before the catalog is confirmed, so a copy that is put back afterwards has ended them.
Result<> Controller::record_runs(const LiveNodes& live) {
  Runs runs = runs_of(live);
  if (audit_.with([&](Mirror& mirror) { return std::ranges::includes(mirror.recorded_runs, runs); }))
    return {};
  std::ignore = MT_TRY(vouch({}));
  runs.merge(MT_TRY(read_row<Runs>(context_.kv, key::kRuns)).value);  // A silent member may still run.
  std::ignore = MT_TRY(context_.kv.commit({{term_guard(term_)}, {{key::kRuns, dump(runs)}}}));
  audit_.with([&](Mirror& mirror) { mirror.recorded_runs = std::move(runs); });
  return {};
}

// Gives the catalog the nodes' settings if those are later, and stamps what an earlier release left
// unstamped.
Result<> Controller::record_stamps() {
  const auto view = context_.view.get();
  std::optional<Change> change;
  const auto put = [&](const auto& row) { (change ? *change : change.emplace()).put(row); };
  audit_.with([&](const Mirror& mirror) {
    if (!mirror.sound() || restate_decision(mirror, *view)) return;
    Row<Meta> meta = mirror.meta;
    Settings& settings = meta.value.settings;
    settings.catch_up(view->settings);
    if (mirror.proven && settings.stamp_ms == kUnstamped) settings.stamp_ms = kAdopted;
    if (std::exchange(meta.value.format, kCatalogFormat) < kCatalogFormat ||
        settings != mirror.meta.value.settings)
      return put(meta);
    for (const auto& [id, known] : mirror.members) {
      if (!mirror.proven || known.value.duty <= Duty::active || known.value.duty_stamp_ms != 0) continue;
      Row<Member> row = known;
      row.value.duty_stamp_ms = kAdopted;
      if (!change || !change->full()) put(row);
    }
  });
  return change ? change->require(term_guard(term_)).commit(context_.kv) : Result<>();
}

// Looks both ways, once for each loss stamp: for commit records that the catalog lacks, and that the node
// does.
Result<> Controller::compare_commits(const LiveNodes& live) {
  NodeSet due;
  const std::uint64_t epoch = context_.kv.epoch();
  audit_.with([&](Mirror& mirror) {
    mirror.enter(epoch);
    for (const auto& [node, vitals] : live) {
      if (mirror.node(node).survey_stamp != vitals.loss_stamp) due.insert(node);
    }
  });
  if (due.empty()) return {};
  const Survey survey = survey_commits(context_, due);
  std::ignore = MT_TRY(audit_.follow(Freshness::linearizable));
  for (const auto& ranks : survey | std::views::values) {
    const auto ahead = audit_.with([&](const Mirror& mirror) {
      return std::ranges::find_if(ranks, [&](const auto& kept) {
        const auto scan = mirror.scans.find(kept.first);
        return scan == mirror.scans.end() || scan->second.rank < kept.second;
      });
    });
    if (ahead != ranks.end())
      return raise_behind(context_, ahead->first, Change().require(term_guard(term_)));
  }
  audit_.for_each_scan([&](Mirror& mirror, const std::string& name, ScanState& scan) {
    for (const NodeId replica : scan.replicas) {
      const auto ranks = survey.find(replica);
      if (ranks == survey.end()) continue;
      const auto kept = ranks->second.find(name);
      scan.commit_lost |= kept == ranks->second.end() || kept->second < scan.rank;
    }
    if (scan.commit_lost) mirror.attention.insert(name);
  });
  audit_.with([&](Mirror& mirror) {
    mirror.enter(context_.kv.epoch());
    if (mirror.epoch != epoch) return;
    for (const auto& [node, ranks] : survey) mirror.nodes[node].survey_stamp = live.at(node).loss_stamp;
  });
  return {};
}

void Controller::rouse_workers() {
  for (const auto pool : {JobQueue::Pool::copying, JobQueue::Pool::freeing, JobQueue::Pool::bookkeeping}) {
    std::list<Loop>& workers = workers_[pool];
    const std::size_t wanted = queue_.workers_wanted(pool);
    if (wanted > 0) std::ranges::for_each(workers, &Loop::wake);
    while (workers.size() < wanted)
      workers.emplace_back(context_.runtime, [this, pool] { return work(pool); });
  }
}

Duration Controller::work(JobQueue::Pool pool) {
  auto job = stopping_ ? std::nullopt : queue_.take(pool, context_.runtime.now());
  if (!job) return 1h;
  if (pool != JobQueue::Pool::bookkeeping) context_.runtime.lower_priority(Priority::repair);
  job->others_wait = [this] { return queue_.waiting_moves(context_.runtime.now()); };
  const Result<> outcome = jobs_.run(*job);
  if (queue_.finish(*job, outcome, context_.runtime.now())) {
    spdlog::warn("will try {} again: {}", dump(job->subject), outcome.error().message);
  }
  return 0s;
}

}  // namespace microtome::control
