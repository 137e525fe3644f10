// catalog::Kv against three real etcd members.
#include "catalog/etcd.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <list>
#include <thread>

#include "catalog/etcd_admin.h"
#include "catalog/roll_call.h"
#include "cluster/etcd/local_member.h"
#include "cluster/faulty_link.h"
#include "cluster/joining/enrolment.h"
#include "cluster/local/ports.h"
#include "cluster/process.h"
#include "cluster/scratch.h"

namespace microtome::cluster {
namespace {

using catalog::Range;

bool anyone(const std::string& /*endpoint*/, Duration /*timeout*/) { return true; }

auto descriptors() { return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd")); }

class Etcd : public testing::Test {
 protected:
  virtual Result<Path> program() { return find_etcd(); }
  // Returns the IP address on which the member with this address listens.
  virtual std::string connect(const std::string& /*address*/) { return "127.0.0.1"; }
  void SetUp() override {
    const auto etcd = program();
    ASSERT_TRUE(etcd) << etcd.error().message;
    std::set<std::string> addresses;
    while (addresses.size() < 3) addresses.insert(Address{"127.0.0.1", ports_.hold_free({}).value()}.text());
    for (const std::string& address : addresses) start_member(*etcd, address, addresses);
    kv_ = catalog::make_etcd_kv(http_, [this] { return endpoints_; }, anyone);
    ASSERT_TRUE(wait_until(
        [&] {
          return std::ranges::all_of(endpoints_, [&](const std::string& endpoint) {
            return through(endpoint)->read({"x"}).has_value();
          });
        },
        60s));
  }
  void TearDown() override {
    for (LocalMember& member : members_) member.give_up_seat("the test is over");
  }

  void start_member(const Path& etcd, const std::string& address, const std::set<std::string>& all) {
    const Path dir = scratch_.path / std::to_string(members_.size());
    std::filesystem::create_directory(dir);
    ASSERT_TRUE(write_file_durably(dir / kCaFile, authority_.cert_pem));
    ASSERT_TRUE(write_file_durably(dir / kCertFile, identity_.cert_pem));
    ASSERT_TRUE(write_file_durably(dir / kKeyFile, identity_.key_pem));
    configs_.push_back({.address = address, .listen_ip = connect(address)});
    LocalMember& member = members_.emplace_back(dir, configs_.back(), etcd);
    ASSERT_TRUE(member.take_seat({.address = address, .mark = {1}, .first_peers = all}));
    ASSERT_TRUE(member.start());
    endpoints_.push_back(member.endpoint());
  }

  std::unique_ptr<catalog::Kv> through(const std::string& endpoint) {
    return catalog::make_etcd_kv(http_, [endpoint] { return std::vector{endpoint}; }, anyone);
  }
  [[nodiscard]] Address address(int member) const {
    return Address::parse(std::next(configs_.begin(), member)->address).value();
  }
  void signal(std::size_t member, int number) const {
    if (const auto pid = lock_holder(scratch_.path / std::to_string(member) / kEtcdLock))
      ::kill(*pid, number);
  }
  // A write whose outcome is unknown is simply made again.
  bool put(const std::string& key, const std::string& value) {
    return wait_until([&] { return kv_->commit({.puts = {{key, value}}}).has_value(); }, 30s);
  }

  Scratch scratch_;
  PortHolder ports_;
  access::Identity authority_ = access::make_authority("test").value();
  access::Identity identity_ = access::issue_certificate(authority_, {"127.0.0.1"}).value();
  catalog::EtcdHttp http_{{authority_.cert_pem, identity_.cert_pem, identity_.key_pem}};
  std::list<NodeConfig> configs_;
  std::list<LocalMember> members_;
  std::vector<std::string> endpoints_;
  std::unique_ptr<catalog::Kv> kv_;
};

// The JSON gateway of etcd 3.4.16 would refuse an answer of over 4 MiB.
class OtherEtcd : public Etcd {
  Result<Path> program() override {
    const char* other = std::getenv("MICROTOME_OTHER_ETCD");
    return other != nullptr ? Path(other) : find_etcd();
  }
};

TEST_F(OtherEtcd, LargeEntriesAreReadInEveryWay) {
  const std::string value(900 * kKiB, 'v');
  std::vector<std::string> keys;
  for (int k = 0; k < 8; ++k) ASSERT_TRUE(put(keys.emplace_back(fmt::format("large/{}", k)), value));
  const auto count = [](const auto& read) {
    Result<std::vector<catalog::Entry>> entries;
    wait_until([&] { return (entries = read()) || entries.error().code != Code::unavailable; }, 60s);
    return entries ? entries->size() : 0;
  };
  EXPECT_EQ(count([&] { return kv_->read(Range::under("large/")); }), keys.size());
  EXPECT_EQ(count([&] { return kv_->read_keys(keys); }), keys.size());
  std::list<std::jthread> readers;  // They share barriers.
  for (const std::string& key : keys)
    readers.emplace_back([&] { EXPECT_EQ(count([&] { return kv_->read({key}); }), 1); });
}

TEST_F(OtherEtcd, TheLargestGroupKeepsEachOutcomeAndHeedsAFullCatalog) {
  std::vector<catalog::Transaction> all(64);
  std::vector<const catalog::Transaction*> group;
  std::vector<bool> expected;
  for (catalog::Transaction& one : all) {
    for (int step = 0; step < 64; ++step) one.puts.emplace_back(fmt::format("{}/{}", group.size(), step), "");
    expected.push_back(group.size() % 3 != 0);
    one.guards.push_back({"absent", expected.back() ? 0 : 1});
    group.push_back(&one);
  }
  const auto send = [&] { return http_.call(endpoints_[0], catalog::etcd::commit_request(group), 5s); };
  Result<catalog::etcd::Reply> reply;
  ASSERT_TRUE(wait_until([&] { return (reply = send()).has_value(); }, 30s));
  EXPECT_TRUE(std::ranges::equal(reply->committed, expected));

  const Json alarm{{"action", "ACTIVATE"}, {"memberID", "1"}, {"alarm", "NOSPACE"}};
  ASSERT_TRUE(wait_until(
      [&] { return http_.post(endpoints_[0], {"/v3/maintenance/alarm", alarm}, 5s).has_value(); }, 30s));
  EXPECT_FALSE(send());
}

TEST_F(Etcd, KeepsAnyBytesAndHonoursGuardsAndRanges) {
  std::string bytes;
  for (int value = 0; value < 256; ++value) bytes += static_cast<char>(value);
  const auto first =
      kv_->commit({.guards = {{"k/" + bytes, 0}}, .puts = {{"k/" + bytes, bytes}, {"k/a", ""}}});
  ASSERT_TRUE(first);
  EXPECT_EQ(kv_->commit({.guards = {{"k/a", 0}}, .deletes = {"k/a"}}).error().code, Code::conflict);
  EXPECT_EQ(kv_->commit({.guards = {{"k/a", *first + 1}}, .deletes = {"k/a"}}).error().code, Code::conflict);
  ASSERT_TRUE(kv_->commit({.guards = {{"k/a", *first}}, .puts = {{"k/b", "xy"}, {"l", "z"}}}));
  EXPECT_EQ(kv_->commit({.guards = {{"k/" + bytes, *first, "other"}}}).error().code, Code::conflict);
  EXPECT_TRUE(kv_->commit({.guards = {{"k/" + bytes, *first, bytes}}}));

  Range range = Range::under("k/");
  const auto all = kv_->read(range).value();
  ASSERT_EQ(all.size(), 3U);
  EXPECT_EQ(std::tie(all[0].key, all[0].value, all[0].modified), std::tuple("k/" + bytes, bytes, *first));
  EXPECT_EQ(all[1].value, "");
  range.limit = 1;
  range.modified_after = *first;
  EXPECT_EQ(kv_->read(range).value().at(0).value, "xy");
  ASSERT_TRUE(kv_->commit({.deletes = {"k/b"}}));
  EXPECT_TRUE(kv_->read({"k/b"}).value().empty());
  EXPECT_EQ(kv_->commit({.puts = {{"big", std::string(1600 * kKiB, 'x')}}}).error().code, Code::invalid);
}

// Each rival writes only its own key, and requires that the other's is absent.
TEST_F(Etcd, OfTwoRivalsInACrowdOfCommitsOnlyOneWins) {
  constexpr int kWriters = 96;
  const auto key = [](int writer) { return fmt::format("rival/{}", writer); };
  std::vector<Result<catalog::Revision>> outcomes(kWriters);
  std::list<std::jthread> writers;
  for (int writer = 0; writer < kWriters; ++writer) {
    writers.emplace_back([&, writer] {
      auto& outcome = outcomes[writer];
      const catalog::Transaction own{.guards = {{key(writer ^ 1), 0}}, .puts = {{key(writer), "won"}}};
      wait_until([&] { return (outcome = kv_->commit(own)) || outcome.error().code != Code::unavailable; },
                 30s);
    });
  }
  writers.clear();
  Result<std::vector<catalog::Entry>> stored;
  ASSERT_TRUE(wait_until([&] { return (stored = kv_->read(Range::under("rival/"))).has_value(); }, 30s));
  for (int writer = 0; writer < kWriters; ++writer) {
    EXPECT_NE(outcomes[writer].has_value(), outcomes[writer ^ 1].has_value()) << writer;
    EXPECT_EQ(std::ranges::count(*stored, key(writer), &catalog::Entry::key), outcomes[writer] ? 1 : 0);
  }
}

TEST_F(Etcd, ACommitWhoseReplyIsLostIsNotCalledAConflict) {
  const FaultyLink link(endpoints_[0]);
  const auto kv = through(link.address());
  const catalog::Transaction first{.guards = {{"k", 0}},
                                   .puts = {{"k", std::string(FaultyLink::kLargeRequest, 'x')}}};
  Result<catalog::Revision> outcome;
  ASSERT_TRUE(wait_until(
      [&] {
        outcome = kv->commit(first);
        return link.broke();
      },
      30s));
  ASSERT_FALSE(outcome);
  EXPECT_EQ(outcome.error().code, Code::unavailable) << outcome.error().message;
}

TEST_F(Etcd, AMemberWhoseHandshakeOutlastsEachRequestIsHeardInTheEnd) {
  const FaultyLink watched(endpoints_[0], 1200ms);
  catalog::EtcdAdmin admin(http_, watched.address());
  EXPECT_TRUE(wait_until([&] { return admin.status().has_value(); }, 20s));
  const FaultyLink compared(endpoints_[1], 1200ms);
  EXPECT_TRUE(wait_until([&] { return catalog::pass_barrier(http_, compared.address()).has_value(); }, 20s));
}

TEST_F(Etcd, MembersAgreeWhileTheyChangeAndOneThatMayNotAnswerIsNotBelieved) {
  const std::jthread writer([&](const std::stop_token& stop) {
    for (int count = 0; !stop.stop_requested(); ++count)
      put(std::to_string(count % 7), std::to_string(count));
  });
  int compared = 0;
  for (int round = 0; round < 30; ++round) {
    const auto same = catalog::members_agree(http_, address(round % 3), address((round + 1) % 3));
    EXPECT_TRUE(same.value_or(true));
    compared += same ? 1 : 0;
  }
  EXPECT_GT(compared, 0);
  std::string trusted;
  const auto kv = catalog::make_etcd_kv(
      http_, [this] { return endpoints_; },
      [&](const std::string& endpoint, Duration) { return endpoint == trusted; });
  EXPECT_FALSE(kv->read({"x"}));
  EXPECT_FALSE(kv->peek({"x"}));
  EXPECT_FALSE(kv->commit({.puts = {{"x", "1"}}}));
  trusted = endpoints_[2];
  EXPECT_TRUE(wait_until([&] { return kv->commit({.guards = {{"x", 0}}}).has_value(); }, 30s));
}

TEST_F(Etcd, OneChangedByteInALargeCatalogIsFoundAtOnceAndByPartsInTurn) {
  for (int batch = 0; batch < 40; ++batch) {
    catalog::Transaction fill;
    for (int k = 0; k < 120; ++k) fill.puts.emplace_back(fmt::format("scan/{:02}-{}", batch, k), "value");
    ASSERT_TRUE(wait_until([&] { return kv_->commit(fill).has_value(); }, 30s));
  }
  // Makes the last value the first of one of etcd's batches, whose plain reads come from memory.
  std::this_thread::sleep_for(300ms);
  const std::string text = "the last value";
  ASSERT_TRUE(put("scan/last", text));
  const auto verdict = [](const auto& compare) {
    Result<bool> same;
    EXPECT_TRUE(wait_until([&] { return (same = compare()).has_value(); }, 60s));
    return same.value_or(false);
  };
  const auto whole = [&] { return catalog::members_agree(http_, address(0), address(1)); };
  std::string from;
  const auto agreeing_parts = [&] {
    int parts = 0;
    while ((parts == 0 || !from.empty()) &&
           verdict([&] { return catalog::members_agree_in_part(http_, address(0), address(1), from); }))
      ++parts;
    return parts;
  };
  EXPECT_TRUE(verdict(whole));
  const int parts = agreeing_parts();
  EXPECT_GT(parts, 1);
  EXPECT_EQ(from, "");

  // etcd maps its file, and so sees a change at once. It writes a new value there a little after the commit.
  const Path file = scratch_.path / "0/catalog/member/snap/db";
  ASSERT_TRUE(wait_until(
      [&] {
        const std::string bytes = read_file(file).value();
        std::fstream stream(file, std::ios::in | std::ios::out | std::ios::binary);
        for (auto at = bytes.find(text); at != std::string::npos; at = bytes.find(text, at + 1))
          stream.seekp(static_cast<std::streamoff>(at)).put('T').flush();
        return !verdict(whole);
      },
      30s));
  EXPECT_LT(agreeing_parts(), parts);
  EXPECT_NE(from, "");
}

TEST_F(Etcd, MembersThatAreAllInDoubtAreAskedLessAndLessOften) {
  int asked = 0;
  const auto kv = catalog::make_etcd_kv(
      http_, [this] { return endpoints_; }, [&](const std::string&, Duration) { return ++asked < 0; });
  EXPECT_FALSE(kv->read({"x"}));
  EXPECT_LE(asked, 16);
}

TEST_F(Etcd, AMemberThatWakesNeverServesAStaleRead) {
  for (std::size_t member = 0; member < 3; ++member) {  // One of them leads.
    const auto sleeper = through(endpoints_[member]);
    signal(member, SIGSTOP);
    const std::string value = std::to_string(member);
    EXPECT_TRUE(put("key", value));
    std::list<std::jthread> readers;
    for (int count = 0; count < 8; ++count) {
      readers.emplace_back([&] {
        Result<std::vector<catalog::Entry>> seen;
        ASSERT_TRUE(wait_until([&] { return (seen = sleeper->read({"key"})).has_value(); }, 30s));
        ASSERT_EQ(seen->size(), 1U);
        EXPECT_EQ(seen->front().value, value);
      });
    }
    std::this_thread::sleep_for(50ms);  // So that reads are waiting when it wakes.
    signal(member, SIGCONT);
  }
}

TEST_F(Etcd, ReadsStoreNothingAndARestartChangesTheEpoch) {
  const auto first = kv_->commit({.puts = {{"key", "1"}}}).value();
  ASSERT_TRUE(kv_->read({"key"}));
  ASSERT_TRUE(kv_->read(Range::under("k")));
  EXPECT_EQ(kv_->commit({.puts = {{"key", "2"}}}).value(), first + 1);
  const std::uint64_t epoch = kv_->epoch();
  for (LocalMember& member : members_) member.stop();
  for (LocalMember& member : members_) ASSERT_TRUE(member.start());
  ASSERT_TRUE(wait_until([&] { return kv_->read({"key"}).has_value(); }, 60s));
  EXPECT_GT(kv_->epoch(), epoch);
}

TEST(RollCall, OnlyAMajorityShowsAQuorum) {
  std::atomic<int> calls = 0;
  std::atomic<char> last_running = 'b';
  catalog::RollCall roll([&](const std::string& voter) {
    const std::uint64_t applied = ++calls;
    return voter[0] <= last_running ? std::optional(catalog::RollCall::Answer{applied}) : std::nullopt;
  });
  const auto seen = [&] {
    roll.call({"a", "b", "c", "d"});
    return roll.quorum_seen_at() != Time();
  };
  while (calls < 40) ASSERT_FALSE(seen());
  last_running = 'c';
  EXPECT_TRUE(wait_until(seen, 30s));
}

// Members whose disks hang, or that have just been cut off, answer at once that they have a leader.
TEST(RollCall, ALogThatStandsStillIsAwaitedOnlyWhileMembersAreSlowToAnswer) {
  // Each pause is known, so a busy machine cannot make a prompt answer slow.
  std::atomic<Time> now = Time(1h);
  std::atomic<Duration> pause{};
  std::atomic<std::uint64_t> applied = 7;
  std::atomic<int> calls = 0;
  catalog::RollCall roll(
      [&](const std::string&) {
        now = now.load() + 1ms + pause.load();
        const catalog::RollCall::Answer answer{applied.load()};
        ++calls;
        return answer;
      },
      [&] { return now.load(); });
  const auto sees_a_quorum = [&] {
    const auto call_thrice = [&] {
      for (const int before = calls; calls < before + 3; std::this_thread::yield()) roll.call({"a"});
    };
    const Time before = roll.quorum_seen_at();
    call_thrice();
    return roll.quorum_seen_at() > before;
  };
  EXPECT_FALSE(sees_a_quorum());
  ++applied;
  EXPECT_TRUE(sees_a_quorum());
  EXPECT_FALSE(sees_a_quorum());
  pause = catalog::RollCall::kSlowAnswer;
  EXPECT_TRUE(sees_a_quorum());
}

// One member alone enters a new term if its disk then hangs.
TEST(RollCall, AVoteShowsAQuorumOnceAMajorityHasTakenPart) {
  std::atomic<Time> now = Time(1h);
  std::array<std::atomic<std::uint64_t>, 2> terms{4, 4};
  std::array<std::atomic<int>, 2> calls{};
  catalog::RollCall roll(
      [&](const std::string& voter) -> std::optional<catalog::RollCall::Answer> {
        if (voter == "dead") return std::nullopt;
        ++calls.at(std::stoul(voter));
        return catalog::RollCall::Answer{std::nullopt, terms.at(std::stoul(voter))};
      },
      [&] { return now.load(); });
  const auto sees_a_quorum = [&] {
    now = now.load() + 200ms;
    for (auto& count : calls) count = 0;
    while (std::min(calls[0].load(), calls[1].load()) < 3) roll.call({"0", "1", "dead"});
    return roll.quorum_seen_at() == now.load();
  };
  EXPECT_FALSE(sees_a_quorum());
  EXPECT_FALSE(sees_a_quorum());
  ++terms[0];
  EXPECT_FALSE(sees_a_quorum());
  for (auto& term : terms) term = 6;
  EXPECT_TRUE(sees_a_quorum());
  EXPECT_FALSE(sees_a_quorum());
}

// Its members are reached through links, and those between them can be held up.
class LinkedEtcd : public Etcd {
 protected:
  std::string connect(const std::string& address) override {
    const Address own = Address::parse(address).value();
    const Address hidden{"127.0.0.2", own.port};
    client_links_.emplace_back(hidden.text(Service::catalog), 0s, own.text(Service::catalog));
    peer_links_.emplace_back(hidden.text(Service::catalog_peer), 0s, own.text(Service::catalog_peer));
    return hidden.host;
  }
  void hold(bool held) {
    for (FaultyLink& link : peer_links_) link.hold(held);
  }
  Json raft_of(std::size_t member) {
    const auto vars = http_.post(endpoints_[member % 3], {.path = "/debug/vars", .method = "GET"}, 5s);
    return vars ? vars->at("raft.status") : Json::object();
  }

  // Both followers ask for pre-votes before either hears the other, so each grants them and then votes for
  // itself. Returns when that began, or nothing if a busy machine has let the moment pass.
  std::optional<Time> tie_a_vote(std::size_t leader) {
    const auto both = [&](const auto& test) {
      return test(raft_of(leader + 1)) && test(raft_of(leader + 2));
    };
    const int term = raft_of(leader).value("term", 0);
    signal(leader, SIGSTOP);
    hold(true);
    const auto asks = [](const Json& raft) { return raft.value("raftState", "") == "StatePreCandidate"; };
    if (!wait_until([&] { return both(asks); }, 5s)) return std::nullopt;
    EXPECT_FALSE(kv_->read({"x"}));
    const Time began = Clock::now();
    EXPECT_LT(kv_->quorum_seen_at() + 1s, began) << "voters that cannot reach one another are no quorum";
    hold(false);
    wait_until([&] { return both([&](const Json& raft) { return raft.value("term", 0) > term; }); }, 5s);
    hold(true);
    const auto tied = [&](const Json& raft) {
      return raft.value("term", 0) == term + 1 && raft.value("vote", "") == raft.value("id", "?");
    };
    return both(tied) ? std::optional(began) : std::nullopt;
  }

  std::list<FaultyLink> client_links_;
  std::list<FaultyLink> peer_links_;
};

TEST_F(LinkedEtcd, ATiedVoteShowsAQuorum) {
  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      if (kv_->read({"x"})) std::this_thread::sleep_for(20ms);
    }
  });
  const auto sees_a_tie = [&] {
    std::size_t leader = 0;
    while (leader < 3 && raft_of(leader).value("raftState", "") != "StateLeader") ++leader;
    if (leader == 3) return false;
    const auto began = tie_a_vote(leader);
    const bool seen = began && wait_until([&] { return kv_->quorum_seen_at() > *began; }, 2s);
    hold(false);
    signal(leader, SIGCONT);
    return put("x", "1") && seen;
  };
  EXPECT_TRUE(wait_until(sees_a_tie, 90s));
}

