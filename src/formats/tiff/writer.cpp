// The header of one uncompressed page. libtiff would put the directory last, and so could not stream.
#include <fmt/ranges.h>
#include <tiff.h>

#include "formats/space.h"
#include "formats/writer.h"
#include "microtome/slice.h"

namespace microtome::formats {
namespace {

struct Entry {
  std::uint16_t tag;
  std::uint16_t type;
  std::uint32_t count;
  std::uint32_t value;  // Or where the values are, if they take over four bytes.
};

std::array<std::uint32_t, 2> fraction(double value) {
  const double denominator = std::clamp(std::floor(INT32_MAX / value), 1.0, 1e9);
  return {static_cast<std::uint32_t>(std::clamp(std::round(value * denominator), 1.0, 1.0 * UINT32_MAX)),
          static_cast<std::uint32_t>(denominator)};
}

}  // namespace

// TIFF's own unit of length is the centimetre, and ImageJ, ITK and GDAL all heed that. It has no tag for a
// plane in space, so that goes in the description.
Bytes tiff_header(const Volume& volume, const Lattice& lattice, Sample sample) {
  const bool colour = sample == Sample::rgb8;
  const bool in_mm = volume.affine || volume.spacing_mm;
  const auto [width, height, depth] = volume.dims;
  const std::uint32_t bytes = sample_bytes(sample);
  const std::uint16_t bits = colour ? 8 : 8 * bytes;
  const std::uint32_t number = visit(sample, []<class T>(T) {
    return std::is_floating_point_v<T> ? SAMPLEFORMAT_IEEEFP
           : std::is_signed_v<T>       ? SAMPLEFORMAT_INT
                                       : SAMPLEFORMAT_UINT;
  });
  const Affine grid = lattice.affine();
  const std::string description =
      !volume.affine && !volume.origin_mm
          ? "Microtome"
          : fmt::format(R"({{"coordinates": "{}", "pixel_grid": [[{}], [{}], [{}], [{}]]}})",
                        coordinates_of(volume), fmt::join(grid[0], ", "), fmt::join(grid[1], ", "),
                        fmt::join(grid[2], ", "), fmt::join(grid[3], ", "));

  Bytes out(bytes_of({"II*\0\0\0\0\0", 8}));
  const auto place = [&](const auto& values) {
    out.put(values);
    return static_cast<std::uint32_t>(out.size() - sizeof values);
  };
  const auto density = [&](std::size_t axis) {
    return place(fraction((in_mm ? 10 : 1) / lattice.spacing()[axis]));
  };
  const std::uint32_t text_bytes = (description.size() + 2) / 2 * 2;
  std::array entries{
      Entry{TIFFTAG_IMAGEWIDTH, TIFF_LONG, 1, width},
      Entry{TIFFTAG_IMAGELENGTH, TIFF_LONG, 1, height},
      Entry{TIFFTAG_BITSPERSAMPLE, TIFF_SHORT, colour ? 3U : 1U,
            colour ? place(std::array{bits, bits, bits}) : bits},
      Entry{TIFFTAG_COMPRESSION, TIFF_SHORT, 1, COMPRESSION_NONE},
      Entry{TIFFTAG_PHOTOMETRIC, TIFF_SHORT, 1, colour ? 2U : 1U},
      Entry{TIFFTAG_IMAGEDESCRIPTION, TIFF_ASCII, static_cast<std::uint32_t>(description.size() + 1), 0},
      Entry{TIFFTAG_STRIPOFFSETS, TIFF_LONG, 1, 0},
      Entry{TIFFTAG_SAMPLESPERPIXEL, TIFF_SHORT, 1, colour ? 3U : 1U},
      Entry{TIFFTAG_ROWSPERSTRIP, TIFF_LONG, 1, height},
      Entry{TIFFTAG_STRIPBYTECOUNTS, TIFF_LONG, 1, width * height * bytes},
      Entry{TIFFTAG_XRESOLUTION, TIFF_RATIONAL, 1, density(0)},
      Entry{TIFFTAG_YRESOLUTION, TIFF_RATIONAL, 1, density(1)},
      Entry{TIFFTAG_RESOLUTIONUNIT, TIFF_SHORT, 1, in_mm ? 3U : 1U},
      Entry{TIFFTAG_SAMPLEFORMAT, TIFF_SHORT, colour ? 3U : 1U,
            colour ? place(std::array<std::uint16_t, 3>{1, 1, 1}) : number},
  };
  const auto point_here = [&](std::uint16_t tag, std::size_t ahead) {
    std::ranges::find(entries, tag, &Entry::tag)->value = out.size() + ahead;
  };
  point_here(TIFFTAG_IMAGEDESCRIPTION, 0);
  out.append(bytes_of(description + std::string(text_bytes - description.size(), '\0')));
  out.patch(4, static_cast<std::uint32_t>(out.size()));
  point_here(TIFFTAG_STRIPOFFSETS, 2 + sizeof entries + 4);
  out.put(static_cast<std::uint16_t>(entries.size()));
  out.put(entries);
  out.put(std::uint32_t{});  // No further page.
  return out;
}

}  // namespace microtome::formats
