#include "formats/chunks/array.h"

#include <numeric>

#include "base/types.h"
#include "formats/paths.h"
#include "formats/remote/mount.h"
#include "formats/text.h"
#include "formats/witness.h"

namespace microtome::formats::chunks {
namespace {

using Kind = remote::Object::Kind;

constexpr std::size_t kMaxMetadataBytes = 16 * kMiB;
constexpr std::size_t kMaxAxes = 8;
constexpr double kMaxChunkValues = 0x1p30;

// Python writes NaN and Infinity bare, which JSON forbids. Zarr's own spelling has quotes.
std::string quote_non_finite(std::string_view json) {
  std::string out;
  for (bool in_string = false; !json.empty();) {
    std::size_t length = in_string && json[0] == '\\' ? 2 : 1;
    in_string ^= json[0] == '"';
    for (const std::string_view word : {"NaN", "Infinity", "-Infinity"}) {
      if (!in_string && json.starts_with(word)) length = word.size();
    }
    const std::string_view piece = json.substr(0, length);
    out += length > 2 ? fmt::format("\"{}\"", piece) : std::string(piece);
    json.remove_prefix(piece.size());
  }
  return out;
}

}  // namespace

Result<Shape> shape_of(const Json& list) {
  const auto whole = [](const Json& side) {
    return side.is_number_unsigned() && side > 0 && side < (1ULL << 40);
  };
  if (list.is_array() && !list.empty() && list.size() <= kMaxAxes &&
      std::all_of(list.begin(), list.end(), whole)) {
    return list.get<Shape>();
  }
  return fail(Code::invalid, "the shape {:.80} is not 1 to 8 whole numbers from 1 to 2^40", dump(list));
}

double product(const Shape& shape) {
  return std::accumulate(shape.begin(), shape.end(), 1.0, std::multiplies());
}

Shape c_order(std::size_t axes) {
  Shape order(axes);
  std::iota(order.begin(), order.end(), 0);
  return order;
}

Shape fortran_order(std::size_t axes) {
  Shape order = c_order(axes);
  std::ranges::reverse(order);
  return order;
}

Result<Sample> sample_named(const std::string& type) {
  if (type == "bool") return Sample::uint8;
  const std::size_t digits = std::min(type.find_first_of("0123456789"), type.size());
  const std::string family = type.substr(0, digits);
  const std::size_t bits = parse_number<std::size_t>(type.substr(digits)).value_or(0);
  const bool known = (family == "int" || family == "uint" || family == "float") && bits % 8 == 0;
  if (const std::optional<Sample> sample = known ? find_sample(type[0], bits / 8) : std::nullopt)
    return *sample;
  return fail(Code::invalid, "the data type {:.40} cannot be stored", type);
}

Shape Array::size_at(const Shape& position) const {
  Shape size = chunk;
  for (std::size_t axis = 0; axis < size.size(); ++axis)
    size[axis] = std::min(chunk[axis], shape[axis] - (position[axis] * chunk[axis]));
  return size;
}

Result<> Array::set_order(const Shape& order) {
  const std::size_t axes = shape.size();
  if (chunk.size() != axes || order.size() != axes)
    return fail(Code::invalid, "the array and its chunks have different numbers of axes");
  if (product(chunk) > kMaxChunkValues) return fail(Code::invalid, "the size of its chunks is out of range");
  chunk_strides.assign(axes, 0);
  std::uint64_t stride = 1;
  for (std::size_t i = axes; i-- > 0;) {
    if (order[i] >= axes || chunk_strides[order[i]] != 0)
      return fail(Code::invalid, "its axis order is not valid");
    chunk_strides[order[i]] = std::exchange(stride, stride * chunk[order[i]]);
  }
  return {};
}

// In place: each row moves outwards, the last one first.
Bytes Array::padded(const Shape& stored, Bytes values) const {
  if (stored == chunk) return values;
  MT_CHECK(chunk_strides[0] == 1);
  const std::size_t width = sample_bytes(sample);
  const std::size_t row_bytes = stored[0] * width;
  std::size_t row = values.size() / row_bytes;
  values.resize(chunk_bytes());
  while (row-- > 0) {
    std::size_t to = 0;
    for (std::size_t axis = 1, rest = row; axis < stored.size(); rest /= stored[axis++])
      to += rest % stored[axis] * chunk_strides[axis];
    std::memmove(values.data() + (to * width), values.data() + (row * row_bytes), row_bytes);
  }
  return values;
}

double Array::values() const { return product(shape); }

std::size_t Array::chunk_bytes() const {
  return static_cast<std::size_t>(product(chunk)) * sample_bytes(sample);
}

Result<Json> read_metadata(const Path& file) {
  if (!may_exist(file))
    return std::unexpected(Error{Code::not_found, refuse(file, "is missing").error().message});
  const InputFile input = MT_TRY(InputFile::open(file));
  if (input.size() > kMaxMetadataBytes) return refuse(file, "is over {} MiB", kMaxMetadataBytes / kMiB);
  const Bytes text = MT_TRY(input.read(0, input.size()));
  Json json = MT_TRY(naming(file, parse_json(quote_non_finite(text_of(text.view())))));
  if (!json.is_object()) return refuse(file, "is not a JSON object");
  return json;
}

Result<> for_each_file(const Path& folder, const std::function<Result<>(std::string_view)>& visit) try {
  if (is_url(folder)) {
    return MT_TRY(remote::Mount::of(folder))
        ->for_each_file(folder,
                        [&](std::string_view name, const remote::Object& /*file*/) { return visit(name); });
  }
  if (!may_exist(folder)) return {};
  const std::size_t folder_length = (folder / "").native().size();
  for (const auto& entry : std::filesystem::recursive_directory_iterator(
           folder, std::filesystem::directory_options::follow_directory_symlink)) {
    // git-annex leaves such links for files that it has not fetched.
    if (entry.is_symlink() && !exists(entry.path()))
      return refuse(entry.path(), "is a link to a file that is not there");
    if (entry.is_regular_file()) MT_TRY(visit(std::string_view(entry.path().native()).substr(folder_length)));
  }
  return {};
} catch (const std::filesystem::filesystem_error& error) {
  return refusal(folder, error.code().message());
}

Result<bool> may_hold_chunks(const Path& file) {
  if (!is_url(file)) return may_exist(file);
  const auto mount = MT_TRY(remote::Mount::of(file));
  const remote::Object object = MT_TRY(mount->look(file, true));
  if (object.kind == Kind::file || object.kind == Kind::absent) return object.kind == Kind::file;
  return mount->refuse_object(file, object);
}

Result<std::optional<InputFile>> open_chunks(const Path& file) {
  if (!MT_TRY(may_hold_chunks(file))) return std::nullopt;
  return MT_TRY(InputFile::open(file));
}

bool may_be_group(const Path& folder, std::initializer_list<const char*> markers) {
  if (!is_url(folder)) return may_exist(folder);
  return std::ranges::any_of(markers, [&](const char* name) { return is_there(folder / name); });
}

bool may_exist(const Path& file) {
  if (is_url(file)) {
    const auto object = remote::look_at_url(file);
    return !object || (object->kind != Kind::absent && object->kind != Kind::denied);
  }
  std::error_code error;
  if (exists(file, error) || error) return true;
  Witness::saw(file, 0);
  return false;
}

}  // namespace microtome::formats::chunks
