#include "formats/zarr/array.h"

#include <cmath>
#include <limits>

#include "formats/paths.h"
#include "formats/text.h"

namespace microtome::formats::zarr {
namespace {

using chunks::c_order;
using chunks::product;
using chunks::shape_of;

constexpr double kMaxChunksInShard = 0x1p20;

// The functions below may throw Json::exception, and their errors do not name the file.

Result<> set_fill(const Json& value, StoredArray& array) {
  const std::string text = value.is_string() ? value.get<std::string>() : "";
  std::optional<long double> fill =
      value.is_number() ? value.get<long double>() : std::optional<long double>(parse_number(text));
  if (value.is_null() || value.is_boolean()) fill = value == true ? 1 : 0;
  if (std::uint64_t bits = 0; text.starts_with("0x")) {
    std::from_chars(text.data() + 2, text.data() + text.size(), bits, 16);
    fill = array.sample == Sample::float32 ? std::bit_cast<float>(static_cast<std::uint32_t>(bits))
                                           : std::bit_cast<double>(bits);
  }
  const bool fits = fill && visit(array.sample, [&]<class T>(T) {
                      using Limits = std::numeric_limits<T>;
                      return !Limits::is_integer || (*fill >= static_cast<long double>(Limits::min()) &&
                                                     *fill < static_cast<long double>(Limits::max()) + 1);
                    });
  if (!fits) return fail(Code::invalid, "the fill value {:.40} is not valid", dump(value));
  array.fill = *fill;
  return {};
}

Result<> set_sample(std::string_view name, char kind, std::optional<std::size_t> bytes, StoredArray& array) {
  const std::optional<Sample> sample = kind == 'b' ? Sample::uint8 : find_sample(kind, bytes.value_or(0));
  if (!sample || kind == 'V') return fail(Code::invalid, "the data type {:.40} cannot be stored", name);
  array.sample = *sample;
  return {};
}

// `order` lists the axes as a chunk stores them, slowest first.
Result<> finish(const Shape& order, StoredArray& array) {
  MT_TRY(array.set_order(order));
  array.scratch_bytes = 2 * (std::max(array.codecs.filtered_bytes(array.chunk_bytes()), array.chunk_bytes()) -
                             array.chunk_bytes());
  if (!array.sharded) array.index_order = order;
  const auto divides = [](std::uint64_t chunk, std::uint64_t file) { return file % chunk == 0; };
  if (!std::ranges::equal(array.chunk, array.file, divides))
    return fail(Code::invalid, "its shard shape is not valid");
  if (product(array.file) / product(array.chunk) > kMaxChunksInShard)
    return fail(Code::invalid, "the size of its shards is out of range");
  return {};
}

Result<> set_separator(const std::string& separator, StoredArray& array) {
  if (separator != "." && separator != "/") return fail(Code::invalid, "its key separator is not . or /");
  array.key_separator = separator[0];
  return {};
}

// Before Zarr had a field for the separator, OME-Zarr 0.2 nested its chunks in folders without saying so.
bool has_nested_chunks(const Array& array) {
  const Result<std::vector<Entry>> entries = entries_of(array.folder, false);
  if (!entries) {  // The first chunk may be blank and left out, but seldom the middle one too.
    Path first = array.folder;
    Path middle = array.folder;
    for (std::size_t axis = 0; axis < std::min(array.shape.size(), array.chunk.size()); ++axis) {
      first /= "0";
      middle /= std::to_string(array.shape[axis] / 2 / array.chunk[axis]);
    }
    return is_there(first) || is_there(middle);
  }
  for (const Entry& entry : *entries) {
    if (!parse_numbers<std::uint64_t>(entry.path.filename().native(), ".").empty()) return entry.is_folder;
  }
  return false;
}

Result<> read_version_2(const Json& metadata, StoredArray& array) {
  array.shape = MT_TRY(shape_of(metadata.at("shape")));
  array.file = array.chunk = MT_TRY(shape_of(metadata.at("chunks")));
  const std::string type = metadata.at("dtype").get<std::string>() + "  ";
  MT_TRY(set_sample(trim(type), type[1], parse_number<std::size_t>(type.substr(2)), array));
  if (type[0] == '>') array.codecs.write_big_endian();
  MT_TRY(set_fill(metadata.value("fill_value", Json()), array));
  // Writers that have no compressor field to spare put theirs among the filters.
  const auto add = [&](const Json& codec) {
    return array.codecs.add(codec.at("id").get<std::string>(), codec, array.sample);
  };
  for (const Json& filter : metadata.value("filters", Json())) MT_TRY(add(filter));
  if (const Json& codec = metadata.at("compressor"); !codec.is_null()) MT_TRY(add(codec));
  Json separator = metadata.value("dimension_separator", Json());
  if (separator.is_null()) separator = has_nested_chunks(array) ? "/" : ".";
  MT_TRY(set_separator(separator, array));
  Shape order = c_order(array.shape.size());
  const std::string layout = metadata.at("order");
  if (layout != "C" && layout != "F") return fail(Code::invalid, "its order is not C or F");
  if (layout == "F") std::ranges::reverse(order);
  return finish(order, array);
}

Json configuration(const Json& part) {
  return part.is_object() ? part.value("configuration", Json::object()) : Json::object();
}
std::string name_of(const Json& part) { return part.is_string() ? part : part.at("name"); }

Result<Shape> transposed(const Shape& order, const Json& codec) {
  auto axes = configuration(codec).at("order").get<Shape>();
  if (!std::ranges::is_permutation(axes, order)) return fail(Code::invalid, "its axis order is not valid");
  for (std::uint64_t& axis : axes) axis = order[axis];
  return axes;
}

// A null is an axis with no name. If the others are where an array without names has them, they add nothing.
std::vector<std::string> axis_names(const Json& stated) {
  // Initials would be guesses: c may be a column or a channel, and s a slice or a sample.
  constexpr std::array<std::string_view, 5> kUsual{"x col cols column columns width", "y row rows height",
                                                   "z depth slice slices plane planes section sections",
                                                   "c ch chan channel channels", "t time"};
  std::vector<std::string> names;
  bool usual = stated.size() <= kUsual.size();
  for (const Json& name : stated) {
    names.push_back(name.is_string() ? name.get<std::string>() : "");
    const std::string word = lower(names.back());
    usual =
        usual && (word.empty() || std::ranges::count(split(kUsual[stated.size() - names.size()]), word) > 0);
  }
  if (usual && std::ranges::count(names, "") > 0) names.clear();
  return names;
}

// Returns the codecs of the chunks inside. The settings speak of the axes in `order`.
Result<Json> read_sharding(const Json& settings, const Shape& order, StoredArray& array) {
  array.sharded = true;
  array.index_order = order;
  const Shape chunk = MT_TRY(shape_of(settings.at("chunk_shape")));
  if (chunk.size() != order.size()) return fail(Code::invalid, "its shard shape is not valid");
  array.chunk = chunk;
  for (std::size_t i = 0; i < order.size(); ++i) array.chunk[order[i]] = chunk[i];
  array.index_first = settings.value("index_location", "end") == "start";
  for (const Json& codec : settings.at("index_codecs")) {
    if (name_of(codec) == "crc32c") {
      array.index_checked = true;
    } else if (name_of(codec) != "bytes" || configuration(codec).value("endian", "little") != "little") {
      return fail(Code::invalid, "its shard index is encoded in a way that is not supported");
    }
  }
  return settings.at("codecs");
}

// An extension is an object, and may change what the chunks mean unless it says otherwise.
Result<> check_extensions(const Json& metadata) {
  const auto known = split("attributes chunk_grid chunk_key_encoding data_type");
  for (const auto& [key, value] : metadata.items()) {
    if (value.is_object() && std::ranges::count(known, key) == 0 && value.value("must_understand", true))
      return fail(Code::invalid, "its extension {:.40} is not read", dump(key));
  }
  return {};
}

Result<> read_version_3(const Json& metadata, StoredArray& array) {
  array.shape = MT_TRY(shape_of(metadata.at("shape")));
  if (name_of(metadata.at("chunk_grid")) != "regular" ||
      !metadata.value("storage_transformers", Json()).empty()) {
    return fail(Code::invalid, "only regular chunk grids without storage transformers are supported");
  }
  MT_TRY(check_extensions(metadata));
  array.file = array.chunk = MT_TRY(shape_of(configuration(metadata.at("chunk_grid")).at("chunk_shape")));
  array.sample = MT_TRY(chunks::sample_named(name_of(metadata.at("data_type"))));
  MT_TRY(set_fill(metadata.at("fill_value"), array));
  const Json& keys = metadata.at("chunk_key_encoding");
  const bool prefixed = name_of(keys) == "default";
  if (!prefixed && name_of(keys) != "v2")
    return fail(Code::invalid, "its chunk key encoding {:.40} is not read", dump(name_of(keys)));
  MT_TRY(set_separator(configuration(keys).value("separator", prefixed ? "/" : "."), array));
  if (prefixed) array.key_prefix = {'c', array.key_separator};
  array.axis_names = axis_names(metadata.value("dimension_names", Json()));

  Json codecs = metadata.at("codecs");
  Shape order = c_order(array.shape.size());
  for (; !codecs.empty() && name_of(codecs.at(0)) == "transpose"; codecs.erase(0))
    order = MT_TRY(transposed(order, codecs.at(0)));
  if (codecs.size() == 1 && name_of(codecs.at(0)) == "sharding_indexed") {
    codecs = MT_TRY(read_sharding(configuration(codecs.at(0)), order, array));
  }
  for (const Json& codec : codecs) {
    if (name_of(codec) == "bytes") {
      if (configuration(codec).value("endian", "little") == "big") array.codecs.write_big_endian();
    } else if (name_of(codec) == "transpose") {
      order = MT_TRY(transposed(order, codec));
    } else {
      MT_TRY(array.codecs.add(name_of(codec), configuration(codec), array.sample));
    }
  }
  // zarr-python takes the differences in the order of its memory, which the metadata does not state.
  if (array.codecs.has_delta() && order != c_order(order.size()))
    return fail(Code::invalid, "a delta with a transpose is not supported");
  return finish(order, array);
}

}  // namespace

Result<Array> read_array(const Path& folder) {
  const bool version_3 = chunks::may_exist(folder / "zarr.json");
  const Path file = folder / (version_3 ? "zarr.json" : ".zarray");
  if (!chunks::may_exist(file))
    return refuse(folder, "has no .zarray or zarr.json: the copy may be incomplete");
  const Json metadata = MT_TRY(read_metadata(file));
  StoredArray array{{folder}};
  try {
    MT_TRY(naming(file, version_3 ? read_version_3(metadata, array) : read_version_2(metadata, array)));
  } catch (const Json::exception& error) {
    return refuse(file, "is not valid Zarr metadata: {}", error.what());
  }
  return with_chunks(array);
}

}  // namespace microtome::formats::zarr
