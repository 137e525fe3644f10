"""What every machine works out for itself from the same arguments: its part, the scenarios and the timetable."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Scenario:
    seconds: int
    load: float = 1  # The viewers, as a multiple of the peak.
    variants: str = ""  # As for `bench generate`.
    unshared: bool = False  # The viewers are dealt evenly over the slabs.
    coarsens: bool = False  # Past capacity, the viewers take coarse pictures by turns.
    rack_dies_at: int | None = None  # The rack comes back after the run, unless it stays lost.
    stays_lost: bool = False
    restarts_at: tuple[int, ...] = ()  # When each of the first racks is stopped and started again.


SCENARIOS = {
    "warm": Scenario(12),  # To throw away, after a load.
    "calm": Scenario(30),
    "peak": Scenario(30, coarsens=True),
    "unshared": Scenario(30, unshared=True),
    "crowds": Scenario(41, variants="slow-disk,hot-scan,crowd"),
    "crowd": Scenario(30, variants="crowd"),
    "class": Scenario(30, variants="class"),
    "classes": Scenario(30, variants="classes"),
    "more": Scenario(25, load=1.5, coarsens=True),
    "double": Scenario(25, load=2, coarsens=True),
    "rack": Scenario(30, rack_dies_at=15),  # It is back before a repair begins, so the run can be repeated.
    "rolling": Scenario(50, restarts_at=(12, 20, 28, 36)),
    "repair": Scenario(120, rack_dies_at=15),
    "loss": Scenario(1080, rack_dies_at=15, stays_lost=True),
}


@dataclass(frozen=True)
class Site:
    """The first `storage` machines hold a node each, the last makes the arriving scans, and the others view."""

    hosts: str  # With {} for a machine's index.
    storage: int
    machines: int
    racks: int
    small: bool  # For a rehearsal on one machine.
    computed: bool = False  # The disks are, and hold the whole archive.
    gb_each: float = 10  # Of real scans, for each storage machine.

    def host(self, index: int) -> str:
        return self.hosts.format(index)

    def rack(self, index: int) -> int:
        return 1 + index % self.racks

    def role(self, index: int) -> str:
        return "storage" if index < self.storage else "viewers" if index < self.machines - 1 else "scanner"

    def recipe(self, scenario: Scenario) -> list[str]:
        """The arguments of `bench generate`: those of `full`, in proportion to the storage machines."""
        part = self.storage / 240
        largest_gb = 0 if self.small else 60 * part
        options: dict[str, object] = {
            "seed": 7101,
            "nodes": self.storage,
            "seconds": scenario.seconds,
            "viewers": max(1, round((4 if self.small else 400 * part) * scenario.load)),
        }
        if not self.small:
            options |= {
                "disk-mb-per-s": 400,
                "cache-mb": 4096,
                "ingest-mb-per-s": 100 * part,
                "scans-gb": (4600 if self.computed else 240 * self.gb_each) * part
                - (largest_gb if scenario.unshared else 0),
                "largest-gb": 0 if scenario.unshared else largest_gb,
            }
        if self.computed:
            options |= (
                {"computed-scans": 60, "computed-gb": 10}
                if self.small
                else {"computed-scans": 6000, "computed-gb": 45_000 * part}
            )
        if scenario.variants:
            options["variant"] = scenario.variants
        return ["small" if self.small else "full", *(f"--{key}={value}" for key, value in options.items())]


@dataclass(frozen=True)
class Run:
    name: str  # Of its scenario.
    clients: str  # Builds.
    nodes: str
    prepare_at: int  # The nodes change their build. These are seconds since 1970.
    connect_at: int  # The clients connect, and the caches are emptied.
    zero: int  # Of the trace.

    @property
    def scenario(self) -> Scenario:
        return SCENARIOS[self.name]


DRAIN_S = 6  # After a trace, for its last slices and its last ingest.


def timetable(start: int, words: list[str], switch_s: int, connect_s: int) -> list[Run]:
    """Each word is SCENARIO:BUILD, or SCENARIO:CLIENTS_BUILD:NODES_BUILD."""
    runs: list[Run] = []
    checked_at = start
    for word in words:
        name, *builds = word.split(":")
        if name not in SCENARIOS or len(builds) not in (1, 2):
            raise SystemExit(
                f"{word} is not SCENARIO:BUILD[:BUILD]; the scenarios are {', '.join(SCENARIOS)}"
            )
        restarts = not runs or runs[-1].nodes != builds[-1] or runs[-1].scenario.rack_dies_at is not None
        connect_at = max(checked_at, start + (switch_s if restarts else 0))
        run = Run(name, builds[0], builds[-1], start, connect_at, connect_at + connect_s)
        runs.append(run)
        start = run.zero + run.scenario.seconds + DRAIN_S
        # A client machine takes about half as long to check its slices as to view them.
        checked_at = run.zero + round(run.scenario.seconds * (1 + run.scenario.load / 2))
    return runs
