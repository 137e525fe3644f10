#include "cluster/monitoring/node_log.h"

#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <mutex>

#include "wire/audit.h"

namespace microtome::cluster {
namespace {

constexpr std::size_t kLogFileBytes = 32 * kMiB;
constexpr std::size_t kOldLogFiles = 8;

// Rotating files that can be synced, and that remember a failure. Thread-safe.
class NodeLog final : public spdlog::sinks::sink {
 public:
  explicit NodeLog(const Path& file)
      : folder_(file.parent_path()), files_(file.string(), kLogFileBytes, kOldLogFiles, false, handlers()) {}

  void log(const spdlog::details::log_msg& line) override { std::ignore = write(line); }
  void flush() override {}  // The files have no buffer.
  void set_pattern(const std::string& pattern) override { files_.set_pattern(pattern); }
  void set_formatter(std::unique_ptr<spdlog::formatter> formatter) override {
    files_.set_formatter(std::move(formatter));
  }

  Result<> write_durably(const std::string& line) {
    // The kernel tells only one caller of a failed sync, and that may have lost this line too.
    const std::uint64_t failures = failed_syncs_;
    MT_TRY(write({"node", spdlog::level::info, line}));
    sync();
    if (failed_syncs_ != failures) return fail(Code::unavailable, "it could not be synced");
    note_error("");
    return {};
  }

  void sync() {
    const std::scoped_lock lock(file_mutex_);
    Result<> synced;
    // EINVAL is of a pipe or a terminal, which has the line already.
    if (::fdatasync(descriptor_) != 0 && errno != EINVAL)
      synced = fail_errno(Code::unavailable, "cannot sync the log");
    if (synced && !named_) named_ = (synced = sync_folder(folder_)).has_value();
    if (synced) return;
    ++failed_syncs_;
    note_error(synced.error().message);
  }

  // Waits for any line that is being written.
  void await_writers() { const std::scoped_lock lock(write_mutex_); }

  std::string error() {
    const std::scoped_lock lock(error_mutex_);
    return error_;
  }

 private:
  spdlog::file_event_handlers handlers() {
    spdlog::file_event_handlers events;
    events.after_open = [this](const std::string&, std::FILE* file) {
      // With a buffer, one thread's failed flush could drop another's line.
      MT_CHECK(std::setvbuf(file, nullptr, _IONBF, 0) == 0);
      use(::fileno(file));
    };
    events.before_close = [this](const std::string&, std::FILE*) {
      sync();
      use(-1);
    };
    return events;
  }

  void use(int descriptor) {
    const std::scoped_lock lock(file_mutex_);
    descriptor_ = descriptor;
    named_ = false;
  }

  Result<> write(const spdlog::details::log_msg& line) {
    const std::scoped_lock lock(write_mutex_);
    try {
      files_.log(line);
      return {};
    } catch (const spdlog::spdlog_ex& error) {
      note_error(error.what());
      return fail(Code::unavailable, "{}", error.what());
    }
  }

  void note_error(std::string error) {
    const std::scoped_lock lock(error_mutex_);
    error_ = std::move(error);
  }

  const Path folder_;
  std::mutex write_mutex_;  // The three are taken in this order.
  std::mutex file_mutex_;
  std::mutex error_mutex_;
  int descriptor_ = -1;
  bool named_ = false;  // The file's entry in its folder is synced.
  std::atomic<std::uint64_t> failed_syncs_ = 0;
  std::string error_;
  spdlog::sinks::rotating_file_sink_st files_;
};

NodeLog& process_log() { return dynamic_cast<NodeLog&>(*spdlog::default_logger_raw()->sinks().front()); }

}  // namespace

void log_to(const Path& file) {
  const auto log = std::make_shared<NodeLog>(file);
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("node", log));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %v", spdlog::pattern_time_type::utc);
  wire::write_changes_with([log](const std::string& line) { return log->write_durably(line); });
}

void sync_log() {
  NodeLog& log = process_log();
  log.await_writers();
  log.sync();
  if (const std::string error = log.error(); !error.empty())
    std::ignore = log.write_durably("lines before this one may be missing: " + error);
}

std::string log_error() { return process_log().error(); }

}  // namespace microtome::cluster
