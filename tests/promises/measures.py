"""Statistics of scans that are being replaced, against NumPy."""

import math

import model
import numpy as np
from checks import is_in_doubt

NAMES = [name for name in model.TYPES if name != "rgb8"]
BINS, RANGE = 16, (0, 4096)


def measurer(workload, me, rng):
    client = workload.connect()
    while True:
        name, labels = rng.choice(NAMES), rng.choice([None, "uint8"])
        box = [sorted(rng.sample(range(66), 2)) for _ in "zyx"]
        start, size = zip(*((low, high - low) for low, high in reversed(box)), strict=True)
        with workload.record(me, "stats", name, box=box, labels=labels, fresh=True) as entry:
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
    """The labels must be current too. The other checks see to the scan's version."""

    def boxes(op, name, version):
        box = tuple(slice(*span) for span in op["box"])
        return (model.voxels(*write["content"])[box] for write in record.sources(name, version, op["end"]))

    def labels_agree(op, values):
        figures, shown = op["figures"], record.shown_before(op["labels"], op["start"])
        return (not shown or shown["version"] <= figures["labels_version"]) and any(
            labels.shape == values.shape
            and op["label_count"] == len(np.unique(labels))
            and all(agree(each, values[labels == label]) for label, each in figures["labels"])
            for labels in boxes(op, op["labels"], figures["labels_version"])
        )

    for op in (op for op in record.reads("ok") if op["op"] == "stats"):
        matches = (values for values in boxes(op, op["name"], op["version"]) if agree(op["figures"], values))
        if not any(not op["labels"] or labels_agree(op, values) for values in matches):
            yield op


def statistics_are_refused_only_for_a_reason(record):
    """`invalid` takes colours, labels that are not whole numbers, or two sizes. `conflict` takes a change to one
    of the scans while they were measured."""

    def forms(name, op):
        return {
            (write["content"][1], tuple(write["content"][2])) for write in record.current_during(name, op)
        }

    def unfit(op):
        scans, labels = forms(op["name"], op), forms(op["labels"], op)
        return any(kind == "rgb8" for kind, _ in scans) or any(
            kind in ("rgb8", "float32") or dims != size for kind, dims in labels for _, size in scans
        )

    def changed(name, op):
        removals = (rm for rm in record.changes(name, "rm") if rm["start"] < op["end"])
        removed = any(op["start"] < rm["end"] or is_in_doubt(rm) for rm in removals)
        return removed or len(record.current_during(name, op)) > 1

    yield from (op for op in record.reads("invalid") if op["op"] == "stats" and not unfit(op))
    for op in (op for op in record.reads("conflict") if op["op"] == "stats"):
        if not changed(op["name"], op) and not changed(op["labels"], op):
            yield op


ALL = [statistics_match_their_versions, statistics_are_refused_only_for_a_reason]
