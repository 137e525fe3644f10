// etcd 3.4's own linearizable reads can be stale after a pause. So a read here first passes a barrier:
// an entry in the replicated log. The member that has applied the barrier has applied every write
// before it, and the read is then served from that member's own state.
#include "catalog/etcd.h"

#include <algorithm>
#include <condition_variable>
#include <future>
#include <thread>

#include "catalog/group_commit.h"
#include "catalog/paging.h"
#include "catalog/roll_call.h"

namespace microtome::catalog {
namespace {

// Longer than an election, and short enough for an open without a quorum to fail within 2 s.
constexpr Duration kReadBarrierTimeout = 1600ms;
constexpr Duration kLongestBarrier = 10s;  // While a quorum runs.
constexpr Duration kJustPassed = 20ms;
constexpr Duration kGroupPatience = 20ms;
constexpr Duration kRequestTimeout = 3s;
constexpr Duration kPeekTimeout = 1s;
constexpr Duration kDoubtPause = 20ms;
constexpr Duration kHashTimeout = 10s;
constexpr std::size_t kRowsInPart = 2048;
constexpr std::size_t kMaxSteps = 128;  // Of a transaction.
constexpr std::size_t kMaxRoundKeys = 64;
constexpr std::size_t kFewKeys = 4;

std::unexpected<Error> catalog_failed(const Error& error) {
  return fail(error.code, "the catalog {} ({})",
              error.code == Code::unavailable ? "is unavailable" : "refused a request", error.message);
}

using Ask = std::function<Result<etcd::Reply>(const etcd::Request&)>;

// Its revision is the lowest of the answers'.
Result<etcd::Reply> read_each(std::span<const std::string> keys, const Ask& ask) {
  etcd::Reply all{.revision = std::numeric_limits<Revision>::max()};
  while (!keys.empty()) {
    const auto some = keys.first(std::min(keys.size(), kMaxSteps));
    etcd::Reply reply = MT_TRY(ask(etcd::keys_request(some)));
    std::ranges::move(reply.entries, std::back_inserter(all.entries));
    all.revision = std::min(all.revision, reply.revision);
    keys = keys.subspan(some.size());
  }
  return all;
}

class EtcdKv final : public Kv {
 public:
  EtcdKv(EtcdHttp& http, std::function<std::vector<std::string>()> endpoints, MayAnswer may_answer)
      : http_(http), endpoints_(std::move(endpoints)), may_answer_(std::move(may_answer)) {}

  Result<std::vector<Entry>> read(const Range& range) override {
    const bool one_key = range.to.empty() && range.modified_after == 0;
    if (one_key) return read_with_barrier({&range.from, 1});
    return read_after_barrier([&](const Ask& ask) { return ask(etcd::range_request(range)); });
  }

  Result<std::vector<Entry>> read_keys(std::span<const std::string> keys) override {
    if (keys.empty()) return std::vector<Entry>();
    if (keys.size() <= kFewKeys) return read_with_barrier(keys);
    return read_after_barrier(std::bind_front(read_each, keys));
  }

  Result<std::vector<Entry>> peek(const Range& range) override {
    auto answer = race(etcd::range_request(range), {[end = Clock::now() + kPeekTimeout] { return end; }});
    if (!answer) return catalog_failed(answer.error());
    return std::move(answer->reply.entries);
  }

  // A transaction is sent once, since a second copy would fail its guards against the first. The
  // barrier finds a member that can commit, so a death or an election beforehand costs only time.
  Result<Revision> commit(const Transaction& transaction) override {
    const auto endpoint = able_member();
    if (!endpoint) return catalog_failed(endpoint.error());
    auto revision = commits_.commit(transaction, [&](std::span<const Transaction* const> group) {
      return http_.call(*endpoint, etcd::commit_request(group), kRequestTimeout);
    });
    if (!revision && revision.error().code != Code::conflict) return catalog_failed(revision.error());
    return revision;
  }

  // Raft's term: members that start from a copy must first hold an election.
  [[nodiscard]] std::uint64_t epoch() const override { return epoch_; }
  [[nodiscard]] Time quorum_seen_at() const override { return roll_call_.quorum_seen_at(); }

