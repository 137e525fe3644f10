// What tells a DICOM frame from the others at its position.
#include <fmt/ranges.h>

#include "base/checksum.h"
#include "formats/dicom/frame.h"

namespace microtome::formats::dicom {
namespace {

// Settings that differ between the volumes of one series, and are the same throughout each volume.
std::string settings_of(const Lookup& own) {
  using enum Tag;
  std::vector<std::string_view> values{own.text(gradient), own.text(flip_angle), own.text(kernel),
                                       own.text(spin_labelling)};
  const auto add = [&](std::string_view creator, std::initializer_list<Tag> tags) {
    for (const Tag tag : tags) values.push_back(own.private_text(tag, creator));
  };
  add("siemens mr header", {siemens_b_value, siemens_gradient});
  add("gems_", {ge_gradient_x, ge_gradient_y, ge_gradient_z, ge_component});
  values.push_back(own.private_text(ge_b_value, "gems_"));
  values.back() = values.back().substr(0, values.back().find('\\'));
  add("philips", {philips_b_value, philips_gradient_x, philips_gradient_y, philips_gradient_z,
                  philips_b_number, philips_gradient_number, philips_spin_labelling});
  std::string settings;
  for (const std::string_view value : values) {
    const std::vector<double> numbers = parse_numbers(value, "\\");
    if (numbers.empty()) settings += value;
    // The last digits may differ from slice to slice. Adding zero turns -0 into 0.
    for (const double number : numbers) settings += fmt::format("{} ", std::round(number * 100) + 0);
    settings += '|';
  }
  return settings;
}

// When the frame was acquired. Every month counts as 31 days, which keeps the order.
double clock_of(const Lookup& own) {
  using enum Tag;
  constexpr std::size_t kDateDigits = 8;
  std::string_view moment = own.text(frame_acquisition_time);
  if (moment.size() <= kDateDigits && own.text(acquisition_time).empty())
    moment = own.text(acquisition_moment);
  const bool joined = moment.size() > kDateDigits;
  const auto date =
      parse_number<std::uint32_t>(joined ? moment.substr(0, kDateDigits) : own.text(acquisition_date))
          .value_or(0);
  const std::uint32_t day = (((date / 10000 * 12) + (date / 100 % 100)) * 31) + (date % 100);
  return (kDaySeconds * day) +
         seconds_of_day(joined ? moment.substr(kDateDigits) : own.text(acquisition_time)).value_or(0);
}

// Siemens' CT scanners write the cardiac phase as a scan option, such as TP75PC0750.
float phase_in_options(const Lookup& own) {
  for (const std::string_view option : split(own.text(Tag::scan_options), "\\ ")) {
    if (option.starts_with("TP") && option.contains("PC"))
      return parse_number<std::int16_t>(option.substr(2, option.find("PC") - 2)).value_or(0);
  }
  return 0;
}

// Which picture of a multi-energy CT it is. The name is shown, so it takes no free text from the file.
std::string energy_of(const Lookup& own) {
  using enum Tag;
  std::string name;
  const double kev =
      own.number(energy).value_or(parse_number(own.private_text(ge_energy, "gehc_ct")).value_or(0));
  if (kev > 0) name += fmt::format(", {:g} keV", kev);
  if (const auto paths = own.all_numbers(energy_paths); !paths.empty())
    name += fmt::format(", X-ray path {:g}", fmt::join(paths, " and "));
  if (!own.text(material).empty())
    name += fmt::format(", material {:08x}", crc32(bytes_of(own.text(material))));
  return name;
}

}  // namespace

void read_identity(const Lookup& own, Frame& frame) {
  using enum Tag;
  const auto number = [&](Tag tag) { return own.number(tag).value_or(0); };
  const auto name = [&](std::string_view part) { frame.contrast_name += fmt::format(", {}", part); };
  const auto name_number = [&](Tag tag, std::string_view label) {
    if (number(tag) > 0) name(fmt::format("{} {:g}", label, number(tag)));
  };
  for (const std::string_view term : split("MAGNITUDE PHASE REAL IMAGINARY FIELD_MAP WATER FAT ADC "
                                           "TISSUE_INTENSITY FLOW_VELOCITY FLOW_POWER")) {
    const auto has = [&](Tag tag) { return own.has_term(tag, term); };
    if (has(frame_type) || has(complex_component) || has(image_type) || has(data_type)) name(lower(term));
  }
  name_number(echo_number, "echo");
  name_number(own.text(effective_echo_time).empty() ? echo_time : effective_echo_time, "TE");
  name_number(inversion_time, "TI");
  name_number(b_value, "b");
  name_number(segment_number, "segment");
  name_number(energy_window_vector, "energy window");
  name_number(detector_vector, "detector");
  frame.contrast = fmt::format("{}|{}|{}|{}|{}", frame.contrast_name, own.text(image_type),
                               own.text(frame_type), own.text(stack_id), own.text(data_type));
  frame.energy = energy_of(own);
  frame.kilovolts = static_cast<float>(std::round(std::clamp(number(kvp), 0.0, 1e6)));
  frame.stack_id = own.text(stack_id);
  frame.segment = number(segment_number);
  frame.settings = std::hash<std::string>()(settings_of(own));
  frame.acquisition = number(acquisition_number);
  const auto label = [&](Tag tag) { return static_cast<float>(std::clamp(number(tag), -1e30, 1e30)); };
  frame.time_point = label(temporal_index) + label(temporal_position);
  frame.phase = {label(rotation_vector),
                 label(phase_vector),
                 label(time_slice_vector),
                 label(interval_vector),
                 label(time_slot_vector),
                 label(respiratory_phase),
                 own.number(cardiac_phase) ? label(cardiac_phase) : phase_in_options(own)};
  // Frames at one position differ only in their indices along the other dimensions.
  frame.indices = {number(time_offset)};
  for (const double index : own.all_numbers(dimension_indices)) frame.indices.push_back(index);
  frame.clues = {number(image_index),     number(reference_time),
                 clock_of(own),           number(trigger_time) + number(trigger_delay),
                 number(instance_number), seconds_of_day(own.text(content_time)).value_or(0)};
}

StatedCounts stated_counts(const Lookup& file) {
  using enum Tag;
  const auto most = [](std::initializer_list<std::string_view> texts) {
    std::uint32_t count = 0;
    for (const std::string_view text : texts)
      count = std::max(count, parse_number<std::uint32_t>(text).value_or(0));
    return count;
  };
  // Some makers of MR scanners count volumes in the attribute that nuclear medicine has for slices.
  const bool nuclear = file.text(modality) == "PT" || file.text(modality) == "NM";
  const bool derived = file.has_term(image_type, "DERIVED");
  const auto derived_as = [&](std::string_view terms) {
    return derived && std::ranges::any_of(split(terms), [&](std::string_view term) {
             return file.has_term(image_type, term);
           });
  };
  std::uint32_t least = 0;
  for (const Tag tag : {images_in_acquisition, images_in_series, instances_in_series}) {
    const std::uint32_t count = most({file.text(tag)});
    if (count > 0 && (least == 0 || count < least)) least = count;
  }
  return {.images = most({file.text(images_in_acquisition), file.text(images_in_series),
                          file.text(instances_in_series), file.private_text(ge_images_in_series, "gems_")}),
          .slices = most({nuclear ? file.text(slices) : "", file.private_text(ge_locations, "gems_"),
                          file.private_text(philips_slices, "philips")}),
          .parts = most({file.text(concatenation_parts)}),
          .time_points = most({file.text(temporal_positions)}),
          .firm_images = derived ? 0 : least,
          .firm_slices = nuclear && !derived ? most({file.text(slices)}) : 0,
          .fewest_images = least > 0 ? least : most({file.private_text(ge_images_in_series, "gems_")}),
          .reformat = derived_as("REFORMATTED MPR MIP MIN MNIP PJN PROJECTION SCREEN"),
          .map = derived_as("ADC EADC TRACEW FA DIFFUSION PERFUSION MAP PROCESSED COMBINED SUB SUBTRACTION "
                            "DIXON WATER FAT IN_PHASE OUT_PHASE")};
}

}  // namespace microtome::formats::dicom
