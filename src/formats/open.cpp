#include "formats/open.h"

#include <fmt/ranges.h>

#include "base/frame_info.h"
#include "base/json.h"
#include "base/reads_ahead.h"
#include "base/suv.h"
#include "formats/archive.h"
#include "formats/paths.h"
#include "formats/reader.h"
#include "formats/remote/mount.h"
#include "formats/space.h"
#include "formats/spacing.h"
#include "formats/text.h"

namespace microtome::formats {
namespace {

struct Format {
  bool (*recognises)(const Path&);
  Result<Reader> (*open)(const Opening&);
};

// The first that recognises a path opens it.
constexpr std::array kFormats{
    Format{is_raw, open_raw},
    Format{is_nifti, open_nifti},
    Format{is_nrrd, open_nrrd},
    Format{is_metaimage, open_metaimage},
    Format{is_zarr, open_zarr},
    Format{is_n5, open_n5},
    Format{is_precomputed, open_precomputed},
    Format{is_dicom, open_dicom},
    Format{is_tiff, open_tiff},
    Format{is_pictures, open_pictures},
};

// The options that decide which voxels the files give.
std::string choices_in(const OpenOptions& options) {
  return dump(Json::array({options.dims, options.type, options.spacing_mm, options.series, options.time,
                           options.channel, options.resample, options.round, options.labels,
                           options.keep_patient, options.depth, options.order, options.absent_is_blank}));
}

void add_doubts_from_reads(const Source& source, Volume& volume) {
  for (const std::string& doubt : source.doubts_from_reads()) {
    if (std::ranges::count(volume.doubts, doubt) == 0) volume.doubts.push_back(doubt);
  }
}

class ReaderSource final : public Source, public ReadsAhead {
 public:
  ReaderSource(Reader reader, Watch watch, std::string choices, const OpenOptions& options)
      : reader_(std::move(reader)),
        watch_(std::move(watch)),
        choices_(std::move(choices)),
        end_plane_(options.end_plane) {}

  void reads_end_before(std::uint32_t plane) override { *end_plane_ = plane; }

  [[nodiscard]] const Volume& volume() const override { return reader_.volume; }
  [[nodiscard]] Attributes attributes() const override { return reader_.attributes; }
  [[nodiscard]] Access access() const override { return reader_.access; }

  Result<> read(const Box& box, std::span<std::byte> voxels) override {
    const Dims& dims = volume().dims;
    MT_CHECK(within(box, dims) && voxels.size() == box.voxels() * voxel_bytes(volume().type));
    MT_CHECK(access() == Access::any_box || (box.size[0] == dims[0] && box.size[1] == dims[1]));
    const Result<> result = voxels.empty() ? Result<>() : reader_.read(box, voxels);
    // A file that is being written looks damaged, and the change is the better explanation.
    MT_TRY(result ? watch_.check_reads() : watch_.check());
    return result;
  }

  Result<> select_frame(FrameIndex frame) override {
    MT_TRY(check_frame(frame, volume().time_points, volume().channels));
    if (volume().frames() > 1) reader_.select(frame);
    return {};
  }

  Result<> finish() override {
    MT_TRY(watch_.check());
    add_doubts_from_reads(*this, reader_.volume);
    return reader_.finish ? reader_.finish() : Result<>();
  }

  [[nodiscard]] std::vector<std::string> doubts_from_reads() const override {
    auto doubts = reader_.doubts_from_reads ? reader_.doubts_from_reads() : std::vector<std::string>();
    // Only one machine can see this, so it is no part of the volume that shares must agree on.
    if (!watch_.writer_doubt().empty()) doubts.emplace_back(watch_.writer_doubt());
    return doubts;
  }

  [[nodiscard]] std::string fingerprint() const override {
    const std::optional<Stamp> files = watch_.fingerprint();
    return files ? fmt::format("{:016x} {}", *files, choices_) : "";
  }