 private:
  using Read = std::function<Result<etcd::Reply>(const Ask&)>;

  struct Passed {
    std::string endpoint;  // Of the member that has applied the barrier.
    Revision revision = 0;
    std::vector<Entry> entries{};  // Of those of the round's keys that exist.
  };

  // One barrier, and the keys that are read with it.
  struct Round {
    std::vector<std::string> keys;
    bool ended = false;
    std::shared_ptr<const Passed> passed;  // Null if it failed.
  };

  // A transaction mostly follows a read, whose barrier has just found such a member.
  Result<std::string> able_member() {
    if (const std::scoped_lock lock(mutex_); Clock::now() - passed_at_ < kJustPassed) return passed_by_;
    return MT_TRY(barrier(Clock::now() + kRequestTimeout))->endpoint;
  }

  // etcd runs the read in its apply loop, so it is only for a few keys.
  Result<std::vector<Entry>> read_with_barrier(std::span<const std::string> keys) {
    const auto passed = barrier(Clock::now() + kReadBarrierTimeout, keys);
    if (!passed) return catalog_failed(passed.error());
    std::vector<Entry> own;
    for (const std::string& key : keys) {
      std::ranges::copy_if((*passed)->entries, std::back_inserter(own),
                           [&](const Entry& entry) { return entry.key == key; });
    }
    return own;
  }

  Result<std::vector<Entry>> read_after_barrier(const Read& read) {
    const auto passed = barrier(Clock::now() + kReadBarrierTimeout);
    if (!passed) return catalog_failed(passed.error());
    auto entries = read_from(**passed, read);
    if (!entries && entries.error().code == Code::unavailable) {  // The member failed after the barrier.
      const auto again = barrier(Clock::now() + kReadBarrierTimeout);
      if (again) entries = read_from(**again, read);
    }
    if (!entries) return catalog_failed(entries.error());
    return entries;
  }

  Result<std::vector<Entry>> read_from(const Passed& member, const Read& read, Time deadline = Time::max()) {
    etcd::Reply reading = MT_TRY(read([&](const etcd::Request& request) -> Result<etcd::Reply> {
      const Duration left = deadline - Clock::now();
      if (left <= 0s) return fail(Code::unavailable, "{}: no answer in time", member.endpoint);
      return http_.call(member.endpoint, request, std::min(left, kRequestTimeout));
    }));
    if (reading.revision < member.revision)
      return fail(Code::unavailable, "a member went back during a read");
    return std::move(reading.entries);
  }

  // Waits for a barrier that began after this call. One is in flight at a time, and all who arrive
  // meanwhile share the next, so a crowd costs etcd one connection and few requests. It gives up at
  // `soonest`, unless a quorum has been seen since.
  Result<std::shared_ptr<const Passed>> barrier(Time soonest, std::span<const std::string> keys = {}) {
    const auto deadline = [&, latest = Clock::now() + kLongestBarrier] {
      return std::clamp(quorum_seen_at() + kReadBarrierTimeout, soonest, latest);
    };
    std::unique_lock lock(mutex_);
    while (Clock::now() < deadline()) {
      if (!open_round_ || open_round_->keys.size() + keys.size() > kMaxRoundKeys)
        open_round_ = std::make_shared<Round>();
      const auto round = open_round_;
      for (const std::string& key : keys) {
        if (std::ranges::count(round->keys, key) == 0) round->keys.push_back(key);
      }
      while (!round->ended && in_flight_ && Clock::now() < deadline()) finished_.wait_until(lock, deadline());
      if (!round->ended && !in_flight_) MT_TRY(send(*round, deadline, lock));
      if (round->passed) return round->passed;
    }
    return fail(Code::unavailable, "no quorum answered");
  }

  Result<> send(Round& round, const std::function<Time()>& deadline, std::unique_lock<std::mutex>& lock) {
    if (open_round_.get() == &round) open_round_.reset();
    in_flight_ = true;
    lock.unlock();
    auto passed = pass(round.keys, deadline);
    lock.lock();
    in_flight_ = false;
    round.ended = true;
    finished_.notify_all();
    round.passed = std::make_shared<const Passed>(MT_TRY(std::move(passed)));
    passed_by_ = round.passed->endpoint;
    passed_at_ = Clock::now();
    return {};
  }

