#include "audit/trail.h"

#include <fcntl.h>

#include <fstream>
#include <regex>

#include "base/json_file.h"
#include "base/runtime.h"

namespace microtome::audit {
namespace {

constexpr std::uint64_t kFileBytes = 4 * kKiB;  // The most that a file wastes.

// The name, and the bytes of the lines if they are compressed.
const std::regex& file_pattern() {
  static const std::regex kPattern(R"((\d{13}-[0-9a-f]{16})\.(?:log|(\d{1,9})\.zst))");
  return kPattern;
}

}  // namespace

bool is_part_name(const std::string& name) { return std::regex_match(name + ".log", file_pattern()); }

std::int64_t begun_unix_ms(const std::string& name) { return std::strtoll(name.c_str(), nullptr, 10); }

bool includes(const Listing& holder, const Listing& wanted) {
  return std::ranges::all_of(wanted, [&](const auto& part) {
    const auto held = holder.find(part.first);
    return (held == holder.end() ? 0 : held->second) >= part.second;
  });
}

Trail::Budget Trail::share_of_disk(const Path& folder) {
  return [above = folder.parent_path()](std::uint64_t used_bytes) -> Result<std::uint64_t> {
    std::error_code error;
    const auto space = std::filesystem::space(above, error);
    if (error) return fail(Code::unavailable, "{}: {}", above.string(), error.message());
    return std::min<std::uint64_t>((space.available + used_bytes) / 16, 2048 * kMiB);
  };
}

std::uint64_t Trail::Part::disk_bytes() const {
  return (packed_bytes == 0 ? bytes : packed_bytes) + kFileBytes;
}

Trail::Trail(Path folder, Budget budget) : folder_(std::move(folder)), budget_(std::move(budget)) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(folder_, error)) {
    const std::string file = entry.path().filename();
    std::smatch match;
    if (!std::regex_match(file, match, file_pattern())) continue;
    Part found;
    if (match[2].matched) {
      found = {std::stoull(match[2]), std::max<std::uint64_t>(entry.file_size(error), 1)};
    } else {  // A crash may have cut its last line short.
      const auto lines = read_file(entry);
      found = {.bytes = lines.value_or("").rfind('\n') + 1, .damaged = !lines};
    }
    // A crash may also have left both forms.
    const auto [known, fresh] = parts_.emplace(match[1], found);
    if (fresh) continue;
    if (found.bytes > known->second.bytes) std::swap(found, known->second);
    std::filesystem::remove(path_of(known->first, found), error);
  }
}

Path Trail::path_of(const std::string& name, const Part& part) const {
  return folder_ / (part.packed_bytes == 0 ? name + ".log" : fmt::format("{}.{}.zst", name, part.bytes));
}

std::uint64_t Trail::used_bytes() const {
  std::uint64_t sum = 0;
  for (const auto& [name, part] : parts_) sum += part.disk_bytes();
  return sum;
}

Result<> Trail::replace(const std::string& name, const Part& next, std::string_view content) {
  MT_TRY(make_private_folder(folder_));
  MT_TRY(write_file_durably(path_of(name, next), content));
  if (parts_.contains(name) && path_of(name, parts_.at(name)) != path_of(name, next)) erase(name);
  parts_[name] = next;
  return {};
}

void Trail::erase(const std::string& name) {
  std::error_code ignored;
  std::filesystem::remove(path_of(name, parts_.at(name)), ignored);
  if (name == own_) own_.clear();
  parts_.erase(parts_.find(name));  // Last, since `name` may be its key.
}

// It deletes nothing unless that helps, and never the part itself or a later one.
Result<> Trail::make_room(const std::string& name, std::uint64_t bytes) {
  std::uint64_t needed = used_bytes() + bytes;
  const std::uint64_t budget = MT_TRY(budget_(needed - bytes));
  auto kept = parts_.begin();
  for (; needed > budget && kept != parts_.end() && kept->first < name; ++kept)
    needed -= kept->second.disk_bytes();
  if (needed > budget && bytes > 0)
    return fail(Code::unavailable, "{} has no room for more of the audit trail", folder_.string());
  while (parts_.begin() != kept) erase(parts_.begin()->first);
  return {};
}

Result<> Trail::write(const std::string& name, std::string_view lines) {
  MT_TRY(make_room(name, lines.size() + kFileBytes));
  const auto found = parts_.find(name);
  if (found == parts_.end() || found->second.damaged) return replace(name, {lines.size()}, lines);
  Part& part = found->second;
  const Path path = path_of(name, part);
  if (part.packed_bytes != 0) {
    const std::string all = MT_TRY(unpack(MT_TRY(read_file(path)))).append(lines);
    return replace(name, {all.size()}, all);
  }
  const Fd file(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!file ||
      ::pwrite(file.get(), lines.data(), lines.size(), static_cast<off_t>(part.bytes)) != std::ssize(lines) ||
      ::fdatasync(file.get()) != 0)
    return fail(Code::unavailable, "cannot write {}", path.string());
  part.bytes += lines.size();
  return {};
}

