#include "audit/outbox.h"

#include <fcntl.h>

#include "base/runtime.h"

namespace microtome::audit {
namespace {

constexpr std::size_t kBatchBytes = 256 * kKiB;
constexpr const char* kRunning = "running";

std::string fresh_id() { return fmt::format("{:016x}", Runtime::real().random()); }

}  // namespace

Outbox::Outbox(const Path& file, NodeId node, std::string boot_id, std::size_t max_bytes)
    : node_(node),
      boot_id_(std::move(boot_id)),
      max_bytes_(max_bytes),
      file_(::open(file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600)) {
  const std::string left = read_file(file).value_or("");
  for (std::string_view rest = left; !rest.empty();) {
    const std::string_view line = take_line(rest);
    const auto event = Event::parse(line);
    if (event) lines_ += line;
    if (event && event->kind != kMark) continue;
    id_ = event && (event->action == kStopped || event->detail == boot_id_) ? event->token : "";
  }
  if (!left.empty() && !left.ends_with('\n')) std::ignore = ::write(file_.get(), "\n", 1);
  if (id_.empty()) id_ = fresh_id();
  mark(kRunning);
  ::fdatasync(file_.get());  // Otherwise a power cut could leave `stopped` as the last mark.
}

void Outbox::put(const std::string& lines) {
  lines_ += lines;
  // A file that lacks a line must lack the marks too.
  if (::write(file_.get(), lines.data(), lines.size()) != std::ssize(lines))
    std::ignore = ::ftruncate(file_.get(), 0);
}

void Outbox::mark(const char* action) {
  marked_unix_ms_ = Runtime::real().unix_ms();
  put(Event{marked_unix_ms_, kMark, std::to_string(node_), action, "", boot_id_, id_}.line());
}

void Outbox::add(const Event& event) {
  const std::string line = event.line();
  const std::scoped_lock lock(mutex_);
  if (lines_.size() < max_bytes_) {
    overflowed_ = false;
    put(line);
  } else if (!std::exchange(overflowed_, true)) {
    id_ = fresh_id();
    mark(kRunning);
  }
}

void Outbox::mark_day() {
  const std::scoped_lock lock(mutex_);
  if (std::abs(Runtime::real().unix_ms() - marked_unix_ms_) >= kDayMs) mark(kRunning);
}

std::size_t Outbox::bytes() const {
  const std::scoped_lock lock(mutex_);
  return lines_.size();
}

std::string Outbox::oldest() const {
  const std::scoped_lock lock(mutex_);
  return lines_.substr(0, lines_.rfind('\n', kBatchBytes) + 1);
}

void Outbox::remove(std::size_t bytes) {
  const std::scoped_lock lock(mutex_);
  lines_ = lines_.substr(bytes);
  removed_bytes_ += bytes;
  if (removed_bytes_ < std::max(kBatchBytes, 4 * lines_.size())) return;
  removed_bytes_ = 0;
  std::ignore = ::ftruncate(file_.get(), 0);
  put(std::exchange(lines_, ""));
  if (!closed_) mark(kRunning);
}

void Outbox::close() {
  const std::scoped_lock lock(mutex_);
  closed_ = true;
  mark(kStopped);
  ::fdatasync(file_.get());
}

std::string Outbox::id() const {
  const std::scoped_lock lock(mutex_);
  return id_;
}

}  // namespace microtome::audit
