// What a command shows and obeys while it runs for long: a progress bar, and Ctrl-C.
#pragma once

#include <stop_token>
#include <string>
#include <thread>

#include "base/types.h"
#include "cli/command.h"

namespace microtome::cli {

// While it lives, SIGINT, SIGTERM and SIGHUP request a stop, so that the command can undo its work. A second
// SIGINT or SIGTERM ends the process at once, but a terminal that closes sends SIGHUP twice. Only one may
// exist at a time.
class LongJob {
 public:
  explicit LongJob(std::string verb);
  ~LongJob();  // Erases the bar.

  static void erase_bar();  // So that a line can be printed. The next progress draws it again.

  // The bar is drawn on standard error, if that is a terminal.
  [[nodiscard]] TransferOptions options(std::size_t memory_bytes);
  // Erases the bar, and starts the clock again for the next transfer.
  void restart();
  // Such as "1.2 GB in 0.9 s (1333 MB/s)".
  [[nodiscard]] std::string summary() const;
  [[nodiscard]] double seconds() const { return to_ms(Clock::now() - started_) / 1000; }

 private:
  void draw(std::uint64_t done_bytes, std::uint64_t total_bytes);

  const std::string verb_;
  Time started_ = Clock::now();
  std::uint64_t total_bytes_ = 0;
  std::stop_source stop_;
  std::jthread watcher_;
};

// Adds --memory-mb.
void add_memory_option(CLI::App& app, std::size_t& memory_mb);

// Such as "14.2 MB", in powers of 1000.
std::string format_bytes(double bytes);

}  // namespace microtome::cli
