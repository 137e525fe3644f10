#include "formats/n5/dataset.h"

#include <fmt/ranges.h>

#include "formats/decompress.h"
#include "formats/text.h"

namespace microtome::formats::n5 {
namespace {

using chunks::Array;
using chunks::Shape;

// Nothing for raw blocks.
Result<std::optional<Compression>> compression_of(const Json& attributes) {
  const std::string name = attributes.contains("compression") ? attributes.at("compression").at("type")
                                                              : attributes.at("compressionType");
  if (name == "raw") return std::nullopt;
  if (name == "gzip") return Compression::deflate;
  if (name == "bzip2") return Compression::bzip2;
  if (name == "xz") return Compression::xz;
  if (name == "blosc") return Compression::blosc;
  if (name == "zstd") return Compression::zstd;
  return fail(Code::invalid, "N5's compression {:.40} is not read; raw, gzip, bzip2, xz, blosc and zstd are",
              name);
}

std::string name_of(const Shape& position) { return fmt::format("{}", fmt::join(position, "/")); }

// Nothing if it is absent.
Result<std::optional<InputFile>> open_block(const Array& array, const Shape& position) {
  std::optional<InputFile> file = MT_TRY(chunks::open_chunks(array.folder / name_of(position)));
  if (!file) return file;
  if (file->size() > most_compressed(array.chunk_bytes()))
    return refuse(file->path(), "is too large for one block");
  file->will_read(0, file->size());
  return file;
}

// A block starts with its mode and its own size. At the array's edge, writers may or may not cut it short.
Result<Bytes> read_block(const Array& array, std::optional<Compression> compression, const Shape& position,
                         Bytes values) {
  const std::optional<InputFile> file = MT_TRY(open_block(array, position));
  if (!file) return Bytes();
  const Path& path = file->path();
  Bytes stored = MT_TRY(file->read(0, file->size()));
  ByteReader header(stored.view());
  const std::uint16_t mode = std::byteswap(header.get<std::uint16_t>());
  Shape size(std::byteswap(header.get<std::uint16_t>()));
  for (std::uint64_t& side : size) side = std::byteswap(header.get<std::uint32_t>());
  if (mode != 0) return refuse(path, "is damaged, or a block of varying length, which is not read");
  if (!header.ok() || !std::ranges::equal(array.size_at(position), size, std::less_equal()) ||
      !std::ranges::equal(size, array.chunk, std::less_equal()))
    return refuse(path, "is damaged or truncated: its size is not that of a block");
  const std::span<std::byte> body = stored.span().subspan(4 + (4 * size.size()));
  const std::size_t width = sample_bytes(array.sample);
  values.resize(static_cast<std::size_t>(chunks::product(size)) * width);
  if (!decompress_exactly(compression, body, values.span()))
    return refuse(path, "is damaged or truncated: it does not hold the values of one block");
  swap_bytes(values.span(), width);
  return array.padded(size, std::move(values));
}

Result<Array> describe(const Path& folder, const Json& attributes) try {
  Array array{folder, MT_TRY(chunks::shape_of(attributes.at("dimensions")))};
  array.chunk = MT_TRY(chunks::shape_of(attributes.at("blockSize")));
  array.sample = MT_TRY(chunks::sample_named(attributes.at("dataType")));
  if (attributes.value("isLabelMultiset", false))
    return fail(Code::invalid, "N5's label multisets are not read: export the labels as plain integers");
  MT_TRY(array.set_order(chunks::fortran_order(array.shape.size())));
  const std::optional<Compression> compression = MT_TRY(compression_of(attributes));
  array.read_chunk = std::bind_front(read_block, array, compression);
  array.fetch_chunk = [array](const Shape& position) -> Result<> {
    MT_TRY(open_block(array, position));
    return {};
  };
  array.has_chunk = [folder](const Shape& position) {
    return chunks::may_hold_chunks(folder / name_of(position));
  };
  array.for_each_chunk = [folder](const chunks::ChunkVisitor& visit) {
    return chunks::for_each_file(folder, [&](std::string_view name) {
      const Shape position = parse_numbers<std::uint64_t>(name, "/");
      return name == name_of(position) ? visit(position) : Result<>();
    });
  };
  return array;
} catch (const Json::exception& error) {
  return fail(Code::invalid, "does not describe an N5 dataset: {}", error.what());
}

}  // namespace

Result<Array> read_dataset(const Path& folder) {
  const Json attributes = MT_TRY(chunks::read_metadata(folder / kAttributes));
  return naming(folder / kAttributes, describe(folder, attributes));
}

}  // namespace microtome::formats::n5
