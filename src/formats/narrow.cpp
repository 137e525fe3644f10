// Storing int8, 32- and 64-bit integers and float64 in a voxel type.
#include <cmath>
#include <limits>

#include "formats/reader.h"

namespace microtome::formats {
namespace {

// Wide values pass through a buffer of this size. Boxes come from many threads at once, so theirs is small.
constexpr std::size_t kPlanesBatchBytes = 32 * kMiB;
constexpr std::size_t kBoxBatchBytes = 2 * kMiB;

// What the values seen so far have in common.
struct Census {
  double low = 0;
  double high = 0;
  bool whole = true;
  bool fits_float = true;
  bool of_integers = false;  // The file's type is one, so no large value has been rounded.

  template <class T>
  void add(ByteView samples) {
    for (std::size_t i = 0; i < samples.size() / sizeof(T); ++i) {
      const T value = load<T>(samples.data(), i);
      const auto real = static_cast<double>(value);
      low = std::min(low, real);
      high = std::max(high, real);
      // A double cannot tell large 64-bit integers apart; a long double can.
      using Exact = std::conditional_t<std::is_integral_v<T> && sizeof(T) == 8, long double, double>;
      fits_float &= static_cast<Exact>(static_cast<float>(value)) == static_cast<Exact>(value) ||  //
                    std::isnan(real);
      if constexpr (std::is_floating_point_v<T>) whole &= (real + 0x1.8p52) - 0x1.8p52 == real;
    }
  }

  [[nodiscard]] bool fits_ids() const { return whole && low >= 0 && high <= UINT32_MAX; }

  [[nodiscard]] bool fits_wide_ids() const { return of_integers && low >= 0; }

