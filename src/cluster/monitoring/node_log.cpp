#include "cluster/monitoring/node_log.h"

#include <fcntl.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/sink.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <mutex>

#include "wire/audit.h"

namespace microtome::cluster {
namespace {

constexpr std::size_t kLogFileBytes = 32 * kMiB;
constexpr std::size_t kOldLogFiles = 8;

Fd open_log(const Path& file) {
  return Fd(::open(file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666));
}

Path old_file(const Path& file, std::size_t number) {
  return number == 0 ? file
                     : Path(file).replace_extension(fmt::format("{}{}", number, file.extension().native()));
}

bool ends_within_line(const Path& file) {
  std::error_code ignored;
  if (!is_regular_file(file, ignored)) return false;
  std::ifstream log(file);
  return log.seekg(-1, std::ios::end) && log.get() != '\n';
}

// Rotating files that can be synced, and that remember a failure. Thread-safe. spdlog's own are left closed
// or empty by a rotation that fails.
class NodeLog final : public spdlog::sinks::sink {
 public:
  explicit NodeLog(const Path& file) : path_(file), file_(open_log(file)), torn_(ends_within_line(file)) {
    if (!file_) spdlog::throw_spdlog_ex("cannot open " + file.string(), errno);
  }

  void log(const spdlog::details::log_msg& line) override { std::ignore = write(line); }
  void flush() override {}  // The files have no buffer.
  void set_pattern(const std::string& pattern) override {
    set_formatter(std::make_unique<spdlog::pattern_formatter>(pattern));
  }
  void set_formatter(std::unique_ptr<spdlog::formatter> formatter) override {
    const std::scoped_lock lock(write_mutex_);
    formatter_ = std::move(formatter);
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
    if (::fdatasync(file_.get()) != 0 && errno != EINVAL)
      synced = fail_errno(Code::unavailable, "cannot sync the log");
    if (synced && !named_) named_ = (synced = sync_folder(path_.parent_path())).has_value();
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
  // The new file is opened first, so that after any failure the present one goes on, and a later line tries
  // again. Only the files before a gap move, so those attempts push no old file out.
  void rotate() {
    const Path fresh = Path(path_) += ".new";
    Fd next = open_log(fresh);
    if (!next) return;
    std::error_code error;
    std::size_t gap = 0;
    while (gap < kOldLogFiles && exists(old_file(path_, gap), error)) ++gap;
    for (; gap > 0 && !error; --gap) rename(old_file(path_, gap - 1), old_file(path_, gap), error);
    if (!error) rename(fresh, path_, error);
    if (error) return;
    sync();
    const std::scoped_lock lock(file_mutex_);
    file_ = std::move(next);
    named_ = false;
  }

  Result<> write(const spdlog::details::log_msg& line) {
    const std::scoped_lock lock(write_mutex_);
    spdlog::memory_buf_t text;
    formatter_->format(line, text);
    // The audit trail is read from these lines. So no message may make a second, or join one that was cut
    // short.
    std::replace(text.begin(), text.end() - 1, '\n', ' ');
    if (torn_ && ::write(file_.get(), "\n", 1) == 1) torn_ = false;
    if (struct stat status{};
        ::fstat(file_.get(), &status) == 0 && status.st_size + text.size() > kLogFileBytes)
      rotate();
    for (std::string_view rest(text.data(), text.size()); !rest.empty();) {
      const ssize_t count = TEMP_FAILURE_RETRY(::write(file_.get(), rest.data(), rest.size()));
      if (count <= 0) {
        const auto failure = fail_errno(Code::unavailable, path_.string());
        note_error(failure.error().message);
        return failure;
      }
      rest.remove_prefix(count);
      torn_ = !rest.empty();
    }
    return {};
  }

  void note_error(std::string error) {
    const std::scoped_lock lock(error_mutex_);
    error_ = std::move(error);
  }

  const Path path_;
  std::mutex write_mutex_;  // The three are taken in this order.
  std::mutex file_mutex_;
  std::mutex error_mutex_;
  Fd file_;             // It is replaced only under the first two.
  bool named_ = false;  // The file's entry in its folder is synced.
  bool torn_;           // The file ends within a line. Guarded by the first.
  std::atomic<std::uint64_t> failed_syncs_ = 0;
  std::string error_;
  std::unique_ptr<spdlog::formatter> formatter_ = std::make_unique<spdlog::pattern_formatter>();
};

NodeLog& process_log() { return dynamic_cast<NodeLog&>(*spdlog::default_logger_raw()->sinks().front()); }

}  // namespace

void log_to(const Path& file) {
  const auto log = std::make_shared<NodeLog>(file);
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("node", log));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %v", spdlog::pattern_time_type::utc);
  wire::write_changes_with([log](const std::string& line) { return log->write_durably(line); });
}

std::vector<Path> log_files(const Path& file) {
  std::vector<Path> files;
  for (std::size_t number = 0; number <= kOldLogFiles; ++number) files.push_back(old_file(file, number));
  return files;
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
