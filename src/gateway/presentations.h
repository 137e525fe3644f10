// The presentations that a gateway's WebSockets take part in. A presenter's socket leaves each view on two
// nodes, and each gateway watches those once for all of its followers.
#pragma once

#include "gateway/cluster.h"

namespace microtome::gateway {

// Thread-safe. It must outlive its members.
class Presentations {
  class Room;
  class Speaker;

 public:
  // Both run on any thread, and must only post their work.
  struct Events {
    std::function<void()> news;  // `take_news` may have some.
    std::function<void(const Error&)> denied;
  };

  // One socket, whose token is a presentation's link. Use and destroy it on the thread of `executor`.
  class Member {
   public:
    Member(Presentations& all, std::shared_ptr<User> user, Executor executor, Events events);
    Member(const Member&) = delete;
    Member& operator=(const Member&) = delete;
    ~Member();

    // Takes a message of the type `follow` or `present`.
    Result<> obey(const Json& message);
    // The message that brings the reader up to date, unless it is. So a slow reader skips views.
    std::optional<std::string> take_news();

   private:
    friend class Room;

    const std::shared_ptr<User> user_;
    const Executor executor_;
    const Events events_;
    const std::shared_ptr<Room> room_;
    std::shared_ptr<Speaker> speaker_;  // Null for a follower.
    std::shared_ptr<const std::string> told_;
  };

  // Counts a slice that is cut for a guest. Returns about how many are cut for each view, in all gateways.
  std::uint32_t note_cut(const std::string& account);

 private:
  std::shared_ptr<Room> room_for(const std::shared_ptr<User>& user, const Executor& executor);

  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<Room>> rooms_;  // By account.
};

}  // namespace microtome::gateway
