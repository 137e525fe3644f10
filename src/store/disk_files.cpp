// The steps by which a disk's files are written, read and removed.
#include "base/json.h"
#include "store/disk.h"

namespace microtome::store {
namespace {

constexpr std::uint64_t kMaxNoteBytes = 4 * kMiB;
constexpr std::uint64_t kMaxFreedListBytes = 64 * kMiB;
constexpr std::size_t kMostSavedFlaws = 100'000;  // So many fit in a note. The scrub finds any others again.

using FlawsByFile = std::map<std::string, std::vector<Part>>;

// Earlier releases pass over a key that names no segment, and need every value to be a list of pairs.
std::string repairs_key(const std::string& file) { return file + " repairs"; }

}  // namespace

Draft::~Draft() {
  if (!published_) std::ignore = files_.unlink(path_);
}

Result<> Draft::move_to(const Path& target) {
  const auto swapped = spare_ ? files_.exchange(path_, target) : file_error(ENOENT, target);
  if (!swapped && swapped.error().code == Code::unavailable) return swapped;  // It may yet take effect.
  if (!swapped) MT_TRY(files_.rename(path_, target));
  published_ = true;
  return {};
}

Result<std::unique_ptr<Draft>> Disk::draft() {
  Path path = root_ / "drafts" / fmt::format("{:016x}", context_.inventory.next_serial());
  auto file = MT_TRY(files_.create(path));
  return std::make_unique<Draft>(files_, std::move(path), std::move(file));
}

// Moves a synced draft into place. A later sync of the folder can succeed though an earlier one's changes
// were lost, so a failure stands until the file is written again.
Result<> Disk::place(Draft& draft, const Path& target) {
  const auto move = [&] { return draft.move_to(target); };
  auto placed = target.parent_path() == root_ / "segments" ? change_segments(move) : move();
  if (!placed && placed.error().code != Code::unavailable) return placed;
  if (placed) placed = files_.sync_folder(target.parent_path());
  const std::lock_guard lock(trust_mutex_);
  if (placed) {
    unconfirmed_.erase(target);
  } else {
    unconfirmed_.insert(target);
  }
  return placed;
}

bool Disk::unconfirmed(const Path& path) const {
  const std::lock_guard lock(trust_mutex_);
  return unconfirmed_.contains(path);
}

// The new stamp is taken as this node's own only if the folder was as it was known until then.
Result<> Disk::change_segments(const std::function<Result<>()>& change) {
  std::uint64_t before = files_.coarse_stamp(root_ / "segments").value_or(0);
  if (before != segments_stamp_) doubt_segments();
  changing_ = true;
  auto changed = change();
  const std::uint64_t after =
      changed && before != 0 ? files_.coarse_stamp(root_ / "segments").value_or(0) : 0;
  segments_stamp_.compare_exchange_strong(before, after);
  changing_ = false;
  return changed;
}

Result<> Disk::publish(Draft& draft, const SegmentName& name) {
  if (auto synced = files_.sync(draft.file(), root_); !synced) {
    observe(synced.error());
    return synced;
  }
  const std::lock_guard lock(mutex_);
  if (!dependable()) return fail(Code::unavailable, "disk {} has failed", root_.string());
  if (auto placed = place(draft, path_of(name)); !placed) {
    observe(placed.error());
    std::ignore = files_.unlink(path_of(name));  // Or the next process would take it as durable.
    doubt_segments();
    return placed;
  }
  context_.inventory.add(name, number_);
  return {};
}

// Nothing is put off until the disk can be changed again. The controller then finds what it holds, and
// decides afresh.
Result<> Disk::remove(std::span<const SegmentPtr> segments) {
  const auto is_here = [&](const SegmentPtr& segment) {
    return segment->disk == number_ && segment->usable();
  };
  if (!changeable() || std::ranges::none_of(segments, is_here)) return {};
  const std::lock_guard lock(mutex_);
  const auto unlink_all = [&]() -> Result<> {
    for (const SegmentPtr& segment : segments) {
      if (!is_here(segment)) continue;
      MT_TRY(files_.unlink(path_of(segment->name)));
      context_.inventory.retire(segment);
    }
    return {};
  };
  auto removed = change_segments(unlink_all);
  if (removed) removed = files_.sync_folder(root_ / "segments");
  if (!removed) observe(removed.error());
  return removed;
}

Result<FreedRanges> Disk::read_freed_lists(const SegmentPtr& segment, const std::shared_ptr<File>& file) {
  const SegmentName& name = segment->name;
  FreedRanges freed;
  if (const std::uint64_t offset = name.freed_offset(); file->size_when_opened() > offset) {
    const std::uint64_t bytes = file->size_when_opened() - offset;
    if (bytes > kMaxFreedListBytes) return fail(Code::damaged, "it is longer than its name says");
    Operation read{.file = file};
    read.offset = offset;
    read.disk = number_;
    read.priority = Priority::slice;  // A first read of the version waits for it.
    read.bytes = block_ceil(bytes);
    context_.io.run({&read, 1});
    observe(read);
    if (read.late || std::cmp_less(read.result, bytes))
      return fail(Code::damaged, "its list of freed records could not be read");
    freed = MT_TRY(parse_freed_lists(name, read.data().first(bytes)));
  }
  if (const ByteRange start{0, std::min(file->released_bytes(), name.record_bytes)}; start.end > 0)
    freed.add({&start, 1});
  context_.inventory.note_freed(*segment, freed.ranges());
  return freed;
}

// The lists are read afresh, since the file may have been restored from a backup that lacks some.
Result<> Disk::free_records(const SegmentPtr& segment, std::vector<ByteRange> ranges) {
  const Path path = path_of(segment->name);
  const auto file = MT_TRY(files_.open(path));
  FreedRanges freed = MT_TRY(read_freed_lists(segment, file));
  std::erase_if(ranges, [&](const ByteRange& range) { return freed.contains(range.begin); });
  const Bytes list = ranges.empty() ? Bytes() : encode_freed_list(segment->name, ranges);
  const std::uint64_t start = segment->name.freed_offset();
  const std::uint64_t end = std::max(block_ceil(file->size_when_opened()), start);
  if (end + list.size() - start > kMaxFreedListBytes || !segment->usable())
    return fail(Code::unavailable, "{} takes no more lists of freed records", path.string());
  MT_TRY(
      files_.punch_holes(path, std::array{ByteRange{end, end + kBlockBytes}}));  // Past the end, as a trial.
  // Even with nothing to add, a list that a killed process left must be synced before its holes are punched.
  if (auto appended = files_.append(path, end, list.view()); !appended) {
    observe(appended.error());
    return appended;
  }
  context_.inventory.note_freed(*segment, ranges);
  freed.add(ranges);
  MT_TRY(files_.punch_holes(path, freed.holes()));
  check_space();
  return {};
}

Result<> Disk::write_note(const Path& path, const Note& note) {
  const Bytes bytes = encode_note(note);
  if (bytes.size() > kMaxNoteBytes)
    return fail(Code::invalid, "a note may have {} bytes at most", kMaxNoteBytes);
  return replace_even_if_full(path, bytes.view());
}

Result<> Disk::fill_and_place(Draft& draft, ByteView bytes, const Path& target) {
  Operation write{.file = draft.file(), .is_write = true, .buffer = Blocks(block_ceil(bytes.size()))};
  write.disk = number_;
  write.priority = Priority::slice;  // It is small, and a commit waits for it.
  write.bytes = block_ceil(bytes.size());
  std::ranges::fill(write.data(), std::byte{});
  std::ranges::copy(bytes, write.data().begin());
  context_.io.run({&write, 1});
  if (!write.complete()) return file_error(write.error_number(), target);
  MT_TRY(files_.sync(draft.file(), target));
  return place(draft, target);
}

Result<> Disk::replace_file(const Path& path, ByteView bytes) {
  const auto file = MT_TRY(draft());
  return fill_and_place(*file, bytes, path);
}

Result<> Disk::replace_even_if_full(const Path& path, ByteView bytes) {
  auto written = replace_file(path, bytes);
  if (written || written.error().code != Code::overloaded) return written;
  const auto rescued = reserve_.spend(bytes.size(), [&](const Path& spare) -> Result<> {
    Draft file(files_, spare, MT_TRY(files_.open_reserved(spare)), true);
    return fill_and_place(file, bytes, path);
  });
  if (!rescued) return written;
  reserve_.renew();
  return {};
}

std::vector<Result<Bytes>> Disk::read_files(std::span<const Path> paths) {
  std::vector<Result<Bytes>> contents(paths.size());
  std::vector<Operation> reads(paths.size());
  std::vector<std::int64_t> sizes(paths.size());
  auto files = files_.open_all(paths);
  for (std::size_t i = 0; i < paths.size(); ++i) {
    auto& file = files[i];
    if (!file) {
      contents[i] = std::unexpected(file.error());
      continue;
    }
    sizes[i] = static_cast<std::int64_t>(std::min((*file)->size_when_opened(), kMaxNoteBytes));
    reads[i].disk = number_;
    reads[i].bytes = block_ceil(std::max<std::int64_t>(sizes[i], 1));
    reads[i].file = *std::move(file);
  }
  context_.io.run(reads);
  for (std::size_t i = 0; i < paths.size(); ++i) {
    if (!contents[i]) continue;
    if (reads[i].late || reads[i].result < 0) {
      contents[i] = file_error(reads[i].late ? ECANCELED : static_cast<int>(-reads[i].result), paths[i]);
    } else if (reads[i].result < sizes[i]) {
      contents[i] = file_error(EIO, paths[i]);
    } else {
      contents[i] = Bytes(ByteView(reads[i].data().first(reads[i].result)));
    }
  }
  return contents;
}

std::vector<Result<Note>> Disk::read_notes(std::span<const Path> paths) {
  const auto contents = read_files(paths);
  std::vector<Result<Note>> notes;
  notes.reserve(paths.size());
  for (std::size_t i = 0; i < paths.size(); ++i) {
    if (unconfirmed(paths[i])) {
      notes.emplace_back(fail(Code::internal, "{} could not be synced", paths[i].string()));
    } else if (contents[i]) {
      notes.push_back(parse_note(contents[i]->view()));
    } else {
      notes.emplace_back(std::unexpected(contents[i].error()));
    }
  }
  return notes;
}

// They are saved on a disk that loses its repairs too, or the next process would write to it again.
bool Disk::flaws_unsaved() const {
  return state_by_calls() <= State::full && saved_flaws_ != context_.inventory.flaws_revision(number_);
}

void Disk::save_flaws() {
  const std::uint64_t revision = context_.inventory.flaws_revision(number_);
  FlawsByFile saved;
  std::size_t left = kMostSavedFlaws;
  for (auto& [name, flaws] : context_.inventory.flaws(number_)) {
    auto& [parts, repairs] = flaws;
    parts.resize(std::min(parts.size(), left));
    left -= parts.size();
    if (parts.empty()) continue;
    saved[name.text()] = std::move(parts);
    if (repairs > 0) saved[repairs_key(name.text())] = {{0, repairs}};
  }
  const Path path = root_ / kFlawsFile;
  const auto outcome =
      saved.empty() ? files_.unlink(path) : write_note(path, {context_.cluster_id, "flaws", dump(saved)});
  if (!outcome) observe(outcome.error());
  if (outcome || outcome.error().code == Code::invalid) saved_flaws_ = revision;
}

// Without the file, reads and the scrub find the flaws again.
Flaws Disk::load_flaws() {
  const auto load = [&]() -> Result<FlawsByFile> {
    return decode<FlawsByFile>(MT_TRY(parse_json(MT_TRY(read_note(root_ / kFlawsFile)).value)));
  };
  Flaws flaws;
  const FlawsByFile saved = load().value_or(FlawsByFile());
  for (const auto& [file, parts] : saved) {
    const auto name = SegmentName::parse(file);
    if (!name) continue;
    const auto repairs = saved.find(repairs_key(file));
    flaws[*name] = {parts, repairs == saved.end() || repairs->second.empty() ? 0 : repairs->second[0].second};
  }
  return flaws;
}

}  // namespace microtome::store
