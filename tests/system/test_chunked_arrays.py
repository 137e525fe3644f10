"""An array that is stored in chunks is read by those chunks."""

import collections

import dask.array
import numpy as np
import pytest
import zarr
from test_python import client, mt  # noqa: F401

VOLUME = np.random.default_rng(2).integers(1, 4000, (200, 530, 610), np.uint16)


class CountingStore(zarr.storage.KVStore):
    def __init__(self):
        super().__init__({})
        self.reads, self.on_read = collections.Counter(), lambda: None

    def __getitem__(self, key):
        if key[0].isdigit():
            self.reads[key] += 1
            self.on_read()
        return super().__getitem__(key)


def stored(values, chunks):
    array = zarr.array(values, chunks=chunks, compressor=None, store=(store := CountingStore()))
    store.reads.clear()
    return array, store


@pytest.mark.parametrize(
    ("options", "reads"), [({"read_once": True}, 1), ({"read_once": True, "memory_mb": 64}, 1), ({}, 2)]
)
def test_each_pass_reads_a_chunk_once(client, options, reads):  # noqa: F811
    array, store = stored(VOLUME, (64, 100, 128))
    assert np.array_equal(client.ingest("chunks", array, replace=True, **options)[...], VOLUME)
    assert list(store.reads.values()) == [reads] * array.nchunks


def test_uneven_blocks_in_another_order_with_channels(client):  # noqa: F811
    values = VOLUME[:80, :60, :150].reshape(40, 2, 60, 150)
    array, store = stored(values, (10, 1, 30, 50))
    blocks = dask.array.from_array(array, chunks=((10, 30), 1, 30, (100, 50)))
    store.reads.clear()
    scan = client.ingest("blocks", blocks, axes="xcyz", read_once=True)
    assert np.array_equal(scan[...], values.transpose(1, 3, 2, 0))
    assert list(store.reads.values()) == [1] * array.nchunks


def test_colour(client):  # noqa: F811
    values = VOLUME[:40, :50, :90].astype(np.uint8).reshape(40, 50, 30, 3)
    assert np.array_equal(client.ingest("colour", stored(values, (16, 16, 16, 3))[0])[...], values)


def test_a_change_to_a_held_layer_is_seen(client):  # noqa: F811
    array, store = stored(VOLUME[:20, :20, :40], (20, 20, 20))

    def change():
        if store.reads["0.0.1"]:
            store["0.0.0"] = bytes(2 * 20**3)

    store.on_read = change
    with pytest.raises(mt.InvalidError, match="changed"):
        client.ingest("changing", array)
