#!/usr/bin/python3
"""Reading a noisy CT at home: through nginx, two gateways and a lossy link. See journal/reading-at-home.md.

    unshare --net benchmarks/gateway/home.py DIR --ct DICOM_FOLDER [PART...]

It needs root, and a network namespace of its own. MICROTOME_BROWSER may say `firefox`.
"""

import argparse
import contextlib
import json
import os
import signal
import ssl
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/system"))
from browser import FAR, NEAR, PORT, RECORD, SCROLL, Link, shaped
from browsers import Browser
from conftest import Cluster, wait_until
from proxies import balanced_gateway, behind_nginx, nginx_folder
from scans import as_options
from web import Gateway, query

LINK = Link(20, 40, 1500, 0.005)
DEPTH = 324
LOADED = "return document.getElementById('loaded')?.textContent ?? ''"


class Site(NamedTuple):
    page: Any
    proxy: Gateway
    gateways: list[Gateway]

    def show(self, layer: int, **view: Any) -> None:
        self.page.show(self.proxy, "noisy", at=[128, 128, layer], **view)
        self.page.execute_script(RECORD)

    def scroll(self, rate: float, seconds: float) -> dict[str, Any]:
        self.page.execute_async_script(SCROLL, "axial", rate, seconds)
        self.page.settle()
        painted = [each for each in self.page.execute_script("return painted") if each["pane"] == "axial"]
        firsts = {frame["id"]: frame for frame in reversed(painted)}.values()
        return {
            "steps": int(rate * seconds) + 1,
            "shown": len(firsts),
            "coarse": sum(frame["quality"] > 1 for frame in firsts),
            "p50_p99_ms": np.percentile([each["ms"] - each["inputMs"] for each in firsts], [50, 99])
            .round()
            .tolist(),
        }

    def await_stack(self) -> None:
        wait_until(lambda: self.page.execute_script(LOADED).startswith("All"), timeout=300, period=0.2)


def ingest(cluster: Cluster, ct: Path) -> None:
    """The series, repeated back and forth, with the noise of a low dose."""
    if "noisy" in {scan["name"] for scan in cluster.json("ls")["scans"]}:
        return
    path = cluster.dir / "ct.raw"
    cluster("ingest", ct, "--name", "series", "--replace")
    cluster("export", "series", "-o", path)
    images = np.fromfile(path, cluster.json("info", "series")["type"]).reshape(-1, 512, 512)
    images = np.pad(images, [(0, DEPTH - len(images)), (0, 0), (0, 0)], "reflect")
    (images + 36 * np.random.default_rng(1).standard_normal(images.shape, np.float32)).astype("i2").tofile(
        path
    )
    shape = {"dims": (512, 512, DEPTH), "type": "int16", "spacing": (0.5, 0.5, 1)}
    cluster("ingest", path, "--name", "noisy", *as_options(shape))
    path.unlink()


def link_bytes() -> int:
    (device,) = json.loads(subprocess.check_output(["ip", "-json", "-s", "link", "show", "dev", "link"]))
    return int(device["stats64"]["rx"]["bytes"])


def opening(site: Site) -> dict[str, Any]:
    """From following a link, in a new Chromium, until the first picture and until all four are exact."""
    site.page.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": RECORD})
    time.sleep(2)  # The browser is still starting.
    site.page.get(f"{site.proxy.url}#{query(token=site.proxy.token, scan='noisy')}")
    time.sleep(1)
    site.page.settle()
    times = site.page.execute_script("return painted.map((each) => Math.round(each.ms))")
    return {"first_ms": times[0], "all_exact_ms": times[-1]}


def loading(site: Site) -> dict[str, Any]:
    with contextlib.closing(site.proxy.connect()) as download:
        download.request(
            "GET",
            "/v1/scans/noisy/export?format=raw",
            headers={"Authorization": f"Bearer {site.proxy.token}"},
        )
        with download.getresponse() as body:
            before, start = link_bytes(), time.monotonic()
            while time.monotonic() < start + 10:
                body.read(1 << 16)
            plain = (link_bytes() - before) / (time.monotonic() - start)
    site.show(10, only="axial")
    before, start = link_bytes(), time.monotonic()
    site.await_stack()
    moved, seconds = link_bytes() - before, time.monotonic() - start
    result = {"s": round(seconds, 1), "mb": round(moved / 1e6), "plain_mbit": round(plain * 8e-6, 1)}
    return result | {"of_plain": round(moved / seconds / plain, 2), "then_60_a_second": site.scroll(60, 5)}


