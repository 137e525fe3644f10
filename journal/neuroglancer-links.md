# A link that Neuroglancer shows rightly

## The problem

Models who tried the OME-Zarr as researchers would found two faults. An oblique or sheared scan was misplaced, since OME-Zarr 0.5 has only a scale and a
translation, and four of seven real series are such. And a CT showed stored values: 1,133 for 109 HU.

## Place

| Option | Verdict |
|---|---|
| Resample the scan onto LPS axes | Every tool would place it, but none would get the stored voxels |
| The affine of OME-Zarr 0.6 | Neuroglancer 2.41.2 knows only `scale`, `translation` and `identity`, and refuses any other |
| A transform in Neuroglancer's own state | Chosen |

These facts came from Neuroglancer's source, and the tests check them in its page. The matrix acts on physical lengths, so its columns are unit vectors, while its
translation is in output units. Neuroglancer already moves OME's voxel centres by half a voxel, so the link must not. Its rows follow the order of the keys of
`outputDimensions`, which our JSON library sorts.

The unit is the finest spacing, and not a millimetre. Millimetres would read better, but the wheel moves one unit, and would skip the slices of any finer scan.

## Values

The first guess was a shader that applies the slope. That mends the greys, but the value under the pointer is read from the chunk, and no part of the state changes it. So the
gateway serves a second image, `real/`, in float32. The link uses it only for a scaled scan, since its chunks take twice the browser's memory.

A segmentation layer refuses floats, and atlases are often stored so. Their `real/` is uint32. A label that does not fit fails its chunk, because rounding would name another region.

## Which pages may read a link

| Option | Verdict |
|---|---|
| Only those of `--allow-origin` | No link worked until an admin restarted the gateway |
| Any page, since the URL is the secret | Someone outside who had a leaked link could read it through the browser of someone inside |
| The gateway's Neuroglancer site, and the reader's own machine | Chosen. It holds for links only, and `--neuroglancer none` removes the site |

## Checks

`test_gateway_neuroglancer.py` opens links in Neuroglancer's page, and reads values 0.4 voxel to either side of known centres: scaled and sheared, mirrored, colour, with only a spacing, and with none. It
also reads the sample series at their recorded places, a gantry-tilted CT among them. The public site itself was never opened.
