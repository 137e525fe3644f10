// The options that `ingest` and `import` share.
#pragma once

#include "cli/command.h"
#include "formats/open.h"

namespace microtome::cli {

inline void add_reading_options(CLI::App& app, formats::OpenOptions& open, std::vector<std::string>& tags) {
  app.add_option("--time", open.time, "Only this time point, from 0; by default all");
  app.add_option("--channel", open.channel, "Only this channel, from 0; by default all");
  const auto among = [](const auto& names) {
    return CLI::IsMember(std::vector<std::string>(names.begin(), names.end()));
  };
  app.add_option_function<std::string>(
         "--depth", [&open](const std::string& name) { open.depth = formats::parse_depth(name).value(); },
         "What is really the depth: the input's time points, its channels, its numbered files, or none")
      ->check(among(formats::kDepthNames));
  app.add_option_function<std::string>(
         "--order", [&open](const std::string& name) { open.order = formats::parse_order(name).value(); },
         "What orders slices or time points: rising or falling numbers, signed numbers, or DICOM's Trigger "
         "or Acquisition Times")
      ->check(among(formats::kOrderNames));
  app.add_flag("--absent-is-blank", open.absent_is_blank,
               "Chunks or slices that the input lacks are blank, and were not lost");
  app.add_flag("--resample", open.resample, "Put unevenly spaced slices on an even grid");
  app.add_flag("--round", open.round, "Store as float32 values that no voxel type holds exactly");
  app.add_flag("--labels", open.labels, "The values are labels: never average them in the levels");
  app.add_option("--tag", tags, "An attribute to keep with the scan; may be repeated")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  app.add_flag("--keep-patient", open.keep_patient, "Keep the patient's name and id as attributes");
}

}  // namespace microtome::cli
