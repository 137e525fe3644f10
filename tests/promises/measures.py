"""Statistics of scans that are being replaced, against NumPy."""

import math

import model
import numpy as np
from checks import WRITES

NAMES = [name for name in model.TYPES if name != "rgb8"]
BINS, RANGE = 16, (0, 4096)


def measurer(workload, me, rng):
    client = workload.connect()
    while True:
        name, labels = rng.choice(NAMES), rng.choice([None, "uint8"])
        box = [sorted(rng.sample(range(66), 2)) for _ in "zyx"]
        start, size = zip(*((low, high - low) for low, high in reversed(box)), strict=True)
        with workload.record(me, "stats", name, box=box) as entry:
            figures = client.stats(name, labels=labels, start=start, size=size, bins=BINS, range=RANGE)
            found = figures.get("labels") or {}
            figures["labels"] = [(k, found[k]) for k in rng.sample(sorted(found), min(len(found), 8))]
            entry.update(version=figures["version"], figures=figures, label_count=len(found))
        if entry["status"] == "not_found" and f'"{labels}"' in entry["message"]:
            entry["name"] = labels  # That is the scan whose absence must be justified.
        yield 0.3


def agree(figures, values):
    finite = values[np.isfinite(values)].astype(np.float64)
    exact = {"voxels": values.size, "not_finite": values.size - finite.size}
    exact["histogram"] = np.histogram(finite, BINS, RANGE)[0].tolist()
    if any(figures[key] != value for key, value in exact.items()):
        return False
    if not finite.size:
        return figures["mean"] is None
    rounding = 1e-12 * np.abs(finite).max()
    return (figures["min"], figures["max"]) == (finite.min(), finite.max()) and all(
        math.isclose(figures[key], value, abs_tol=rounding)
        for key, value in (("mean", finite.mean()), ("deviation", finite.std()))
    )


def statistics_match_their_versions(record):
    """It passes over a version whose ingest was never acknowledged."""
    writes = (op for op in record.ended if op["op"] in WRITES and op["status"] == "ok")
    contents = {(op["name"], op["version"]): op["content"] for op in writes}

    def voxels(name, version, box):
        content = contents.get((name, version))
        return content and model.voxels(*content)[tuple(slice(*span) for span in box)]

    for op in (op for op in record.reads("ok") if op["op"] == "stats"):
        figures = op["figures"]
        if (values := voxels(op["name"], op["version"], op["box"])) is None:
            continue
        right = agree(figures, values)
        labels = voxels(figures.get("labels_name"), figures.get("labels_version"), op["box"])
        if labels is not None:
            right &= op["label_count"] == len(np.unique(labels))
            right &= all(agree(each, values[labels == label]) for label, each in figures["labels"])
        if not right:
            yield op
