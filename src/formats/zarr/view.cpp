#include "formats/zarr/view.h"

#include <deque>
#include <map>

#include "base/parallel.h"
#include "flow/window.h"
#include "formats/dense.h"
#include "formats/layers.h"

namespace microtome::formats::zarr {
namespace {

// Ingest asks for boxes this deep. Thinner chunks would be decoded again for every box, so they are
// read as whole planes instead.
constexpr std::uint64_t kBoxDepth = 32;
constexpr std::size_t kThreadsPerBox = 4;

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

// Thread-safe. Half of the memory is for chunks that are kept, and half for those in use.
class ChunkReader {
 public:
  ChunkReader(View view, std::size_t memory_bytes)
      : view_(std::move(view)), capacity_(chunks_kept(view_, memory_bytes)), in_use_(memory_bytes / 2) {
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
      const flow::Window::Credit credit = in_use_.take(2 * view_.array.chunk_bytes());
      const std::shared_ptr<Entry> entry = find(position);
      std::call_once(entry->once, [&] { entry->chunk = read_chunk(view_.array, position, take_spare()); });
      if (!entry->chunk) return std::unexpected(entry->chunk.error());
      copy(position, entry->chunk->view(), box, voxels);
      return {};
    });
  }

 private:
  struct Entry {
    explicit Entry(ChunkReader& reader) : owner(reader) {}
    ~Entry() {
      const std::scoped_lock lock(owner.spare_mutex_);
      if (chunk && !chunk->empty()) owner.spare_.push_back(std::move(*chunk));
    }

    ChunkReader& owner;
    std::once_flag once;
    Result<Bytes> chunk;
  };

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
  void copy(const Shape& position, ByteView chunk, const Box& box, std::span<std::byte> voxels) const {
    const Array& array = view_.array;
    const std::size_t width = fill_.size();
    const std::size_t colours = view_.axes[3] ? 3 : 1;
    const std::array<std::uint64_t, 4> start{box.start[0], box.start[1], box.start[2], 0};
    const std::array<std::uint64_t, 4> size{box.size[0], box.size[1], box.size[2], colours};
    const std::array<std::size_t, 4> to_step{colours * width, size[0] * colours * width,
                                             size[1] * size[0] * colours * width, width};
    const auto step_of = [&](std::size_t axis) {
      return chunk.empty() ? 0 : array.chunk_strides[axis] * width;
    };
    const std::byte* from = chunk.empty() ? fill_.data() : chunk.data();
    std::byte* to = voxels.data();
    for (std::size_t axis = 0; axis < position.size(); ++axis) {
      from += view_.corner[axis] % array.chunk[axis] * step_of(axis);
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
      from += (low - chunk_start) * from_step[i];
      to += (low - start[i]) * to_step[i];
    }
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
  }

  const View view_;
  const std::size_t capacity_;
  Bytes fill_;
  flow::Window in_use_;
  std::atomic<std::size_t> turn_ = 0;
  // The memory of dropped chunks. If it were freed, each thread's heap would keep its own peak, and
  // together they would pass the budget.
  std::mutex spare_mutex_;
  std::vector<Bytes> spare_;
  std::mutex mutex_;
  std::map<Shape, std::shared_ptr<Entry>> kept_;
  std::deque<Shape> oldest_first_;
  Pool pool_{usable_cores()};
};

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
  const std::size_t budget = opening.options.memory_bytes;
  // A chunk this large is held alone, beside its compressed bytes. By default that admits Dask's 128 MiB.
  if (view.array.chunk_bytes() > std::min(budget / 8 * 5, 1024 * kMiB)) {
    return refuse(view.array.folder,
                  "has chunks of {} MiB; the limit is 5/8 of the reader's {} MiB of the "
                  "memory budget (--memory-mb), and 1 GiB",
                  view.array.chunk_bytes() / kMiB, budget / kMiB);
  }
  const bool thin = is_thin(view);
  return [chunks = std::make_shared<ChunkReader>(std::move(view), memory_bytes), thin](
             const Box& box, std::span<std::byte> voxels) {
    // Smaller boxes come from several threads already.
    return chunks->read(box, voxels, thin || voxels.size() > 16 * kMiB ? usable_cores() : kThreadsPerBox);
  };
}

Result<> read_view(const Opening& opening, View view, Reader& reader) {
  const Dims& dims = reader.volume.dims;
  const Dims chunk = view.chunk_dims(dims);
  const bool thin = is_thin(view);
  const std::size_t kept = chunks_kept(view, opening.options.memory_bytes);
  const auto fits = [&](std::uint64_t rows, std::size_t layers = 1) {
    const auto [first, last] = view.chunks_of(
        {{}, {dims[0], static_cast<std::uint32_t>(std::min<std::uint64_t>(rows, dims[1])), 1}});
    return layers * count_between(first, last) <= kept;
  };
  // Boxes come in layers, and row by row within each. Chunks of about a box's depth are decoded two or three
  // times if the rows that a box touches are kept. Those of any other depth need their whole layer kept.
  const bool by_rows = !thin && chunk[2] <= 4 * kBoxDepth && fits(chunk[1] + kBoxDepth);
  // Boxes that reach into the next layer of chunks need that one too.
  const bool straddles = !thin && chunk[2] < dims[2] && chunk[2] % kBoxDepth != 0;
  const bool by_layers = chunk[2] > 1 && !by_rows && !fits(dims[1], straddles ? 2 : 1);
  reader.read = MT_TRY(box_reader(opening, view, opening.options.memory_bytes / (by_layers ? 2 : 1)));
  reader.grain = chunk;
  reader.access = thin ? Access::planes_in_order : Access::any_box;
  if (by_layers) read_by_layers(opening, reader);
  return {};
}

}  // namespace microtome::formats::zarr
