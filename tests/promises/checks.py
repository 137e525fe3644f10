"""One check for each promise. Each reads the record, and yields what breaks the promise."""

import collections
import math
import re

import model

REVOKED_WITHIN_S = 7
RECHECKED_WITHIN_S = 3.5  # "Every 3 s", by a timer that ticks twice a second.
FOLLOW_S = 2  # "About a second", doubled.
KEPT_S = 6
SETTLE_S = 1  # For clients to notice that a fault has ended.
READS = ("slice", "box", "export", "open", "ls", "backed up", "stats")
# Each makes a version with a known content.
WRITES = ("ingest", "undelete", "correct", "rename", "import", "restore")


class Record:
    def __init__(self, ops, faults):
        self.ops = sorted(ops, key=lambda op: op.get("end", math.inf))
        self.faults = faults
        self.ended = [op for op in self.ops if "end" in op]
        self.groups = collections.defaultdict(list)
        for op in self.ended:
            self.groups[op["name"], op["op"]].append(op)
            firsts = self.groups[op["name"], "firsts"]
            if op["status"] == "ok" and op.get("version", 0) > (firsts[-1]["version"] if firsts else 0):
                firsts.append(op)

    def reads(self, status):
        return [op for op in self.ended if op["op"] in READS and op["status"] == status]

    def shown_before(self, name, time):
        """The operation that first showed the newest version that anyone had seen by then."""
        return next((op for op in reversed(self.groups[name, "firsts"]) if op["end"] < time), None)

    def impaired(self, start, end):
        during = [f for f in self.faults if f["start"] < end and start < f.get("end", math.inf) + SETTLE_S]
        return {node for fault in during for node in fault["nodes"]}

    def mendings(self, before=math.inf):
        """The restores that may have met a damaged scan, which takes two nodes that have been given up. They
        store its voxels again, as the next version."""
        restores = (op for op in self.groups["", "needless restore"] if op["start"] < before)
        return [op for op in restores if len(self.impaired(op["start"], op["end"])) > 1]

    def mendings_of(self, name, before=math.inf):
        """A restore that ran to its end has named every scan that it stored, or tried to."""
        return [
            op
            for op in self.mendings(before)
            if (op["status"] != "ok" and not op["failed"])
            or any(each["name"] == name for each in op["restored"] + op["failed"])
        ]

    def calm_s(self, start, end):
        """How much of this time was free of faults."""
        calm, at = 0, start
        for fault in (f for f in self.faults if f["nodes"] and f["start"] < end):
            calm += max(fault["start"] - at, 0)
            at = max(at, fault.get("end", math.inf))
        return calm + max(end - at, 0)

    def owed_by(self, op):
        """What was known before this time, the operation must know. None if it may lag."""
        if op.get("fresh"):
            return op["start"]
        calm = not op.get("pinned") and not self.impaired(op["start"] - FOLLOW_S, op["end"])
        return op["start"] - FOLLOW_S if calm else None


def answers_match_one_committed_version(record):
    """A version that was never acknowledged must be wholly one ingest whose outcome is unknown."""
    ingests = [op for op in record.ops if op["op"] in WRITES]
    known = {(op["name"], op["version"]): [op] for op in ingests if op.get("status") == "ok"}
    doubtful = [op for op in ingests if op.get("status", "killed") == "killed" or "cannot tell" in str(op)]
    jobs = (op for op in ingests if op["op"] in ("import", "restore"))
    doubtful += [op for op in jobs if op.get("status") in ("unavailable", "sent")]
    for op in sorted((op for op in record.reads("ok") if "crc" in op), key=lambda op: op["version"]):
        key = op["name"], op["version"]
        sources = known.get(key) or [source for source in doubtful if source["name"] == op["name"]]
        if key not in known:  # Each mending adds one version, which nobody need have read.
            steps = range(len(record.mendings_of(op["name"], op["end"])))
            earlier = (known.get((op["name"], op["version"] - 1 - step)) for step in steps)
            sources = sources + next(filter(None, earlier), [])
        matches = [
            source
            for source in sources
            if source["start"] < op["end"] and model.expected_crc(source, op) == op["crc"]
        ]
        if matches:
            known[key] = matches
        else:
            yield op