// The roll call depends on it, and it is no part of etcd's API.
TEST_F(OtherEtcd, AMemberTellsTheTermThatItIsIn) {
  const auto vars = http_.post(endpoints_[0], {.path = "/debug/vars", .method = "GET"}, 30s);
  ASSERT_TRUE(vars) << vars.error().message;
  EXPECT_GE(vars->at("raft.status").at("term").get<int>(), 2);
}

// etcd stores that an entry is committed only with the next. This member is killed before that.
TEST_F(Etcd, TheLastVoterOutlastsAKillJustAfterTheLastRemoval) {
  catalog::EtcdAdmin admin(http_, endpoints_[0]);
  const std::uint64_t self = admin.status().value().self;
  // The members agree on their release in an entry, which must not come in between.
  const auto agreed = [&] {
    const auto version = http_.post(endpoints_[0], {.path = "/version", .method = "GET"}, 5s);
    return version && version->at("etcdcluster") != "not_decided" && version->at("etcdcluster") != "3.0.0";
  };
  ASSERT_TRUE(wait_until(agreed, 60s));
  const auto shrink = [&] {
    const auto status = admin.status();
    const auto members = admin.members();
    if (!status || !members) return false;
    for (const std::string& endpoint : endpoints_) {
      if (status->leader != self) std::ignore = admin.at(endpoint).hand_over(self);
    }
    const auto other = std::ranges::find_if(*members, [&](const auto& member) { return member.id != self; });
    if (other != members->end() && status->leader == self) std::ignore = admin.remove(other->id);
    return other == members->end();
  };
  ASSERT_TRUE(wait_until(shrink, 60s));
  signal(0, SIGKILL);
  members_.front().stop();
  ASSERT_TRUE(members_.front().start());
  const auto kv = through(endpoints_[0]);
  const bool opens = wait_until([&] { return kv->read({"x"}).has_value(); }, 3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(opens), "opens");
}

