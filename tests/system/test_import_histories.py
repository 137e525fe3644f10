"""Random histories of an archive, against a model of what `microtome import` promises.

Each subject has one scan, which keeps its name and has the subject's latest voxels, and a purged one has none.
Set IMPORT_HISTORIES to play more of them.
"""

import itertools
import os
import random
import shutil
import zlib
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest
from dicoms import volume_of, write_series
from PIL import Image
from test_import import write_nrrd

DEPTH = 12
KINDS = ["dicom", "dicom.zip", "parts", "file.nrrd", "file.zip", "pictures", "pictures.zip"]


@dataclass
class Subject:
    number: int
    kind: str
    path: Path  # Within the archive.
    volume: np.ndarray
    planes: range
    name: str | None = None
    purged: bool = False
    settled: bool = False  # Its files are where the last import saw them, and the scan's own.

    def crc(self):
        return zlib.crc32(self.volume[self.planes].tobytes())


class History:
    def __init__(self, cluster, folder, seed):
        self.cluster, self.folder, self.random = cluster, folder, random.Random(seed)
        self.numbers = itertools.count(1_000_000 + 1000 * seed)
        self.prefix = f"history{seed}"
        self.naming = self.random.choice([("--project", self.prefix), ("--name", self.prefix + "-{path}")])
        self.root = folder / "disk"
        self.root.mkdir()
        self.subjects, self.vacated, self.log = [], [], []

    def new_path(self, kind):
        return Path(self.random.choice("amz"), f"n{next(self.numbers)}").with_suffix(Path(kind).suffix)

    def write(self, subject, planes):
        path, work = self.root / subject.path, self.folder / "work"
        path.parent.mkdir(exist_ok=True)
        zipped = subject.kind.endswith(".zip")
        folder, planes = (work, subject.planes) if zipped else (path, planes)
        volume = subject.volume
        if subject.kind.startswith("file"):
            write_nrrd(work / "x.nrrd" if zipped else path, volume[subject.planes])
        elif subject.kind.startswith("dicom"):
            write_series(folder, subject.number, volume, planes)
        for z in planes if subject.kind.startswith("pictures") else []:
            folder.mkdir(exist_ok=True)
            Image.fromarray(volume[z]).save(folder / f"s{z}.png")
        for z in planes[::2] if subject.kind == "parts" else []:
            write_series(work, subject.number, volume, [z, z + 1])
            shutil.make_archive(path / str(z), "zip", work)
            shutil.rmtree(work)
        if zipped:
            shutil.make_archive(path.with_suffix(""), "zip", work)
            shutil.rmtree(work)

    def add(self, _):
        kind, path = self.vacated.pop() if self.vacated else (self.random.choice(KINDS), None)
        number = next(self.numbers)
        volume = volume_of(number, (DEPTH, 8, 8)).astype(np.uint8 if "pictures" in kind else np.int16)
        self.subjects.append(Subject(number, kind, path or self.new_path(kind), volume, range(4, 8)))
        self.write(self.subjects[-1], range(4, 8))
        self.log.append((kind, str(self.subjects[-1].path)))

    def grow(self, subject):
        start, stop = subject.planes.start, subject.planes.stop
        more = self.random.choice([range(start - 2, start), range(stop, stop + 2)])
        if not subject.kind.startswith("file") and more.start >= 0 and more.stop <= DEPTH:
            subject.planes = range(min(start, more.start), max(stop, more.stop))
            self.write(subject, more)

    def resend(self, subject):
        self.write(subject, subject.planes)

    def correct(self, subject):
        if subject.settled and not subject.purged and subject.kind != "parts":
            subject.volume[5] += 1
            self.write(subject, subject.planes)
            self.check()

    def rename(self, subject):
        path = self.new_path(subject.kind)
        (self.root / path).parent.mkdir(exist_ok=True)
        (self.root / subject.path).rename(self.root / path)
        self.vacated.append((subject.kind, subject.path))
        subject.path, subject.settled = path, False

    def change_disk(self, _):
        self.check()  # A file that is renamed too cannot be told from another subject's copy.
        old, self.root = self.root, self.folder / f"disk{next(self.numbers)}"
        shutil.copytree(old, self.root, copy_function=self.random.choice([shutil.copy, shutil.copy2]))
        shutil.rmtree(old)
        for imported in (
            False,
            True,
        ):  # Pictures that grow at once cannot be told from the whole of an excerpt.
            for subject in self.subjects:
                if imported == ("pictures" in subject.kind):
                    self.random.choice([self.grow, lambda _: None])(subject)
            self.check()
        for subject in self.subjects:
            subject.settled = False

    def purge(self, subject):
        self.check()
        if not subject.purged:
            self.cluster("rm", subject.name, "--purge")
            subject.purged = True

    def check(self):
        report = self.cluster.json("import", self.root, "--replace-changed", *self.naming, status=None)
        self.log.append(
            ("import", [entry["message"].replace(str(self.root), "") for entry in report["failed"]])
        )
        scans = {
            scan["name"]: scan["voxels_crc32"] for scan in self.cluster.json("ls", self.prefix + "-")["scans"]
        }
        kept = [subject for subject in self.subjects if not subject.purged]
        for subject in kept:
            if subject.name is None:
                subject.name = next((name for name, crc in scans.items() if crc == subject.crc()), None)
                subject.settled = True
        story = "\n".join(map(str, self.log))
        assert scans == {subject.name: subject.crc() for subject in kept}, story
        purged = tuple(str(self.root / subject.path) for subject in self.subjects if subject.purged)
        assert all(entry["path"].startswith(purged) for entry in report["failed"]), story

    def play(self, steps):
        changes = [self.add, self.grow, self.rename] * 2
        changes += [self.resend, self.correct, self.change_disk, self.purge]
        self.add(None)
        for _ in range(steps):
            change, subject = self.random.choice(changes), self.random.choice(self.subjects)
            self.log.append((change.__name__, str(subject.path)))
            change(subject)
            if self.random.random() < 0.3:
                self.check()
        self.check()


@pytest.mark.parametrize("seed", range(int(os.environ.get("IMPORT_HISTORIES", "3"))))
def test_each_subject_has_one_scan_with_its_latest_voxels(cluster, tmp_path, seed):
    History(cluster, tmp_path, seed).play(16)
