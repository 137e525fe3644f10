"""Guards that no well-behaved client ever meets, so that other tests pass without them."""

import json

import numpy as np
import protocol
import pytest
from scans import ingest_array
from test_bench import run, write_scenario
from test_python import mt
from web import Gateway

PLANE = {"origin": (0, 0, 3), "u": (1, 0, 0), "v": (0, 1, 0)}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    """Each of the two nodes has every extent."""
    return start_module_cluster(nodes=2, gateway=True)


@pytest.mark.parametrize("operation", ["slice", "fetch"])
def test_a_node_checks_the_prefix_of_every_ask(cluster, operation):
    """A real client is stopped when it opens the scan, but one that has learned the nonce need not open it."""
    token = cluster.json("token", "create", operation, "--prefix", "trial-")["token"]
    client, asks = mt.connect(cluster.dir), {}
    for name in "trial-1", "secret":
        info = client.ingest(
            name, np.random.default_rng(1).integers(0, 256, (20, 20, 20), "u1"), replace=True
        ).info
        asks[name] = (
            operation,
            name,
            protocol.record_of(cluster, name)["nonce"],
            info,
            PLANE | {"size": (20, 20)},
            [0],
        )

    with protocol.connect(cluster, 0, token) as link, link.makefile("rb") as stream:
        for number, name in enumerate(["secret", "trial-1", "secret"], 1):
            link.sendall(protocol.ask(number, *asks[name]))
            outcome, body = protocol.read_answer(stream)
            if name == "secret":
                assert outcome == "denied"
            else:
                assert outcome == "served" and len(body) > 300, body


def test_a_websocket_never_answers_below_min_version(cluster):
    request = {"id": 1, "viewport": [4, 4], **PLANE}
    with Gateway.of(cluster).stream() as stream:
        for version in range(1, 5):
            ingest_array(cluster, "moving", np.full((5, 4, 4), version, "u1"), "--replace")
            answer = stream.slice("moving", min_version=version, **request)
            assert (answer["version"], answer["pixels"]) == (version, bytes([version]) * 16)
        assert stream.slice("moving", min_version=5, **request)["type"] == "error"


def test_reading_ahead_is_no_faster_than_the_throttle(microtome, tmp_path):
    """A steady scrub is read almost wholly ahead. A phantom's voxels each hold 6 bits of noise."""
    dims, mb_per_s, nodes = [250, 250, 430], 3, 2
    events = [{"t_ms": 0, "do": "slow_disk", "node": node, "speed": mb_per_s / 1000} for node in range(nodes)]
    settings = {"nodes": nodes, "disks_per_node": 1, "disk": {"mb_per_s": 1000}, "cache_mb_per_node": 128}
    scenario = write_scenario(
        tmp_path / "scrub", events, scans=[{"name": "a", "dims": dims, "seed": 1}], **settings
    )
    plane = {"viewer": 0, "scan": "a", "u": [4, 0, 0], "v": [0, 4, 0], "size": [63, 63]}
    # The first slices are slow, so that the viewer is in step when the scrub gathers speed.
    times_ms = [500 + 300 * min(i, 4) + 20 * max(i - 4, 0) for i in range(54)]
    # Each has a view of its own, so that none is skipped.
    trace = [plane | {"t_ms": t_ms, "origin": [0, 0, 8 * i], "view": i} for i, t_ms in enumerate(times_ms)]
    (scenario / "trace.jsonl").write_text("\n".join(map(json.dumps, trace)))
    summary, history = run(microtome, tmp_path, scenario)

    assert summary["errors"] == {}
    least_ms = np.prod(dims) * 6 / 8 / (nodes * mb_per_s * 1000)
    assert max(record["end_ms"] for record in history) > times_ms[0] + least_ms
