#include "formats/chunks/absent.h"

#include <cmath>

#include "base/parallel.h"
#include "formats/chunks/ahead.h"
#include "formats/paths.h"

namespace microtome::formats::chunks {
namespace {

// A grid of more chunks than this is taken for a wrong shape, and is not searched.
constexpr std::uint64_t kMostChunks = 1U << 30;
constexpr double kFewFrames = 4;
constexpr std::uint64_t kMostProbes = 1U << 20;
// A sound mask may graze the face of an absent chunk, but then it is twice as wide this many planes further
// in.
constexpr std::uint32_t kTaperPlanes = 3;
// Fewer voxels than this on all such faces together are specks, which lie there by chance.
constexpr std::uint64_t kTellingVoxels = 8;
constexpr std::size_t kFacesAtOnce = 1024;
// A filter spreads values this far, in voxels of the level that it makes.
constexpr std::uint32_t kFilterReach = 4;
// Further off, a spline still rings with up to this share of the values that it passed.
constexpr double kRinging = 1e-3;

// Calls `visit` with the voxels of each chunk that exists.
Result<> for_each_present(const View& view, const Dims& dims,
                          const std::function<Result<>(const Box&)>& visit) {
  const auto [first, last] = view.chunks_of({{}, dims});
  const Dims chunk = view.chunk_dims(dims);
  // Listing the whole array for each of its frames would take quadratic time.
  const Box whole{{}, dims};
  if (view.array.values() > kFewFrames * static_cast<double>(whole.voxels()) &&
      whole.voxels() / Box{{}, chunk}.voxels() <= kMostProbes) {
    return for_each_box(whole, chunk, [&](const Box& box) -> Result<> {
      return MT_TRY(view.array.has_chunk(view.chunks_of(box).first)) ? visit(box) : Result<>();
    });
  }
  return view.array.for_each_chunk([&](const Shape& position) {
    if (!std::ranges::equal(first, position, std::less_equal()) ||
        !std::ranges::equal(position, last, std::less_equal()))
      return Result<>();
    Box box;
    for (std::size_t i = 0; i < 3; ++i) {
      const std::optional<std::size_t> axis = view.axes[i];
      box.start[i] = axis ? position[*axis] * chunk[i] : 0;
      box.size[i] = std::min(chunk[i], dims[i] - box.start[i]);
    }
    return visit(box);
  });
}

Result<std::uint64_t> count_present(const View& view, const Dims& dims) {
  std::uint64_t count = 0;
  MT_TRY(for_each_present(view, dims, [&](const Box& /*chunk*/) {
    ++count;
    return Result<>();
  }));
  return count;
}

// A server's chunks would otherwise come one round trip after another.
Result<> fetch_early(const View& view, const Box& chunk) {
  if (!view.array.fetch_chunk || !is_url(view.array.folder)) return {};
  return view.array.fetch_chunk(view.chunks_of(chunk).first);
}

// The plane of a chunk that borders on an absent one, and a plane further in.
struct Face {
  Box outer;
  Box inner;
};

Result<> add_faces(const View& view, const Dims& dims, const Box& chunk, std::vector<Face>& faces) {
  for (std::size_t i = 0; i < 3; ++i) {
    const auto plane = [&](std::int64_t at) {
      Box box = chunk;
      box.start[i] = std::clamp<std::int64_t>(at, 0, dims[i] - 1);
      box.size[i] = 1;
      return box;
    };
    for (const std::int64_t way : {-1, 1}) {
      const std::int64_t edge = chunk.start[i] + (way < 0 ? 0 : chunk.size[i] - 1);
      if (MT_TRY(view.array.has_chunk(view.chunks_of(plane(edge + way)).first))) continue;
      MT_TRY(fetch_early(view, chunk));
      faces.push_back({plane(edge), plane(edge - (way * kTaperPlanes))});
    }
  }
  return {};
}

// Whether data reaches an absent chunk without tapering off.
Result<bool> stops_short(const Opening& opening, const View& view, const Dims& dims) {
  const Array& array = view.array;
  const std::size_t budget = opening.options.memory_bytes;
  const ReadBox read = MT_TRY(box_reader(opening, view, budget));
  const auto area = [&](const Box& plane) -> Result<std::uint64_t> {
    Bytes voxels(plane.voxels() * sample_bytes(array.sample));
    MT_TRY(read(plane, voxels.span()));
    return visit(array.sample, [&]<class T>(T) {
      std::uint64_t count = 0;
      for (std::size_t i = 0; i < plane.voxels(); ++i) {
        const T value = load<T>(voxels.data(), i);
        if (std::isnan(array.fill) ? !std::isnan(value) : value != static_cast<T>(array.fill)) ++count;
      }
      return count;
    });
  };
  const std::size_t threads =
      std::min(opening.options.threads, threads_within(budget, 4 * array.chunk_bytes()));
  Pool pool(threads);
  std::vector<Face> faces;
  std::atomic<std::uint64_t> cut_voxels = 0;
  const auto judge_faces = [&] {
    const std::vector<Face> batch = std::exchange(faces, {});
    return parallel_for(pool, batch.size(), threads, [&](std::size_t i) -> Result<> {
      const auto& [outer, inner] = batch[i];
      const std::uint64_t count = cut_voxels < kTellingVoxels ? MT_TRY(area(outer)) : 0;
      if (count > 0 && 2 * count > MT_TRY(area(inner)))
        cut_voxels += 2 * count >= outer.voxels() ? kTellingVoxels : count;
      return {};
    });
  };
  MT_TRY(for_each_present(view, dims, [&](const Box& chunk) -> Result<> {
    if (cut_voxels < kTellingVoxels) MT_TRY(add_faces(view, dims, chunk, faces));
    return faces.size() < kFacesAtOnce ? Result<>() : judge_faces();
  }));
  MT_TRY(judge_faces());
  return cut_voxels >= kTellingVoxels;
}

// The voxels of a coarser level that were made only from those of `box`. A filter may also blur along an axis
// that is not reduced, where a thin chunk is judged by its middle.
Box made_from(const Box& box, const Dims& chunk, const Dims& dims, const Dims& coarse) {
  Box inner;
  for (std::size_t i = 0; i < 3; ++i) {
    const std::uint64_t reach =
        coarse[i] == dims[i] ? std::min(kFilterReach, (chunk[i] - 1) / 2) : kFilterReach;
    const std::uint64_t end = box.start[i] + box.size[i];
    const std::uint64_t low =
        (std::uint64_t{box.start[i]} * coarse[i] / dims[i]) + (box.start[i] == 0 ? 0 : reach);
    const std::uint64_t high = end * coarse[i] / dims[i];
    const std::uint64_t margin = end == dims[i] ? 0 : reach;
    inner.start[i] = low;
    inner.size[i] = high > low + margin ? high - low - margin : 0;
  }
  return inner;
}

// The voxels of a coarser level that cover `box`.
Box reduced(const Box& box, const Dims& dims, const Dims& coarse) {
  Box cover;
  for (std::size_t i = 0; i < 3; ++i) {
    cover.start[i] = std::uint64_t{box.start[i]} * coarse[i] / dims[i];
    cover.size[i] =
        (std::uint64_t{box.start[i] + box.size[i] - 1} * coarse[i] / dims[i]) + 1 - cover.start[i];
  }
  return cover;
}

// The box and what a filter may have spread into it.
Box surroundings(const Box& box, const Dims& dims, std::uint32_t reach) {
  Box outer;
  for (std::size_t i = 0; i < 3; ++i) {
    outer.start[i] = box.start[i] - std::min(box.start[i], reach);
    outer.size[i] = std::min(box.start[i] + box.size[i] + reach, dims[i]) - outer.start[i];
  }
  return outer;
}

// The size of another level, if it has the same axes and is no larger.
std::optional<Dims> dims_of_level(const View& view, const Array& level) {
  const Shape& shape = view.array.shape;
  Dims coarse{1, 1, 1};
  if (level.shape.size() != shape.size()) return std::nullopt;
  for (std::size_t axis = 0; axis < shape.size(); ++axis) {
    const auto* found = std::ranges::find(view.axes.begin(), view.axes.begin() + 3, axis);
    const bool in_space = found != view.axes.begin() + 3;
    if (in_space ? level.shape[axis] > shape[axis] : level.shape[axis] != shape[axis]) return std::nullopt;
    if (in_space) coarse[found - view.axes.begin()] = level.shape[axis];
  }
  return coarse;
}

// The whole chunks that cover a box of a coarser level.
Box chunks_under(const Box& box, const Dims& chunk, const Dims& dims, const Dims& coarse) {
  Box under;
  for (std::size_t i = 0; i < 3; ++i) {
    const auto chunk_at = [&](std::uint64_t at) { return at * dims[i] / coarse[i] / chunk[i] * chunk[i]; };
    under.start[i] = chunk_at(box.start[i]);
    under.size[i] = std::min<std::uint64_t>(chunk_at(box.start[i] + box.size[i] - 1) + chunk[i], dims[i]) -
                    under.start[i];
  }
  return under;
}

// Whether the next level has data where a chunk is absent.
Result<bool> shows_data(const Opening& opening, const View& view, const View& level, const Dims& dims,
                        const Dims& coarse) {
  const Array& array = view.array;
  const Array& next = level.array;
  const ReadBox read = MT_TRY(box_reader(opening, level, opening.options.memory_bytes));
  Bytes voxels;
  // How far the values in a box of the next level lie from the fill value, at most.
  const auto peak = [&](const Box& box) -> Result<double> {
    voxels.resize(box.voxels() * sample_bytes(next.sample));
    MT_TRY(read(box, voxels.span()));
    double most = 0;
    visit(next.sample, [&]<class T>(T) {
      const auto fill = static_cast<double>(array.fill);
      // Averaging the fill value may round it.
      const double slack = std::is_integral_v<T> && fill != 0 ? 1 : 1e-4 * std::max(std::abs(fill), 1.0);
      for (std::size_t i = 0; i < box.voxels(); ++i) {
        const auto value = static_cast<double>(load<T>(voxels.data(), i));
        if (std::isnan(fill) && !std::isnan(value)) most = 1;
        if (const double off = std::abs(value - fill); off > slack) most = std::max(most, off);
      }
    });
    return most;
  };
  bool found = false;
  const Dims chunk = view.chunk_dims(dims);
  const auto exists = [&](const Box& box) { return array.has_chunk(view.chunks_of(box).first); };
  const auto judge = [&](const Box& box) -> Result<> {
    if (found) return {};
    Box inner = made_from(box, chunk, dims, coarse);
    // A filter reaches right through a small chunk, so one is judged only if all within reach are absent too.
    if (inner.voxels() == 0) {
      inner = reduced(box, dims, coarse);
      if (MT_TRY(peak(inner)) == 0) return {};
      bool near_data = false;
      MT_TRY(for_each_box(chunks_under(surroundings(inner, coarse, kFilterReach), chunk, dims, coarse), chunk,
                          [&](const Box& other) -> Result<> {
                            if (!near_data) near_data = MT_TRY(exists(other));
                            return {};
                          }));
      if (near_data) return {};
    }
    const double inside = MT_TRY(peak(inner));
    if (inside > 0) found = inside >= kRinging * MT_TRY(peak(surroundings(inner, coarse, 2 * kFilterReach)));
    return {};
  };
  std::vector<Box> gaps;
  const auto judge_gaps = [&]() -> Result<> {
    for (const Box& gap : std::exchange(gaps, {})) MT_TRY(judge(gap));
    return {};
  };
  MT_TRY(for_each_present(level, coarse, [&](const Box& present) {
    return for_each_box(chunks_under(present, chunk, dims, coarse), chunk, [&](const Box& box) -> Result<> {
      if (found || MT_TRY(exists(box))) return {};
      MT_TRY(fetch_early(level, present));
      gaps.push_back(box);
      return gaps.size() < kFacesAtOnce ? Result<>() : judge_gaps();
    });
  }));
  MT_TRY(judge_gaps());
  return found;
}

// What suggests that absent chunks held data. Empty if nothing does.
Result<std::string_view> sign_of_loss(const Opening& opening, const View& view,
                                      std::span<const Result<Array>> coarser, const Dims& dims) {
  if (!std::ranges::all_of(coarser, [](const Result<Array>& level) { return level.has_value(); }))
    return "so is one of the image's levels";
  if (const auto coarse = coarser.empty() ? std::nullopt : dims_of_level(view, *coarser.front())) {
    const View next{*coarser.front(), view.axes, view.corner};
    MT_TRY(locate_chunks(next, *coarse));
    if (MT_TRY(count_present(next, *coarse)) == 0) return "the next level has none at all";
    if (MT_TRY(shows_data(opening, view, next, dims, *coarse))) return "the next level has data there";
  }
  return MT_TRY(stops_short(opening, view, dims)) ? "the data stops short at their faces" : "";
}

}  // namespace

Result<> check_chunks(const Opening& opening, const View& view, std::span<const Result<Array>> coarser,
                      bool written_whole, Volume& volume) {
  const Box all{{}, volume.dims};
  const auto [first, last] = view.chunks_of(all);
  std::uint64_t total = 1;
  for (std::size_t axis = 0; axis < first.size(); ++axis) total *= last[axis] - first[axis] + 1;
  MT_TRY(locate_chunks(view, volume.dims));
  const std::uint64_t present = MT_TRY(count_present(view, volume.dims));
  if (present == total) return {};
  const std::string absent = fmt::format("{} of {} chunks are absent", total - present, total);
  const std::string_view sign = opening.options.absent_is_blank ? ""
                                : written_whole                 ? "an export leaves none out"
                                : present == 0                  ? "nothing is left to store"
                                : total > kMostChunks
                                    ? "the shape may be wrong"
                                    : MT_TRY(sign_of_loss(opening, view, coarser, volume.dims));
  if (!sign.empty()) {
    return refuse(
        view.array.folder,
        "{}, and {}: the copy may be incomplete. Copy the rest, or if they are blank, give --absent-is-blank",
        absent, sign);
  }
  volume.doubts.push_back(
      fmt::format("{}, and were read as {}", absent, visit(view.array.sample, [&]<class T>(T) {
                    return fmt::format("{}", static_cast<T>(view.array.fill));
                  })));
  return {};
}

}  // namespace microtome::formats::chunks
