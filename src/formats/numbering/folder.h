// A folder with a numbered TIFF or picture for each slice. The names say which files make a volume, and in
// what order. Where they allow two answers, it is refused, with the option that settles it.
#pragma once

#include "formats/numbering/order.h"
#include "formats/slices.h"

namespace microtome::formats {

// Whether any two of the names differ only in their numbers.
bool has_numbered_series(const std::vector<Path>& files);

Result<Reader> open_numbered(const Opening& opening);

// As read_slices, but a box starts at the index of a file of the stack.
Result<> read_stack(const Opening& opening, const numbering::Stack& stack, Reader& reader,
                    SliceDecoder files);

// For a slice whose orientation tag is not that of the first.
std::unexpected<Error> refuse_turned(const Path& file, const Path& first);

// The rest is what each kind of slice provides.

using SliceSize = std::array<std::uint32_t, 2>;  // Columns and rows.

bool named_as_tiff(const Path& path);
Result<SliceSize> tiff_size(const Path& file);
// It holds or describes several planes, or is too damaged to tell.
bool may_be_tiff_volume(const Path& file);
// Whether an OME description says where each of the files belongs. That overrules their names.
bool is_ome_set(const Opening& opening, const std::vector<Path>& files);
Result<Reader> open_tiff_file(const Opening& opening, const Path& file, Reader reader);
Result<Reader> open_tiff_stack(const Opening& opening, const numbering::Stack& stack, Reader reader);

Result<SliceSize> picture_size(const Path& file);
Result<Reader> open_picture_stack(const Opening& opening, const numbering::Stack& stack, Reader reader);

}  // namespace microtome::formats
