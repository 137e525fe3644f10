"""One check for each promise. Each reads the record, and yields what breaks the promise."""

import collections
import math
import re

import model

REVOKED_WITHIN_S = 7
RECHECKED_WITHIN_S = 3.5  # "Every 3 s", by a timer that ticks twice a second.
FOLLOW_S = 2  # "About a second", doubled.
KEPT_S = 6
LOST_AFTER_S = 4
LISTED_WITHIN_S = 12  # A listing tries other nodes for 10 s, and its last try has the usual 2 s.
SETTLE_S = 1  # For clients to notice that a fault has ended.
READS = ("slice", "box", "export", "open", "ls", "backed up", "stats", "view")
# Each makes a version with a known content.
WRITES = ("ingest", "undelete", "correct", "rename", "import", "restore")


def is_in_doubt(write):
    """A command that fails, and does not know what became of its change, has to say so."""
    return write.get("status", "killed") in ("killed", "sent") or "cannot tell" in str(write)


class Record:
    def __init__(self, ops, faults):
        self.ops = sorted(ops, key=lambda op: op.get("end", math.inf))
        self.faults = faults
        self.ended = [op for op in self.ops if "end" in op]
        self.writes = collections.defaultdict(list)
        for op in (op for op in self.ops if op["op"] in WRITES):
            self.writes[op["name"]].append(op)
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

    def changes(self, name, *kinds):
        """Those that may have been made. One that was refused never is."""
        asked = (op for kind in kinds for op in self.groups[name, kind])
        return [op for op in asked if op["status"] == "ok" or is_in_doubt(op)]

    def impaired(self, start, end):
        during = [f for f in self.faults if f["start"] < end and start < f.get("end", math.inf) + SETTLE_S]
        return {node for fault in during for node in fault["nodes"]}

    def may_meet_damage(self, op):
        """No fault destroys a scan. One counts as damaged only while both holders of an extent are `lost`."""
        stops = (f for f in self.faults if len(set(f["nodes"])) > 1 and f["fault"] != "rebuild")
        spans = ((f["start"] + LOST_AFTER_S, f.get("end", math.inf)) for f in stops)
        return any(max(lost, op["start"]) < min(healed, op["end"]) for lost, healed in spans)

    def mendings_of(self, name, before=math.inf):
        """The restores that may have stored its voxels again, as the next version. One that was not killed has
        said so, or that it cannot tell."""

        def may_have_stored(op):
            told = op["restored"] + [each for each in op["failed"] if "cannot tell" in str(each)]
            return op["status"] == "killed" or any(each["name"] == name for each in told)

        restores = (op for op in self.groups["", "needless restore"] if op["start"] < before)
        return [op for op in restores if self.may_meet_damage(op) and may_have_stored(op)]

    def sources(self, name, version, by):
        """The writes that may have made a version. One that was never acknowledged must be wholly one write
        whose outcome is unknown, or a mending of an earlier version."""
        writes = [op for op in self.writes[name] if op["start"] < by]
        known = {op["version"]: op for op in writes if op.get("status") == "ok"}
        if version in known:
            return [known[version]]
        earlier = range(version - len(self.mendings_of(name, by)), version)  # Nobody need have read those.
        return [op for op in writes if is_in_doubt(op)] + [known[k] for k in earlier if k in known][-1:]

    def current_during(self, name, op):
        """The writes whose versions a fresh read may have met."""
        shown = self.shown_before(name, op["start"])
        floor = shown["version"] if shown else 1
        later = [w["version"] for w in self.writes[name] if w["start"] > op["end"] and "version" in w]
        last = max((first["version"] for first in self.groups[name, "firsts"]), default=0)
        versions = range(floor, min(later, default=last + 2))
        return [write for version in versions for write in self.sources(name, version, op["end"])]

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
    known = {}
    for op in sorted((op for op in record.reads("ok") if "crc" in op), key=lambda op: op["version"]):
        key = op["name"], op["version"]
        sources = known.get(key) or record.sources(*key, op["end"])
        if matches := [source for source in sources if model.expected_crc(source, op) == op["crc"]]:
            known[key] = matches
        else:
            yield op


def acknowledged_scans_are_kept(record):
    """A scan may be missing only if a removal can have come after its newest version's commit."""
    for op in record.reads("not_found"):
        newest = record.shown_before(op["name"], op["start"] - (0 if op.get("fresh") else FOLLOW_S))
        ingests = [i for kind in WRITES for i in record.groups[op["name"], kind] if i["status"] == "ok"]
        since = max((i["start"] for i in ingests if newest and i["version"] <= newest["version"]), default=0)
        removals = record.changes(op["name"], "rm")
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
    """Listings have a limit of their own."""
    connects = [op for op in record.ended if (op["op"], op["status"]) == ("connect", "unavailable")]
    late = (op for op in record.reads("unavailable") + connects if op["end"] - op["start"] > 2)
    yield from (op for op in late if op["op"] != "ls" and not held_back(op))
    yield from (op for op in record.groups["", "hot slice"] if op["status"] != "ok" and op["wait"] > 2)


def listings_end_in_time(record):
    return (op for op in record.ended if op["op"] == "ls" and op["end"] - op["start"] > LISTED_WITHIN_S)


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
    special |= {"stats": {"conflict", "invalid"}}  # measures.py asks for the reason of each.
    special |= {"view": {"invalid"}}  # So does views.py.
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
        changes = record.changes(op["name"], *WRITES, "rm") + record.mendings_of(op["name"])
        if wanted := op.get("wanted"):
            since = max((c["start"] for c in changes if c.get("version", math.inf) <= wanted), default=0)
            later = (c for c in changes if c.get("version", math.inf) > wanted and c["end"] > since)
            if not any(c["start"] < op["end"] for c in later):
                yield op


def restoring_a_sound_cluster_changes_nothing(record):
    """Nor does it ask for a scan that the backup lacks."""
    for op in record.groups["", "needless restore"]:
        reasons = {"it was damaged"} if record.may_meet_damage(op) else set()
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
    listings_end_in_time,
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
