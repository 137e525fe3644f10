#!/usr/bin/python3
"""The viewer in a headless browser, through TLS and a shaped link. journal/runs/viewer.md explains each row.

    unshare --net benchmarks/gateway/browser.py DIR --ct DICOM_FOLDER [ROW...]

It needs root, and a network namespace of its own. DIR keeps the cluster's 20 GB between runs.
"""

import argparse
import contextlib
import fcntl
import heapq
import json
import multiprocessing
import os
import random
import select
import struct
import subprocess
import sys
import time
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/system"))
from browsers import Chromium
from conftest import Cluster
from scans import as_options
from web import Gateway, another_gateway, query

NEAR, FAR, PORT = "10.9.0.1", "10.9.0.2", 8470
QUEUE_S = 0.05
LARGE = (3000, 3000, 1120)
CT_DEPTH = 600
SECONDS = 8
PLACES = {"origin", "u", "v", "path", "pixel", "angle", "start", "offset"}  # The fields that place a request.


class Link(NamedTuple):
    mbit: float
    round_trip_ms: float
    packet_bytes: int
    loss: float = 0  # The share of packets that are lost, each way.


class Row(NamedTuple):
    link: Link
    scan: str
    view: dict[str, Any]
    pane: str
    turns_per_s: float
    window: tuple[int, int] = (1920, 1080)
    density: int = 1


HOME, OFFICE = Link(50, 30, 1500), Link(1000, 1, 60_000)  # Python cannot pass 1 Gbit/s in small packets.
PANE = (2560, 2048)
PEAK = {"only": "oblique", "plane": [1, 0, 0.25, 0, 1, 0.22], "at": [1500, 1500, 470]}
PEAK["oblique"] = [1500, 1500, 470, LARGE[0] * 1.14 / PANE[1]]  # The zoom at which a pixel is a voxel.
CT = {"at": [128, 128, 80]}
CURVED = CT | {"path": [110, 120, 20, 150, 100, 70, 140, 150, 120, 100, 140, 170, 128, 110, 220]}
ROWS = {
    "peak": Row(OFFICE, "large", PEAK, "oblique", 15.5, PANE),
    "stored": Row(HOME, "ct", CT | {"only": "axial"}, "axial", 31),
    "stored-dense": Row(HOME, "ct", CT | {"only": "axial"}, "axial", 31, (1728, 1000), 2),
    "four-panes": Row(HOME, "ct", CT, "axial", 15.5),  # The oblique pane moves too.
    "labels": Row(HOME, "ct", CT | {"labels": "mask"}, "axial", 15.5),
    "oblique": Row(HOME, "ct", CT | {"only": "oblique"}, "oblique", 20),
    # The wheel turns a reformat by 2 degrees, so a run never repeats an angle.
    "curved": Row(HOME, "ct", CURVED, "curved", 20),
    "curved-alone": Row(HOME, "ct", CURVED | {"only": "curved"}, "curved", 20),
    "curved-labels": Row(HOME, "ct", CURVED | {"labels": "mask"}, "curved", 20),
    "large": Row(HOME, "large", PEAK, "oblique", 15.5, PANE),
    "large-steps": Row(HOME, "large", PEAK, "oblique", 3, PANE),  # Each step interrupts an exact slice.
}


def mirror(link: Link, device: int) -> None:
    """Returns each packet with its addresses swapped, so that FAR is this machine at the end of the link."""
    due: list[tuple[float, bytes]] = []
    free_at = [0.0, 0.0]  # Towards the gateway, and from it.
    while True:
        select.select([device], [], [], max(0, due[0][0] - time.monotonic()) if due else None)
        with contextlib.suppress(BlockingIOError):
            while packet := os.read(device, 65536):
                way, now = int(packet[20:22] == PORT.to_bytes(2)), time.monotonic()
                if packet[0] >> 4 != 4 or free_at[way] - now > QUEUE_S or random.random() < link.loss:
                    continue
                free_at[way] = max(free_at[way], now) + len(packet) * 8e-6 / link.mbit
                swapped = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
                heapq.heappush(due, (free_at[way] + link.round_trip_ms / 2000, swapped))
        while due and due[0][0] <= time.monotonic():
            os.write(device, heapq.heappop(due)[1])


@contextlib.contextmanager
def shaped(link: Link) -> Iterator[None]:
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, 0x400454CA, struct.pack("16sH22x", b"link", 0x1001))  # TUNSETIFF: bare IP packets.
    for command in (
        f"address add {NEAR}/24 dev link",
        f"link set dev link up mtu {link.packet_bytes} qlen 10000",
    ):
        subprocess.run(["ip", *command.split()], check=True)
    process = multiprocessing.get_context("fork").Process(target=mirror, args=(link, device), daemon=True)
    process.start()
    try:
        yield
    finally:
        process.kill()
        process.join()
        os.close(device)


