"""trial.py PROGRAM STEP HEAD. 1: the first maximum beside viewers, with two schedulers by turns. 2: a CT. 3: 58 GB."""

import json, shutil, subprocess, sys, time
from pathlib import Path
import cluster as c

flag = Path("/dev/shm/scheduler-trial")
flag.write_text("3")
site, step = c.Site(sys.argv[1], Path("/dev/shm/trial")), sys.argv[2]

def show(words):
    rows = json.loads(site.run(f"--json bench render {words}"))["presets"]
    print(words[-42:], *(f"{r['preset'][0]} {r['p50_ms']:.0f}/{r['p99_ms']:.0f}" + (f" first {r['first_ms']:.0f}" if r['first_ms'] > 900 else "") for r in rows), flush=True)

if step == "2":
    import microtome
    with site.up("--nodes 4 --disks 2 --cache-mb 512"):
        with microtome.connect(site.folder) as client:
            client.ingest("ct", c.enlarged(Path(sys.argv[3])), spacing=[mm / 640 for mm in c.HEAD_MM], unit="HU")
        site.pin()
        for turn in range(3):
            for zoom in "", "--pixel 0.5", "--pixel 0.3":
                show(f"ct --laps 1 --frames 20 {zoom}" + " --presets translucent" * (turn > 0))
            for how in "--pixel 0.5 --step 1", "--pixel 0.3 --step 1", "--pixel 0.6 --step 1 --size 256x256":
                show(f"ct --laps 1 --frames 20 --presets translucent {how}")
    sys.exit()
with site.up("--nodes 24 --disks 8 --cache-mb 640 --computed-disks"):
    site.plant_huge()
    if step == "3":
        site.pin()
        for turn in range(3):
            show(f"huge --frames 20 --laps 1 {c.WIDE}" + " --presets maximum" * (turn > 0))
        sys.exit()
    scenario, loaded = site.work / "viewers", site.work / "loaded"
    site.run(f"bench generate tenth --viewers 16 --seconds 15 --ingest-mb-per-s 0 --out {scenario}")
    site.run(f"bench load {scenario} --out {loaded}")
    site.pin()
    began = time.time()
    for turn, (kind, variant) in enumerate([("alone", 3), ("maximum", 0), ("maximum", 3)] * 3):
        if time.time() - began > 205:
            break
        with flag.open("r+") as file:
            file.write(str(variant))
        parts, start = site.work / f"parts-{turn}", int(time.time()) + 6
        shutil.copytree(loaded, parts)
        words = f"bench replay {scenario} --start-at {start} --out {parts}".split()
        with subprocess.Popen(site.command + words, stdout=subprocess.DEVNULL):
            time.sleep(start + 4 - time.time())
            with c.turning(site, c.RIVALS[kind]):
                time.sleep(start + 15 - time.time())
        site.run(f"bench merge {scenario} {parts} --out {parts}/result")
        s = json.loads((parts / "result/summary.json").read_text())
        slow = s["phases"]["slowest"]
        print(kind, variant, s["latency"]["p50_ms"], s["latency"]["p99_ms"], "err", s["latency"]["errors"], s["dropped"],
              "cut,disk,net,queue,merge", *(slow["last"][k + "_ms"] for k in ("cutting", "disk", "network", "queued")), slow["merging_ms"],
              "disks", round(s["disk_busy_share"], 2), flush=True)
