// Siemens mosaics: the slices of a volume, tiled row by row into one square picture.
#include "formats/dicom/frame.h"
#include "formats/space.h"
#include "formats/text.h"

namespace microtome::formats::dicom {
namespace {

std::string_view up_to_nul(ByteView bytes) { return text_of(bytes).substr(0, text_of(bytes).find('\0')); }

// The numbers of one field in Siemens' private "CSA" image header, version 2.
std::vector<double> csa_numbers(std::string_view header, std::string_view wanted) {
  ByteReader in(bytes_of(header));
  if (text_of(in.take(4)) != "SV10") return {};
  for (auto fields = in.get<std::array<std::uint32_t, 3>>()[1]; fields > 0 && in.ok(); --fields) {
    const std::string_view name = up_to_nul(in.take(64));
    std::vector<double> values;
    for (auto items = in.get<std::array<std::uint32_t, 5>>()[3]; items > 0 && in.ok(); --items) {
      const std::size_t length = in.get<std::array<std::uint32_t, 4>>()[1];
      if (const auto value = parse_number(up_to_nul(in.take((length + 3) / 4 * 4)))) values.push_back(*value);
    }
    if (name == wanted) return values;
  }
  return {};
}

// The way from one tile to the next, which the orientation does not settle: it may be against the normal.
Result<Vec3> slice_direction(std::string_view csa, const Vec3& normal, std::optional<Order> order,
                             Image& image) {
  // Tools disagree on what the header means if the slices are numbered in reverse.
  const bool reversed = csa_numbers(csa, "ProtocolSliceNumber") > std::vector{1.0};
  if (const std::vector<double> stated = csa_numbers(csa, "SliceNormalVector");
      stated.size() == 3 && !reversed) {
    const double agreement = dot({stated[0], stated[1], stated[2]}, normal);
    if (std::abs(agreement) > 0.99) return normal * (agreement > 0 ? 1 : -1);
  }
  if (order != Order::rising && order != Order::falling) {
    return refuse(
        image.storage.path,
        "is a mosaic {}; if its tiles run towards the patient's left, back or head, as is usual, give "
        "--order rising, and otherwise --order falling",
        reversed ? "whose slices are numbered in reverse"
                 : "without the Siemens header that says which way its slices run");
  }
  image.ordered_by_user = true;
  return normal * ((normal[main_axis(normal)] > 0) == (order == Order::rising) ? 1 : -1);
}

}  // namespace

Result<std::vector<Frame>> unpack_mosaic(const Frame& whole, const Lookup& file, const OpenOptions& options,
                                         Image& image) {
  const std::string_view csa = file.text(Tag::siemens_csa);
  std::vector<double> count = csa_numbers(csa, "NumberOfImagesInMosaic");
  if (count.empty()) count = file.all_numbers(Tag::mosaic_slices);
  if (count.empty() || !(count[0] >= 1 && count[0] <= 4096)) {
    return refuse(whole.path(), "is a mosaic, but the Siemens header that counts its slices is missing");
  }
  const auto across = static_cast<std::uint32_t>(std::ceil(std::sqrt(count[0])));
  if (whole.size[0] % across != 0 || whole.size[1] % across != 0) {
    return refuse(whole.path(), "is a mosaic whose size does not divide into {} slices", count[0]);
  }
  const std::optional<double> gap =
      options.spacing_mm ? std::optional((*options.spacing_mm)[2]) : whole.stated_gap;
  if (!whole.position || !whole.directions || !whole.pixel_steps) {
    return refuse(whole.path(), "is a mosaic without a position, an orientation or a spacing");
  }
  if (!gap)
    return refuse(whole.path(),
                  "is a mosaic that does not say how far apart its slices are; give --spacing X,Y,Z");
  const auto& [along, down] = *whole.directions;
  const Vec3 step = MT_TRY(slice_direction(csa, unit(cross(along, down)), options.order, image)) * *gap;

  Frame tile = whole;
  tile.size = {whole.size[0] / across, whole.size[1] / across};
  // The stated position is the corner that the whole picture would have, if centred on the first slice.
  const Vec3 first = *whole.position +
                     along * ((*whole.pixel_steps)[0] * (whole.size[0] - tile.size[0]) / 2) +
                     down * ((*whole.pixel_steps)[1] * (whole.size[1] - tile.size[1]) / 2);
  std::vector<Frame> tiles;
  for (std::uint32_t i = 0; i < static_cast<std::uint32_t>(count[0]); ++i) {
    tile.corner = {i % across * tile.size[0], i / across * tile.size[1]};
    tile.position = first + step * i;
    tiles.push_back(tile);
  }
  return tiles;
}

}  // namespace microtome::formats::dicom
