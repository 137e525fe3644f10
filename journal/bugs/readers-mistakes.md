# Slips of a new reader

A model that had written none of the new ways to read a scan tried them from the manual.

**Right at the first try.** 392 Zarr arrays (six types, six geometries, thin and one-voxel shapes, odd names, stored and real values) through zarr-python,
TensorStore and dask. 390 of 396 saved slices and levels in nibabel, SimpleITK and tifffile. The other six are sheared scans as NIfTI, which nibabel places
and ITK cannot.

| Found | Cause | Rule now |
|---|---|---|
| A file of points with a fourth column, such as a radius, gave a reformat along another path, with no warning | Numbers were taken three at a time, whatever the lines said | Groups that brackets, lines or semicolons set apart have three numbers each |
| `zlib.decompress` gave only the first MiB of a `.nii.gz` that Python had fetched from a gateway | Each block was a gzip member. That is valid, but some readers stop after one | One member, as from the nodes |
| A box or chunk of a version that was yet to come got 503, which readers retry | The version was taken for one that the caller had seen | The gateway opens the scan first, as for `min_version`, and answers with a conflict |
| `min_version` was ignored beside `version` | | Both hold |
| Python's transports took different types: text and nested lists by HTTP, `True` and `level=-1` on the nodes | Each converted them in its own way. 1,270 random requests to both showed it | One table gives each option its type before either sees it |
| `neuroglancer_link()` gave the text `None`; a missing file of points, or a URL with `/v1`, counted as a missing scan; an expired link blamed its maker's token | | Each names its cause |

Left as they are: `like` does not warn if two scans name different spaces, though the viewer's overlay does. A download that fails its checksum after it has begun is an
`UnavailableError` in Python, since a short body carries no reason.
