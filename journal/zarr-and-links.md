# OME-Zarr from a gateway, and links

## The problem

No other tool could read a stored scan without an export. Zarr's readers also make some failures silent: they take an absent chunk for zeros.

## Errors

zarr-python and TensorStore take a 404 for zeros, and raise on 410. Neuroglancer's HTTP store takes a 403 for absent too, and a request that CORS
blocks. So a chunk is 410 when its version is gone and 401 when its token is refused, and errors carry the CORS headers. Only keys that no version has are
404, because zarr-python asks for `.zattrs` and the like to tell the format's version.

## Geometry

OME-Zarr 0.5 states only a scale and a translation. The gateway shares `formats::zarr::Image` with the export, so both turn and mirror the voxels into LPS.
An export refuses an oblique scan and names another format. A gateway has no other to offer, so it serves such a scan in its stored order with its spacing and no place.

Chunks are 62 voxels a side, and not 64. On an axis that is not mirrored, 62 is exactly two extents, so a chunk reads 8 extents and not 27 or more.

## Links

| Option | Why not, or why |
|---|---|
| A token in the query | zarr-python appends keys to the URL, so a query breaks |
| An ordinary token with a prefix | It takes an admin, covers every name with that prefix, and fills the book of 10,000 tokens |
| A signature by the gateway | A gateway has no key, and no rights of its own |
| A token that a node signs, with the id of the token that asked | Chosen. Nothing is stored, and revoking a token revokes its links |

A link names a version, since a name may later hold another patient. It may call only a short list of methods, so that a new method is closed to links
until someone opens it. The token book must not enter a link as it does other unknown tokens: it would then forget the parent's revocation a week after the link expired.

## Sharing

Chunks are bulk reads on the nodes. In the gateway they take turns by token, and keep their turn until they are compressed. On 3 nodes with two 15 MB/s disks each,
one token kept 400 chunk requests open. These are medians in ms, on a busy machine:

| | Alone | Beside those 400 | Beside an export |
|---|---|---|---|
| Another token's cold slice | 48 | 43 | 51 |
| Another token's chunk | 17 | 62 | |
| The busy token's chunk | | 1,291 | |

Each link is a new token, so sharing by a token's text let one user take the whole gateway: 11 links got 1,100 WebSockets, where one token gets 1,024. Shares now go by the token's id, which a
link inherits. The gateway reads that from the claims, and only after a node has accepted the signature. Asking the node for it would have needed a second path for tokens that a roster read accepts.

Zarr chunks were suspected of evicting viewers' extents. They never enter the nodes' caches, and a test now says so. It was small boxes that did.

## Secrets in URLs

A link's token has to be in its path, so the manual's nginx logs no URL. A search need not be: every path also takes a POST with a form, which the viewer and Python use. A header
of our own was the first plan, but a path of 2,048 points does not fit in 16 KiB of headers, and a form solves both.
