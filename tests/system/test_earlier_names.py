"""Names that releases before 0.5 accepted, and that a new scan may no longer take."""

import protocol

NAME = "left\u202eright"


def test_such_a_name_is_restored_to_a_new_cluster(start_cluster, tmp_path):
    old, new = start_cluster(nodes=3), start_cluster(nodes=3)
    old("ingest", "phantom:1", "--name", NAME, "--dims", "40,40,40", status=2)
    old("ingest", "phantom:1", "--name", "a", "--dims", "40,40,40")
    protocol.give_earlier_name(old, "a", NAME)

    old("backup", tmp_path / "backup")
    new("restore", tmp_path / "backup")
    assert new.json("info", NAME)["digest"] == old.json("info", NAME)["digest"]
