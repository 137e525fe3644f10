#include "base/shared_state.h"

#include <openssl/crypto.h>
#include <pthread.h>

#include <mutex>

namespace microtome {
namespace {

// It prefers the writer, or busy threads could put off a fork without end.
constexpr pthread_rwlock_t kFreeLock = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
constinit pthread_rwlock_t lock = kFreeLock;
constinit thread_local int depth = 0;
// Held while a thread ends. Only a fork waits for it: the host may still join threads after the state is
// closed.
constinit std::mutex ending;

void before_fork() {
  if (depth++ == 0) ::pthread_rwlock_wrlock(&lock);
}

void in_parent() {
  if (--depth == 0) ::pthread_rwlock_unlock(&lock);
}

void in_child() {
  --depth;
  lock = kFreeLock;
}

// OpenSSL agrees to stay whole at exit only if nothing in the process has used it yet. Otherwise it calls
// `close_shared_state` before it frees anything.
[[gnu::constructor]] void prepare_process() {
  ::OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  ::OPENSSL_atexit(close_shared_state);
  ::pthread_atfork([] { ending.lock(); }, [] { ending.unlock(); }, [] { ending.unlock(); });
  ::pthread_atfork(before_fork, in_parent, in_child);
}

// OpenSSL takes a lock of the process to free what it keeps for a thread. Left to itself, it would do so just
// after this is destroyed, where no fork waits for it.
struct ThreadEnd {
  ~ThreadEnd() {
    const std::scoped_lock held(ending);
    ::OPENSSL_thread_stop();
  }
};

}  // namespace

SharedStateUse::SharedStateUse() {
  [[maybe_unused]] thread_local const ThreadEnd at_thread_end;
  if (depth++ == 0) ::pthread_rwlock_rdlock(&lock);
}

SharedStateUse::~SharedStateUse() {
  if (--depth == 0) ::pthread_rwlock_unlock(&lock);
}

void close_shared_state() { before_fork(); }

}  // namespace microtome
