#include "gateway/polls.h"

#include <gtest/gtest.h>

#include <future>

namespace microtome::gateway {
namespace {

// One thread, whose first call waits to be let through. A name's version is its length.
class Backlog : public testing::Test {
 protected:
  void add(const std::string& token, const Polls::Names& names,
           const std::optional<std::string>& prefix = {}) {
    const auto call = [this, token](const Polls::Names& all) {
      calls.push_back(token);
      if (calls.size() == 1) {
        begun.set_value();
        may_answer.get_future().wait();
      }
      Polls::Hints hints;
      for (const std::string& name : all) hints.push_back({.version = name.size()});
      return token == "revoked" ? Polls::Hints() : hints;
    };
    const auto done = [&answer = answered.emplace_back(), token, names](const Polls::Hints& hints) {
      EXPECT_EQ(hints.size(), token == "revoked" ? 0 : names.size());
      for (std::size_t k = 0; k < hints.size(); ++k) EXPECT_EQ(hints[k].version, names[k].size());
      answer.set_value();
    };
    polls.add({token, names, call, done, prefix});
    if (answered.size() == 1) begun.get_future().wait();
  }

  std::vector<std::string> finish() {
    may_answer.set_value();
    for (auto& answer : answered) answer.get_future().wait();
    return calls;
  }

  std::promise<void> begun;
  std::promise<void> may_answer;
  std::list<std::promise<void>> answered;
  std::vector<std::string> calls;
  Polls polls{1};
};

TEST_F(Backlog, PollsShareACallButNeverOneThatBeganBeforeThem) {
  add("first", {"a"});
  for (int k = 0; k < 1000; ++k) add(std::to_string(k), {"a"});
  add("0", {"ccc", "bb"});
  add("1", {"bb", "a"});
  add("2", {"dddd"});
  EXPECT_EQ(finish(), (std::vector<std::string>{"first", "0", "2"}));
}

TEST_F(Backlog, TokensOfOnePrefixAskForOneAnotherUnlessRefused) {
  add("first", {"a"});
  add("revoked", {"a"}, "");
  for (int k = 0; k < 100; ++k) add(std::to_string(k), {std::to_string(k)}, "");
  add("narrow", {"lab-a"}, "lab-");
  EXPECT_EQ(finish(), (std::vector<std::string>{"first", "revoked", "0", "narrow"}));
}

TEST_F(Backlog, OneTokensFailureIsNoOthers) {
  add("first", {"a"});
  add("revoked", {"a"});
  add("good", {"a"});
  EXPECT_EQ(finish(), (std::vector<std::string>{"first", "revoked", "good"}));
}

}  // namespace
}  // namespace microtome::gateway
