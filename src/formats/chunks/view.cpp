#include "formats/chunks/view.h"

#include <deque>
#include <map>

#include "base/parallel.h"
#include "base/spill_file.h"
#include "flow/window.h"
#include "formats/chunks/ahead.h"
#include "formats/dense.h"
#include "formats/layers.h"

namespace microtome::formats::chunks {
namespace {

// Ingest asks for boxes this deep and this high: layer by layer, and row by row within each.
constexpr std::uint64_t kBoxDepth = 32;
constexpr std::size_t kThreadsPerBox = 4;
// A layer of chunks is spooled whole, so that each is decoded once, up to this many times the memory budget.
constexpr std::size_t kLargestLayer = 16;

bool is_thin(const View& view) {
  const std::optional<std::size_t> z = view.axes[2];
  return !z || view.array.chunk[*z] < kBoxDepth;
}

std::size_t chunks_kept(const View& view, std::size_t memory_bytes) {
  return std::max<std::size_t>(memory_bytes / 2 / (view.array.chunk_bytes() + 256), 1);
}

std::size_t count_between(const Shape& first, const Shape& last) {
  std::size_t count = 1;
  for (std::size_t axis = 0; axis < first.size(); ++axis) count *= last[axis] - first[axis] + 1;
  return count;
}

// Room for so many chunks, where those that must be kept do not fit in memory.
struct Spool {
  SpillFile file;
  std::size_t chunks = 0;
};

// Thread-safe. Half of the memory is for chunks that are kept, unless they are spooled, and the rest for
// those in use.
class ChunkReader {
 public:
  ChunkReader(View view, std::size_t memory_bytes, std::optional<Spool> spool)
      : view_(std::move(view)),
        spool_(std::move(spool)),
        capacity_(spool_ ? spool_->chunks : chunks_kept(view_, memory_bytes)),
        in_use_(spool_ ? memory_bytes : memory_bytes / 2) {
    while (fill_.size() < sample_bytes(view_.array.sample))
      visit(view_.array.sample, [&]<class T>(T) { fill_.put(static_cast<T>(view_.array.fill)); });
  }

  Result<> read(const Box& box, std::span<std::byte> voxels, std::size_t threads) {
    const auto [first, last] = view_.chunks_of(box);
    const std::size_t count = count_between(first, last);
    // Boxes that share chunks start at different ones, and so decode them in parallel.
    const std::size_t turn = threads == kThreadsPerBox ? turn_++ : 0;
    return parallel_for(pool_, count, threads, [&](std::size_t number) -> Result<> {
      Shape position = first;
      for (std::size_t axis = first.size(), rest = (number + turn) % count; axis-- > 0;) {
        position[axis] += rest % (last[axis] - first[axis] + 1);
        rest /= last[axis] - first[axis] + 1;
      }
      const Array& array = view_.array;
      const flow::Window::Credit credit = in_use_.take((2 * array.chunk_bytes()) + array.scratch_bytes);
      const std::shared_ptr<Entry> entry = find(position);
      std::call_once(entry->once, [&] { entry->chunk = load(position, *entry); });
      if (!entry->chunk) return std::unexpected(entry->chunk.error());
      return copy(position, *entry, box, voxels);
    });
  }

 private:
  struct Entry {
    explicit Entry(ChunkReader& reader) : owner(reader) {}
    ~Entry() {
      const std::scoped_lock lock(owner.spare_mutex_);
      if (chunk && !chunk->empty()) owner.spare_.push_back(std::move(*chunk));
      if (spooled_at) owner.free_places_.push_back(*spooled_at);
    }

    ChunkReader& owner;
    std::once_flag once;
    Result<Bytes> chunk;  // Empty if it is absent or spooled.
    std::optional<std::uint64_t> spooled_at;
  };

  Result<Bytes> load(const Shape& position, Entry& entry) {
    Bytes chunk = MT_TRY(view_.array.read_chunk(position, take_spare()));
    if (!spool_ || chunk.empty()) return chunk;
    MT_TRY(spool_->file.write(entry.spooled_at.emplace(take_place()), chunk.view()));
    keep_spare(std::move(chunk));
    return Bytes();
  }

  std::uint64_t take_place() {
    const std::scoped_lock lock(spare_mutex_);
    if (free_places_.empty()) return places_++ * view_.array.chunk_bytes();
    const std::uint64_t place = free_places_.back();
    free_places_.pop_back();
    return place;
  }

  void keep_spare(Bytes spare) {
    const std::scoped_lock lock(spare_mutex_);
    spare_.push_back(std::move(spare));
  }

  Bytes take_spare() {
    const std::scoped_lock lock(spare_mutex_);
    if (spare_.empty()) return {};
    Bytes spare = std::move(spare_.back());
    spare_.pop_back();
    spare.clear();
    return spare;
  }