  Result<Passed> pass(const std::vector<std::string>& keys, const std::function<Time()>& deadline) {
    EtcdHttp::Answer answer =
        MT_TRY(race(etcd::barrier_request(keys), {deadline, [this] { roll_call_.call(endpoints_()); }}));
    return Passed{answer.endpoint, answer.reply.revision, std::move(answer.reply.entries)};
  }

  std::optional<RollCall::Answer> answer_roll(const std::string& voter) {
    const auto status =
        http_.post(voter, {.path = "/v3/maintenance/status", .harmless = true}, kRequestTimeout);
    if (!status) return std::nullopt;
    if (etcd_number(*status, "leader") != 0)
      return RollCall::Answer{etcd_number(*status, "raftAppliedIndex"), etcd_number(*status, "raftTerm")};
    // The status has the term of the last entry, and so shows no vote that has elected nobody.
    const auto vars =
        http_.post(voter, {.path = "/debug/vars", .harmless = true, .method = "GET"}, kRequestTimeout);
    const Json::json_pointer term("/raft.status/term");
    if (!vars || !vars->contains(term)) return std::nullopt;
    return RollCall::Answer{std::nullopt, decode<std::uint64_t>(vars->at(term)).value_or(0)};
  }

  // Starts with the member that last answered, and puts last any that may not answer.
  Result<EtcdHttp::Answer> race(const etcd::Request& request, const EtcdHttp::Patience& patience) {
    std::vector<std::string> endpoints = endpoints_();
    std::unique_lock lock(mutex_);
    std::ranges::rotate(endpoints, std::ranges::find(endpoints, preferred_));
    lock.unlock();
    std::size_t doubts = 0;
    while (Clock::now() < patience.deadline()) {
      auto answer = MT_TRY(http_.race(endpoints, request, patience));
      const bool believed = may_answer_(answer.endpoint, (patience.deadline() - Clock::now()) / 3);
      const auto place = std::ranges::find(endpoints, answer.endpoint);
      std::rotate(place, place + 1, endpoints.end());
      lock.lock();
      preferred_ = believed ? answer.endpoint : endpoints.front();
      if (believed && request.kind == etcd::Request::Kind::barrier) epoch_ = answer.reply.raft_term;
      lock.unlock();
      if (believed) return answer;
      // Every node asks at a start, and must leave the members time to compare themselves.
      const int rounds = static_cast<int>(doubts++ / endpoints.size());
      std::this_thread::sleep_until(
          std::min(patience.deadline(), Clock::now() + kDoubtPause * (1 + rounds * rounds)));
    }
    return fail(Code::unavailable, "no member that answers is known to agree with a quorum");
  }

  EtcdHttp& http_;
  const std::function<std::vector<std::string>()> endpoints_;
  const MayAnswer may_answer_;
  GroupCommit commits_{kGroupPatience};
  std::mutex mutex_;
  std::condition_variable finished_;
  std::string passed_by_;  // The member that applied the last barrier.
  Time passed_at_;
  std::string preferred_;
  bool in_flight_ = false;
  std::shared_ptr<Round> open_round_;  // Not yet sent.
  std::atomic<std::uint64_t> epoch_ = 0;
  RollCall roll_call_{std::bind_front(&EtcdKv::answer_roll, this)};
};

// A checksum of the member's keys and their histories up to the revision, with the revision from which it
// keeps histories. The gateway of 3.4 has no route to HashKV, but a member's peers have one.
Result<std::pair<Json, Json>> hash_of(EtcdHttp& http, const Address& member, Revision revision) {
  const Json answer = MT_TRY(http.post(
      member.text(Service::catalog_peer),
      {.path = "/members/hashkv", .body = {{"revision", revision}}, .harmless = true, .method = "GET"},
      kHashTimeout));
  if (!answer.contains("hash")) return fail(Code::unavailable, "a member sent no hash");
  return std::pair(answer.at("hash"), answer.value("compact_revision", Json()));
}

bool hashes_agree(EtcdHttp& http, const Address& one, const Address& other, Revision revision) {
  auto others =
      std::async(std::launch::async | std::launch::deferred, [&] { return hash_of(http, other, revision); });
  const auto own = hash_of(http, one, revision);
  const auto theirs = others.get();
  return own && theirs && *own == *theirs;
}

// Two voters, at one revision.
class Comparison {
 public:
  Comparison(EtcdHttp& http, const Address& one, const Address& other)
      : http_(http), one_(one.text(Service::catalog)), other_(other.text(Service::catalog)) {}

