// The DICOM elements that are kept, and how each is written.
#pragma once

#include <cstdint>

namespace microtome::formats::dicom {

enum class Kind : std::uint8_t {
  unwanted,
  text,
  binary,
  words,
  uint16,
  uint32,
  float32,
  float64,
  nested,  // A sequence whose first item's attributes join those round it. Its own value counts its items.
  code,    // A sequence that holds a code, which becomes its value.
  list,    // A sequence whose items are kept apart, in Elements::lists.
};

// clang-format off
#define MT_DICOM_TAGS(X) \
  X(media_class, 0x0002'0002, text) \
  X(transfer_syntax, 0x0002'0010, text) \
  X(directory_records, 0x0004'1220, list) \
  X(record_type, 0x0004'1430, text) \
  X(character_set, 0x0008'0005, text) \
  X(image_type, 0x0008'0008, text) \
  X(sop_class, 0x0008'0016, text) \
  X(instance_uid, 0x0008'0018, text) \
  X(study_date, 0x0008'0020, text) \
  X(series_date, 0x0008'0021, text) \
  X(acquisition_date, 0x0008'0022, text) \
  X(acquisition_moment, 0x0008'002A, text) \
  X(series_time, 0x0008'0031, text) \
  X(acquisition_time, 0x0008'0032, text) \
  X(content_time, 0x0008'0033, text) \
  X(modality, 0x0008'0060, text) \
  X(manufacturer, 0x0008'0070, text) \
  X(code_value, 0x0008'0100, text) \
  X(study_description, 0x0008'1030, text) \
  X(series_description, 0x0008'103E, text) \
  X(frame_type, 0x0008'9007, text) \
  X(complex_component, 0x0008'9208, text) \
  X(creator_0009, 0x0009'0010, text) \
  X(ge_scan_moment, 0x0009'100D, text) \
  X(patient_name, 0x0010'0010, text) \
  X(patient_id, 0x0010'0020, text) \
  X(patient_id_issuer, 0x0010'0021, text) \
  X(patient_weight, 0x0010'1030, text) \
  X(body_part, 0x0018'0015, text) \
  X(scan_options, 0x0018'0022, text) \
  X(slice_thickness, 0x0018'0050, text) \
  X(kvp, 0x0018'0060, text) \
  X(echo_time, 0x0018'0081, text) \
  X(inversion_time, 0x0018'0082, text) \
  X(echo_number, 0x0018'0086, text) \
  X(slice_spacing, 0x0018'0088, text) \
  X(trigger_time, 0x0018'1060, text) \
  X(frame_time, 0x0018'1063, text) \
  X(frame_time_vector, 0x0018'1065, text) \
  X(injection_time, 0x0018'1072, text) \
  X(injected_dose, 0x0018'1074, text) \
  X(half_life, 0x0018'1075, text) \
  X(injection_moment, 0x0018'1078, text) \
  X(kernel, 0x0018'1210, text) \
  X(frame_duration, 0x0018'1242, text) \
  X(flip_angle, 0x0018'1314, text) \
  X(primary_angle_increment, 0x0018'1520, text) \
  X(location_vector, 0x0018'2005, text) \
  X(frame_acquisition_time, 0x0018'9074, text) \
  X(gradient_sequence, 0x0018'9076, nested) \
  X(effective_echo_time, 0x0018'9082, float64) \
  X(b_value, 0x0018'9087, float64) \
  X(gradient, 0x0018'9089, float64) \
  X(frame_reference_moment, 0x0018'9151, text) \
  X(spin_labelling, 0x0018'9257, text) \
  X(energy_processing, 0x0018'9363, nested) \
  X(energy_characteristics, 0x0018'9364, nested) \
  X(energy_paths, 0x0018'9378, uint16) \
  X(energy, 0x0018'937C, float64) \
  X(material, 0x0018'937D, code) \
  X(materials, 0x0018'9381, nested) \
  X(decay_moment, 0x0018'9701, text) \
  X(decay_corrected, 0x0018'9758, text) \
  X(attenuation_corrected, 0x0018'9759, text) \
  X(data_type, 0x0018'9808, text) \
  X(creator_0019, 0x0019'0010, text) \
  X(mosaic_slices, 0x0019'100A, uint16) \
  X(siemens_b_value, 0x0019'100C, text) \
  X(siemens_gradient, 0x0019'100E, float64) \
  X(ge_gradient_x, 0x0019'10BB, text) \
  X(ge_gradient_y, 0x0019'10BC, text) \
  X(ge_gradient_z, 0x0019'10BD, text) \
  X(study_uid, 0x0020'000D, text) \
  X(series_uid, 0x0020'000E, text) \
  X(series_number, 0x0020'0011, text) \
  X(acquisition_number, 0x0020'0012, text) \
  X(instance_number, 0x0020'0013, text) \
  X(position, 0x0020'0032, text) \
  X(orientation, 0x0020'0037, text) \
  X(frame_of_reference_uid, 0x0020'0052, text) \
  X(temporal_position, 0x0020'0100, text) \
  X(temporal_positions, 0x0020'0105, text) \
  X(images_in_acquisition, 0x0020'1002, text) \
  X(images_in_series, 0x0020'1003, text) \
  X(location, 0x0020'1041, text) \
  X(instances_in_series, 0x0020'1209, text) \
  X(stack_id, 0x0020'9056, text) \
  X(place_in_stack, 0x0020'9057, uint32) \
  X(temporal_index, 0x0020'9128, uint32) \
  X(trigger_delay, 0x0020'9153, float64) \
  X(dimension_indices, 0x0020'9157, uint32) \
  X(concatenation_parts, 0x0020'9163, uint16) \
  X(cardiac_phase, 0x0020'9241, float32) \
  X(respiratory_phase, 0x0020'9245, float32) \
  X(volume_position, 0x0020'9301, float64) \
  X(volume_orientation, 0x0020'9302, float64) \
  X(time_offset, 0x0020'930D, float64) \
  X(creator_0021, 0x0021'0010, text) \
  X(ge_locations, 0x0021'104F, uint16) \
  X(creator_0025, 0x0025'0010, text) \
  X(ge_images_in_series, 0x0025'1007, uint32) \
  X(samples_per_pixel, 0x0028'0002, uint16) \
  X(photometric, 0x0028'0004, text) \
  X(planar, 0x0028'0006, uint16) \
  X(frames, 0x0028'0008, text) \
  X(rows, 0x0028'0010, uint16) \
  X(columns, 0x0028'0011, uint16) \
  X(pixel_spacing, 0x0028'0030, text) \
  X(corrections, 0x0028'0051, text) \
  X(bits_allocated, 0x0028'0100, uint16) \
  X(bits_stored, 0x0028'0101, uint16) \
  X(high_bit, 0x0028'0102, uint16) \
  X(pixel_representation, 0x0028'0103, uint16) \
  X(padding, 0x0028'0120, uint16) \
  X(padding_limit, 0x0028'0121, uint16) \
  X(float_padding, 0x0028'0122, float32) \
  X(double_padding, 0x0028'0123, float64) \
  X(window_centre, 0x0028'1050, text) \
  X(window_width, 0x0028'1051, text) \
  X(intercept, 0x0028'1052, text) \
  X(slope, 0x0028'1053, text) \
  X(rescale_type, 0x0028'1054, text) \
  X(voi_function, 0x0028'1056, text) \
  X(red_descriptor, 0x0028'1101, words) \
  X(green_descriptor, 0x0028'1102, words) \
  X(blue_descriptor, 0x0028'1103, words) \
  X(red_palette, 0x0028'1201, words) \
  X(green_palette, 0x0028'1202, words) \
  X(blue_palette, 0x0028'1203, words) \
  X(modality_lut, 0x0028'3000, list) \
  X(lut_descriptor, 0x0028'3002, words) \
  X(lut_type, 0x0028'3004, text) \
  X(lut_data, 0x0028'3006, words) \
  X(voi_lut, 0x0028'3010, nested) \
  X(siemens_csa, 0x0029'1010, binary) \
  X(mapping_unit, 0x0040'08EA, code) \
  X(mappings, 0x0040'9096, nested) \
  X(mapping_table, 0x0040'9212, float64) \
  X(mapping_first, 0x0040'9216, uint16) \
  X(mapping_intercept, 0x0040'9224, float64) \
  X(mapping_slope, 0x0040'9225, float64) \
  X(creator_0043, 0x0043'0010, text) \
  X(ge_component, 0x0043'102F, uint16) \
  X(ge_b_value, 0x0043'1039, text) \
  X(total_columns, 0x0048'0006, uint32) \
  X(total_rows, 0x0048'0007, uint32) \
  X(optical_paths, 0x0048'0302, uint32) \
  X(creator_0053, 0x0053'0010, text) \
  X(ge_energy, 0x0053'1075, text) \
  X(energy_window_vector, 0x0054'0010, uint16) \
  X(tracers, 0x0054'0016, nested) \
  X(detector_vector, 0x0054'0020, uint16) \
  X(detectors, 0x0054'0022, list) \
  X(phase_vector, 0x0054'0030, uint16) \
  X(rotation_vector, 0x0054'0050, uint16) \
  X(interval_vector, 0x0054'0060, uint16) \
  X(time_slot_vector, 0x0054'0070, uint16) \
  X(slice_vector, 0x0054'0080, uint16) \
  X(slices, 0x0054'0081, uint16) \
  X(view_vector, 0x0054'0090, uint16) \
  X(time_slice_vector, 0x0054'0100, uint16) \
  X(time_slices, 0x0054'0101, uint16) \
  X(pet_units, 0x0054'1001, text) \
  X(suv_type, 0x0054'1006, text) \
  X(decay_correction, 0x0054'1102, text) \
  X(reference_time, 0x0054'1300, text) \
  X(image_index, 0x0054'1330, uint16) \
  X(segmentation_type, 0x0062'0001, text) \
  X(segments, 0x0062'0002, list) \
  X(described_segment, 0x0062'0004, uint16) \
  X(segment_label, 0x0062'0005, text) \
  X(segment_number, 0x0062'000B, uint16) \
  X(segment_colour, 0x0062'000D, uint16) \
  X(maximum_fraction, 0x0062'000E, uint16) \
  X(uih_tiles, 0x0065'1051, list) \
  X(creator_0071, 0x0071'0010, text) \
  X(siemens_decay_moment, 0x0071'1022, text) \
  X(creator_2001, 0x2001'0010, text) \
  X(philips_b_value, 0x2001'1003, float32) \
  X(philips_slices, 0x2001'1018, uint32) \
  X(creator_2005, 0x2005'0010, text) \
  X(creator_2005_14, 0x2005'0014, text) \
  X(philips_gradient_x, 0x2005'10B0, float32) \
  X(philips_gradient_y, 0x2005'10B1, float32) \
  X(philips_gradient_z, 0x2005'10B2, float32) \
  X(philips_b_number, 0x2005'1412, text) \
  X(philips_gradient_number, 0x2005'1413, text) \
  X(philips_spin_labelling, 0x2005'1429, text) \
  X(presentation_shape, 0x2050'0020, text) \
  X(dose_units, 0x3004'0002, text) \
  X(frame_offsets, 0x3004'000C, text) \
  X(dose_scaling, 0x3004'000E, text) \
  X(creator_7053, 0x7053'0010, text) \
  X(philips_suv_factor, 0x7053'1000, text) \
  X(philips_activity_factor, 0x7053'1009, text)
// clang-format on

// The patient's name and id tell patients apart. No message shows them, and they are stored only on request.
enum class Tag : std::uint32_t {
#define MT_ENUMERATOR(name, number, kind) name = (number),
  MT_DICOM_TAGS(MT_ENUMERATOR)
#undef MT_ENUMERATOR
};

Kind kind_of(Tag tag);

}  // namespace microtome::formats::dicom
