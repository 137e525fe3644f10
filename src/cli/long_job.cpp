#include "cli/long_job.h"

#include <unistd.h>

#include <semaphore.h>
#include <csignal>

namespace microtome::cli {
namespace {

constexpr std::size_t kBarWidth = 30;

sem_t wake_watcher;  // Posting to it is one of the few things that a signal handler may do.

void on_signal(int /*signal*/) { ::sem_post(&wake_watcher); }

// A signal that the parent ignores, as under nohup, stays ignored.
void handle_signals(std::initializer_list<int> signals, void (*handler)(int)) {
  for (const int signal : signals) {
    if (std::signal(signal, handler) == SIG_IGN) (void)std::signal(signal, SIG_IGN);
  }
}

bool on_terminal() { return ::isatty(STDERR_FILENO) != 0; }

void show_line(std::string_view text) { remark("\r{}\x1b[K", text); }

}  // namespace

LongJob::LongJob(std::string verb) : verb_(std::move(verb)) {
  ::sem_init(&wake_watcher, 0, 0);
  watcher_ = std::jthread([this] {
    while (::sem_wait(&wake_watcher) != 0) {
    }
    handle_signals({SIGINT, SIGTERM}, SIG_DFL);
    stop_.request_stop();
  });
  handle_signals({SIGINT, SIGTERM, SIGHUP}, on_signal);
}

LongJob::~LongJob() {
  ::sem_post(&wake_watcher);
  restart();
}

void LongJob::restart() {
  started_ = Clock::now();
  erase_bar();
}

void LongJob::erase_bar() {
  if (on_terminal()) show_line("");
}

TransferOptions LongJob::options(std::size_t memory_bytes) {
  return {.memory_bytes = memory_bytes,
          .progress = std::bind_front(&LongJob::draw, this),
          .stop = stop_.get_token()};
}

void LongJob::draw(std::uint64_t done_bytes, std::uint64_t total_bytes) {
  total_bytes_ = total_bytes;
  if (!on_terminal()) return;
  const auto done = static_cast<double>(done_bytes);
  const auto left = static_cast<double>(total_bytes - done_bytes);
  std::string outlook = "syncing";
  if (left > 0) outlook = done > 0 ? fmt::format("{:.0f} s left", seconds() * left / done) : "starting";
  show_line(fmt::format("{} [{:<{}}] {:3}%  {}/s  {}", verb_,
                        std::string(kBarWidth * done_bytes / total_bytes, '#'), kBarWidth,
                        100 * done_bytes / total_bytes, format_bytes(done / seconds()), outlook));
}

std::string LongJob::summary() const {
  const auto bytes = static_cast<double>(total_bytes_);
  return fmt::format("{} in {:.1f} s ({}/s)", format_bytes(bytes), seconds(),
                     format_bytes(bytes / seconds()));
}

void add_memory_option(CLI::App& app, std::size_t& memory_mb) {
  memory_mb = 1000;
  app.add_option("--memory-mb", memory_mb, "The most memory to use for voxels")
      ->check(CLI::Range(32, 1 << 24))
      ->capture_default_str();
}

std::string format_bytes(double bytes) {
  constexpr std::array kUnits{"B", "kB", "MB", "GB", "TB"};
  std::size_t unit = 0;
  for (; bytes >= 999.95 && unit + 1 < kUnits.size(); ++unit) bytes /= 1000;
  return fmt::format("{:.{}f} {}", bytes, unit == 0 ? 0 : 1, kUnits.at(unit));
}

}  // namespace microtome::cli
