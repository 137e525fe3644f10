#!/usr/bin/python3
"""How fast the viewer goes through time, in Chromium over a shaped link. See journal/frames-in-the-viewer.md.

    unshare --net benchmarks/gateway/frames.py DIR

It needs root, and a network namespace of its own. DIR keeps the cluster's 2 GB between runs.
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
from browser import FAR, HOME, NEAR, OFFICE, PLACES, PORT, Row, open_view, shaped
from browsers import Chromium
from conftest import Cluster
from web import Gateway, another_gateway

TIMES, SECONDS, LAPTOP = 20, 6, (1280, 800)
# A row with no turns plays its loop. Any other presses T so many times a second.
ROWS = [
    Row(OFFICE, "gated", {}, "axial", 0, LAPTOP),
    Row(OFFICE, "gated", {}, "axial", 15, LAPTOP),
    Row(HOME, "gated", {"only": "axial"}, "axial", 0, LAPTOP),
    Row(HOME, "gated", {"only": "axial"}, "axial", 15, LAPTOP),
    Row(OFFICE, "dyes", {"only": "axial"}, "axial", 0, (1600, 1000)),
    Row(OFFICE, "dyes", {}, "axial", 0, LAPTOP),
]
MOVE = """
const [rate] = arguments, press = (key) => document.dispatchEvent(new KeyboardEvent("keydown", { key }));
painted.length = 0;
if (rate) setInterval(press, 1000 / rate, "t");
else press("k");
"""


def ingest(cluster: Cluster, client: microtome.Client) -> None:
    """Each frame is the same phantom, moved."""
    for name, channels, dims in ("gated", 1, "512,512,64"), ("dyes", 3, "1024,1024,8"):
        cluster("ingest", "phantom:11", "--name", "source", "--dims", dims, "--replace")
        volume = client.open("source")[:]
        frames = np.stack([np.roll(volume, 3 * k, 2) for k in range(TIMES * channels)])
        client.ingest(name, frames.reshape(TIMES, channels, *volume.shape), axes="tczyx")


def move(page: Any, row: Row) -> list[dict[str, Any]]:
    """Returns the first picture of each step."""
    page.execute_script(MOVE, row.turns_per_s)
    time.sleep(SECONDS)
    painted = [frame for frame in page.execute_script("return painted") if frame["pane"] == row.pane]
    return list({frame["id"]: frame for frame in reversed(painted)}.values())[::-1]


def is_right(scan: microtome.Scan, frame: dict[str, Any]) -> bool:
    """The page gives the checksum of a picture's first channel."""
    request = frame["request"]
    plane = {key: request[key] for key in request.keys() & PLACES}
    when = request.get("time", 0)
    pixels = scan.slice(**plane, size=request["viewport"], level=frame["level"], time=when, channel=0)
    return bool(zlib.crc32(pixels.tobytes()) == frame["crc32"])


def per_second(frames: list[dict[str, Any]]) -> float | None:
    return round(1000 * (len(frames) - 1) / (frames[-1]["ms"] - frames[0]["ms"]), 1) if frames[1:] else None


def measure(cluster: Cluster, client: microtome.Client, row: Row) -> None:
    keys = cluster.dir / "browsers"
    tls = ["--tls-cert", keys / "server.pem", "--tls-key", keys / "server-key.pem"]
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
        right = [is_right(client.open(row.scan), frame) for frame in move(page, row)[:TIMES]]
    result = {
        "row": [row.scan, row.link.mbit, row.view.get("only", "four panes"), "T" if row.turns_per_s else "K"],
        "first_lap_per_s": per_second(frames[:TIMES]),
        "later_per_s": per_second(frames[TIMES:]),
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
        cluster.up(*(["--nodes", 3, "--cache-mb", 512, "--tls"] if new else []))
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
