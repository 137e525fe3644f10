// Lets a coroutine on a network thread wait for work on another thread.
#pragma once

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/awaitable.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <memory>
#include <optional>

#include "base/pool.h"
#include "base/result.h"
#include "catalog/directory.h"

// MT_TRY for a coroutine.
#define MT_CO_TRY(...)                                                       \
  __extension__({                                                            \
    auto mt_result = (__VA_ARGS__);                                          \
    if (!mt_result) co_return std::unexpected(std::move(mt_result).error()); \
    *std::move(mt_result);                                                   \
  })

namespace microtome::gateway {

template <class T = void>
using Async = boost::asio::awaitable<T>;
using Executor = boost::asio::any_io_executor;

// Clang's analyser does not model a coroutine's promise, and takes Asio's pointer to it for uninitialised.
#ifdef __clang_analyzer__
Async<Executor> own_executor();
#else
inline Async<Executor> own_executor() { co_return co_await boost::asio::this_coro::executor; }
#endif

// Use and destroy it on its executor's thread.
template <class T>
class Future {
 public:
  explicit Future(const Executor& executor)
      : state_(std::make_shared<State>(boost::asio::steady_timer(executor))) {}

  // For any thread. The first value counts, and it is dropped if the future has gone.
  [[nodiscard]] std::function<void(T)> setter() const {
    return [weak = std::weak_ptr(state_), executor = state_->wake.get_executor()](T value) {
      boost::asio::post(executor, [weak, value = std::move(value)]() mutable {
        const auto state = weak.lock();
        if (!state || state->value) return;
        state->value = std::move(value);
        state->wake.cancel();
      });
    };
  }

  // Nothing, if the time comes first.
  Async<std::optional<T>> until(Time time) {
    if (!state_->value) {
      state_->wake.expires_at(time);
      co_await state_->wake.async_wait(boost::asio::as_tuple(boost::asio::use_awaitable));
    }
    co_return std::exchange(state_->value, std::nullopt);
  }

  Async<T> get() {
    for (;;) {
      if (auto value = co_await until(Time::max())) co_return *std::move(value);
    }
  }

 private:
  struct State {
    boost::asio::steady_timer wake;
    std::optional<T> value{};
  };

  std::shared_ptr<State> state_;
};

// Gives the error of a request that has waited long enough, or else when to ask again. See catalog::Wait.
using Patience = std::function<Result<Time>()>;

// Runs `work`, which returns a Result, on the pool. It fails when `patience` does, whether or not
// a thread has been free, so `work` must own all that it uses.
template <class Work, class R = std::invoke_result_t<Work>>
Async<R> on_pool(Pool& pool, Patience patience, Work work) {
  Future<R> result(co_await own_executor());
  const bool taken = pool.try_submit([patience, work = std::move(work), done = result.setter()]() mutable {
    if (const Result<Time> in_time = patience(); !in_time) return done(std::unexpected(in_time.error()));
    try {
      done(work());
    } catch (const std::bad_alloc&) {
      done(fail(Code::overloaded, "the gateway is out of memory"));
    } catch (const std::exception& error) {
      done(fail(Code::internal, "{}", error.what()));
    }
  });
  if (!taken) co_return no_thread();
  for (;;) {
    const Result<Time> until = patience();
    if (auto outcome = co_await result.until(until.value_or(Time()))) co_return *std::move(outcome);
    if (!until) co_return std::unexpected(until.error());
  }
}

template <class Work>
auto on_pool(Pool& pool, Time deadline, Work work) {
  const Patience patience = [deadline] {
    return Clock::now() < deadline ? Result<Time>(deadline) : std::unexpected(catalog::cluster_is_silent());
  };
  return on_pool(pool, patience, std::move(work));
}

}  // namespace microtome::gateway
