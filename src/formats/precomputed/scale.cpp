#include "formats/precomputed/scale.h"

#include "formats/precomputed/encoding.h"
#include "formats/text.h"

namespace microtome::formats::precomputed {
namespace {

using chunks::Array;
using chunks::Shape;

constexpr std::int64_t kFarthestOffset = std::int64_t{1} << 40;

// A web server compresses chunks as it sends them. On a disk, CloudVolume adds one of these endings instead.
constexpr std::array<std::pair<std::string_view, std::optional<Compression>>, 5> kEndings{{
    {"", std::nullopt},
    {".gz", Compression::deflate},
    {".zstd", Compression::zstd},
    {".xz", Compression::xz},
    {".bz2", Compression::bzip2},
}};

// Each chunk is a file that is named after its bounds, such as 0-64_64-128_0-20. neuroglancer-scripts
// nests them in folders, as 0-64/64-128/0-20.
struct Files {
  Array array;
  std::array<std::int64_t, 3> offset;
  std::string_view separator = "_";

  [[nodiscard]] std::string name_of(const Shape& position) const {
    const Shape size = array.size_at(position);
    std::string name;
    for (std::size_t i = 0; i < 3; ++i) {
      const std::int64_t start = offset[i] + static_cast<std::int64_t>(position[i] * array.chunk[i]);
      name +=
          fmt::format("{}{}-{}", i == 0 ? "" : separator, start, start + static_cast<std::int64_t>(size[i]));
    }
    return name;
  }

  [[nodiscard]] std::optional<Shape> position_of(std::string_view name) const {
    const std::vector<std::string_view> bounds = split(name, separator);
    if (bounds.size() != 3) return std::nullopt;
    Shape position(4);
    for (std::size_t i = 0; i < 3; ++i) {
      const auto start = parse_number<std::int64_t>(bounds[i].substr(0, bounds[i].find('-', 1)));
      if (!start || *start < offset[i] || *start >= offset[i] + static_cast<std::int64_t>(array.shape[i]))
        return std::nullopt;
      position[i] = (*start - offset[i]) / array.chunk[i];
    }
    return name == name_of(position) ? std::optional(position) : std::nullopt;
  }

  [[nodiscard]] Result<std::optional<Place>> find(const Shape& position) const {
    for (const auto& [ending, compression] : kEndings) {
      Path file = array.folder / name_of(position).append(ending);
      if (MT_TRY(chunks::may_hold_chunks(file))) return Place{std::move(file), compression};
    }
    return std::nullopt;
  }

  [[nodiscard]] Result<> for_each(const chunks::ChunkVisitor& visit) const {
    return chunks::for_each_file(array.folder, [&](std::string_view name) -> Result<> {
      const std::optional<Shape> position = position_of(name.substr(0, name.find('.')));
      if (!position) return {};
      const std::optional<Place> place = MT_TRY(find(*position));
      if (!place)
        return refuse(array.folder / name, "has an ending that is not read; .gz, .zstd, .xz and .bz2 are");
      if (place->file != array.folder / name)
        return refuse(array.folder / name, "and {} are the same chunk: keep one",
                      place->file.filename().string());
      return visit(*position);
    });
  }
};

Result<InputFile> open_chunk(const Encoding& encoding, const Place& place) {
  InputFile file = MT_TRY(InputFile::open(place.file));
  const std::uint64_t bytes = place.bytes.value_or(file.size());
  if (bytes > most_compressed(encoding.most_bytes())) return refuse(place.file, "is too large for one chunk");
  file.will_read(place.offset, bytes);
  return file;
}

Result<Bytes> read_chunk(const Array& array, const Encoding& encoding, const Finder& find,
                         const Shape& position, Bytes values) {
  const std::optional<Place> place = MT_TRY(find(position));
  if (!place) return Bytes();
  const InputFile file = MT_TRY(open_chunk(encoding, *place));
  Bytes stored = MT_TRY(file.read(place->offset, place->bytes.value_or(file.size())));
  const Shape size = array.size_at(position);
  values.resize(static_cast<std::size_t>(chunks::product(size)) * sample_bytes(array.sample));
  MT_TRY(naming(place->file, encoding.decode(place->compression, std::move(stored), size, values.span())));
  return array.padded(size, std::move(values));
}

Result<Finder> find_in_files(Array& array, const Json& scale) {
  Files files{array, scale.value("voxel_offset", std::array<std::int64_t, 3>())};
  if (std::ranges::any_of(files.offset,
                          [](std::int64_t at) { return at < -kFarthestOffset || at > kFarthestOffset; }))
    return fail(Code::invalid, "its voxel_offset is out of range");
  Files nested = files;
  nested.separator = "/";
  bool any_flat = false;
  bool any_nested = false;
  MT_TRY(chunks::for_each_file(array.folder, [&](std::string_view name) {
    name = name.substr(0, name.find('.'));
    any_flat = any_flat || files.position_of(name);
    any_nested = any_nested || nested.position_of(name);
    return Result<>();
  }));
  if (any_flat && any_nested)
    return fail(Code::invalid, "some of its chunks are in nested folders, and some not");
  if (any_nested) files = nested;
  array.for_each_chunk = std::bind_front(&Files::for_each, files);
  return std::bind_front(&Files::find, files);
}

}  // namespace

Result<Array> read_scale(const Path& folder, const Json& info, const Json& scale) {
  const Path key = Path(scale.at("key").get<std::string>()).lexically_normal();
  if (key.is_absolute() || key.native().starts_with(".."))
    return fail(Code::invalid, "the key of a scale leads outside its folder");
  Json shape = scale.at("size");
  Json chunk = scale.at("chunk_sizes").at(0);
  for (Json* sides : {&shape, &chunk}) sides->push_back(info.at("num_channels"));
  Array array{folder / key, MT_TRY(chunks::shape_of(shape))};
  array.chunk = MT_TRY(chunks::shape_of(chunk));
  array.sample = MT_TRY(chunks::sample_named(lower(info.at("data_type").get<std::string>())));
  MT_TRY(array.set_order(chunks::fortran_order(4)));
  const Encoding encoding = MT_TRY(Encoding::of(scale, array));
  if (!encoding.is_raw()) array.scratch_bytes = encoding.most_bytes();
  const Json sharding = scale.value("sharding", Json());
  const Finder find =
      MT_TRY(sharding.is_null() ? find_in_files(array, scale) : find_in_shards(array, sharding));
  array.read_chunk = std::bind_front(read_chunk, array, encoding, find);
  array.fetch_chunk = [encoding, find](const Shape& position) -> Result<> {
    if (const std::optional<Place> place = MT_TRY(find(position))) MT_TRY(open_chunk(encoding, *place));
    return {};
  };
  array.has_chunk = [find](const Shape& position) -> Result<bool> {
    return MT_TRY(find(position)).has_value();
  };
  return array;
}

}  // namespace microtome::formats::precomputed