TEST_F(Etcd, OnlyPeekWorksWithoutAQuorum) {
  signal(0, SIGKILL);
  ASSERT_TRUE(put("key", "value"));
  ASSERT_TRUE(wait_until([&] { return through(endpoints_[2])->read({"key"}).has_value(); }, 30s));
  signal(1, SIGKILL);
  EXPECT_EQ(kv_->read({"key"}).error().code, Code::unavailable);
  EXPECT_EQ(kv_->commit({.deletes = {"key"}}).error().code, Code::unavailable);
  EXPECT_EQ(kv_->peek({"key"}).value().at(0).value, "value");
}

TEST_F(Etcd, ACrowdSharesAFewConnectionsAndOutlastsAFrozenMember) {
  const auto crowd_reads = [&] {
    std::list<std::jthread> readers;
    for (int reader = 0; reader < 64; ++reader) {
      readers.emplace_back(
          [&] { EXPECT_TRUE(wait_until([&] { return kv_->read({"key"}).has_value(); }, 30s)); });
    }
  };
  const auto before = descriptors();
  for (int round = 0; round < 5; ++round) crowd_reads();
  EXPECT_LT(descriptors() - before, 128) << "a lane has two descriptors, and one for each connection";
  for (std::size_t member = 0; member < 3; ++member) {
    signal(member, SIGSTOP);
    crowd_reads();
    signal(member, SIGCONT);
  }
}

