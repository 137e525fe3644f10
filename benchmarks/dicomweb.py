#!/usr/bin/env python3
"""Times DICOMweb servers by turns on their first series, and checks that all give the same pixels.

dicomweb.py [--token TOKEN] [--ca FILE] ROOT_URL...
"""

import argparse
import http.client
import json
import os
import random
import ssl
import time
import zlib
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from urllib.parse import urlsplit

CONNECTIONS = 6  # As many as a browser opens.
JSON = "application/dicom+json"
FRAME = 'multipart/related; type="application/octet-stream"; transfer-syntax=*'
FILES = 'multipart/related; type="application/dicom"; transfer-syntax=*'


@dataclass
class Server:
    root: str
    token: str
    ca: str | None

    def connect(self) -> http.client.HTTPConnection:
        url = urlsplit(self.root)
        if url.scheme == "http":
            return http.client.HTTPConnection(url.netloc)
        return http.client.HTTPSConnection(url.netloc, context=ssl.create_default_context(cafile=self.ca))

    def get(self, connection: http.client.HTTPConnection, path: str, accept: str) -> http.client.HTTPResponse:
        headers = {"Accept": accept, "Authorization": f"Bearer {self.token}"}
        connection.request("GET", urlsplit(self.root).path + path, headers=headers)
        response = connection.getresponse()
        if response.status != 200:
            raise SystemExit(f"{self.root}{path}: {response.status} {response.read(200)!r}")
        return response

    def checksums(self, frames: list[str]) -> list[int]:
        connection = self.connect()
        bodies = (self.get(connection, frame, FRAME).read() for frame in frames)
        return [
            zlib.crc32(memoryview(body)[body.index(b"\r\n\r\n") + 4 : body.rindex(b"\r\n--")])
            for body in bodies
        ]


def read_series(server: Server, pool: ProcessPoolExecutor) -> list[list[int]]:
    connection = server.connect()
    first = json.load(server.get(connection, "/series?limit=1", JSON))[0]
    series = f"/studies/{first['0020000D']['Value'][0]}/series/{first['0020000E']['Value'][0]}"
    start = time.perf_counter()
    images = json.load(server.get(connection, series + "/metadata", JSON))
    described = time.perf_counter()
    images.sort(key=lambda image: float(image["00200032"]["Value"][2]))
    frames = [f"{series}/instances/{image['00080018']['Value'][0]}/frames/1" for image in images]
    if os.environ.get("SHUFFLE"):
        random.Random(1).shuffle(frames)
    checksums = list(pool.map(server.checksums, [frames[k::CONNECTIONS] for k in range(CONNECTIONS)]))
    framed = time.perf_counter()
    files, room, size = server.get(server.connect(), series, FILES), bytearray(1 << 20), 0
    while count := files.readinto(room):
        size += count
    print(
        f"{server.root}: metadata {described - start:.3f} s, {len(frames)} frames {framed - described:.3f} s,"
        f" {size / 1e6:.0f} MB of files {time.perf_counter() - framed:.3f} s"
    )
    return checksums


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("roots", nargs="+")
    parser.add_argument("--token", default="")
    parser.add_argument("--ca")
    options = parser.parse_args()
    with ProcessPoolExecutor(CONNECTIONS) as pool:
        pixels = [read_series(Server(root, options.token, options.ca), pool) for root in options.roots * 3]
    if any(each != pixels[0] for each in pixels):
        raise SystemExit("the pixels differ")


if __name__ == "__main__":
    main()
