#include "audit/log_reader.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <ranges>

#include "audit/log_line.h"
#include "base/checksum.h"
#include "base/json_file.h"
#include "base/runtime.h"

namespace microtome::audit {
namespace {

constexpr std::size_t kBatchBytes = kMiB;  // A longer line is skipped in pieces.
constexpr std::size_t kFirstLineBytes = 256;

std::string fresh_id() { return fmt::format("{:016x}", Runtime::real().random()); }

struct LogFile {
  Fd fd;
  std::uint64_t size = 0;
  std::uint32_t first_crc = 0;

  [[nodiscard]] Result<std::string> read(std::uint64_t offset, std::size_t most) const {
    std::string text(std::min<std::uint64_t>(most, size - std::min(size, offset)), 0);
    const ssize_t count = ::pread(fd.get(), text.data(), text.size(), static_cast<off_t>(offset));
    if (count < 0) return fail_errno(Code::unavailable, "cannot read the node's log");
    text.resize(count);
    return text;
  }
};

// The oldest first, and only those with a whole line. A rotation moves each file to the next name, from the
// oldest on, so opening them from the newest can meet one twice and cannot pass over any.
Result<std::vector<LogFile>> open_logs(const std::vector<Path>& paths) {
  std::vector<LogFile> files;
  for (const Path& path : paths) {
    struct stat status{};
    if (::stat(path.c_str(), &status) == 0 && !S_ISREG(status.st_mode))
      return fail(Code::unavailable, "{} is not a file", path.string());
    LogFile file{Fd(::open(path.c_str(), O_RDONLY | O_CLOEXEC))};
    if (!file.fd && errno == ENOENT) continue;
    if (!file.fd || ::fstat(file.fd.get(), &status) != 0) return fail_errno(Code::unavailable, path.string());
    file.size = status.st_size;
    const std::string start = MT_TRY(file.read(0, kFirstLineBytes));
    if (start.size() < kFirstLineBytes && !start.contains('\n')) continue;
    file.first_crc = crc32(bytes_of(start.substr(0, start.find('\n'))));
    if (files.empty() || files.back().first_crc != file.first_crc) files.push_back(std::move(file));
  }
  std::ranges::reverse(files);
  return files;
}

}  // namespace

LogReader::LogReader(std::vector<Path> logs, Path place_file, NodeId node, std::int64_t now_ms)
    : logs_(std::move(logs)),
      place_file_(std::move(place_file)),
      node_(node),
      saved_(load_json<Place>(place_file_).value_or(Place())) {
  place_ = saved_.id.empty() ? Place{.id = fresh_id(), .uses_since_ms = now_ms - kDayMs} : saved_;
}

Result<LogReader::Batch> LogReader::read(std::int64_t now_ms) {
  const std::vector<LogFile> files = MT_TRY(open_logs(logs_));
  if (files.empty()) return Batch{.next = place_, .marked_ms = marked_ms_};
  auto file = std::ranges::find(files, place_.first_crc, &LogFile::first_crc);
  if (place_.offset > 0 && file == files.end()) {  // Its file has been deleted.
    place_ = {.id = fresh_id(), .uses_since_ms = place_.uses_since_ms};
    marked_ms_ = 0;
  }
  Batch batch{.next = place_, .marked_ms = marked_ms_};
  Place& place = batch.next;
  if (place.offset == 0) {
    file = files.begin();
  } else if (crc32(bytes_of(MT_TRY(file->read(place.last_offset, place.offset - place.last_offset)))) !=
             place.last_crc) {
    place.offset = 0;  // Lines that were read before a power cut are gone, and others have their place.
  }
  std::string text = MT_TRY(file->read(place.offset, kBatchBytes));
  const auto has_line = [&] { return text.size() == kBatchBytes || text.contains('\n'); };
  if (!has_line() && file + 1 != files.end()) {
    place.offset = 0;
    text = MT_TRY((++file)->read(0, kBatchBytes));
  }
  if (text.contains('\n') || !has_line()) text.resize(text.rfind('\n') + 1);
  for (std::string_view rest = text; !rest.empty();) {
    const std::string_view line = take_line(rest);
    place.first_crc = file->first_crc;
    place.last_crc = crc32(bytes_of(line));
    place.last_offset = std::exchange(place.offset, place.offset + line.size());
    for (const Event& event : events_in(line)) {
      if (event.kind != kUse || event.unix_ms >= place.uses_since_ms) batch.lines += event.line();
    }
  }
  batch.more = !text.empty() && (file + 1 != files.end() || place.offset < file->size);
  // A clock that is put back must not hide the uses that follow.
  if (!batch.more) place.uses_since_ms = 0;
  if (std::abs(now_ms - marked_ms_) >= kDayMs) {
    batch.marked_ms = now_ms;
    batch.lines +=
        Event{.unix_ms = now_ms, .kind = kMark, .user = std::to_string(node_), .token = place.id}.line();
  }
  return batch;
}

void LogReader::pass(const Batch& batch) {
  place_ = batch.next;
  marked_ms_ = batch.marked_ms;
}

Result<> LogReader::save() {
  if (place_ == saved_) return {};
  MT_TRY(make_private_folder(place_file_.parent_path()));
  MT_TRY(save_json(place_file_, Json(place_)));
  saved_ = place_;
  return {};
}

}  // namespace microtome::audit