  std::shared_ptr<Entry> find(const Shape& position) {
    const std::scoped_lock lock(mutex_);
    if (const auto found = kept_.find(position); found != kept_.end()) return found->second;
    if (kept_.size() == capacity_) {
      kept_.erase(oldest_first_.front());
      oldest_first_.pop_front();
    }
    oldest_first_.push_back(position);
    return kept_[position] = std::make_shared<Entry>(*this);
  }

  // Copies what the chunk and the box share. An absent chunk is the fill value with strides of zero.
  Result<> copy(const Shape& position, const Entry& entry, const Box& box, std::span<std::byte> voxels) {
    const bool absent = entry.chunk->empty() && !entry.spooled_at;
    const Array& array = view_.array;
    const std::size_t width = fill_.size();
    const std::size_t colours = view_.axes[3] ? 3 : 1;
    const std::array<std::uint64_t, 4> start{box.start[0], box.start[1], box.start[2], 0};
    const std::array<std::uint64_t, 4> size{box.size[0], box.size[1], box.size[2], colours};
    const std::array<std::size_t, 4> to_step{colours * width, size[0] * colours * width,
                                             size[1] * size[0] * colours * width, width};
    const auto step_of = [&](std::size_t axis) { return absent ? 0 : array.chunk_strides[axis] * width; };
    std::size_t first = 0;
    std::byte* to = voxels.data();
    for (std::size_t axis = 0; axis < position.size(); ++axis) {
      first += view_.corner[axis] % array.chunk[axis] * step_of(axis);
    }
    std::array<std::size_t, 4> count{1, 1, 1, 1};
    std::array<std::size_t, 4> from_step{};
    for (std::size_t i = 0; i < 4; ++i) {
      const std::optional<std::size_t> axis = view_.axes[i];
      if (!axis) continue;
      const std::uint64_t chunk_start = position[*axis] * array.chunk[*axis];
      const std::uint64_t low = std::max(chunk_start, start[i]);
      count[i] = std::min(chunk_start + array.chunk[*axis], start[i] + size[i]) - low;
      from_step[i] = step_of(*axis);
      first += (low - chunk_start) * from_step[i];
      to += (low - start[i]) * to_step[i];
    }
    Bytes spooled;
    if (spool_ && entry.spooled_at) {
      std::size_t bytes = width;
      for (std::size_t i = 0; i < 4; ++i) bytes += (count[i] - 1) * from_step[i];
      spooled = take_spare();
      spooled.resize(bytes);
      MT_TRY(spool_->file.read(*entry.spooled_at + first, spooled.span()));
    }
    const std::byte* from = absent            ? fill_.data()
                            : spooled.empty() ? entry.chunk->data() + first
                                              : spooled.data();
    for (std::size_t z = 0; z < count[2]; ++z) {
      for (std::size_t y = 0; y < count[1]; ++y) {
        const std::byte* in = from + z * from_step[2] + y * from_step[1];
        std::byte* out = to + z * to_step[2] + y * to_step[1];
        if (colours == 1) gather(in, from_step[0], width, {out, count[0] * width});
        for (std::size_t c = 0; colours == 3 && c < count[3]; ++c) {
          for (std::size_t x = 0; x < count[0]; ++x) out[3 * x + c] = in[x * from_step[0] + c * from_step[3]];
        }
      }
    }
    if (!spooled.empty()) keep_spare(std::move(spooled));
    return {};
  }

