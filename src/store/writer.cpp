#include "store/writer.h"

#include <condition_variable>
#include <cstring>
#include <future>

#include "store/page_table.h"
#include "store/sorter.h"

namespace microtome::store {
namespace {

// A slice's read waits behind one chunk at most: 1.3 ms at 100 MB/s.
constexpr std::size_t kChunkBytes = 128 * kKiB;
constexpr std::size_t kChunksInFlight = 4;  // For each disk.
constexpr std::uint64_t kCheckSpaceEvery = 2 * kMiB;

std::unexpected<Error> no_room() {
  return fail(Code::unavailable, "every disk of the node is full or has failed");
}

// Fails unless a disk takes blobs. If none does and one is full, it first waits for room to be freed.
Result<> find_room(Context& context, Disks& disks) {
  const auto any_is = [&](Disk::State state) { return std::ranges::count(disks, state, &Disk::state) > 0; };
  if (!any_is(Disk::State::ok) && any_is(Disk::State::full)) {
    if (const std::shared_lock lock(context.on_full_mutex); context.on_full) context.on_full();
    for (Disk& disk : disks) {
      if (disk.state() == Disk::State::full) disk.check_space();
    }
  }
  if (any_is(Disk::State::ok)) return {};
  return no_room();
}

// One segment being written. Not thread-safe.
class Stream {
 public:
  Stream(Context& context, Disk& disk, VersionId version, bool even_if_full)
      : context_(context), disk_(disk), even_if_full_(even_if_full) {
    name_.version = version;
  }
  ~Stream() { std::ignore = wait_until_below(1); }

  // Whether blobs should go elsewhere, given a choice: a slow disk must not set the pace of an ingest.
  bool lagging() {
    std::unique_lock lock(mutex_);
    const bool backed_up = in_flight_ >= kChunksInFlight;
    lock.unlock();
    return backed_up && stays_slow();
  }

  // False if the disk takes no more blobs.
  bool open() {
    if (even_if_full_ ? !disk_.changeable() : disk_.state() != Disk::State::ok) return false;
    if (draft_) return true;
    generation_ = disk_.generation();
    auto draft = disk_.draft();
    if (!draft) {
      disk_.observe(draft.error());
      return false;
    }
    draft_ = *std::move(draft);
    name_.serial = context_.inventory.next_serial();
    return true;
  }

  // A slow disk holds nothing back, or the seal would wait for that.
  void give_back(std::vector<Sorter::Record>& displaced) {
    while (!sorter_.empty()) displaced.push_back(sorter_.take());
  }

  Result<> add(Sorter::Record record) {
    if (stays_slow()) return put(record);
    sorter_.add(std::move(record));
    while (sorter_.overflows(disk_.room_bytes())) MT_TRY(put(sorter_.take()));
    return {};
  }

  // Writes to a draft go on succeeding after its disk has been taken away. Only the seal would fail.
  [[nodiscard]] Result<> check_draft() const {
    if (empty() || disk_.generation() == generation_) return {};
    return fail(Code::unavailable, "disk {} has failed or been replaced", disk_.root().string());
  }

  [[nodiscard]] bool empty() const { return index_.empty() && sorter_.empty(); }
  [[nodiscard]] std::size_t blobs_written() const { return index_.size(); }

  Result<> seal() {
    while (!sorter_.empty()) MT_TRY(put(sorter_.take()));
    name_.record_bytes = written_ + filled_;
    name_.blobs = index_.size();
    MT_TRY(put(encode_tail(name_, index_).view()));
    MT_TRY(put(encode_page_table(name_, index_).view()));
    if (filled_ > 0) MT_TRY(flush());
    MT_TRY(wait_until_below(1));
    return disk_.publish(*draft_, name_);
  }

 private:
  [[nodiscard]] bool stays_slow() const { return context_.queue.activity(disk_.number()).stays_slow; }

  Result<> put(const Sorter::Record& record) {
    index_.push_back({record.extent, static_cast<std::uint32_t>(record.bytes.size() - kChecksumBytes)});
    return put(record.bytes.view());
  }

  Result<> put(ByteView bytes) {
    while (!bytes.empty()) {
      if (filled_ == 0) chunk_ = Blocks(kChunkBytes);
      const std::size_t count = std::min(bytes.size(), kChunkBytes - filled_);
      std::memcpy(chunk_.span().subspan(filled_).data(), bytes.data(), count);
      bytes = bytes.subspan(count);
      filled_ += count;
      if (filled_ == kChunkBytes) MT_TRY(flush());
    }
    return {};
  }

  Result<> flush() {
    MT_TRY(wait_until_below(kChunksInFlight));
    Operation write{.file = draft_->file(), .is_write = true, .buffer = std::move(chunk_)};
    write.disk = disk_.number();
    write.offset = written_;
    write.bytes = block_ceil(filled_);
    write.client = name_.version;
    std::ranges::fill(write.data().subspan(filled_), std::byte{});
    const auto done = [this](const Operation& finished) {
      disk_.observe(finished);
      const std::lock_guard lock(mutex_);
      if (!finished.complete()) error_number_ = finished.error_number();
      --in_flight_;
      changed_.notify_one();
    };
    written_ += std::exchange(filled_, 0);
    {
      const std::lock_guard lock(mutex_);
      ++in_flight_;
    }
    context_.io.submit(std::move(write), done);
    if (written_ % kCheckSpaceEvery == 0) disk_.check_space();
    return {};
  }

