#include "cluster/process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <thread>

namespace microtome::cluster {
namespace {

constexpr int kLockFd = 3;
constexpr int kFirstSpareFd = 4;
constexpr Duration kKillTimeout = 30s;

// Opens a file above the descriptors that a child is given, so that moving it there overwrites no other.
Result<Fd> open_for_child(const Path& path, int flags) {
  const Fd file(::open(path.c_str(), flags | O_CLOEXEC, 0600));
  Fd moved(file ? ::fcntl(file.get(), F_DUPFD_CLOEXEC, kFirstSpareFd) : -1);
  if (!moved) return fail_errno(Code::internal, path.string());
  return moved;
}

bool lock_whole_file(int fd) {
  struct flock whole{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  return ::fcntl(fd, F_SETLK, &whole) == 0;
}

std::vector<char*> child_environment() {
  std::vector<char*> kept;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view name = std::string_view(*entry).substr(0, std::string_view(*entry).find('='));
    if (!name.starts_with("ETCD_") && !name.ends_with("_proxy") && !name.ends_with("_PROXY")) {
      kept.push_back(*entry);
    }
  }
  kept.push_back(nullptr);
  return kept;
}

struct Child {
  char* const* arguments;
  char* const* environment;
  int input;
  int output;
  int lock;      // Or -1.
  pid_t parent;  // 0 unless the child depends on it.
  int error = 0;
};

// Runs on the parent's memory, so it makes system calls only.
[[noreturn]] void become(Child& child) {
  sigset_t none;
  ::sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  ::setsid();
  if (child.parent != 0 && (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != child.parent))
    ::_exit(1);
  ::dup2(child.input, STDIN_FILENO);
  ::dup2(child.output, STDOUT_FILENO);
  ::dup2(child.output, STDERR_FILENO);
  if (child.lock >= 0) ::dup2(child.lock, kLockFd);
  ::closefrom(child.lock >= 0 ? kFirstSpareFd : kLockFd);
  if (::chdir("/") == 0 && (child.lock < 0 || lock_whole_file(kLockFd))) {
    ::execve(child.arguments[0], child.arguments, child.environment);
  }
  child.error = errno;
  ::_exit(1);
}

// posix_spawn can neither take a lock nor tie a child's life to ours, and fork would stall a process
// with gigabytes of cache while it copied the page tables.
[[gnu::noinline]] pid_t start(Child& child) {
  // NOLINTBEGIN(bugprone-unsafe-functions,*.insecureAPI.vfork,*.Vfork)
  const pid_t pid = ::vfork();
  if (pid == 0) become(child);
  // NOLINTEND(bugprone-unsafe-functions,*.insecureAPI.vfork,*.Vfork)
  return pid;
}

void signal_holders(const std::vector<Path>& locks, int signal) {
  for (const Path& lock : locks) {
    if (const auto pid = lock_holder(lock)) {
      ::kill(*pid, signal);
      ::kill(*pid, SIGCONT);
    }
  }
}

}  // namespace

Result<pid_t> launch(const Launch& launch) {
  const Fd input = MT_TRY(open_for_child("/dev/null", O_RDONLY));
  const Fd output = MT_TRY(open_for_child(launch.output, O_WRONLY | O_CREAT | O_APPEND));
  Fd lock;
  if (!launch.lock.empty()) lock = MT_TRY(open_for_child(launch.lock, O_RDWR | O_CREAT));
  std::string program = launch.program;
  std::vector<std::string> words = launch.arguments;
  std::vector<char*> arguments{program.data()};
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  const std::vector<char*> environment = child_environment();

  Child child{arguments.data(), environment.data(), input.get(),
              output.get(),     lock.get(),         launch.dependent ? ::getpid() : 0};
  const pid_t pid = start(child);
  if (pid > 0 && child.error == 0) return pid;
  if (pid > 0) {
    ::waitpid(pid, nullptr, 0);
    errno = child.error;
  }
  return fail_errno(Code::internal, "cannot start " + program);
}

bool has_ended(pid_t child) { return ::waitpid(child, nullptr, WNOHANG) != 0; }

bool is_paused(pid_t pid) {
  return read_file(fmt::format("/proc/{}/status", pid)).value_or("").contains("\nState:\tT");
}

Result<Fd> take_lock(const Path& path) {
  Fd file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file) return fail_errno(Code::internal, path.string());
  if (!lock_whole_file(file.get())) {
    return fail(Code::conflict, "{} is in use by a running node", path.parent_path().string());
  }
  return file;
}

std::optional<pid_t> lock_holder(const Path& path) {
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock whole{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  // A holder in another pid namespace shows as 0, which `kill` would take for our own group.
  if (!file || ::fcntl(file.get(), F_GETLK, &whole) != 0 || whole.l_type == F_UNLCK || whole.l_pid <= 0) {
    return std::nullopt;
  }
  return whole.l_pid;
}

Result<> end_holders(const std::vector<Path>& locks, int signal, Duration patience) {
  std::vector<Path> left = locks;
  const auto all_ended = [&] {
    std::erase_if(left, [](const Path& lock) { return !lock_holder(lock); });
    return left.empty();
  };
  signal_holders(left, signal);
  if (wait_until(all_ended, patience)) return {};
  signal_holders(left, SIGKILL);
  if (wait_until(all_ended, kKillTimeout)) return {};
  return fail(Code::internal, "the process that holds {} does not end", left.front().string());
}

bool wait_until(const std::function<bool()>& condition, Duration timeout, Duration period) {
  const Time deadline = Clock::now() + timeout;
  while (!condition()) {
    if (Clock::now() >= deadline) return false;
    std::this_thread::sleep_for(period);
  }
  return true;
}

Result<Path> own_program() {
  std::error_code error;
  Path program = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return fail(Code::internal, "/proc/self/exe: {}", error.message());
  // After an upgrade the link ends in " (deleted)", and the new program is in its place.
  constexpr std::string_view kReplaced = " (deleted)";
  std::string text = program;
  if (text.ends_with(kReplaced)) text.resize(text.size() - kReplaced.size());
  return text;
}

}  // namespace microtome::cluster