TEST_F(Etcd, ACrowdOfReadersSharesOneConnectionAndEachGetsItsOwnKey) {
  constexpr int kKeys = 100;  // More than one request holds. One more is absent.
  catalog::Transaction fill;
  for (int key = 0; key < kKeys; ++key) fill.puts.emplace_back(fmt::format("k{}", key), std::to_string(key));
  ASSERT_TRUE(kv_->commit(fill));
  catalog::EtcdHttp cold({authority_.cert_pem, identity_.cert_pem, identity_.key_pem});
  const auto kv = catalog::make_etcd_kv(cold, [this] { return std::vector{endpoints_[0]}; }, anyone);
  const auto before = descriptors();
  {
    std::list<std::jthread> readers;
    for (int reader = 0; reader < 3 * kKeys; ++reader) {
      readers.emplace_back([&, key = reader % (kKeys + 1)] {
        Result<std::vector<catalog::Entry>> seen;
        ASSERT_TRUE(
            wait_until([&] { return (seen = kv->read({fmt::format("k{}", key)})).has_value(); }, 30s));
        ASSERT_EQ(seen->size(), key < kKeys ? 1U : 0U);
        if (key < kKeys) EXPECT_EQ(seen->front().value, std::to_string(key));
      });
    }
  }
  EXPECT_LE(descriptors() - before, 2 + 4) << "one lane, which keeps at most four connections";
}

