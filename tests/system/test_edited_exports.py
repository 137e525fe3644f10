"""An export keeps its values, and what another tool changes in it overrules its own description."""

import json
import struct

import numpy as np
import pytest
from test_python import mt


def test_series_qform_follows_the_qform_of_an_edited_export(cluster, tmp_path):
    with mt.connect(cluster.dir) as client:
        client.ingest("prone", np.zeros((8, 9, 10), "i2"), affine=np.diag([0.7, 0.7, 2.5, 1]))
    file = tmp_path / "prone.nii"
    cluster("export", "prone", "-o", file)
    data = bytearray(file.read_bytes())
    struct.pack_into("<6f", data, 256, 0, 0, 0, -6.3, -5.6, 0)  # The qform, after half a turn about z.
    file.write_bytes(data)
    assert "--series qform" in cluster("ingest", file, "--name", "turned", status=2).stderr
    cluster("ingest", file, "--name", "turned", "--series", "qform")
    assert np.allclose(cluster.json("info", "turned")["affine"][0], [-0.7, 0, 0, 6.3])


@pytest.mark.parametrize("edit", ["orientation", "scale"])
def test_a_mirrored_export_does_not_get_its_old_side_back(cluster, tmp_path, edit):
    folder = tmp_path / "ct.zarr"
    with mt.connect(cluster.dir) as client:
        client.ingest("ct", np.ones((9, 9, 9), "i2"), affine=np.eye(4), replace=True)
        client.export("ct", folder)
    attributes = json.loads((folder / ".zattrs").read_text())
    image = attributes["multiscales"][0]
    if edit == "scale":
        image["datasets"][0]["coordinateTransformations"][0]["scale"][2] = -1
    else:
        ways = "inferior-to-superior", "anterior-to-posterior", "left-to-right"
        for axis, way in zip(image["axes"], ways, strict=True):
            axis["orientation"] = {"type": "anatomical", "value": way}
    (folder / ".zattrs").write_text(json.dumps(attributes))
    if cluster("ingest", folder, "--name", edit, status=None).returncode != 2:
        affine = cluster.json("info", edit)["affine"]
        assert affine is None or affine[0][0] < 0


def test_values_derived_from_an_export_do_not_silently_get_its_unit(cluster, tmp_path):
    activity, file = np.full((9, 9, 9), 12000, "f4"), tmp_path / "pet.nii"
    with mt.connect(cluster.dir) as client:
        client.ingest("pet", activity, affine=np.eye(4), unit="Bq/ml")
        client.export("pet", file)
        client.export("pet", tmp_path / "pet.nii.gz")
        client.export("pet", tmp_path / "part.nii", size=(9, 9, 4))
    for name, doubts in ("pet.nii", 0), ("pet.nii.gz", 0), ("part.nii", 1):
        info = cluster.json("ingest", tmp_path / name, "--dry-run")
        assert (info["unit"], len(info["doubts"])) == ("Bq/ml", doubts)
    file.write_bytes(file.read_bytes()[: -activity.nbytes] + np.full_like(activity, 2.4).tobytes())
    cluster("ingest", file, "--name", "suv")
    info = cluster.json("info", "suv")
    assert info["unit"] is None
    assert info["doubts"]


def test_a_retyped_export_must_state_its_scaling(cluster, tmp_path):
    folder = tmp_path / "a.zarr"
    with mt.connect(cluster.dir) as client:
        client.ingest("retyped", np.ones((9, 9, 9), "u2"), intercept=-1024)
        client.export("retyped", folder)
    (folder / "0/.zarray").write_text((folder / "0/.zarray").read_text().replace("<u2", "<i2"))
    assert cluster.json("ingest", folder, "--dry-run")["intercept"] == -1024
    (folder / "0/.zattrs").unlink()
    assert "add_offset" in cluster("ingest", folder, "--dry-run", status=2).stderr


def test_a_nrrd_export_keeps_stored_values_apart(cluster, tmp_path):
    stored = np.arange(-32768, 32768).astype("i2").reshape(16, 64, 64)
    with mt.connect(cluster.dir) as client:
        client.ingest("kelvin", stored, slope=1e-5, intercept=310)
    cluster("export", "kelvin", "-o", tmp_path / "kelvin.nrrd")
    header, body = (tmp_path / "kelvin.nrrd").read_bytes().split(b"\n\n", 1)
    real = np.frombuffer(body, "<f8" if b"type: double" in header else "<f4").astype(float)
    assert np.array_equal(np.rint((real - 310) / 1e-5), stored.ravel())


def test_values_written_into_a_zarr_export_do_not_silently_get_its_unit(cluster, tmp_path):
    ramp, folder = np.arange(70 * 9 * 9, dtype="f4").reshape(70, 9, 9), tmp_path / "activity.zarr"
    turned = np.diag([-1.0, 1, 1, 1])[:, [2, 0, 1, 3]]
    with mt.connect(cluster.dir) as client:
        for name, values in ("activity", ramp), ("uptake", ramp / 5000):
            client.ingest(name, values, unit="Bq/ml", affine=turned)
            client.export(name, tmp_path / f"{name}.zarr")
        client.export("activity", tmp_path / "box.zarr", size=(9, 9, 4))

    def unit_and_doubts(path):
        info = cluster.json("ingest", path, "--dry-run")
        return info["unit"], len(info["doubts"])

    assert unit_and_doubts(folder) == unit_and_doubts(tmp_path / "box.zarr") == ("Bq/ml", 0)
    (tmp_path / "uptake.zarr/0/0/1/0").replace(folder / "0/0/1/0")
    assert unit_and_doubts(folder) == (None, 1)
    (folder / "0/.zattrs").write_text('{"units": "g/ml"}')
    assert unit_and_doubts(folder) == ("g/ml", 0)