def acknowledged_scans_are_kept(record):
    """A scan may be missing only if a removal can have come after its newest version's commit."""
    for op in record.reads("not_found"):
        newest = record.shown_before(op["name"], op["start"] - (0 if op.get("fresh") else FOLLOW_S))
        ingests = [i for kind in WRITES for i in record.groups[op["name"], kind] if i["status"] == "ok"]
        since = max((i["start"] for i in ingests if newest and i["end"] <= newest["end"]), default=0)
        removals = record.groups[op["name"], "rm"]
        if newest and not any(rm["start"] < op["end"] and rm["end"] > since for rm in removals):
            yield op


def versions_never_go_back(record):
    floors = {}
    for op in record.reads("ok"):
        key = op["client"], op["name"]
        if op["version"] < floors.get(key, 0):
            yield op
        floors[key] = max(op["version"], floors.get(key, 0))


def new_versions_and_removals_are_seen(record):
    """At once by a fresh read, and soon by a running client."""
    for op in record.reads("ok"):
        if (time := record.owed_by(op)) is None:
            continue
        newest = record.shown_before(op["name"], time)
        removals = [rm for rm in record.groups[op["name"], "rm"] if rm["status"] == "ok" and rm["end"] < time]
        removed = removals and record.shown_before(op["name"], max(rm["start"] for rm in removals))
        if (newest and op["version"] < newest["version"]) or (
            removed and op["version"] <= removed["version"]
        ):
            yield op


def version_numbers_rise_and_never_repeat(record):
    taken = set()
    for op in record.ended:
        if op["op"] in WRITES and op["status"] == "ok":
            before = record.shown_before(op["name"], op["start"])
            if (op["name"], op["version"]) in taken or (before and op["version"] <= before["version"]):
                yield op
            taken.add((op["name"], op["version"]))


def held_back(op):
    """`slices` yields in order. This plane is late only by the time that its outcome waited for its turn."""
    if "turn" not in op:
        return False
    handing_out = op["end"] - op["turn"]
    return op["ready"] - op["start"] + handing_out <= 2 and handing_out < 0.1


def unavailable_comes_within_2_s(record):
    """Listing has no stated limit."""
    connects = [op for op in record.ended if (op["op"], op["status"]) == ("connect", "unavailable")]
    late = (op for op in record.reads("unavailable") + connects if op["end"] - op["start"] > 2)
    yield from (op for op in late if op["op"] != "ls" and not held_back(op))
    yield from (op for op in record.groups["", "hot slice"] if op["status"] != "ok" and op["wait"] > 2)


def no_slice_waits_out_an_outage(record):
    """A slice that needs a silent node must fail in time, and one that does not has no reason to wait."""
    for began, ended in (fault["silence"] for fault in record.faults if "silence" in fault):
        slices = (op for op in record.reads("ok") if op["op"] == "slice")
        yield from (op for op in slices if max(op["start"], began) + 2 < ended < op["end"])


def unavailable_is_justified(record):
    """Missing extents and silent keepers take two impaired nodes. The catalog's election takes one."""
    for op in record.ended:
        if op["status"] == "unavailable":
            needed = 2 if re.search("extents of|are silent", op["message"]) else 1
            if len(record.impaired(op["start"], op["end"])) < needed:
                yield op


def every_request_ends_with_a_documented_answer(record):
    special = {"ingest": {"conflict", "killed", "interrupted"}, "box": {"conflict"}, "export": {"conflict"}}
    special |= {"slice": {"dropped"}, "forbidden": {"denied"}, "revoked": {"denied"}}
    special |= {"rm protected": {"conflict"}, "backup": {"killed"}, "restore": {"killed", "skipped"}}
    special |= {"import": {"killed", "skipped", "sent"}, "needless restore": {"killed"}}
    special |= {
        "stats": {"conflict", "invalid"}
    }  # A replacement may be RGB, or differ in size from the labels.
    for op in record.ops:
        allowed = {"ok", "unavailable", "not_found"} | special.get(op["op"], set())
        allowed -= {"not_found"} if op["op"] == "connect" else set()
        if op.get("status") not in allowed or (op["op"] == "slice" and op["end"] - op["start"] > 10):
            yield op