TEST_F(Etcd, AdmitsOnlyNodesOfItsCluster) {
  const access::Identity foreign =
      access::issue_certificate(access::make_authority("other").value(), {"127.0.0.1"}).value();
  const access::Identity gateway = access::issue_gateway_certificate(authority_, {{"127.0.0.1"}}).value();
  for (const access::Identity& identity : {foreign, gateway}) {
    catalog::EtcdHttp http({authority_.cert_pem, identity.cert_pem, identity.key_pem});
    EXPECT_FALSE(http.post(endpoints_[0], {"/v3/maintenance/status"}, 5s));
  }
  EXPECT_TRUE(http_.post(endpoints_[0], {"/v3/maintenance/status"}, 5s));
}

TEST_F(Etcd, AGatewaysCertificateDoesNotPassForAMember) {
  const auto answers = [&] {
    catalog::EtcdHttp caller({authority_.cert_pem, identity_.cert_pem, identity_.key_pem});
    return caller.post(endpoints_[0], {"/v3/maintenance/status"}, 10s).has_value();
  };
  EXPECT_TRUE(answers());
  // etcd reads these at each handshake.
  const access::Identity gateway = access::issue_gateway_certificate(authority_, {{"127.0.0.1"}}).value();
  ASSERT_TRUE(write_file_durably(scratch_.path / "0" / kCertFile, gateway.cert_pem));
  ASSERT_TRUE(write_file_durably(scratch_.path / "0" / kKeyFile, gateway.key_pem));
  EXPECT_FALSE(answers());
}

