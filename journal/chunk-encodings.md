# The encodings of precomputed and Zarr chunks

Public volumes from electron microscopy are JPEG, their segmentations are `compressed_segmentation`, and arrays that came from HDF5 are
shuffled. We refused all of them. Decoding is now apart from fetching: `precomputed::Encoding` and `zarr::Codecs` take bytes and give values.

| Encoding | Decoder | Why |
|---|---|---|
| JPEG | libjpeg-turbo, with its own colour conversion | TensorStore uses it. We already had GDCM's libjpeg, but we convert its colours in floating point. By arithmetic, that rounds some colours the other way: a blue chroma of −125 gives −221 and not −222. libtiff already brought libjpeg-turbo into the package |
| PNG, bzip2 | libpng and libbz2, as for other formats | |
| `compressed_segmentation` | Ours, 60 lines | It is table look-ups, and we check every place against the chunk's end |
| Shuffle, delta | Ours, a loop each | Blosc 1 does not offer its shuffle apart from its container |

## Checks

- `tests/formats/peers.py` writes 24 precomputed volumes with TensorStore and 8 arrays with zarr-python. Every voxel agrees, also in colour JPEG.
- `segmentation_fuzzer` ran 4.5 million inputs in 30 s under ASan and UBSan, and found nothing.
- `compressed_segmentation` has no checksum, so a flipped bit in an id or an index goes unnoticed. A cut is noticed if the chunk ends with a table, since a voxel uses each of its ids.
  A header of zeros is refused, though it would parse: it points at the headers, and would give a blank block.

## What surprised us

zarr-python 3.1.5 cannot read back its own delta in a big-endian Zarr 3 array. It wrote 258, 257, 260 and read 513, 512, 1280. The stored
bytes are right, so we give the values that were written, and the test expects those.

A delta with a transpose is refused. numcodecs takes the differences in the order of the array in memory, which the metadata does not state.
