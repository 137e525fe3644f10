// What a DICOM frame's stored values mean.
#include <deque>
#include <mutex>

#include "base/shared_state.h"
#include "formats/dicom/frame.h"
#include "formats/units.h"

namespace microtome::formats::dicom {
namespace {

constexpr std::size_t kRecentTables = 64;

// Whether two statements of a number differ only in their last digits.
bool near(double a, double b) { return std::abs(a - b) <= 1e-4 * std::abs(a); }

// Every file of a series repeats its table, of up to 65,536 entries. Thread-safe.
std::shared_ptr<const std::vector<double>> shared_table(std::vector<double> entries) {
  const SharedStateUse use;
  static std::mutex mutex;
  static auto& recent = *new std::deque<std::weak_ptr<const std::vector<double>>>;  // It outlasts `exit`.
  const std::scoped_lock lock(mutex);
  for (const auto& known : recent) {
    if (auto table = known.lock(); table && *table == entries) return table;
  }
  auto table = std::make_shared<const std::vector<double>>(std::move(entries));
  recent.push_front(table);
  if (recent.size() > kRecentTables) recent.pop_back();
  return table;
}

// Attributes that hold a stored value have the pixels' sign, whatever their VR says.
std::int32_t stored_value(std::uint16_t word, const Image& image) {
  return image.is_signed ? static_cast<std::int16_t>(word) : word;
}

// PS3.3, C.11.1. Nothing if the table does not match its descriptor or the pixels.
std::optional<ValueTable> read_table(const Lookup& item, Tag of_descriptor, Tag of_data, const Image& image) {
  ByteReader descriptor(bytes_of(item.text(of_descriptor)));
  const auto [stated, first, bits] = descriptor.get<std::array<std::uint16_t, 3>>();
  const std::size_t count = stated == 0 ? 65536 : stated;
  const ByteView data = bytes_of(item.text(of_data));
  // Entries of eight bits are packed, or else each padded to a word.
  const bool packed = bits == 8 && data.size() != 2 * count && data.size() == count + (count % 2);
  if (!descriptor.ok() || image.storage.float_pixels || (!packed && data.size() != 2 * count))
    return std::nullopt;
  std::vector<double> entries(count);
  for (std::size_t i = 0; i < count; ++i)
    entries[i] = packed ? load<std::uint8_t>(data.data(), i) : load<std::uint16_t>(data.data(), i);
  return ValueTable{stored_value(first, image), shared_table(std::move(entries))};
}

std::optional<Palette> read_palette(const Lookup& file, const Image& image) {
  using enum Tag;
  const auto red = read_table(file, red_descriptor, red_palette, image);
  const auto green = read_table(file, green_descriptor, green_palette, image);
  const auto blue = read_table(file, blue_descriptor, blue_palette, image);
  if (!red || !green || !blue) return std::nullopt;
  Palette palette{*red, *green, *blue};
  // Whatever the descriptor says, writers put eight bits in either half of a word.
  const auto is_wide = [](const ValueTable& table) { return std::ranges::max(*table.entries) > 255; };
  if (std::ranges::none_of(palette, is_wide)) return palette;
  for (ValueTable& table : palette) {
    std::vector<double> entries = *table.entries;
    for (double& entry : entries) entry /= 256;
    table.entries = shared_table(std::move(entries));
  }
  return palette;
}

std::optional<std::string> rescale_unit(const Lookup& own, const Image& image) {
  if (image.modality == "PT") return value_unit(own.text(Tag::pet_units));
  if (image.modality == "RTDOSE") return value_unit(own.text(Tag::dose_units));
  if (own.text(Tag::slope).empty() && own.text(Tag::intercept).empty()) return std::nullopt;
  // A CT image must have a Rescale Type unless it is in Hounsfield units (PS3.3, C.8.2.1).
  const bool implied = own.text(Tag::rescale_type).empty() && !image.localiser &&
                       own.text(Tag::sop_class) == "1.2.840.10008.5.1.4.1.1.2";
  return implied ? "HU" : value_unit(own.text(Tag::rescale_type));
}

// A Real World Value Mapping also starts from stored values (PS3.3, C.7.6.16.2.11). Other tools show the
// rescaled values, so it is the scaling only where there is no other.
Result<> read_mapping(const Lookup& own, Image& image, Scaling& scaling) {
  const double count = own.number(Tag::mappings).value_or(0);
  if (count == 0) return {};
  if (count > 1) {
    image.doubts.emplace("the file has several Real World Value Mappings, and none was applied");
    return {};
  }
  Scaling mapped{.slope = MT_TRY(own.number_or(Tag::mapping_slope, "Real World Value Slope", 0)),
                 .intercept = MT_TRY(own.number_or(Tag::mapping_intercept, "Real World Value Intercept", 0)),
                 .unit = value_unit(own.text(Tag::mapping_unit))};
  const std::optional<std::uint16_t> first = own.number<std::uint16_t>(Tag::mapping_first);
  if (mapped.slope == 0 && first && !image.storage.float_pixels) {
    if (std::vector<double> entries = own.all_numbers(Tag::mapping_table); !entries.empty()) {
      mapped.table = {stored_value(*first, image), shared_table(std::move(entries))};
    }
  }
  if (mapped.slope == 0 && !mapped.table) {
    image.doubts.emplace("the Real World Value Mapping has no slope or table, and was not applied");
  } else if (!scaling.table && near(scaling.slope, mapped.slope) &&
             near(scaling.intercept, mapped.intercept)) {
    if (!scaling.unit) scaling.unit = mapped.unit;
  } else if (!scaling.table && scaling.slope == 1 && scaling.intercept == 0 && !scaling.unit) {
    scaling = mapped;
    scaling.mapped = true;
  } else {
    image.doubts.emplace("the Real World Value Mapping differs from the rescaling, and was not applied");
  }
  return {};
}

// Padding marks what is no part of the picture (PS3.3, C.7.5.1.1.2). Where it would show as tissue, it
// becomes the lowest stored value.
void read_padding(const Lookup& file, bool low_is_dark, Image& image) {
  for (const Tag tag : {Tag::float_padding, Tag::double_padding}) {
    if (const auto value = file.number(tag)) {
      image.doubts.insert(fmt::format("stored values of {:g} are padding, and were kept", *value));
    }
  }
  const std::optional<std::uint16_t> word = file.number<std::uint16_t>(Tag::padding);
  if (!word || image.storage.float_pixels || image.bits_stored < 2) return;
  const std::int32_t value = stored_value(*word, image);
  const std::uint32_t bits = std::min(image.bits_stored, 30U);
  const std::int32_t limit =
      stored_value(file.number<std::uint16_t>(Tag::padding_limit).value_or(*word), image);
  const std::int32_t lowest = image.is_signed ? -(1 << (bits - 1)) : 0;
  const std::int32_t highest = lowest + (1 << bits) - 1;
  const Padding padding{std::min(value, limit), std::max(value, limit), low_is_dark ? lowest : highest};
  const std::string values =
      value == limit ? std::to_string(value) : fmt::format("{} to {}", padding.low, padding.high);
  if (padding.low < lowest || padding.high > highest || (low_is_dark && padding.low > 0)) {
    image.padding = padding;
    image.doubts.insert(fmt::format("stored values of {} are padding, and became {}", values, padding.fill));
  } else if (padding.high != lowest || !low_is_dark) {
    image.doubts.insert(fmt::format("stored values of {} are padding, and were kept", values));
  }
}

Voi read_voi(const Lookup& own, const Scaling& scaling, Image& image) {
  using enum Tag;
  const std::optional<double> centre = own.number(window_centre);
  Voi voi{centre.value_or(0), centre ? own.number(window_width).value_or(0) : 0};
  const std::string_view function = own.text(voi_function);
  if (function == "SIGMOID") voi.function = Voi::Function::sigmoid;
  if (function == "LINEAR_EXACT") voi.function = Voi::Function::linear_exact;
  if (voi.function == Voi::Function::linear && !function.empty() && function != "LINEAR")
    image.doubts.emplace("the VOI LUT Function is of no known kind, and was taken for LINEAR");
  if (own.text(lut_descriptor).empty() || own.text(voi_lut).empty()) return voi;
  voi.table = read_table(own, lut_descriptor, lut_data, image);
  if (!voi.table) {
    image.doubts.emplace("the VOI LUT does not match its descriptor or the pixels, and was not applied");
    return voi;
  }
  const auto descriptor = load<std::array<std::uint16_t, 3>>(bytes_of(own.text(lut_descriptor)).data(), 0);
  // Its first value has a sign if the values that are looked up can be negative.
  const bool rescaled = !scaling.table && !scaling.mapped;
  const bool has_sign = (image.is_signed && (rescaled || scaling.mapped)) ||
                        (rescaled && std::min(scaling(0), scaling(std::exp2(image.bits_stored) - 1)) < 0);
  voi.table->first = has_sign ? static_cast<std::int16_t>(descriptor[1]) : descriptor[1];
  voi.table_bits = descriptor[2];
  return voi;
}

}  // namespace

Result<> read_values(const Elements& elements, const Lookup& own, Image& image, Frame& frame) {
  if (image.raster.samples > 1) return {};
  if (frame.index == 0 && image.photometric == "PALETTE COLOR") image.palette = read_palette(own, image);
  Scaling& scaling = frame.scaling;
  scaling.slope = MT_TRY(own.number_or(Tag::slope, "Rescale Slope", 1));
  scaling.intercept = MT_TRY(own.number_or(Tag::intercept, "Rescale Intercept", 0));
  // A file may repeat its scaling as a rescaling, for viewers that know no other. The two never multiply.
  const bool rescaled = scaling.slope != 1 || scaling.intercept != 0;
  if (const double dose = MT_TRY(own.number_or(Tag::dose_scaling, "Dose Grid Scaling", 1)); dose != 1) {
    if (rescaled && !(near(dose, scaling.slope) && scaling.intercept == 0))
      return refuse(own.path(),
                    "its Dose Grid Scaling and its Rescale Slope or Intercept give different doses");
    scaling.slope = dose;
  }
  // A PET scales each slice by its brightest voxel, so one that caught no counts may have a slope of zero.
  if (scaling.slope == 0 && image.modality != "PT")
    return refuse(own.path(), "its Rescale Slope or Dose Grid Scaling is zero");
  scaling.unit = rescale_unit(own, image);
  if (const auto items = elements.list(Tag::modality_lut); !items.empty() && !items[0].empty()) {
    if (rescaled) return refuse(own.path(), "has both a Modality LUT and a Rescale Slope or Intercept");
    const Lookup item(elements, items[0]);
    scaling = {.table = read_table(item, Tag::lut_descriptor, Tag::lut_data, image),
               .unit = value_unit(item.text(Tag::lut_type))};
    if (!scaling.table)
      return refuse(item.path(), "its Modality LUT does not match its descriptor or its pixels");
  }
  MT_TRY(read_mapping(own, image, scaling));
  if (frame.index == 0) read_padding(own, image.inverted == (scaling.slope < 0), image);
  frame.voi = read_voi(own, scaling, image);
  return {};
}

}  // namespace microtome::formats::dicom
