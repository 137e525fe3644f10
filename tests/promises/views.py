"""3-D views of scans that are being replaced. A maximum is compared with NumPy's. A shaded view, whose bytes must
not depend on which nodes answer, is compared with the same view of the same voxels once the faults have ended."""

import collections
import functools
import json

import microtome
import model
from web import query
from workload import RefusedError

NAMES = [name for name in model.TYPES if name != "rgb8"]
WEB_NAMES = {"eye": "from", "size": "viewport", "clip_start": "start", "clip_size": "size"}


def new_box(rng, side):
    """As (start, stop) on z, y and x. Every version has these voxels."""
    return [[rng.randrange(side // 3), rng.randint(side // 2, side)] for _ in "zyx"]


def options_of(asked):
    start, stop = zip(*reversed(asked["box"]), strict=True)
    size = [high - low for low, high in zip(start, stop, strict=True)]
    view = {"clip_start": start, "clip_size": size, "level": 0}
    view["centre"] = [low + (side - 1) / 2 for low, side in zip(start, size, strict=True)]
    if "maximum" in asked:  # Along z, with a pixel for each voxel.
        view |= {"preset": "maximum", "eye": (0, 0, -1), "up": (0, -1, 0), "pixel": 1, "size": size[:2]}
        return view | {"curve": [(0, 0, 0, 0, 0), (asked["maximum"], 1, 1, 1, 1)]}
    view |= {
        "preset": "translucent",
        "eye": asked["eye"],
        "pixel": max(size) / 40,
        "size": (48, 40),
        "step": 1,
    }
    return view | {"curve": [(0, 0, 1, 0, 0), (255, 0.02, 0, 1, 0), (30000, 0.03, 0, 0, 1)], "depth": 1}


class Views:
    def __init__(self, workload):
        self.workload = workload
        workload.more_clients["renderer"] = functools.partial(self.renderer, way=self.through_python)
        workload.more_clients["web renderer"] = functools.partial(self.renderer, way=self.through_http)

    def renderer(self, me, rng, way):
        render = way()
        while True:
            yield 0.2
            name, asked = (
                rng.choice(NAMES),
                {"box": new_box(rng, min(*self.workload.USUAL_DIMS, *self.workload.SIDES))},
            )
            if rng.random() < 0.7:
                asked["maximum"] = rng.choice([255, 8160, 65280])
            else:
                asked["eye"] = [rng.gauss(0, 1) for _ in range(3)]
            with self.workload.record(me, "view", name, **asked) as entry:
                entry["version"], pixels = render(name, options_of(asked))
                entry["crc" if "maximum" in asked else "shaded_crc"] = model.crc(pixels)

    def through_python(self):
        opened = functools.cache(self.workload.connect().open)

        def render(name, options):
            picture = opened(name).render(**options)
            return picture.version, picture

        return render

    def through_http(self):
        def render(name, options):
            options["curve"] = [number for point in options["curve"] for number in point]
            asked = query(**{WEB_NAMES.get(key, key): value for key, value in options.items()})
            answer = self.workload.gateway.get(f"/v1/scans/{name}/render?{asked}")
            if answer.status != 200:
                error = json.loads(answer.body)
                raise RefusedError(error["error"], error["message"])
            return int(answer.headers["Microtome-Version"]), answer.body

        return render

    def cast_again(self, record):
        """Notes in each shaded view what a calm cluster gives for the voxels that its version may have."""
        views = collections.defaultdict(list)
        for op in (op for op in record.reads("ok") if "shaded_crc" in op):
            op["calm_crcs"] = []
            for write in record.sources(op["name"], op["version"], op["end"]):
                views[write["content"]].append(op)
        with microtome.connect(self.workload.cluster.dir) as client:
            for content in (content for content in views if content[1] != "rgb8"):
                scan = client.ingest("cast again", model.voxels(*content)[..., 0], replace=True)
                for op in views[content]:
                    op["calm_crcs"].append(model.crc(scan.render(**options_of(op))))


def shaded_views_match_a_calm_clusters(record):
    return (op for op in record.reads("ok") if "calm_crcs" in op and op["shaded_crc"] not in op["calm_crcs"])


def views_are_refused_only_for_colours(record):
    """A running client may lag, so any version until then may be the reason."""
    for op in (op for op in record.reads("invalid") if op["op"] == "view"):
        writes = (write for write in record.writes[op["name"]] if write["start"] < op["end"])
        if "rgb8" not in op["message"] or not any(write["content"][1] == "rgb8" for write in writes):
            yield op


ALL = [shaded_views_match_a_calm_clusters, views_are_refused_only_for_colours]