  Result<> wait_until_below(std::size_t chunks) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return in_flight_ < chunks; });
    if (error_number_ != 0) return file_error(error_number_, disk_.root());
    return {};
  }

  Context& context_;
  Disk& disk_;
  const bool even_if_full_;
  SegmentName name_;
  std::unique_ptr<Draft> draft_;
  std::uint64_t generation_ = 0;  // The disk's, when the draft was made.
  Sorter sorter_;
  std::vector<IndexEntry> index_;
  Blocks chunk_;
  std::size_t filled_ = 0;
  std::uint64_t written_ = 0;

  std::mutex mutex_;  // Shared with the I/O thread. Guards the rest.
  std::condition_variable changed_;
  std::size_t in_flight_ = 0;
  int error_number_ = 0;
};

class SegmentWriter final : public Writer {
 public:
  SegmentWriter(Context& context, Disks& disks, VersionId version, const Arrangement& arrangement)
      : version_(version),
        arrangement_(arrangement),
        salt_(salt_of(context.node, arrangement)),
        find_room_([&] { return find_room(context, disks); }) {
    for (Disk& disk : disks) streams_.emplace_back(context, disk, version, false);
  }
  SegmentWriter(Context& context, Disk& disk, VersionId version) : version_(version), salt_(0) {
    streams_.emplace_back(context, disk, version, true);
  }

  Result<> append(std::span<const Blob> blobs) override {
    for (const Blob& blob : blobs) {
      if (blob.bytes.size() > kMaxBlobBytes) {
        return fail(Code::invalid, "extent {} has more than {} bytes", blob.extent, kMaxBlobBytes);
      }
    }
    for (const Blob& blob : blobs) {
      Sorter::Record record{blob.extent, arrangement_.reads_first(blob.extent)};
      record.bytes.spare(kChecksumBytes + blob.bytes.size());
      record.bytes.put(blob_checksum(version_, blob.extent, blob.bytes));
      record.bytes.append(blob.bytes);
      const std::lock_guard lock(mutex_);
      if (sealed_) return fail(Code::invalid, "the segments are sealed already");
      if (health_) health_ = add(std::move(record));
      MT_TRY(Result<>(health_));
    }
    return {};
  }

  Result<> seal() override {
    const std::lock_guard lock(mutex_);
    if (std::exchange(sealed_, true) || !health_) return health_;
    std::vector<std::future<Result<>>> seals;
    for (Stream& stream : streams_) {
      if (!stream.empty())
        seals.push_back(std::async(std::launch::async | std::launch::deferred, &Stream::seal, &stream));
    }
    for (auto& seal : seals) {
      if (auto outcome = seal.get(); !outcome) health_ = std::move(outcome);
    }
    return health_;
  }

  std::size_t seal_what_fitted() override {
    std::unique_lock lock(mutex_);
    if (sealed_ || !out_of_room_) return 0;
    health_ = {};
    lock.unlock();
    if (!seal()) return 0;
    std::size_t blobs = 0;
    for (const Stream& stream : streams_) blobs += stream.blobs_written();
    return blobs;
  }

 private:
  Result<> add(Sorter::Record record) {
    for (const Stream& stream : streams_) MT_TRY(stream.check_draft());
    std::vector<Sorter::Record> displaced;
    MT_TRY(deal(std::move(record), displaced));
    while (!displaced.empty()) {
      for (Sorter::Record& each : std::exchange(displaced, {})) MT_TRY(deal(std::move(each), displaced));
    }
    return {};
  }

  Result<> deal(Sorter::Record record, std::vector<Sorter::Record>& displaced) {
    Stream* stream = stream_for(record.extent, displaced);
    if (stream == nullptr && find_room_()) stream = stream_for(record.extent, displaced);
    out_of_room_ = stream == nullptr;
    if (stream == nullptr) return no_room();
    return stream->add(std::move(record));
  }

  // Rehashing spreads an unusable disk's share evenly. The last tries take any disk that works.
  Stream* stream_for(ExtentId extent, std::vector<Sorter::Record>& displaced) {
    const std::size_t disks = streams_.size();
    std::uint64_t hash = arrangement_.dealing.disk(version_, salt_, extent, disks);
    const std::uint64_t key = mix64(version_ + salt_) ^ (extent / std::max(arrangement_.dealing.run, 1U));
    for (std::size_t attempt = 0; attempt < 4 * disks; ++attempt) {
      const bool choosy = attempt < 3 * disks;
      if (attempt > 0) hash = choosy ? mix64(mix64(key) + attempt) : attempt;
      Stream& stream = streams_[hash % disks];
      if (choosy && stream.lagging()) {
        stream.give_back(displaced);
      } else if (stream.open()) {
        return &stream;
      }
    }
    return nullptr;
  }

  const VersionId version_;
  const Arrangement arrangement_;
  const std::uint64_t salt_;
  const std::function<Result<>()> find_room_ = no_room;
  std::mutex mutex_;
  std::deque<Stream> streams_;
  Result<> health_;
  bool out_of_room_ = false;
  bool sealed_ = false;
};

}  // namespace

Result<std::unique_ptr<Writer>> make_writer(Context& context, Disks& disks, VersionId version,
                                            const Arrangement& arrangement) {
  MT_TRY(find_room(context, disks));
  return std::make_unique<SegmentWriter>(context, disks, version, arrangement);
}

std::unique_ptr<Writer> make_rewriter(Context& context, Disk& disk, VersionId version) {
  return std::make_unique<SegmentWriter>(context, disk, version);
}

}  // namespace microtome::store
