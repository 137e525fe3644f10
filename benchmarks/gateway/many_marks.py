#!/usr/bin/python3
"""How smooth the viewer is on a scan with 10,000 marks, in a browser of 1366 x 768 with no GPU.

    benchmarks/gateway/many_marks.py NEW_DIR

It steps through slices once a frame, and then scrolls the list. The cases take turns: no marks, marks on all slices,
and all of them on the two slices that are shown. MICROTOME_BROWSER=firefox chooses that browser.
"""

import json
import math
import random
import sys
import time
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).parents[2] / "tests/system"))
from browsers import Browser
from conftest import Cluster, wait_until
from run import spread
from web import Gateway, query

COUNT = 10_000
CASES = {"none": range(0), "spread": range(200), "heaped": range(100, 102)}  # The slices that have marks.
FRAME_TIMES = """
const [list, done, times] = [...arguments, []];
let last = 0;
requestAnimationFrame(function frame(now) {
  if (last) times.push(now - last);
  last = now;
  if (list) document.getElementById("mark-list").scrollTop += 400;
  else document.dispatchEvent(new KeyboardEvent("keydown", { key: times.length % 2 ? "ArrowDown" : "ArrowUp" }));
  if (times.length < 240) requestAnimationFrame(frame);
  else done(times);
});
"""


def random_mark(slices: range) -> dict[str, Any]:
    kind, corners = random.choices(
        [("point", 1), ("ruler", 2), ("angle", 3), ("region", 48)], [50, 35, 5, 10]
    )[0]
    x, y, z = random.uniform(20, 236), random.uniform(20, 236), random.choice(slices)
    turns = [2 * math.pi * k / corners for k in range(corners)]
    points = [[x + 9 * math.cos(turn), y + 9 * math.sin(turn), z] for turn in turns]
    return {"do": "add", "kind": kind, "points": points, "text": f"finding {random.randrange(10**6)}"}


def measure(browser: Any, gateway: Gateway, name: str) -> None:
    began = time.monotonic()
    browser.show(gateway, name, at=[128, 128, 100])
    wait_until(lambda: browser.text("toggle-marks") == f"Marks ({COUNT if CASES[name] else 0:,})")
    listed_s = time.monotonic() - began
    wait_until(lambda: browser.text("loaded").startswith("All"))
    slices, rows = (spread(browser.execute_async_script(FRAME_TIMES, each)) for each in (False, True))
    print(f"{name:7} listed after {listed_s:.1f} s | frames of slices {slices} | of the list {rows}")


def main(folder: str) -> None:
    cluster = Cluster(Path(folder))
    try:
        cluster.up("--nodes", 3, "--disks", 1)
        gateway = Gateway(
            Gateway.of(cluster).url, cluster.json("token", "create", "ann", "--role", "mark")["token"]
        )
        for name, slices in CASES.items():
            cluster("ingest", "phantom:1", "--name", name, "--dims", "256,256,200", "--spacing", "1,1,1")
            for _ in range(COUNT // 100 if slices else 0):
                changes = json.dumps([random_mark(slices) for _ in range(100)])
                assert gateway.post(f"/v1/scans/{name}/marks/change", query(changes=changes)).status == 200
        with Browser(1366, 768) as browser:
            for name in [*CASES] * 3:
                measure(browser, gateway, name)
    finally:
        cluster.down()


if __name__ == "__main__":
    main(*sys.argv[1:])
