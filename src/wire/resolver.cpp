#include "wire/resolver.h"

#include <pthread.h>

#include <deque>
#include <map>

#include "base/threads.h"

namespace microtome::wire {
namespace {

constexpr Duration kFreshFor = 5s;
constexpr int kMaxThreads = 32;

// Never destroyed, since a client may still be dialling while the program ends.
constinit Resolver* shared_resolver = nullptr;

// A forked child needs its own, since it lacks the threads that its parent's waits for.
[[gnu::constructor]] void make_shared_resolver() {
  constexpr auto kMake = [] { shared_resolver = new Resolver(look_up, kFreshFor); };
  kMake();
  ::pthread_atfork(nullptr, nullptr, kMake);
}

}  // namespace

struct Resolver::State : std::enable_shared_from_this<State> {
  struct Entry {
    Endpoints endpoints;
    Time stale_at;
    bool sought = false;
    std::map<const Request*, Done> waiters;
  };

  State(LookUp function, Duration fresh) : look_up(std::move(function)), fresh_for(fresh) {}

  // A name that somebody waits for goes before those that only need refreshing.
  void seek(const std::string& address, Entry& entry) {
    if ((!entry.endpoints.empty() && Clock::now() < entry.stale_at) || std::exchange(entry.sought, true))
      return;
    entry.endpoints.empty() ? queue.push_front(address) : queue.push_back(address);
    if (threads == kMaxThreads) return;
    // A look-up cannot be interrupted, and a program that is ending must not wait for one.
    if (auto thread = try_start_thread([self = shared_from_this()] { self->work(); })) {
      thread->detach();
      ++threads;
    } else if (threads == 0) {
      queue.clear();
      entry.sought = false;
    }
  }

  void work() {
    std::unique_lock lock(mutex);
    while (!queue.empty()) {
      const std::string address = std::move(queue.front());
      queue.pop_front();
      lock.unlock();
      const Result<Endpoints> found = look_up(address);
      lock.lock();
      Entry& entry = entries[address];
      if (found) entry.endpoints = *found;
      entry.sought = false;
      entry.stale_at = Clock::now() + fresh_for;
      for (const auto& [request, done] : std::exchange(entry.waiters, {})) done(found);
    }
    --threads;
  }

  const LookUp look_up;
  const Duration fresh_for;
  std::mutex mutex;  // Guards the rest, and is held while a waiter is told.
  std::map<std::string, Entry> entries;
  std::deque<std::string> queue;
  int threads = 0;
};

class Resolver::Request {
 public:
  Request(std::shared_ptr<State> state, std::string address)
      : state_(std::move(state)), address_(std::move(address)) {}
  Request(const Request&) = delete;
  Request& operator=(const Request&) = delete;
  ~Request() {
    const std::scoped_lock lock(state_->mutex);
    state_->entries[address_].waiters.erase(this);
  }

 private:
  const std::shared_ptr<State> state_;
  const std::string address_;
};

Resolver::Resolver(LookUp look_up, Duration fresh_for)
    : state_(std::make_shared<State>(std::move(look_up), fresh_for)) {}

Resolver& Resolver::shared() { return *shared_resolver; }

Resolver::Ticket Resolver::resolve(const std::string& address, Done done) {
  if (auto literal = parse_endpoint(address)) {
    done(Endpoints{*literal});
    return nullptr;
  }
  std::unique_lock lock(state_->mutex);
  State::Entry& entry = state_->entries[address];
  state_->seek(address, entry);
  if (entry.endpoints.empty() && entry.sought) {
    auto ticket = std::make_shared<Request>(state_, address);
    entry.waiters[ticket.get()] = std::move(done);
    return ticket;
  }
  Endpoints endpoints = entry.endpoints;
  lock.unlock();
  done(endpoints.empty() ? no_thread() : Result<Endpoints>(std::move(endpoints)));
  return nullptr;
}

Endpoints Resolver::remembered(const std::string& address) {
  if (parse_endpoint(address)) return {};
  const std::scoped_lock lock(state_->mutex);
  State::Entry& entry = state_->entries[address];
  state_->seek(address, entry);
  return entry.endpoints;
}

}  // namespace microtome::wire