def ingest(cluster: Cluster, ct: Path, large: bool) -> None:
    """The CT's images are repeated back and forth, so that a run never scrolls to a slice twice."""
    names = {scan["name"] for scan in cluster.json("ls")["scans"]}
    if "ct" not in names:
        path = cluster.dir / "ct.raw"
        cluster("ingest", ct, "--name", "series", "--replace")
        cluster("export", "series", "-o", path)
        images = np.fromfile(path, cluster.json("info", "series")["type"]).reshape(-1, 512, 512)
        np.pad(images, [(0, CT_DEPTH - len(images)), (0, 0), (0, 0)], "reflect").tofile(path)
        shape = {"dims": (512, 512, CT_DEPTH), "type": images.dtype.name, "spacing": (0.5, 0.5, 0.4)}
        cluster("ingest", path, "--name", "ct", *as_options(shape))
        path.unlink()
    if "mask" not in names:  # Blocks of 16 mm, on a grid of its own.
        z, y, x = np.indices((240, 256, 256), sparse=True)
        (path := cluster.dir / "mask.raw").write_bytes(
            ((x // 16 + y // 16 * 5 + z // 16 * 7) % 50).astype("u1")
        )
        shape = {"dims": (256, 256, 240), "type": "uint8", "spacing": (1, 1, 1), "labels": True}
        cluster("ingest", path, "--name", "mask", *as_options(shape))
        path.unlink()
    if large and "large" not in names:
        cluster("ingest", "phantom:7", "--name", "large", "--dims", ",".join(map(str, LARGE)), timeout=3600)


# A frame is timed from its wheel event until the task after its paint.
RECORD = """
window.painted = [];
addEventListener("frame", ({ detail }) => {
  const channel = new MessageChannel();
  channel.port1.onmessage = () => painted.push({ ...detail, ms: performance.now() });
  channel.port2.postMessage(0);
});
"""
SCROLL = """
const [pane, rate, seconds, done] = arguments, start = performance.now();
painted.length = 0;
let turns = 0;
(function turn() {
  document.getElementById(pane).dispatchEvent(new WheelEvent("wheel", { deltaY: -120 }));
  if (++turns > rate * seconds) done([start, performance.now()]);
  else setTimeout(turn, start + (1000 * turns) / rate - performance.now());
})();
"""


def open_view(page: Any, gateway: Gateway, row: Row) -> float:
    """Returns the milliseconds from following the link until the first picture."""
    if row.window == PANE:  # The window grows by the room that the controls take.
        page.screen |= {"width": PANE[0] + 248, "height": PANE[1] + 98}
        page.resize()
    page.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": RECORD})
    page.get(f"{gateway.url}#{query(token=gateway.token, scan=row.scan, **row.view)}")
    page.settle()
    return float(page.execute_script("return painted[0].ms"))


def check(page: Any, gateway: Gateway, cluster: Cluster, row: Row) -> int:
    """Scrolls again with checksums on, and compares every frame with the native client's slice."""
    page.record_frames(gateway)
    page.show(gateway, row.scan, **row.view)
    page.execute_async_script(SCROLL, row.pane, row.turns_per_s, 0.5)
    page.settle()
    frames = page.execute_script("return painted")
    for frame in frames:
        plane = {key: frame["request"][key] for key in frame["request"].keys() & PLACES}
        plane |= {"size": frame["request"]["viewport"], "level": frame["level"]}
        cluster("slice", row.scan, *as_options(plane), "-o", cluster.dir / "slice.raw")
        if zlib.crc32((cluster.dir / "slice.raw").read_bytes()) != frame["crc32"]:
            raise SystemExit(f"a frame is wrong: {frame}")
    return len(frames)


def measure(cluster: Cluster, name: str, row: Row) -> None:
    tls = [
        "--tls-cert",
        cluster.dir / "browsers/server.pem",
        "--tls-key",
        cluster.dir / "browsers/server-key.pem",
    ]
    token = Gateway.of(cluster).token
    with (
        shaped(row.link),
        another_gateway(cluster, token, *tls, listen=f"{NEAR}:{PORT}"),
        Chromium(*row.window, row.density) as page,
    ):
        gateway = Gateway(f"https://{FAR}:{PORT}/", token)
        opening_ms = open_view(page, gateway, row)
        start, stop = page.execute_async_script(SCROLL, row.pane, row.turns_per_s, SECONDS)
        page.settle()
        painted = page.execute_script("return painted")
        firsts = list({frame["id"]: frame for frame in reversed(painted)}.values())
        waits = [frame["ms"] - frame["inputMs"] for frame in firsts]
        span_ms = max(stop - start, firsts[0]["ms"] - firsts[-1]["ms"])
        result = {
            "row": name,
            "pane": painted[-1]["request"]["viewport"],
            "frames_per_s": round(1000 * (len(firsts) - 1) / span_ms, 1),
            "p50_p99_ms": np.percentile(waits, [50, 99]).round().tolist(),
            "exact_preview_coarser": np.bincount([each["quality"] for each in firsts], minlength=6).tolist(),
            "exact_after_ms": round(painted[-1]["ms"] - stop),
            "opening_ms": round(opening_ms),
            "load": round(os.getloadavg()[0]),
            "frames_checked": check(page, gateway, cluster, row),
        }
        print(json.dumps(result), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--ct", type=Path, required=True, help="a series of 512 x 512 images")
    parser.add_argument("rows", nargs="*", default=list(ROWS), help=", ".join(ROWS))
    args = parser.parse_intermixed_args()
    if len(json.loads(subprocess.check_output(["ip", "-json", "link"]))) > 1:
        raise SystemExit("run this under `unshare --net`")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster = Cluster(args.dir)
    try:
        cluster.up(*([] if args.dir.exists() else ["--nodes", 6, "--disks", 2, "--cache-mb", 512, "--tls"]))
        cluster("certificate", "--host", FAR, "--dir", args.dir / "browsers")
        ingest(cluster, args.ct, any(ROWS[name].scan == "large" for name in args.rows))
        for name in args.rows:
            measure(cluster, name, ROWS[name])
    finally:
        cluster.down()


if __name__ == "__main__":
    main()