Result<Listing::value_type> Trail::append(std::string_view lines, std::int64_t now_ms) {
  const std::scoped_lock lock(mutex_);
  std::string name = std::exchange(own_, "");  // After a failure, nothing else may take these lines' place.
  if (name.empty() || parts_.at(name).bytes >= kPartBytes || std::abs(now_ms - begun_unix_ms(name)) >= kDayMs)
    name = fmt::format("{:013}-{:016x}", now_ms, Runtime::real().random());
  MT_TRY(write(name, lines));
  own_ = name;
  return Listing::value_type(name, parts_.at(name).bytes);
}

Result<> Trail::extend(const std::string& name, std::uint64_t offset, std::string_view lines) {
  if (!is_part_name(name) || !is_sound(lines))
    return fail(Code::damaged, "a part of the audit trail was damaged on its way");
  {
    const std::scoped_lock lock(mutex_);
    const std::uint64_t held = parts_.contains(name) ? parts_.at(name).good_bytes() : 0;
    if (held < offset) return fail(Code::conflict, "part {} has shrunk meanwhile", name);
    if (held >= offset + lines.size()) return {};
    MT_TRY(write(name, lines.substr(held - offset)));
  }
  return offset + lines.size() >= kPartBytes ? compress(name) : Result<>();
}

Result<std::string> Trail::read(const std::string& name, std::uint64_t offset) {
  std::unique_lock lock(mutex_);
  if (!parts_.contains(name)) return fail(Code::not_found, "part {} is gone", name);
  const Part part = parts_.at(name);
  std::ifstream file(path_of(name, part), std::ios::binary);
  lock.unlock();
  offset = std::min(offset, part.bytes);
  const bool packed = part.packed_bytes != 0;
  std::string lines(packed ? part.packed_bytes : part.bytes - offset, 0);
  file.seekg(packed ? 0 : static_cast<std::streamoff>(offset)).read(lines.data(), std::ssize(lines));
  if (packed) lines = std::move(unpack(lines).value_or("").erase(0, offset));
  const bool good = file && lines.size() == part.bytes - offset && (packed || is_sound(lines));
  lock.lock();
  if (parts_.contains(name) && (offset == 0 || !good)) parts_.at(name).damaged = !good;
  if (good) return lines;
  if (name == own_) own_.clear();
  return fail(Code::damaged, "{} is damaged", path_of(name, part).string());
}

Listing Trail::listing() const {
  const std::scoped_lock lock(mutex_);
  Listing all;
  for (const auto& [name, part] : parts_) all[name] = part.good_bytes();
  return all;
}

Listing Trail::lacking(const Listing& theirs) const {
  const std::scoped_lock lock(mutex_);
  const std::uint64_t used = used_bytes();
  const std::uint64_t budget = budget_(used).value_or(0);
  Listing shorter;
  for (const auto& [name, bytes] : theirs) {
    const std::uint64_t held = parts_.contains(name) ? parts_.at(name).good_bytes() : 0;
    const bool may_evict = !parts_.empty() && parts_.begin()->first < name;
    if (held < bytes && (may_evict || used + bytes - held + kFileBytes <= budget)) shorter[name] = held;
  }
  return shorter;
}

Result<> Trail::compress(const std::string& name) {
  const std::string lines = MT_TRY(read(name));
  const std::string packed = pack(lines);
  const std::scoped_lock lock(mutex_);
  if (!parts_.contains(name) || parts_.at(name).bytes != lines.size()) return {};
  return replace(name, {lines.size(), packed.size()}, packed);
}

Result<> Trail::tidy(std::int64_t now_ms) {
  std::vector<std::string> complete;
  std::unique_lock lock(mutex_);
  if (parts_.empty()) return {};
  for (const auto& [name, part] : parts_) {
    if (part.packed_bytes == 0 && (part.bytes >= kPartBytes || now_ms - begun_unix_ms(name) >= kDayMs))
      complete.push_back(name);
  }
  lock.unlock();
  Result<> outcome;
  for (const std::string& name : complete) {
    if (const Result<> done = compress(name); !done) outcome = done;
  }
  lock.lock();
  if (!parts_.empty()) std::ignore = make_room(parts_.rbegin()->first, 0);
  const auto next = parts_.upper_bound(last_checked_);
  const std::string name = last_checked_ = next == parts_.end() ? "" : next->first;
  lock.unlock();
  if (!name.empty()) MT_TRY(read(name));
  return outcome;
}

void Trail::drop(const Listing& parts) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, bytes] : parts) {
    if (parts_.contains(name) && parts_.at(name).bytes == bytes) erase(name);
  }
}

}  // namespace microtome::audit