// Each side of a split has reset its catalog beside two silent nodes.
TEST(Enrolment, TwoNewCatalogsBeginWithDifferentIds) {
  std::set<NodeId> firsts;
  for (NodeId lowest = 0; lowest < 16; ++lowest) firsts.insert(first_id(16, 2, lowest));
  EXPECT_EQ(firsts.size(), 16);
  EXPECT_LE(*firsts.rbegin(), 16 + 64);
  for (NodeId lowest = 1; lowest < 8; ++lowest) EXPECT_GE(first_id(8, 2, lowest), first_id(8, 2, 0) + 4);
}

// Each side counts on from its first id.
TEST(KnownIssues, TwoNewCatalogsNeverGiveOneId) {
  constexpr NodeId kJoiners = 32;
  const bool apart = first_id(4, 2, 0) + kJoiners <= first_id(4, 2, 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(apart), "apart");
}

TEST_F(Etcd, RivalSeedsGiveEachJoinerItsOwnId) {
  constexpr NodeId kJoiners = 60;
  const Enrolment::Cluster cluster{[] { return std::vector<control::Member>{{0, "127.0.0.1:1"}}; },
                                   [] { return std::set<std::string>(); }, [] { return true; }};
  const auto rpc = wire::Rpc::start({}).value();
  std::list<Enrolment> seeds;
  const std::array kvs{through(endpoints_[0]), through(endpoints_[1])};
  for (const auto& kv : kvs) seeds.emplace_back(scratch_.path, *kv, *rpc, cluster);
  const auto join = [](Enrolment& seed, NodeId joiner) {
    Result<Admission> id;
    wait_until([&] { return (id = seed.enrol({std::to_string(joiner)})).has_value(); }, 60s);
    return id.value_or(Admission()).id;
  };
  std::vector<NodeId> ids(kJoiners);
  {
    std::list<std::jthread> joiners;
    for (NodeId joiner = 0; joiner < kJoiners; ++joiner) {
      joiners.emplace_back(
          [&, joiner] { ids[joiner] = join(joiner % 2 == 0 ? seeds.front() : seeds.back(), joiner); });
    }
  }
  EXPECT_EQ(join(seeds.back(), 4), ids[4]);
  std::ranges::sort(ids);
  for (NodeId rank = 0; rank < kJoiners; ++rank) EXPECT_EQ(ids[rank], rank + 1);
}

}  // namespace
}  // namespace microtome::cluster
