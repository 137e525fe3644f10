"""Nodes that an operator has forgotten may be stopped."""

from conftest import wait_until
from test_machines import grow


def test_two_voters_may_be_stopped_as_soon_as_they_are_forgotten(deployment):
    grow(deployment, 5)
    for machine in (0, 1):
        deployment("drain", machine, "--no-wait")
    for machine in (0, 1):
        deployment("drain", machine)
    for machine in (0, 1):
        assert "Warning" not in deployment("drain", machine, "--forget").stdout
    deployment.kill(0, 1)
    wait_until(lambda: deployment("ls", status=None).returncode == 0, timeout=15)


def test_a_script_is_told_when_the_catalog_still_needs_a_forgotten_node(deployment):
    grow(deployment, 5)
    deployment("settings", "--lost-after-s", 3)
    deployment.kill(2)  # No voter moves while one is silent.
    wait_until(lambda: deployment("drain", 0, status=None).returncode == 0)
    assert deployment.json("drain", 0, "--forget")["votes_needed"]
    assert "Keep those that run" in deployment("drain", 0, "--forget").stdout
