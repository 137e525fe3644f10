#include "gateway/cluster.h"

#include "base/parallel.h"
#include "client/known_nodes.h"
#include "client/viewer.h"
#include "gateway/links.h"
#include "gateway/ticks.h"

namespace microtome::gateway {
namespace {

// Shorter than the caller's, so that the directory's own account of a failure comes first.
constexpr Duration kCallPatience = Cluster::kPatience - 150ms;
constexpr std::size_t kMaxOpened = 4096;
constexpr std::size_t kMaxOpeningAhead = 8;
constexpr Duration kJudgePatience = 50ms;
// A pixel that is not confirmed is cut again. After a shorter wait, that work kept a busy gateway busy.
constexpr Duration kConfirmPatience = 600ms;
constexpr const char* kRosterMethod = "cluster.roster";

bool judges_token(const Result<wire::Message>& reply) { return reply || reply.error().code == Code::denied; }

bool confirms(const std::optional<catalog::ScanHint>& hint, const ScanInfo& scan) {
  return hint && hint->version == scan.version && hint->layout_epoch == scan.layout_epoch && !hint->removed &&
         !hint->unsure;
}

unsigned lane_count(Weight weight) {
  return weight == Weight::light ? std::clamp(usable_cores() / 2, 1U, 8U)
                                 : std::clamp(usable_cores() / 4, 1U, 4U);
}

}  // namespace

Result<std::unique_ptr<Cluster>> Cluster::start(const ClientConfig& config) {
  const wire::Credentials credentials{.ca_pem = config.ca_pem, .shared = true};
  std::unique_ptr<Cluster> cluster(new Cluster(config.ca_pem));
  cluster->seeds_ = config.seeds;
  cluster->rpc_ = MT_TRY(wire::Rpc::start(credentials));
  cluster->directory_ = catalog::Directory::make(*cluster->rpc_, config.seeds, Runtime::real(), kCallPatience,
                                                 client::spare_seeds(config));
  for (const Weight weight : {Weight::light, Weight::heavy}) {
    for (auto& lanes = cluster->lanes(weight); lanes.size() < lane_count(weight);)
      lanes.emplace_back(MT_TRY(ops::Engine::start(credentials, {.window_bytes = kWindowBytes})));
  }
  return cluster;
}

Cluster::Cluster(const std::string& ca_pem)
    : opener_(ca_pem, [this](const catalog::Roster& roster) {
        for (auto& lanes : lanes_) {
          for (const Lane& lane : lanes) lane.engine->set_roster(roster, directory_->round_trip());
        }
        const std::scoped_lock lock(mutex_);
        roster_ = std::make_shared<const catalog::Roster>(roster);
      }) {}

std::shared_ptr<const catalog::Roster> Cluster::roster() {
  const std::scoped_lock lock(mutex_);
  return roster_;
}

std::string Cluster::judge() {
  const std::scoped_lock lock(mutex_);
  return judge_;
}

User::User(Cluster& cluster, wire::Caller caller)
    : cluster_(cluster),
      caller_(std::make_shared<const wire::Caller>(std::move(caller))),
      directory_(cluster.directory_->through(*this)) {}

const std::string& User::account() {
  std::call_once(account_read_, [this] {
    account_ = account_of(caller_->token);
    prefix_ = prefix_of(caller_->token);
  });
  return account_;
}

void User::call_async(const wire::Peer& peer, const std::string& method, wire::Message request,
                      Duration timeout, Done done) {
  request.caller = caller_;
  if (method == kRosterMethod) {
    done = [&cluster = cluster_, peer, then = std::move(done)](Result<wire::Message> reply) mutable {
      if (judges_token(reply)) {
        const std::scoped_lock lock(cluster.mutex_);
        cluster.judge_ = peer.address;
      }
      then(std::move(reply));
    };
  }
  cluster_.rpc_->call_async(peer, method, std::move(request), timeout, std::move(done));
}

// Thousands of checks may be under way, so none holds a thread. While the judge gives no verdict, one of them
// at a time reads the roster from any node that answers, and the others follow it there.
Async<Result<>> User::check(Duration max_age, Time asked_at) {
  const Time began = Clock::now();
  if (const Time at = accepted_at_; at != Time() && began - at < max_age) co_return Result<>();
  const Patience patience = cluster_.patience(asked_at);
  Future<Result<>> verdict(co_await own_executor());
  std::optional<Result<>> answer;
  for (std::string asked; !answer;) {
    const Result<Time> until = patience();
    if (!until) {
      answer = std::unexpected(until.error());
      break;
    }
    if (std::string judge = cluster_.judge(); judge != asked) {
      asked = std::move(judge);
      ask_judge(asked, verdict.setter());
    } else {
      read_roster(asked_at, verdict.setter());
    }
    answer = co_await verdict.until(std::min(*until, Clock::now() + kJudgePatience));
  }
  accepted_at_ = *answer ? began : Time();
  if (*answer && cluster_.opener_.roster_is_due()) read_roster(Clock::now(), [](const Result<>&) {});
  co_return *std::move(answer);
}

// Calls `done` only with a verdict on the token.
void User::ask_judge(const std::string& address, std::function<void(Result<>)> done) {
  cluster_.rpc_->call_async({kAnyNode, address}, kRosterMethod,
                            {.fields = {{"brief", true}}, .caller = caller_}, Cluster::kPatience,
                            [done = std::move(done)](const Result<wire::Message>& reply) {
                              if (judges_token(reply))
                                done(reply ? Result<>() : std::unexpected(reply.error()));
                            });
}

// The gateway has no token of its own, so it reads the roster with those of its users. Does nothing while
// another user is at it.
void User::read_roster(Time asked_at, std::function<void(Result<>)> done) {
  if (cluster_.reading_roster_.exchange(true)) return;
  cluster_.roster_reads_.submit([this, self = shared_from_this(), asked_at, done = std::move(done)] {
    const auto roster = cluster_.opener_.read_roster(*directory_->within({.asked_at = asked_at}));
    cluster_.reading_roster_ = false;
    done(roster ? Result<>() : std::unexpected(roster.error()));
  });
}

ops::Version User::opened(const std::string& name, std::uint64_t min_version) {
  const std::scoped_lock lock(mutex_);
  const auto found = opened_.find(name);
  const ops::Version known = found == opened_.end() ? nullptr : found->second.second.value_or(nullptr);
  return known && known->record.info.version >= min_version ? known : nullptr;
}

ops::Version User::opened_since(const std::string& name, Time since) {
  const std::scoped_lock lock(mutex_);
  const auto found = opened_.find(name);
  if (found == opened_.end() || found->second.first <= since) return nullptr;
  return found->second.second.value_or(nullptr);
}

std::optional<Error> User::missing(const std::string& name, Time since) {
  const std::scoped_lock lock(mutex_);
  const auto found = opened_.find(name);
  if (found == opened_.end() || found->second.first < since || found->second.second) return std::nullopt;
  return found->second.second.error();
}

void User::open_in_turn(const std::string& name, Duration extra, Opened done) {
  std::unique_lock lock(mutex_);
  QueuedOpen& queued = queued_opens_[name];
  queued.joined_at = Clock::now();
  queued.extra = std::max(queued.extra, extra);
  queued.waiters.push_back(std::move(done));
  if (queued.waiters.size() > 1) return;
  lock.unlock();
  cluster_.catalog_reads.submit([self = shared_from_this(), name] { self->run_queued_open(name); });
}

void User::run_queued_open(const std::string& name) {
  std::unique_lock lock(mutex_);
  const auto [joined_at, extra, waiters] = std::move(queued_opens_.extract(name).mapped());
  lock.unlock();
  cluster_.note_turn(joined_at);
  const Result<Time> in_time = cluster_.patience(joined_at, joined_at)();
  const auto found = in_time ? open(name, joined_at + extra) : std::unexpected(in_time.error());
  for (const Opened& done : waiters) done(found);
}

void User::open_ahead(const std::string& name, std::uint64_t min_version) {
  if (opened(name, min_version)) return;
  std::unique_lock lock(mutex_);
  if (opening_ahead_.size() >= kMaxOpeningAhead || !opening_ahead_.insert(name).second) return;
  lock.unlock();
  open_in_turn(name, {}, [this, name](const Result<ops::Version>&) {
    const std::scoped_lock ending(mutex_);
    opening_ahead_.erase(name);
  });
}

// The side of a layout that has two is drawn for each open, so that a shared token's readers use both.
Result<ops::Version> User::open(const std::string& name, Time asked_at) {
  const Time began = Clock::now();
  const auto record = cluster_.opener_.open(*directory_->within({.asked_at = asked_at}), name);
  if (!record && record.error().code != Code::not_found) return std::unexpected(record.error());
  if (record) cluster_.confirmations.note({name, record->info.version, record->layout_epoch}, began);
  const auto seed = static_cast<std::uint16_t>(Runtime::real().random());
  Result<ops::Version> version = std::unexpected(record ? Error() : record.error());
  if (record) version = std::make_shared<const ops::OpenVersion>(*record, seed);
  const std::scoped_lock lock(mutex_);
  opened_[name] = {version ? began : Clock::now(), version};
  const auto worth = [&](const auto& entry) {
    const auto& [opened_at, found] = entry.second;
    return std::pair(found || entry.first == name, opened_at);
  };
  if (opened_.size() > kMaxOpened) opened_.erase(std::ranges::min_element(opened_, {}, worth));
  return version;
}

Result<Json> User::list(const ListOptions& options, Time asked_at) {
  Json page = MT_TRY(ask("scan.list", catalog::list_request(options), asked_at));
  // A gateway of release 0.6.0 passes `mark` on but refuses to take it back, so this one uses another word.
  if (page.contains("mark")) page["since"] = page.at("mark");
  page.erase("mark");
  return page;
}

Result<Json> User::ask(const std::string& method, const Json& fields, Time asked_at) {
  return directory_->within({.asked_at = asked_at})->call(method, fields);
}

void User::poll(std::vector<std::string> names, std::function<void(Polls::Hints)> done) {
  account();
  const auto call = [this, self = shared_from_this()](const Polls::Names& all) {
    const Time began = Clock::now();
    Polls::Hints hints = cluster_.opener_.hints(*directory_, all);
    for (std::size_t k = 0; k < hints.size(); ++k) {
      if (!hints[k].unsure && !hints[k].removed)
        cluster_.confirmations.note({all.at(k), hints[k].version, hints[k].layout_epoch}, began);
    }
    return hints;
  };
  cluster_.polls.add({caller_->token, std::move(names), call, std::move(done), prefix_});
}

Async<bool> User::confirm(std::shared_ptr<const ScanInfo> scan) {
  const Time since = Clock::now() - client::Viewer::kPollInterval;
  auto hint = cluster_.polls.recall(scan->name, since);
  if (!hint) {
    Future<Polls::Hints> polled(co_await own_executor());
    co_await polled.until(Clock::now() + until_tick(kTick));
    poll({scan->name}, polled.setter());
    co_await polled.until(Clock::now() + kConfirmPatience);
    hint = cluster_.polls.recall(scan->name, since);
  }
  co_return confirms(hint, *scan);
}

bool User::is_confirmed(const ScanInfo& scan) const {
  return confirms(cluster_.polls.recall(scan.name, Clock::now() - client::Viewer::kPollInterval), scan);
}

}  // namespace microtome::gateway
