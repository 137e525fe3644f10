// A Zarr array in a folder, version 2 or 3: its metadata and its chunks.
#pragma once

#include "formats/chunks/view.h"
#include "formats/zarr/codecs.h"

namespace microtome::formats::zarr {

using chunks::Array;
using chunks::read_metadata;
using chunks::Shape;
using chunks::View;

Result<Array> read_array(const Path& folder);

// All that an array's metadata says.
struct StoredArray : Array {
  Shape file;  // The part of the array in one file: a chunk, or a shard of them.
  Codecs codecs;
  std::string key_prefix;
  char key_separator = '.';
  bool sharded = false;
  Shape index_order;  // The axes as a shard's index lists its chunks, slowest first.
  bool index_first = false;
  bool index_checked = false;
};

// Adds the functions that find and decode its chunks.
Array with_chunks(const StoredArray& stored);

}  // namespace microtome::formats::zarr
