#!/usr/bin/env python3
"""audit_year.py FOLDER [SEED]: writes a year's audit trail of 400 people, who each open and view 100 scans a working day.

Give it `DIR/node-0/audit` of a stopped local cluster. That is 21 million events, and 2.4 GB until the node
compresses them. Then start the cluster, and time `microtome audit --user person-7`.
"""

import random
import sys
import time
import zlib
from collections.abc import Iterator
from pathlib import Path

DAY_MS = 86_400_000
PEOPLE, SCANS_A_DAY, SCANS = 400, 100, 1_000_000
PART_BYTES = 4 << 20
WORKING_DAYS = 5


def lines_of(start_ms: int) -> Iterator[bytes]:
    tokens = [random.getrandbits(64) for _ in range(PEOPLE)]
    for offset_ms in sorted(random.sample(range(DAY_MS // 2), PEOPLE * SCANS_A_DAY)):
        person, scan = random.randrange(PEOPLE), random.randrange(SCANS)
        name = (
            f"trial{scan % 50}-CT-2026-{scan % 12 + 1:02}-{scan % 28 + 1:02}-{zlib.crc32(b'%d' % scan):08x}"
        )
        caller = f"{tokens[person]:016x}\t10.0.0.9\t10.1.{person // 200}.{person % 200}"
        for deed in f"opened\t{name}\tversion 1", f"viewed\t{name}\t":
            fields = f"{start_ms + offset_ms}\tuse\tperson-{person}\t{deed}\t{caller}\t".encode()
            yield b"%s%08x\n" % (fields, zlib.crc32(fields))


def main(folder: str, seed: str = "1") -> None:
    def write(lines: bytearray) -> None:
        Path(folder, f"{int(lines[:13])}-{random.getrandbits(64):016x}.log").write_bytes(lines)
        lines.clear()

    random.seed(seed)
    for day in (day for day in range(1, 365) if day % 7 < WORKING_DAYS):
        part = bytearray()
        for line in lines_of(int(time.time() * 1000) - day * DAY_MS):
            if len(part) >= PART_BYTES:
                write(part)
            part += line
        write(part)


if __name__ == "__main__":
    main(*sys.argv[1:])