  // Call it first. etcd's own checks take a member with another revision for one that lags, which the
  // barriers rule out.
  Result<bool> revisions_agree() {
    const Revision before = MT_TRY(pass_barrier(http_, one_));
    revision_ = MT_TRY(pass_barrier(http_, other_));
    return before <= revision_ && revision_ <= MT_TRY(pass_barrier(http_, one_));
  }

  // Compares a few thousand keys. If they agree, `from` moves past them, or becomes empty after the last.
  Result<bool> part_agrees(std::string& from) {
    const std::string lowest(1, '\0');   // As the end of a range, it means no end.
    const std::string highest = "\xFF";  // Only a damaged key begins with it.
    Paging paging({std::max(from, lowest), highest});
    for (std::size_t compared = 0; compared < kRowsInPart;) {
      Range page = paging.page();
      if (page.to == highest) page.to = lowest;
      const auto rows =
          MT_TRY(http_.call(one_, etcd::range_request(page, revision_), kRequestTimeout)).entries;
      const std::string first = rows.empty() ? "" : rows.front().key;
      const std::string last = rows.empty() ? "" : rows.back().key;
      // A barrier holds up its member for as long as etcd walks the range, whatever the limit.
      if (rows.size() == page.limit) page.to = last + '\0';
      if (!MT_TRY(stored_alike(page))) return false;
      if (!paging.advance(rows.size(), first, last)) {
        from.clear();
        return true;
      }
      compared += rows.size();
    }
    from = paging.page().from;
    return true;
  }

  [[nodiscard]] Revision revision() const { return revision_; }

 private:
  // A read in a barrier takes every value from the member's file. A plain read can take a recent value from
  // memory, and so hide damage that reads by key would meet.
  Result<bool> stored_alike(const Range& range) {
    const etcd::Request request = etcd::barrier_request(range, revision_);
    const etcd::Reply own = MT_TRY(http_.call(one_, request, kRequestTimeout));
    const etcd::Reply theirs = MT_TRY(http_.call(other_, request, kRequestTimeout));
    const auto fields = [](const Entry& entry) { return std::tie(entry.key, entry.value, entry.modified); };
    return std::ranges::equal(own.entries, theirs.entries, {}, fields, fields) && own.extras == theirs.extras;
  }

  EtcdHttp& http_;
  const std::string one_;
  const std::string other_;
  Revision revision_ = 0;
};

}  // namespace

Result<Revision> pass_barrier(EtcdHttp& http, const std::string& member) {
  return MT_TRY(http.call(member, etcd::barrier_request(), kPeekTimeout)).revision;
}

// Hashes may also differ because a compaction came between them, so only keys can show a disagreement.
Result<bool> members_agree(EtcdHttp& http, const Address& one, const Address& other) {
  Comparison comparison(http, one, other);
  std::string from;
  if (!MT_TRY(comparison.revisions_agree()) || !MT_TRY(comparison.part_agrees(from))) return false;
  if (!from.empty() && hashes_agree(http, one, other, comparison.revision())) return true;
  while (!from.empty()) {
    if (!MT_TRY(comparison.part_agrees(from))) return false;
  }
  return true;
}

Result<bool> members_agree_in_part(EtcdHttp& http, const Address& one, const Address& other,
                                   std::string& from) {
  Comparison comparison(http, one, other);
  return MT_TRY(comparison.revisions_agree()) && MT_TRY(comparison.part_agrees(from));
}

std::unique_ptr<Kv> make_etcd_kv(EtcdHttp& http, std::function<std::vector<std::string>()> endpoints,
                                 MayAnswer may_answer) {
  return std::make_unique<EtcdKv>(http, std::move(endpoints), std::move(may_answer));
}

}  // namespace microtome::catalog