def protected_scans_stay(record):
    return (op for op in record.ended if op["op"] == "rm protected" and op["status"] in ("ok", "not_found"))


def deleted_versions_are_kept_for_their_time(record):
    """None was deleted before the last ingest of its name began."""
    for op in record.ended:
        if op["op"] == "undelete" and op["status"] == "not_found":
            since = record.groups[op["name"], "ingest"][-1]["start"]
            if op["end"] - since < KEPT_S:
                yield op


def only_replaced_versions_are_gone(record):
    """A read of one version is refused only if another change to its name can have come after that version."""
    for op in record.reads("conflict"):
        changes = [c for kind in (*WRITES, "rm") for c in record.groups[op["name"], kind]]
        changes += record.mendings_of(op["name"])
        if wanted := op.get("wanted"):
            since = max((c["start"] for c in changes if c.get("version", math.inf) <= wanted), default=0)
            later = (c for c in changes if c.get("version", math.inf) > wanted and c["end"] > since)
            if not any(c["start"] < op["end"] for c in later):
                yield op


def restoring_a_sound_cluster_changes_nothing(record):
    """Nor does it ask for a scan that the backup lacks."""
    for op in record.groups["", "needless restore"]:
        reasons = {"it was damaged"} if op in record.mendings() else set()
        asked = op["status"] == "not_found" and not reasons
        if asked or any(each["reason"] not in reasons for each in op["restored"]):
            yield op


def a_repeated_import_or_restore_makes_no_version(record):
    names = {op["name"] for op in record.ops if op["op"] in ("import", "restore")}
    for op in (op for op in record.ended if op["name"] in names and op.get("version", 1) > 1):
        if op["version"] > 1 + len(record.mendings_of(op["name"], op["end"])):
            yield op


def failed_commands_leave_no_file(record):
    return (op for op in record.ops if op.get("left_file"))


def roles_and_prefixes_hold(record):
    """Nor may a refusal tell whether the scan exists."""
    for op in record.ended:
        if op.get("strays") or (op["op"] == "forbidden" and op["status"] not in ("denied", "unavailable")):
            yield op


def revocations_hold(record):
    """Nodes that were all told refuse a new connection at once. Else one that was out of reach may not have
    heard, so only time without faults counts. A slice from all nodes has that excuse only if two were."""
    for op in record.ended:
        if op["op"] == "revoked" and op["status"] not in ("denied", "unavailable"):
            since, excused = op["revoked_at"], True
            if op["all_told"]:
                excused = op["way"] in ("open scan", "HTTP") and op["start"] - since <= RECHECKED_WITHIN_S
            elif op["way"] == "open scan" and len(record.impaired(since, op["end"])) < 2:
                excused = op["start"] - since <= REVOKED_WITHIN_S
            if not excused or record.calm_s(since, op["start"]) > REVOKED_WITHIN_S:
                yield op


ALL = [
    acknowledged_scans_are_kept,
    answers_match_one_committed_version,
    versions_never_go_back,
    new_versions_and_removals_are_seen,
    version_numbers_rise_and_never_repeat,
    unavailable_comes_within_2_s,
    no_slice_waits_out_an_outage,
    unavailable_is_justified,
    every_request_ends_with_a_documented_answer,
    protected_scans_stay,
    deleted_versions_are_kept_for_their_time,
    only_replaced_versions_are_gone,
    restoring_a_sound_cluster_changes_nothing,
    a_repeated_import_or_restore_makes_no_version,
    failed_commands_leave_no_file,
    roles_and_prefixes_hold,
    revocations_hold,
]