  // Nothing if no type holds every value.
  [[nodiscard]] std::optional<Sample> smallest_type(bool labels) const {
    if (whole && low >= 0 && high <= UINT8_MAX) return Sample::uint8;
    if (whole && low >= INT16_MIN && high <= INT16_MAX) return Sample::int16;
    if (whole && low >= 0 && high <= UINT16_MAX) return Sample::uint16;
    if (labels && fits_ids()) return Sample::uint32;
    if (labels && fits_wide_ids()) return Sample::uint64;
    return fits_float ? std::optional(Sample::float32) : std::nullopt;
  }
};

// Reads `box` in parts of `step`, and calls `use(samples, part)` until it returns false.
template <class Use>
Result<> read_in_batches(const Reader& wide, const Box& box, const Dims& step, const Use& use) {
  Bytes samples;
  bool wanted = true;
  return for_each_box(box, step, [&](const Box& part) -> Result<> {
    if (!wanted) return {};
    samples.resize(part.voxels() * sample_bytes(wide.sample));
    MT_TRY(wide.read(part, samples.span()));
    wanted = use(samples.view(), part);
    return {};
  });
}

// The largest part of `size` that the reader can give in so many bytes, or else the least that it gives.
Dims batch_of(const Reader& wide, const Dims& grain, const Dims& size, std::size_t batch_bytes) {
  return grown(wide.access == Access::any_box ? grain : Dims{size[0], size[1], 1}, size,
               batch_bytes / sample_bytes(wide.sample));
}

// Returns false if a value is outside the range of `To`.
template <class From, class To>
bool convert(ByteView samples, std::byte* out) {
  constexpr auto kLow = static_cast<double>(std::numeric_limits<To>::lowest());
  constexpr auto kHigh = static_cast<double>(std::numeric_limits<To>::max());
  for (std::size_t i = 0; i < samples.size() / sizeof(From); ++i) {
    const From value = load<From>(samples.data(), i);
    if constexpr (std::is_integral_v<From> && std::is_integral_v<To>) {
      if (!std::in_range<To>(value)) return false;
      store(out, i,
            static_cast<To>(value));  // NOLINT(bugprone-signed-char-misuse): an int8 is a number here.
    } else {
      const auto real = static_cast<double>(value);
      if (!(real >= kLow && real <= kHigh) && (std::is_integral_v<To> || std::isfinite(real))) return false;
      store(out, i, static_cast<To>(real));
    }
  }
  return true;
}

Result<> read_narrowed(const Path& path, const Reader& wide, Sample type, std::size_t batch_bytes,
                       const Box& box, std::span<std::byte> voxels) {
  // Blocks are taken one after another, since they may not all stay decoded from one batch to the next.
  Dims columns = box.size;
  if (wide.access == Access::any_box && wide.grain[0] > 1)
    columns = batch_of(wide, {wide.grain[0], box.size[1], box.size[2]}, box.size, batch_bytes);
  const std::size_t from_width = sample_bytes(wide.sample);
  const std::size_t to_width = sample_bytes(type);
  bool in_range = true;
  const auto convert_run = [&](ByteView samples, std::byte* out) {
    in_range &= visit(wide.sample, [&]<class From>(From) {
      return visit(type, [&]<class To>(To) { return convert<From, To>(samples, out); });
    });
    return Result<>();
  };
  MT_TRY(read_in_batches(
      wide, box, batch_of(wide, {1, 1, 1}, columns, batch_bytes), [&](ByteView samples, Box part) {
        for (std::size_t i = 0; i < 3; ++i) part.start[i] -= box.start[i];
        return for_each_run(box.size, part,
                            [&](std::uint64_t to, std::uint64_t from, std::uint64_t count) {
                              return convert_run(samples.subspan(from * from_width, count * from_width),
                                                 &voxels[to * to_width]);
                            }) &&
               in_range;
      }));
  if (!in_range) return refuse(path, "holds a value outside the range of {}", sample_name(type));
  return {};
}

}  // namespace

Result<Reader> narrow(const Opening& opening, Reader wide) {
  const Dims& dims = wide.volume.dims;
  const std::size_t budget = opening.options.memory_bytes;
  const std::size_t batch_bytes = std::min(kPlanesBatchBytes, budget / 4);
  const Dims batch = batch_of(wide, wide.grain, dims, batch_bytes);
  if (const std::size_t bytes = Box{{}, batch}.voxels() * sample_bytes(wide.sample); bytes > budget) {
    return refuse(opening.path,
                  "one plane of its {} values takes {} MiB, more than the reader's {} MiB of the memory "
                  "budget; raise --memory-mb",
                  sample_name(wide.sample), bytes / kMiB, budget / kMiB);
  }
  Census census{.of_integers = visit(wide.sample, []<class T>(T) { return std::is_integral_v<T>; })};
  for (std::uint32_t frame = 0; frame < wide.volume.frames() && (census.fits_float || census.fits_ids());
       ++frame) {
    if (wide.select) wide.select(wide.volume.frame_at(frame));
    MT_TRY(read_in_batches(wide, {{}, dims}, batch, [&](ByteView samples, const Box&) {
      visit(wide.sample, [&]<class T>(T) { census.add<T>(samples); });
      return census.fits_float || census.fits_ids();
    }));
  }
  if (wide.select) wide.select({});
  const bool labels = wide.volume.labels;
  const std::optional<Sample> exact = census.smallest_type(labels);
  Reader reader{wide.volume, exact.value_or(Sample::float32), wide.access};
  reader.finish = wide.finish;
  reader.select = wide.select;
  reader.doubts_from_reads = wide.doubts_from_reads;
  reader.attributes = wide.attributes;
  const std::string_view name = sample_name(wide.sample);
  if (exact) {
    if (!wide.computed && exact != wide.sample)
      reader.volume.source += fmt::format(", {} values stored exactly", name);
  } else if (labels) {
    return refuse(
        opening.path,
        "has {} labels that cannot be stored: renumber them as whole numbers from 0, in a type of integers",
        name);
  } else if (opening.options.round || wide.computed) {
    reader.volume.doubts.push_back(fmt::format("{} values were rounded to float32", name));
  } else {
    return refuse(opening.path,
                  "has {} values that float32 does not hold exactly. {}If they are measurements, "
                  "pass --round to store the nearest float32",
                  name,
                  census.fits_ids()        ? "If they are ids, pass --labels to keep them as uint32. "
                  : census.fits_wide_ids() ? "If they are ids, pass --labels to keep them as uint64. "
                  : census.whole           ? "If they are ids, renumber them to fit uint32. "
                                           : "");
  }
  const std::size_t each_bytes =
      wide.access == Access::any_box ? std::min(kBoxBatchBytes, batch_bytes) : batch_bytes;
  reader.read = [path = opening.path, each_bytes, wide = std::move(wide), type = reader.sample](
                    const Box& box, std::span<std::byte> voxels) {
    return read_narrowed(path, wide, type, each_bytes, box, voxels);
  };
  return reader;
}

}  // namespace microtome::formats