def jumping(site: Site) -> dict[str, Any]:
    """The wait for a slice that is not loaded, while the stack loads and while it does not, as in a hidden tab."""
    result = {}
    for name, hidden in ("loading", False), ("idle", True):
        site.show(0, only="axial", flags="fullResolution")
        site.page.execute_script("Object.defineProperty(document, 'hidden', { value: arguments[0] })", hidden)
        site.page.press("c")
        site.page.mouse("mousePressed", "axial", 100, 800, button="left", clickCount=1)
        waits = []
        for layer in 310, 25, 285, 50, 260, 75, 235, 100, 210, 125, 185, 150:
            time.sleep(0.7)
            site.page.execute_script("painted.length = 0")
            site.page.mouse("mouseMoved", "axial", 100, 800 - 6 * layer, button="left")
            frame = wait_until(
                lambda: site.page.execute_script("return painted.find((each) => each.quality)"), period=0.1
            )
            waits.append(frame["ms"] - frame["inputMs"])
        site.page.mouse("mouseReleased", "axial", 100, 100, button="left")
        result[f"{name}_least_median_most_ms"] = np.percentile(waits, [0, 50, 100]).round().tolist()
    return result


def scrolling(site: Site) -> dict[str, Any]:
    """Straight after opening, at paces that the link can carry, and at one that it cannot."""
    result = {}
    for rate, panes in (4, 1), (7, 1), (8, 1), (6, 4), (30, 1):
        site.show(10, **({"only": "axial"} if panes == 1 else {}))
        result[f"{rate}_a_second_in_{panes}"] = site.scroll(rate, 6)
    return result


def failover(site: Site) -> dict[str, Any]:
    """The longest time with no picture, for a reader who scrolls slices that are not loaded."""
    result = {}
    for fault in signal.SIGSTOP, signal.SIGKILL:
        site.show(10, only="axial")
        sockets = subprocess.check_output(["ss", "-Htn", "state", "established"], text=True)
        victim = max(site.gateways, key=lambda each: sockets.count(f":{each.address[1]}"))  # noqa: B023
        with subprocess.Popen(["sh", "-c", f"sleep 1; kill -{fault.value} {victim.pid}"]):
            site.scroll(30, 6)
        os.kill(victim.pid, signal.SIGCONT)
        times = site.page.execute_script("return painted.map((each) => each.ms)")
        result[f"{fault.name}_gap_ms"] = round(max(np.diff(times)))
        time.sleep(6 if fault == signal.SIGSTOP else 0)  # nginx shuns the gateway for 10 s.
    return result


PARTS = {part.__name__: part for part in (opening, loading, jumping, scrolling, failover)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--ct", type=Path, required=True, help="a series of 512 x 512 images")
    parser.add_argument("parts", nargs="*", default=list(PARTS), help=", ".join(PARTS))
    args = parser.parse_intermixed_args()
    if len(json.loads(subprocess.check_output(["ip", "-json", "link"]))) > 1:
        raise SystemExit("run this under `unshare --net`")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster = Cluster(args.dir / "cluster")
    try:
        cluster.up(
            *([] if cluster.dir.exists() else ["--nodes", 3, "--disks", 2, "--cache-mb", 256, "--tls"])
        )
        ingest(cluster, args.ct)
        folder = nginx_folder(cluster, NEAR)
        tls = ssl.create_default_context(cafile=folder / "ca.pem")
        tls.check_hostname = False  # The link gives nginx another address.
        for name in args.parts:
            with contextlib.ExitStack() as stack:
                stack.enter_context(shaped(LINK))
                gateways = [stack.enter_context(balanced_gateway(cluster, folder)) for _ in range(2)]
                token = stack.enter_context(behind_nginx(cluster, gateways, NEAR, PORT)).token
                proxy = Gateway(f"https://{FAR}:{PORT}/", token, tls=tls)
                result = PARTS[name](Site(stack.enter_context(Browser(1920, 1080)), proxy, gateways))
                print(name, json.dumps(result), f"load {os.getloadavg()[0]:.0f}", flush=True)
    finally:
        cluster.down()


if __name__ == "__main__":
    main()