 private:
  Reader reader_;
  const Watch watch_;
  const std::string choices_;
  const std::shared_ptr<std::atomic<std::uint32_t>> end_plane_;
};

// The one thing in a folder, as unpacking an archive leaves it.
std::optional<Path> only_entry(const Path& folder) {
  if (!is_folder(folder)) return std::nullopt;
  const std::vector<Entry> entries = entries_of(folder).value_or(std::vector<Entry>());
  std::error_code ignored;
  if (entries.size() != 1 || is_symlink(entries[0].path, ignored)) return std::nullopt;
  return entries[0].path;
}

// A folder of pictures may have a DICOM preview or two. Those are not the scan.
Result<> check_not_outnumbered(const Opening& opening, const Volume& volume) {
  constexpr std::size_t kManyTimes = 3;
  const auto chosen = std::ranges::find_if(opening.series, &Series::chosen);
  if (!opening.options.series.empty() || chosen == opening.series.end()) return {};
  std::vector<Path> pictures = MT_TRY(list_files(opening.path, Depth::with_subfolders));
  std::erase_if(pictures, [&](const Path& file) {
    return !named_as_picture(file) &&
           !(volume.dims[2] == 1 && (has_extension(file, ".tif") || has_extension(file, ".tiff")));
  });
  if (pictures.size() < kManyTimes * volume.dims[2]) return {};
  return refuse(
      opening.path,
      "holds {} pictures beside or below the {} slices of series {}, which may be only a preview. Give "
      "--series with that id or the name of the first picture, or name the pictures' folder",
      pictures.size(), volume.dims[2], chosen->id);
}

std::unexpected<Error> refuse_unknown(const Path& path) {
  if (const std::optional<Error> named = unread_format(path)) return std::unexpected(*named);
  if (named_as_picture(path))
    return refuse(path, "is a single picture; for a stack of numbered slices, name their folder");
  return refuse(path,
                "is not DICOM, NIfTI, NRRD, MetaImage or TIFF; for bare voxels, give --dims and --type");
}

Result<Reader> open_any_format(const Opening& opening, bool zipped = false);

// Opens a folder that holds only a header and its data files. The refusal of any other suggests a file
// inside, which the user cannot see in a zip file.
Result<Reader> open_header_in(const Opening& opening) {
  const Path& path = opening.path;
  const std::vector<Path> files = list_files(path, Depth::with_subfolders).value_or(std::vector<Path>());
  const auto found = std::ranges::find_if(files, [](const Path& file) {
    return is_nifti(file) || is_nrrd(file) || is_metaimage(file) || is_tiff(file) || enclosing_zip(file);
  });
  if (found != files.end() && !is_tiff(*found) && !enclosing_zip(*found)) {
    Result<Reader> reader = open_any_format({*found, opening.options, opening.series, opening.watch});
    std::vector<Path> used = opening.watch.paths();
    std::ranges::sort(used);
    if (std::ranges::all_of(files, [&](const Path& file) { return std::ranges::binary_search(used, file); }))
      return reader;
  }
  return refuse(path,
                "holds no DICOM images, numbered slices or Zarr; name a file or a folder in it instead{}",
                found == files.end() ? "" : ", such as " + found->string());
}

// The reader keeps the unpacked files, and its errors name the zip file.
Result<Reader> open_zip(const Opening& opening, const Path& zip) {
  const std::shared_ptr<const Unpacked> unpacked = MT_TRY(unpack(zip));
  const auto restate = [unpacked]<class T>(Result<T> result) -> Result<T> {
    if (result) return result;
    return std::unexpected(unpacked->restate(result.error()));
  };
  opening.watch.add(zip);
  Watch unchanging;
  Reader reader = MT_TRY(restate(
      open_any_format({unpacked->find(opening.path), opening.options, opening.series, unchanging}, true)));
  reader.read = [restate, read = std::move(reader.read)](const Box& box, std::span<std::byte> voxels) {
    return restate(read(box, voxels));
  };
  if (reader.finish)
    reader.finish = [restate, finish = std::move(reader.finish)] { return restate(finish()); };
  return reader;
}

Result<Reader> open_any_format(const Opening& opening, bool zipped) {
  const auto& [path, options, series, watch] = opening;
  if (const std::optional<Path> zip = enclosing_zip(path))
    return zipped ? refuse(*zip, "is a zip file inside another: unpack the outer one")
                  : open_zip(opening, *zip);
  // A server that lists nothing shows a folder only by the metadata in it.
  const bool folder = is_folder(path) || (is_url(path) && !is_there(path) && is_chunked(path));
  if (!folder) MT_TRY(InputFile::open(path));
  if (!folder) watch.add(path);
  if (const std::optional<Error> named = folder ? unread_format(path) : std::nullopt)
    return std::unexpected(*named);
  if (folder && !is_chunked(path)) {
    MT_TRY(check_listing_fits(path, options.memory_bytes));
    if (is_url(path)) MT_TRY(MT_TRY(remote::Mount::of(path))->will_read_files(path));
  }
  if (folder && named_as_picture(options.series)) return open_pictures(opening);
  const auto* format = std::ranges::find_if(kFormats, [&](const Format& f) { return f.recognises(path); });
  if (const std::optional<Path> inner = format == kFormats.end() ? only_entry(path) : std::nullopt)
    return open_any_format({*inner, options, series, watch}, zipped);
  if (options.dims || options.type) {
    if (!folder && (format == kFormats.end() || format->open == open_raw)) return open_raw(opening);
    // Bare voxels may begin like any format, or lie beside a header of some other kind.
    if (Result<Reader> raw = open_raw(opening); raw && !survey(path).volume) return raw;
    return refuse(path, "is not a raw file, so leave out --dims and --type");
  }
  if (format == kFormats.end()) return folder ? open_header_in(opening) : refuse_unknown(path);
  Reader reader = MT_TRY(format->open(opening));
  if (folder && format->open == open_dicom) MT_TRY(check_not_outnumbered(opening, reader.volume));
  return reader;
}

// The listed files tell the format, whatever else the folder holds.
Result<Reader> open_listed(const Opening& opening) {
  const Path& first = opening.options.files[0];
  return is_dicom(first) ? open_dicom(opening) : is_tiff(first) ? open_tiff(opening) : open_pictures(opening);
}

Result<> settle_frames(const Opening& opening, Reader& reader) {
  const Path& path = opening.path;
  Volume& volume = reader.volume;
  if (volume.frames() == 1) return {};
  MT_CHECK(reader.select != nullptr);
  if (reader.sample == Sample::rgb8 && volume.channels > 1)
    return refuse(path, "has {} channels in colour: choose one with --channel 0 to {}", volume.channels,
                  volume.channels - 1);
  if (volume.dims[2] > 1) return {};
  std::erase(volume.doubts, kSingleSlice);
  if (opening.options.depth == DepthAxis::none) return {};
  // Writers often call the slices of a stack time points or channels, but then they say nothing more of them.
  const std::string_view axis = volume.time_points > 1 ? "time" : "channel";
  const std::string question = fmt::format("{} {} of a single slice; if they are slices, give --depth {}",
                                           volume.time_points > 1 ? volume.time_points : volume.channels,
                                           volume.time_points > 1 ? "time points" : "channels", axis);
  const bool named = !volume.channel_info.empty() && !volume.channel_info[0].name.empty();
  if (!volume.time_unit && !named && std::min(volume.time_points, volume.channels) == 1)
    return refuse(path, "has {}; if not, give --depth none, or choose one with --{} 0 to {}", question, axis,
                  volume.frames() - 1);
  volume.doubts.push_back("these are " + question);
  return {};
}

// An import gives the same options to all its inputs, so there an option may mean nothing to one of them.
enum class OptionsFor : std::uint8_t { this_input, many_inputs };

Result<Reader> open_reader(const Opening& opening, OptionsFor scope) {
  const auto& [path, options, series, watch] = opening;
  Reader reader = MT_TRY(options.files.empty() ? open_any_format(opening) : open_listed(opening));
  if (series.empty() && !options.series.empty()) return refuse(path, "has no series, so leave out --series");
  if (scope == OptionsFor::this_input && options.order == Order::falling && !reader.heeds_order)
    return refuse(path, "states the order of its slices itself, so leave out --order");
  MT_TRY(settle_frames(opening, reader));
  if (options.spacing_mm) MT_TRY(apply_spacing(*options.spacing_mm, reader.volume));
  reader.volume.labels |= options.labels;
  if (is_wide(reader.sample) && !reader.keeps_type) reader = MT_TRY(narrow(opening, std::move(reader)));
  reader.volume.type = type_of(reader.sample);
  MT_TRY(watch.check_reads());
  MT_TRY(watch.check_finished());
  return reader;
}

Opened open_with(const Path& input, OpenOptions options, OptionsFor scope) {
  options.end_plane = std::make_shared<std::atomic<std::uint32_t>>(UINT32_MAX);
  Opened opened;
  Watch watch;
  const Path path = shown(input);
  const auto mount = mount_if_url(input, options);
  if (!mount) return {{}, std::unexpected(mount.error())};
  watch.rest_on(*mount, path);
  Result<Reader> reader = open_reader({path, options, opened.series, watch}, scope);
  if (!reader) {
    const Result<> unchanged = watch.check();
    opened.source = std::unexpected(unchanged ? reader.error() : unchanged.error());
    return opened;
  }
  if (*mount && (*mount)->was_denied(path))
    reader->volume.doubts.emplace_back(
        "the server denied some optional metadata files, which were taken as absent");
  opened.files = watch.paths();
  opened.stamp = watch.stamp();
  // The path may pick one of the volumes in a zip file.
  std::string choices = choices_in(options) + (full_path(path).value_or("") / "").native();
  opened.source =
      std::make_unique<ReaderSource>(*std::move(reader), std::move(watch), std::move(choices), options);
  return opened;
}

std::string describe_orientation(const Lattice& lattice) {
  constexpr std::array<std::string_view, 6> kSides{"left",     "right",    "posterior",
                                                   "anterior", "superior", "inferior"};
  std::array<std::string_view, 3> towards;
  bool oblique = false;
  for (std::size_t i = 0; i < 3; ++i) {
    const Vec3 direction = unit(lattice.steps[i]);
    const std::size_t axis = main_axis(direction);
    towards[i] = kSides[2 * axis + (direction[axis] < 0 ? 1 : 0)];
    oblique |= std::abs(direction[axis]) < 1 - 1e-6;
  }
  const double shear = lattice.shear_degrees();
  return fmt::format("x to {}, y to {}, z to {}{}{}", towards[0], towards[1], towards[2],
                     oblique ? "; oblique" : "",
                     shear >= 0.05 ? fmt::format("; sheared by {:.1f} degrees", shear) : "");
}

std::string describe_times(const Volume& volume) {
  std::string text = std::to_string(volume.time_points);
  const std::string unit = volume.time_unit.value_or("");
  if (!volume.times.empty())
    text += fmt::format(", from {:g} to {:g} {}", volume.times.front(), volume.times.back(), unit);
  if (volume.time_step) text += fmt::format(", {:g} {} apart", *volume.time_step, unit);
  return text;
}

std::string describe_channels(const Volume& volume) {
  std::string text = std::to_string(volume.channels);
  for (std::size_t i = 0; i < volume.channel_info.size(); ++i) {
    if (const std::string& name = volume.channel_info[i].name; !name.empty())
      text += fmt::format("; {} is {}", i, name);
  }
  return text;
}

std::string describe_labels(const LabelTable& table) {
  constexpr std::size_t kMostListed = 20;
  std::string text;
  for (std::size_t listed = 0; const auto& [id, label] : table) {
    if (listed++ == kMostListed)
      return text + fmt::format("label        and {} more, which --json lists\n", table.size() - kMostListed);
    text += trim(fmt::format("label        {} {:7} {}", id, label.colour, label.name));
    text += '\n';
  }
  return text;
}

template <class Enum>
Result<Enum> parse_named(std::string_view option, std::span<const std::string_view> names,
                         std::string_view name) {
  const auto found = std::ranges::find(names, name);
  if (found != names.end()) return static_cast<Enum>(found - names.begin());
  return fail(Code::invalid, "{} must be one of {}", option, fmt::join(names, ", "));
}

}  // namespace

Result<DepthAxis> parse_depth(std::string_view name) {
  return parse_named<DepthAxis>("--depth", kDepthNames, name);
}

Result<Order> parse_order(std::string_view name) { return parse_named<Order>("--order", kOrderNames, name); }

bool has_format(const Path& path) {
  return std::ranges::any_of(kFormats, [&](const Format& format) { return format.recognises(path); });
}

Result<std::shared_ptr<remote::Mount>> mount_if_url(const Path& input, const OpenOptions& options) {
  constexpr std::uint64_t kSpoolTimes = 4;  // The reader's memory.
  if (!is_url(input)) return nullptr;
  return remote::Mount::open(input.native(), kSpoolTimes * options.memory_bytes, options.stop);
}

Opened open_volume(const Path& path, const OpenOptions& options) {
  return open_with(path, options, OptionsFor::many_inputs);
}

Result<std::unique_ptr<Source>> open_source(const Path& path, const OpenOptions& options) {
  return open_with(path, options, OptionsFor::this_input).source;
}

Survey survey(const Path& path, const OpenOptions& options) {
  Opened opened = open_with(path, options, OptionsFor::this_input);
  if (!opened.source) return {std::move(opened.series), std::unexpected(opened.source.error())};
  Attributes attributes = (*opened.source)->attributes();
  attributes.erase("patient_key");  // It identifies the patient, and is never stored.
  Volume volume = (*opened.source)->volume();
  add_doubts_from_reads(**opened.source, volume);
  return {std::move(opened.series), std::move(volume), std::move(attributes)};
}

bool says_incomplete(std::string_view message) {
  return std::ranges::any_of(split("is incomplete|may be incomplete|slices are missing|slices are repeated "
                                   "or missing|is missing: there is a gap|"
                                   ": is truncated|: is empty|changed while it was being read",
                                   "|"),
                             [&](std::string_view phrase) { return message.contains(phrase); });
}

std::string describe(const Volume& volume) {
  std::string text;
  const auto line = [&](std::string_view label, std::string_view value) {
    text += fmt::format("{:<13}{}\n", label, value);
  };
  const auto triple = [](const Vec3& a) { return fmt::format("{:.7g} x {:.7g} x {:.7g}", a[0], a[1], a[2]); };
  line("size", triple(to_vec(volume.dims)));
  if (volume.time_points > 1) line("time points", describe_times(volume));
  if (volume.channels > 1) line("channels", describe_channels(volume));
  line("type", fmt::format("{}{}{}", type_name(volume.type), volume.labels ? ", labels" : "",
                           volume.inverted ? ", shown inverted" : ""));
  line("spacing", volume.spacing_mm ? triple(*volume.spacing_mm) + " mm" : "unknown");
  line("orientation", volume.affine ? describe_orientation(Lattice::of(*volume.affine)) : "unknown");
  if (volume.space) line("space", *volume.space);
  if (const std::optional<Vec3> at = volume.origin_mm) {
    line("origin", fmt::format("{:.7g}, {:.7g}, {:.7g} mm", (*at)[0], (*at)[1], (*at)[2]));
  }
  if (volume.unit) line("unit", *volume.unit);
  if (volume.slope != 1 || volume.intercept != 0) {
    line("real value", fmt::format("stored x {:.7g} {} {:.7g}", volume.slope,
                                   volume.intercept < 0 ? '-' : '+', std::abs(volume.intercept)));
  }
  text += describe_labels(volume.label_table);
  if (!volume.source.empty()) line("source", volume.source);
  for (const std::string& doubt : volume.doubts) line("doubt", doubt);
  return text;
}

std::string describe(const Volume& volume, const Attributes& attributes) {
  std::string text = describe(volume);
  if (const std::string suv = describe_suv(attributes); !suv.empty()) text += "SUV          " + suv + "\n";
  for (const auto& [key, value] : attributes) text += fmt::format("attribute    {}={}\n", key, value);
  return text;
}

}  // namespace microtome::formats
