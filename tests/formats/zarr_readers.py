"""Reads a gateway's OME-Zarr with other projects' libraries. It runs in the peers' Python.

zarr_readers.py URL TOKEN OUT.npz saves each level as each library sees it, or else the library's error.
"""

import sys

import numpy as np
import tensorstore
import zarr

url, token, out = sys.argv[1:]
headers = {"Authorization": f"Bearer {token}"} if token else {}
group = zarr.open_group(url, mode="r", storage_options={"headers": headers})
store = {"driver": "http", "base_url": url, "headers": [f"{key}: {value}" for key, value in headers.items()]}
arrays = {}
for dataset in group.attrs["ome"]["multiscales"][0]["datasets"]:
    path = dataset["path"]
    arrays[f"zarr {path}"] = group[path]
    arrays[f"tensorstore {path}"] = tensorstore.open(
        {"driver": "zarr3", "kvstore": store, "path": path}
    ).result()
print("open", flush=True)
sys.stdin.read()  # The test may now change the scan.


def read(array):
    try:
        return np.asarray(array)
    except Exception as error:
        return str(error)


np.savez(out, **{key: read(array) for key, array in arrays.items()})
