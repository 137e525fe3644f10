// Blocking in C++ on behalf of Python: without the GIL, awake to Ctrl-C, and with errors as exceptions.
#pragma once

#include <pybind11/pybind11.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <optional>
#include <stop_token>
#include <thread>

#include "base/floating_point.h"
#include "base/threads.h"
#include "base/types.h"
#include "microtome/error.h"

namespace microtome::python {

namespace py = pybind11;

// From the clock of `time.monotonic`.
inline Time time_of(double seconds) {
  return Time(std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds)));
}

[[noreturn]] inline void sleep_until_exit() {
  for (;;) ::pause();
}

// Runs a function of Python's C interface that may take the GIL. While the interpreter exits, that ends any
// other thread with pthread_exit, whose unwinding would abort the process or free objects without the GIL.
// Such a thread sleeps here instead.
template <class Function>
void surviving_exit(const Function& function) {
  struct Guard {
    bool returned = false;
    ~Guard() {
      if (!returned) sleep_until_exit();
    }
  } guard;
  function();
  guard.returned = true;
}

// Releases the GIL for its lifetime.
class WithoutGil {
 public:
  WithoutGil() = default;
  ~WithoutGil() {
    surviving_exit([this] { PyEval_RestoreThread(state_); });
  }
  WithoutGil(const WithoutGil&) = delete;
  WithoutGil& operator=(const WithoutGil&) = delete;

 private:
  PyThreadState* state_ = PyEval_SaveThread();
};

// For whatever starts, wakes or joins a thread. On a busy machine that costs the caller its core, and
// every other thread of the program would wait for the GIL until it had one again.
template <class Function>
auto without_gil(const Function& function) {
  const WithoutGil unlocked;
  return function();
}

// Holds the GIL for its lifetime, on a thread that Python did not start.
class WithGil {
 public:
  WithGil() {
    if (Py_IsInitialized() == 0) sleep_until_exit();
    surviving_exit([this] { state_ = PyGILState_Ensure(); });
  }
  ~WithGil() {
    surviving_exit([this] { PyGILState_Release(state_); });
  }
  WithGil(const WithGil&) = delete;
  WithGil& operator=(const WithGil&) = delete;

 private:
  PyGILState_STATE state_{};
};

// Calls Python code, which may give up the GIL and take it again.
template <class... Arguments>
py::object call(const py::handle& function, Arguments&&... arguments) {
  const py::tuple tuple = py::make_tuple(std::forward<Arguments>(arguments)...);
  PyObject* result = nullptr;
  surviving_exit([&] { result = PyObject_CallObject(function.ptr(), tuple.ptr()); });
  if (result == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(result);
}

// Sets Python's exception to one of the class of the error's code. Needs the GIL.
inline void set_error(const Error& error) {
  const py::object make = py::module_::import("microtome.errors").attr("from_code");
  const py::object exception = call(make, code_name(error.code), py::bytes(error.message));
  PyErr_SetObject(exception.get_type().ptr(), exception.ptr());
}

// Throws that exception for a failure.
template <class T>
T unwrap(Result<T> result) {
  if (!result) {
    set_error(result.error());
    throw py::error_already_set();
  }
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

// Waits without the GIL. Twenty times a second it runs Python's signal handlers and then `tick`, and
// passes on what they throw.
template <class T>
void await(const std::future<T>& future, const std::function<void()>& tick = {}) {
  for (bool done = false; !done;) {
    done = without_gil([&] { return future.wait_for(50ms) == std::future_status::ready; });
    if (PyErr_CheckSignals() != 0) throw py::error_already_set();
    if (tick) tick();
  }
}

template <class T>
struct Outcome {
  Result<T> result;
  std::optional<py::error_already_set> interruption;  // What a signal handler or the tick threw.

  T get() && {
    if (interruption) throw *std::move(interruption);
    return unwrap(std::move(result));
  }
};

// Runs work(stop_token) on another thread. If the wait is interrupted, stops the work and waits for its end.
// With `grace` it waits only so long, so the work must own all that it uses.
template <class Work>
auto run_to_end(Work work, const std::function<void()>& tick = {}, std::optional<Duration> grace = {}) {
  std::stop_source stop;
  std::packaged_task task([work = std::move(work), token = stop.get_token()] {
    const DefaultFloatingPoint exact;
    return work(token);
  });
  auto future = task.get_future();
  std::jthread worker = without_gil([&] { return start_thread(std::move(task)); });
  std::optional<py::error_already_set> interruption;
  try {
    await(future, tick);
  } catch (const py::error_already_set& thrown) {
    interruption = thrown;
  }
  auto result = without_gil([&]() -> decltype(future.get()) {
    if (interruption) stop.request_stop();
    if (grace && future.wait_for(*grace) != std::future_status::ready) {
      worker.detach();
      return fail(Code::unavailable, "the work has not ended yet, so its outcome is unknown");
    }
    worker.join();
    return future.get();
  });
  return Outcome{std::move(result), std::move(interruption)};
}

template <class Work>
auto run_interruptibly(Work work) {
  return run_to_end(std::move(work)).get();
}

// Holds back a KeyboardInterrupt, which the main thread raises soon after the object is dropped. A thread
// that blocks before Python's next check would not, so it is sent the signal again instead.
inline py::object hold_back(const py::object& interrupt) {
  struct Held {
    PyObject* interrupt;
    std::atomic<bool> raised = false;
  };
  static constexpr auto kRaise = [](void* pending) {
    const std::unique_ptr<std::shared_ptr<Held>> held(static_cast<std::shared_ptr<Held>*>(pending));
    const auto exception = py::reinterpret_steal<py::object>((*held)->interrupt);
    if ((*held)->raised.exchange(true)) return 0;
    PyErr_SetObject(exception.get_type().ptr(), exception.ptr());
    return -1;
  };
  const auto release = [](void* exception) {
    const auto held = std::make_shared<Held>(static_cast<PyObject*>(exception));
    Py_AddPendingCall(kRaise, new std::shared_ptr(held));
    auto reminder = try_start_thread([held, main = ::pthread_self()] {
      std::this_thread::sleep_for(100ms);
      if (!held->raised.exchange(true)) ::pthread_kill(main, SIGINT);
    });
    if (reminder) reminder->detach();
  };
  return py::capsule(static_cast<const void*>(interrupt.inc_ref().ptr()), +release);
}

}  // namespace microtome::python
