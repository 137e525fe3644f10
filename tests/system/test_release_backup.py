"""A backup that release 0.5.0 wrote, in two runs, and that cluster's last listing.

Release 0.6.0 has the same code for backups. Never make the archive again with a later program.
"""

import json
import tarfile
from pathlib import Path

from dicoms import volume_of, write_series
from releases import blocks
from scans import exported, ingest_array

SMALL = (20, 10, 9)
VOLUMES = {
    "labels": blocks(3, SMALL),
    "new-name": blocks(4, SMALL),
    "replaced": blocks(6, SMALL),
    "series-1": volume_of(1),
    "wide": blocks(1, (130, 70, 66)),
}


def described(scans):
    """A restored scan has the time of its restore."""
    return [scan | {"created_unix_ms": 0} for scan in scans]


def test_a_backup_of_release_05_restores_whole_and_is_continued(start_cluster, tmp_path):
    with tarfile.open(Path(__file__).parent / "data/backup-0.5.0.tar.xz") as archive:
        archive.extractall(tmp_path)
    folder, cluster = tmp_path / "backup", start_cluster(nodes=2, disks=1)
    cluster("restore", folder)
    listed = json.loads((tmp_path / "listing.json").read_text())
    for was, now in zip(described(listed), described(cluster.json("ls")["scans"]), strict=True):
        assert now.items() >= was.items()
        assert exported(cluster, now["name"]) == VOLUMES[now["name"]].tobytes()
    for series in (1, 2, 3):  # The second was purged.
        write_series(tmp_path / "archive", series)
    assert [scan["series"] for scan in cluster.json("import", tmp_path / "archive")["imported"]] == [
        "2.25.7.3"
    ]
    assert len({scan["attributes"].get("pseudonym") for scan in cluster.json("ls")["scans"]} - {None}) == 1

    ingest_array(cluster, "replaced", blocks(7, SMALL), "--replace", "--metadata", "drop")
    assert len(cluster.json("backup", folder, "--adopt", "--verify", "--prune")["copied"]) == 2
    third = start_cluster(nodes=2, disks=1)
    third("restore", folder)
    assert described(third.json("ls")["scans"]) == described(cluster.json("ls")["scans"])
