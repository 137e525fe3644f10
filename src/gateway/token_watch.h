// The WebSockets of one token check it once a second between them, and all hear when it is denied.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <mutex>

#include "base/result.h"
#include "base/types.h"

namespace microtome::gateway {

// Thread-safe. It knows no sockets or clocks, and must outlive its members.
class TokenWatch {
 public:
  static constexpr Duration kInterval = 1s;
  using Denied = std::function<void(const Error&)>;  // Runs on any thread, and must not call the watch.

 private:
  struct Group {
    Time due;  // Of the next check that no member has claimed.
    std::list<Denied> members{};
  };
  using Groups = std::map<std::string, Group>;

 public:
  class Member {
   public:
    // The token was accepted at `now`.
    Member(TokenWatch& watch, const std::string& token, Time now, Denied denied);
    Member(const Member&) = delete;
    Member& operator=(const Member&) = delete;
    ~Member();

    // All of a token's members wake at this time, so no check is late because one of them has left.
    [[nodiscard]] Time due() const;
    // Whether this member is to make a check now.
    bool claim(Time now);
    // Tells all of the token's members, this one too.
    void deny(const Error& error) const;

   private:
    TokenWatch& watch_;
    Groups::iterator group_;
    std::list<Denied>::iterator own_;
  };

 private:
  std::mutex mutex_;
  Groups groups_;  // By token.
};

}  // namespace microtome::gateway