  const View view_;
  const std::optional<Spool> spool_;
  const std::size_t capacity_;
  Bytes fill_;
  flow::Window in_use_;
  std::atomic<std::size_t> turn_ = 0;
  // The memory of dropped chunks. If it were freed, each thread's heap would keep its own peak, and
  // together they would pass the budget.
  std::mutex spare_mutex_;
  std::vector<Bytes> spare_;
  std::vector<std::uint64_t> free_places_;  // In the spool, and under the same mutex.
  std::uint64_t places_ = 0;
  std::mutex mutex_;
  std::map<Shape, std::shared_ptr<Entry>> kept_;
  std::deque<Shape> oldest_first_;
  Pool pool_{usable_cores()};
};

Result<ReadBox> make_reader(const Opening& opening, View view, std::size_t memory_bytes,
                            std::size_t spooled_chunks) {
  const std::size_t budget = opening.options.memory_bytes;
  // A chunk this large is held alone, beside its compressed bytes. By default that admits Dask's 128 MiB.
  if (view.array.chunk_bytes() > std::min(budget / 8 * 5, 1024 * kMiB)) {
    return refuse(view.array.folder,
                  "has chunks of {} MiB; the limit is 5/8 of the reader's {} MiB of the "
                  "memory budget (--memory-mb), and 1 GiB",
                  view.array.chunk_bytes() / kMiB, budget / kMiB);
  }
  if (view.array.scratch_bytes > budget) {
    return refuse(
        view.array.folder,
        "decoding it takes {} MiB, more than the reader's {} MiB of the memory budget; raise --memory-mb",
        view.array.scratch_bytes / kMiB, budget / kMiB);
  }
  std::optional<Spool> spool;
  if (spooled_chunks > 0)
    spool = {MT_TRY(SpillFile::make(spooled_chunks * view.array.chunk_bytes(), "rows this wide")),
             spooled_chunks};
  const bool thin = is_thin(view);
  return [chunks = std::make_shared<ChunkReader>(std::move(view), memory_bytes, std::move(spool)), thin](
             const Box& box, std::span<std::byte> voxels) {
    // Smaller boxes come from several threads already.
    return chunks->read(box, voxels, thin || voxels.size() > 16 * kMiB ? usable_cores() : kThreadsPerBox);
  };
}

}  // namespace

std::pair<Shape, Shape> View::chunks_of(const Box& box) const {
  Shape first = corner;
  Shape last = corner;
  for (std::size_t i = 0; i < 4; ++i) {
    const std::optional<std::size_t> axis = axes[i];
    if (!axis) continue;
    first[*axis] = i < 3 ? box.start[i] : 0;
    last[*axis] = i < 3 ? box.start[i] + box.size[i] - 1 : 2;
  }
  for (std::size_t axis = 0; axis < first.size(); ++axis) {
    first[axis] /= array.chunk[axis];
    last[axis] /= array.chunk[axis];
  }
  return {first, last};
}

Dims View::chunk_dims(const Dims& dims) const {
  Dims size{1, 1, 1};
  for (std::size_t i = 0; i < 3; ++i) {
    if (const std::optional<std::size_t> axis = axes[i])
      size[i] = std::min<std::uint64_t>(array.chunk[*axis], dims[i]);
  }
  return size;
}

Result<ReadBox> box_reader(const Opening& opening, View view, std::size_t memory_bytes) {
  return make_reader(opening, std::move(view), memory_bytes, 0);
}

bool is_wide_plane(const Opening& opening, const Reader& reader, std::uint32_t block_rows) {
  const auto [x, y, z] = reader.volume.dims;
  return block_rows <= y / 4 &&
         kBoxDepth * x * y * sample_bytes(reader.sample) > opening.options.memory_bytes;
}

Result<> read_view(const Opening& opening, View view, Reader& reader) {
  const Dims& dims = reader.volume.dims;
  const Dims chunk = view.chunk_dims(dims);
  const bool thin = is_thin(view);
  const std::size_t budget = opening.options.memory_bytes;
  const std::size_t kept = chunks_kept(view, budget);
  const auto chunks_in = [&](std::uint64_t rows) {
    const auto [first, last] = view.chunks_of(
        {{}, {dims[0], static_cast<std::uint32_t>(std::min<std::uint64_t>(rows, dims[1])), 1}});
    return count_between(first, last);
  };
  // Chunks of up to a few boxes' depth are decoded a few times at most, if those that a row of boxes touches
  // are kept. Deeper ones need their whole layer kept. Thin ones are read as planes, unless those are too
  // large.
  const std::size_t layers =
      thin ? ((std::min<std::uint64_t>(kBoxDepth, dims[2]) + chunk[2] - 2) / chunk[2]) + 1 : 1;
  const std::size_t row = layers * chunks_in(chunk[1] + kBoxDepth);
  const bool wide = is_wide_plane(opening, reader, chunk[1]) &&
                    (thin || chunks_in(dims[1]) * view.array.chunk_bytes() > kLargestLayer * budget);
  const bool by_rows = chunk[2] <= 4 * kBoxDepth && (wide || (!thin && row <= kept));
  // Boxes that reach into the next layer of chunks need that one too.
  const bool straddles = !thin && chunk[2] < dims[2] && chunk[2] % kBoxDepth != 0;
  const bool by_layers = chunk[2] > 1 && !by_rows && (straddles ? 2 : 1) * chunks_in(dims[1]) > kept;
  const std::size_t spooled = by_rows && row > kept ? (thin ? 1 : 2) * row : 0;
  ReadBox read = MT_TRY(make_reader(opening, view, budget / (by_layers ? 2 : 1), spooled));
  reader.read = MT_TRY(fetching_ahead(std::move(view), dims, opening.options, std::move(read)));
  reader.grain = chunk;
  reader.access = thin && !by_rows ? Access::planes_in_order : Access::any_box;
  if (by_layers) read_by_layers(opening, reader);
  return {};
}

}  // namespace microtome::formats::chunks
