#include "formats/image.h"

#include <cmath>
#include <limits>

#include "base/checksum.h"
#include "base/frame_info.h"
#include "formats/deflate.h"
#include "formats/draft.h"
#include "formats/flat_file.h"
#include "formats/input.h"
#include "formats/sample.h"
#include "formats/space.h"
#include "geometry/reformat.h"
#include "geometry/spans.h"
#include "microtome/files.h"
#include "microtome/render.h"

namespace microtome::formats {
namespace {

// `image` is a Slice or a Rendering, and `last_axis` ends its shape.
Bytes encode_npy(const auto& image, VoxelType type, const char* last_axis) {
  std::string header = fmt::format("{{'descr': '{}', 'fortran_order': False, 'shape': ({}, {}{})}}",
                                   numpy_type(type), image.height, image.width, last_axis);
  header.resize(117, ' ');  // The values start at byte 128.
  header += '\n';
  Bytes out(bytes_of({"\x93NUMPY\x01\x00", 8}));
  out.put(static_cast<std::uint16_t>(header.size()));
  out.append(bytes_of(header));
  out.append(image.pixels);
  return out;
}

template <class T>
DisplayWindow range_of(const Slice& slice) {
  double low = std::numeric_limits<double>::max();
  double high = -low;
  for (std::size_t i = 0; i < slice.pixels.size() / sizeof(T); ++i) {
    const auto value = static_cast<double>(load<T>(slice.pixels.data(), i));
    if (!std::isfinite(value)) continue;
    low = std::min(low, value);
    high = std::max(high, value);
  }
  if (low > high) return {};
  const Volume& volume = slice.scan->volume;
  const double width = low == high ? 1 : high - low;
  return {(low + width / 2) * volume.slope + volume.intercept, width * std::abs(volume.slope)};
}

// The real value that the window's straight line shows as its curve shows `real`.
double straightened(const DisplayWindow& window, double real) {
  const auto& curve = window.curve;
  if (curve.empty() || std::isnan(real)) return real;
  const auto next = std::ranges::lower_bound(curve, real, {}, [](const auto& point) { return point[0]; });
  const auto [from, dark] = next == curve.begin() ? *next : next[-1];
  const auto [to, bright] = next == curve.end() ? next[-1] : *next;
  const double brightness = from == to ? dark : std::lerp(dark, bright, (real - from) / (to - from));
  return window.centre + ((brightness - 0.5) * window.width);
}

template <class T>
Bytes grey_levels(const Slice& slice, const DisplayWindow& window) {
  const Volume& volume = slice.scan->volume;
  const double per_real = (volume.inverted ? -255 : 255) / window.width;
  const auto level = [&](double stored) {
    const double grey =
        (straightened(window, stored * volume.slope + volume.intercept) - window.centre) * per_real + 128;
    return static_cast<std::byte>(static_cast<int>(grey > 0 ? std::min(grey, 255.0) : 0));  // NaN gives 0.
  };
  Bytes greys(slice.pixels.size() / sizeof(T));
  const std::span<std::byte> out = greys.span();
  const std::byte* pixels = slice.pixels.data();
  if constexpr (sizeof(T) <= 2) {
    using Bits = std::make_unsigned_t<T>;
    std::vector<std::byte> table(std::size_t{1} << (8 * sizeof(T)));
    for (std::size_t i = 0; i < table.size(); ++i) table[i] = level(static_cast<T>(i));
    const std::byte* levels = table.data();
    for (std::size_t i = 0; i < out.size(); ++i) out[i] = levels[load<Bits>(pixels, i)];
  } else {
    for (std::size_t i = 0; i < out.size(); ++i) out[i] = level(static_cast<double>(load<T>(pixels, i)));
  }
  return greys;
}

// For each row, the runs of pixels that have a sample inside the scan.
Result<std::vector<std::vector<geometry::Range>>> inside_runs(const Slice& slice) {
  std::vector<std::vector<geometry::Range>> inside(slice.height);
  if (slice.request.curve) {
    using geometry::Reformat;
    const auto columns =
        MT_TRY(Reformat::decode(Reformat::encode(*slice.scan, slice.request).view())).inside_columns();
    for (std::size_t j = 0; j < slice.height; ++j) {
      if (const geometry::Range run{columns.at(2 * j), columns.at((2 * j) + 1)}; !run.empty())
        inside[j].push_back(run);
    }
    return inside;
  }
  const auto plane = MT_TRY(geometry::Plane::make(geometry::shape_of(*slice.scan), slice.request));
  geometry::Spans spans;
  for (std::int32_t k = 0; k < plane.planes; ++k) {
    spans.find(plane, plane.scan_region(), k, {0, plane.height});
    for (std::int32_t j = 0; j < plane.height; ++j) {
      const geometry::Range run{spans.begin[j], spans.end[j]};
      if (run.empty()) continue;
      std::vector<geometry::Range>& runs = inside[j];
      if (runs.empty() || run.begin > runs.back().end || run.end < runs.back().begin) runs.push_back(run);
      runs.back() = {std::min(runs.back().begin, run.begin), std::max(runs.back().end, run.end)};
    }
  }
  return inside;
}

// No fill value would do: the lowest of an unsigned CT is air, which a lung window shows as grey.
Result<> blacken_outside(const Slice& slice, std::span<std::byte> greys) {
  if (slice.stats.inside_pixels == greys.size()) return {};
  const auto inside = MT_TRY(inside_runs(slice));
  std::vector<std::byte> shown(slice.width);
  for (std::size_t j = 0; j < slice.height; ++j) {
    const std::span<std::byte> row = greys.subspan(j * slice.width, slice.width);
    std::ranges::fill(shown, std::byte{});
    for (const auto [begin, end] : inside[j]) std::copy_n(&row[begin], end - begin, &shown[begin]);
    std::ranges::copy(shown, row.begin());
  }
  return {};
}

// Each row as its difference from the one above: PNG's filter 2.
Bytes filter_rows(ByteView pixels, std::size_t height) {
  const std::size_t width = pixels.size() / height;
  Bytes rows((width + 1) * height);
  const std::vector<std::uint8_t> zeros(width);
  const std::uint8_t* above = zeros.data();
  for (std::size_t y = 0; y < height; ++y) {
    const auto* row = reinterpret_cast<const std::uint8_t*>(pixels.data()) + y * width;
    auto* out = reinterpret_cast<std::uint8_t*>(rows.data()) + y * (width + 1);
    *out++ = 2;
    for (std::size_t x = 0; x < width; ++x) out[x] = row[x] - above[x];
    above = row;
  }
  return rows;
}

// libpng would compress with zlib, several times slower than ISA-L.
Bytes encode_png(ByteView pixels, std::uint32_t width, std::uint32_t height, bool colour) {
  Bytes out(bytes_of("\x89PNG\r\n\x1A\n"));
  const auto chunk = [&](std::string_view name, const auto& write_body) {
    const std::size_t start = out.size();
    out.put(std::uint32_t{});
    out.append(bytes_of(name));
    write_body();
    out.patch(start, std::byteswap(static_cast<std::uint32_t>(out.size() - start - 8)));
    out.put(std::byteswap(crc32(out.view().subspan(start + 4))));
  };
  chunk("IHDR", [&] {
    out.put(std::array{std::byteswap(width), std::byteswap(height)});
    out.put(std::array<std::uint8_t, 5>{8, static_cast<std::uint8_t>(colour ? 2 : 0), 0, 0, 0});
  });
  chunk("IDAT", [&] { append_deflated(out, filter_rows(pixels, height).view(), Deflate::zlib_stream); });
  chunk("IEND", [] {});
  return out;
}

// A curved reformat lies in no plane, so it has only a spacing.
Bytes encode_flat(const Slice& slice, FlatFormat format) {
  const FrameIndex frame = slice.request.frame;
  Volume volume = picked_volume(slice.scan->volume, {frame.time, frame.channel}).value();
  volume.dims = {slice.width, slice.height, 1};
  Lattice lattice;
  if (const std::optional<Affine> grid = pixel_grid(slice)) {
    lattice = Lattice::of(*grid);
    volume.origin_mm = lattice.origin;
  } else if (const auto& curve = slice.request.curve) {
    lattice = lattice.scaled({curve->pixel, curve->pixel, curve->pixel});
    if (volume.affine) volume.spacing_mm = lattice.spacing();
    volume.affine.reset();
    volume.origin_mm.reset();
  }
  const FlatFile file(format, volume, lattice);
  Bytes room;
  Bytes out(file.header());
  out.append(file.convert(slice.pixels, room));
  return out;
}

Result<> check_whole(const Slice& slice) {
  if (slice.scan && !slice.pixels.empty() &&
      slice.pixels.size() == std::size_t{slice.width} * slice.height * voxel_bytes(slice.scan->volume.type))
    return {};
  return fail(Code::invalid, "the slice lacks its scan, or the pixels of its width and height");
}

}  // namespace

Result<ImageFormat> image_format(const Path& path) {
  using enum ImageFormat;
  for (const auto& [extension, format] : {std::pair(".raw", raw),
                                          {".npy", npy},
                                          {".png", png},
                                          {".nii", nifti},
                                          {".nii.gz", nifti_gzip},
                                          {".nrrd", nrrd},
                                          {".tif", tiff},
                                          {".tiff", tiff}}) {
    if (has_extension(path, extension)) return format;
  }
  return refuse(path, "a slice is written as .png, .tif, .nii, .nii.gz, .nrrd, .npy or .raw");
}

Result<Bytes> encode_image(const Slice& slice, ImageFormat format, std::optional<DisplayWindow> window,
                           bool black_outside) {
  MT_TRY(check_whole(slice));
  const Volume& volume = slice.scan->volume;
  if (window && !(std::isfinite(window->centre) && std::isfinite(window->width) && window->width > 0)) {
    return fail(Code::invalid, "a window needs a finite centre and a positive width");
  }
  if (format == ImageFormat::raw) return Bytes(ByteView(slice.pixels));
  if (format == ImageFormat::npy)
    return encode_npy(slice, volume.type, volume.type == VoxelType::rgb8 ? ", 3" : "");
  if (format == ImageFormat::nifti) return encode_flat(slice, FlatFormat::nifti);
  if (format == ImageFormat::nrrd) return encode_flat(slice, FlatFormat::nrrd);
  if (format == ImageFormat::tiff) return encode_flat(slice, FlatFormat::tiff);
  if (format == ImageFormat::nifti_gzip) {
    Bytes packed;
    append_deflated(packed, encode_flat(slice, FlatFormat::nifti).view(), Deflate::gzip_stream);
    return packed;
  }
  if (volume.type == VoxelType::rgb8) return encode_png(slice.pixels, slice.width, slice.height, true);
  if (!window) window = channel_window(volume, slice.request.frame.channel);
  Bytes greys = visit(sample_of(volume.type), [&]<class T>(T) {
    return grey_levels<T>(slice, window ? *window : range_of<T>(slice));
  });
  if (black_outside) MT_TRY(blacken_outside(slice, greys.span()));
  return encode_png(greys.view(), slice.width, slice.height, false);
}

Result<ImageFormat> rendering_format(const Path& path) {
  if (const Result<ImageFormat> format = image_format(path); format && *format <= ImageFormat::png)
    return format;
  return refuse(path, "a 3-D view is written as .png, .npy or .raw");
}

Result<Bytes> encode_rendering(const Rendering& rendering, ImageFormat format) {
  const std::size_t count = std::size_t{rendering.width} * rendering.height;
  if (count == 0 || rendering.pixels.size() != 4 * count)
    return fail(Code::invalid, "the 3-D view lacks the pixels of its width and height");
  if (format == ImageFormat::raw) return Bytes(ByteView(rendering.pixels));
  if (format == ImageFormat::npy) return encode_npy(rendering, VoxelType::uint8, ", 4");
  Bytes colours(3 * count);
  for (std::size_t pixel = 0; pixel < count; ++pixel)
    std::memcpy(colours.data() + (3 * pixel), &rendering.pixels[4 * pixel], 3);
  return encode_png(colours.view(), rendering.width, rendering.height, true);
}

Result<> write_output(const Path& path, ByteView content) {
  Draft draft = MT_TRY(Draft::file(path));
  MT_TRY(draft.write_at(0, content));
  return draft.publish();
}

}  // namespace microtome::formats

namespace microtome {

Result<> save_rendering(const Path& path, const Rendering& rendering) {
  using namespace formats;
  return write_output(path, MT_TRY(encode_rendering(rendering, MT_TRY(rendering_format(path)))).view());
}

Result<> save_slice(const Path& path, const Slice& slice, std::optional<DisplayWindow> window,
                    bool black_outside) {
  using namespace formats;
  const ImageFormat format = MT_TRY(image_format(path));
  MT_TRY(check_whole(slice));
  if (format == ImageFormat::raw) return write_output(path, slice.pixels);  // With no copy.
  return write_output(path, MT_TRY(encode_image(slice, format, std::move(window), black_outside)).view());
}

}  // namespace microtome
