#!/usr/bin/python3
"""A loop through time, and scrubbing three channels, in a browser with TLS. See journal/frames-in-the-viewer.md.

    unshare --net benchmarks/gateway/frames.py DIR

It needs root, and a network namespace of its own. DIR keeps the cluster's 3 GB between runs.
"""

import json
import subprocess
import sys
import time
import zlib
from pathlib import Path
from typing import Any

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/system"))
sys.path.insert(0, str(Path(__file__).parents[2] / "build/python"))
import microtome
from browser import FAR, HOME, NEAR, OFFICE, PLACES, PORT, SCROLL, Row, open_view, shaped
from browsers import Chromium
from conftest import Cluster
from web import Gateway, another_gateway

PHASES, SECONDS = 20, 5
TILTED = {"only": "oblique", "plane": [1, 0, 0.02, 0, 1, 0.02], "at": [1000, 600, 35]}
ROWS = [
    Row(HOME, "loop", {"only": "oblique", "oblique": [256, 256, 150, 1.14]}, "oblique", 0, (512, 512)),
    Row(OFFICE, "channels", TILTED | {"oblique": [1000, 600, 35, 2.11]}, "oblique", 15.5, (1920, 1080)),
]


def ingest(cluster: Cluster, client: microtome.Client) -> None:
    """Each frame is the same phantom, moved."""
    for name, count, dims in (
        ("loop", PHASES, "512,512,300"),
        ("channels", 3, "2000,1200,150"),
    ):
        cluster("ingest", "phantom:11", "--name", "source", "--dims", dims, "--replace")
        volume = client.open("source")[:]
        client.ingest(
            name,
            np.stack([np.roll(volume, 3 * k, 2) for k in range(count)]),
            axes="tzyx" if name == "loop" else "czyx",
        )


def move(page: Any, row: Row) -> list[dict[str, Any]]:
    """Returns the first frame of each step. A loop's first lap is left out."""
    for _ in range(2):  # The window grows by the room that the controls take.
        pane = page.by_id(row.pane).rect
        for side, wanted in zip(("width", "height"), row.window, strict=True):
            page.screen[side] += wanted - round(pane[side])
        page.resize()
        page.settle()
    if row.turns_per_s:
        page.execute_async_script(SCROLL, row.pane, row.turns_per_s, SECONDS)
        page.settle()
    else:
        page.execute_script("painted.length = 0; document.getElementById('play').click()")
        time.sleep(SECONDS)
    firsts = {frame["id"]: frame for frame in reversed(page.execute_script("return painted"))}
    return list(firsts.values())[::-1][0 if row.turns_per_s else PHASES :]


def is_right(scan: microtome.Scan, frame: dict[str, Any]) -> bool:
    """The page gives the checksum of a picture's first channel."""
    request = frame["request"]
    plane = {key: request[key] for key in request.keys() & PLACES}
    pixels = scan.slice(
        **plane, size=request["viewport"], level=frame["level"], time=request.get("time", 0), channel=0
    )
    return bool(zlib.crc32(pixels.tobytes()) == frame["crc32"])


def measure(cluster: Cluster, client: microtome.Client, row: Row) -> None:
    tls = [
        "--tls-cert",
        cluster.dir / "browsers/server.pem",
        "--tls-key",
        cluster.dir / "browsers/server-key.pem",
    ]
    gateway = Gateway(f"https://{FAR}:{PORT}/", Gateway.of(cluster).token)
    with (
        shaped(row.link),
        another_gateway(cluster, gateway.token, *tls, listen=f"{NEAR}:{PORT}"),
        Chromium(*row.window) as page,
    ):
        open_view(page, gateway, row)
        frames = move(page, row)
        page.record_frames(gateway)
        page.show(gateway, row.scan, **row.view)
        right = [is_right(client.open(row.scan), frame) for frame in move(page, row)]
    result = {
        "row": row.scan,
        "pane": max(frame["request"]["viewport"] for frame in frames),
        "frames_per_s": round(1000 * (len(frames) - 1) / (frames[-1]["ms"] - frames[0]["ms"]), 1),
        "p99_ms": round(np.percentile([frame["ms"] - frame["inputMs"] for frame in frames], 99)),
        "exact_preview_coarser": np.bincount([frame["quality"] for frame in frames], minlength=6).tolist(),
        "right_of_checked": [sum(right), len(right)],
    }
    print(json.dumps(result), flush=True)


def main() -> None:
    if len(sys.argv) != 2 or len(json.loads(subprocess.check_output(["ip", "-json", "link"]))) > 1:
        raise SystemExit(__doc__)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster = Cluster(Path(sys.argv[1]))
    new = not cluster.dir.exists()
    try:
        cluster.up(*(["--nodes", 4, "--cache-mb", 512, "--tls"] if new else []))
        cluster("certificate", "--host", FAR, "--dir", cluster.dir / "browsers")
        with microtome.connect(cluster.dir) as client:
            if new:
                ingest(cluster, client)
            for row in ROWS:
                measure(cluster, client, row)
    finally:
        cluster.down()


if __name__ == "__main__":
    main()
