#include "base/attributes.h"
#include "base/frame_info.h"
#include "base/printable.h"
#include "cli/long_job.h"
#include "cli/numbers.h"
#include "cli/reading_options.h"
#include "client/ingest_passes.h"
#include "client/replacement.h"
#include "formats/input.h"
#include "formats/paths.h"
#include "formats/phantom_source.h"
#include "geometry/grid.h"
#include "geometry/pyramid.h"

namespace microtome::cli {
namespace {

struct Arguments {
  std::string input;
  std::optional<std::string> name;
  std::optional<std::string> type;
  std::vector<std::string> tags;
  bool replace = false;
  std::string metadata;
  std::string share = "0/1";
  bool dry_run = false;
  std::size_t memory_mb = 0;
  formats::OpenOptions open;
};

formats::Survey survey(const Arguments& arguments) {
  if (!formats::names_phantom(arguments.input)) return formats::survey(arguments.input, arguments.open);
  const auto source = formats::open_input(arguments.input, arguments.open);
  return {.volume = source ? Result<Volume>((*source)->volume()) : std::unexpected(source.error())};
}

Result<> dry_run(const Arguments& arguments, const Globals& globals) {
  const formats::Survey found = survey(arguments);
  Json series = Json::array();
  std::string listing;
  for (const auto& one : found.series) {
    series.push_back({{"id", one.id},
                      {"uid", one.uid.empty() ? Json() : Json(one.uid)},
                      {"description", one.description},
                      {"chosen", one.chosen}});
    const bool marked = one.chosen && found.series.size() > 1;
    listing +=
        printable(fmt::format("series {}: {}{}", one.id, one.description, marked ? " (chosen)" : "")) + '\n';
  }
  if (!globals.json) fmt::print("{}", listing);
  if (!found.volume) {
    const Error& error = found.volume.error();
    globals.print({{"error", code_name(error.code)}, {"message", error.message}, {"series", series}}, "");
  }
  const Volume volume = MT_TRY(found.volume);
  MT_TRY(geometry::check_shape(geometry::shape_of({.volume = volume})));
  const Attributes attributes = MT_TRY(with_tags(found.attributes, MT_TRY(parse_tags(arguments.tags))));
  Json object = volume;
  object.update({{"time_points", volume.time_points}, {"channels", volume.channels}});
  object["attributes"] = attributes;
  object["series"] = series;
  object["levels"] = geometry::with_levels(volume).levels;
  globals.print(object, formats::describe(volume, attributes));
  return {};
}

// Shares that disagree about their source fill separate drafts, none of which ever commits. Returns whether
// there was anything to say.
bool note_other_drafts(Client& client, const std::string& name, const std::string& input,
                       const std::stop_token& stop = {}) {
  const auto drafts = client.drafts(name, {stop}).value_or(std::vector<DraftInfo>());
  if (std::ranges::count(drafts, name, &DraftInfo::name) < 2) return false;
  const std::string source =
      formats::names_phantom(input) ? input : formats::full_path(input).value_or("").native();
  remark(
      "note: {} has several drafts. Shares join one only if they have the same options, and the same "
      "unchanged files at the same path on every machine. This one reads {}\n",
      printable(dump(name)), printable(source));
  return true;
}

void report_share(const std::string& share, const DraftInfo& draft, const std::string& summary,
                  const Globals& globals) {
  Ranges missing;
  for (const std::uint32_t other : draft.missing_shares) missing.add(other, other + 1);
  globals.print({{"name", draft.name},
                 {"version", nullptr},
                 {"committed", false},
                 {"missing_shares", draft.missing_shares}},
                fmt::format("{} share {}: {}. Nothing is committed yet; shares still to end: {}", draft.name,
                            share, summary, client::list_shares(missing)));
}

Result<> ingest(Arguments arguments, const Globals& globals) {
  const std::size_t memory_bytes = arguments.memory_mb * 1'000'000;
  arguments.open.memory_bytes = memory_bytes / 4;  // The part of the budget that Client::ingest leaves.
  if (arguments.type) arguments.open.type = MT_TRY(parse_type(*arguments.type));
  if (arguments.name) MT_TRY(check_new_name(*arguments.name));
  const IngestShare share = MT_TRY(client::parse_share(arguments.share));
  if (arguments.dry_run) return dry_run(arguments, globals);
  if (!arguments.name) return fail(Code::invalid, "--name is required");

  const Attributes tags = MT_TRY(parse_tags(arguments.tags));
  const std::stop_source reading;
  arguments.open.stop = reading.get_token();
  const auto source = MT_TRY(formats::open_input(arguments.input, arguments.open));
  const auto client = MT_TRY(globals.connect());
  std::optional<LongJob> job("ingest");
  IngestOptions options{job->options(memory_bytes), arguments.replace, /*background=*/true, tags};
  const std::stop_callback end_reading(options.stop, [&reading] { reading.request_stop(); });
  options.stated.labels = arguments.open.labels;
  if (!arguments.metadata.empty())
    options.metadata = arguments.metadata == "keep" ? Metadata::keep : Metadata::drop;
  client::note_what_file_states(source->volume(), options);
  options.share = share;
  std::optional<DraftInfo> draft;
  bool noted = false;
  options.on_draft = [&](const DraftInfo& now) {
    // A share's first call comes before it sends anything.
    if (!draft && share.count > 1)
      noted = note_other_drafts(*client, now.name, arguments.input, options.stop);
    draft = now;
  };
  Result<ScanInfo> stored = client->ingest(*arguments.name, *source, options);
  const std::string summary = job->summary();
  job.reset();
  if (!stored && draft &&
      (stored.error().code == Code::unavailable || stored.error().code == Code::superseded)) {
    stored.error().message += fmt::format("; {} are saved, and the same command resumes from there",
                                          format_bytes(static_cast<double>(draft->saved_bytes)));
  }
  const ScanInfo scan = MT_TRY(std::move(stored));
  if (scan.version == 0 && draft) {
    if (!noted) note_other_drafts(*client, draft->name, arguments.input);
    report_share(arguments.share, *draft, summary, globals);
    return {};
  }

  Json object = scan;
  if (share.count > 1) object["committed"] = true;
  const Volume& volume = scan.volume;
  for (const std::string& doubt : volume.doubts) remark("note: {}\n", printable(doubt));
  globals.print(object, fmt::format("{} version {}: {} {}, {}", scan.name, scan.version,
                                    describe_size(volume), type_name(volume.type), summary));
  return {};
}

Action declare(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  formats::OpenOptions& open = arguments->open;
  app.add_option("path", arguments->input,
                 "DICOM, NIfTI, NRRD, MetaImage, TIFF, OME-Zarr, a folder of pictures, a .raw file, a zip of "
                 "any of them, or phantom:SEED. It may be an s3:// or https:// URL")
      ->required();
  app.add_option("--name", arguments->name, "The scan's name");
  app.add_flag("--replace", arguments->replace, "If the name exists, store a new version of it");
  app.add_option(
         "--metadata", arguments->metadata,
         "What becomes of the replaced version's scaling, geometry, labels flag and attributes, where the "
         "input has none")
      ->check(CLI::IsMember({"keep", "drop"}));
  app.add_option(
         "--share", arguments->share,
         "Store part K, from 0, of the scan that N such commands store together. The last to end commits it")
      ->type_name("K/N");
  app.add_flag("--dry-run", arguments->dry_run, "Print what would be stored, and store nothing");
  add_numbers(app, "--dims", "X,Y,Z", open.dims, "The size of a raw file or a phantom, in voxels");
  app.add_option("--type", arguments->type,
                 "A raw file's voxels: uint8, int16, uint16, uint32, uint64, float32 or rgb8");
  add_numbers(app, "--spacing", "X,Y,Z", open.spacing_mm,
              "Millimetres between voxels, in place of what the file states");
  app.add_option("--series", open.series,
                 "Which volume of several: an id from --dry-run, or a Series Instance UID");
  add_reading_options(app, open, arguments->tags);
  add_memory_option(app, arguments->memory_mb);
  return [arguments](const Globals& globals) { return ingest(*arguments, globals); };
}

const Command kIngest("ingest", "Store a scan on the cluster", declare);

}  // namespace
}  // namespace microtome::cli
