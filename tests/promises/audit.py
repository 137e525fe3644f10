"""The audit log, against what the clients know that they did."""

import collections
import json
import re

from conftest import Cluster

SCAN_LINE = re.compile(r'audit: ("[^"]*") (opened|ingested|deleted) ("[^"]*") version (\d+)')
ACTIONS = {"open": "opened", "ingest": "ingested", "rm": "deleted"}
EDIT_LINES = {
    "undelete": r'brought back version \d+ as "{name}" version {version};',
    "correct": 'corrected "{name}" version {version};',
    "rename": 'gave the name "{name}" to ',
    "protect": 'protected "{name}" ',
    "unprotect": 'lifted the protection of "{name}" ',
}
INGESTS = ("ingest", "import", "restore")
ADMIN_FAULTS = {"drain": ("made node", 2), "rebuild": ("asked for a rebuild", 1)}


class LoggedCluster(Cluster):
    """Keeps the audit lines of the folders that faults destroy."""

    def __init__(self, folder):
        super().__init__(folder)
        self.lines = collections.defaultdict(collections.Counter)

    def collect(self, nodes):
        for node in nodes:
            logs = [log.read_text(errors="replace") for log in self.node_dir(node).glob("node*.log")]
            # A folder that was rolled back repeats its lines.
            self.lines[node] |= collections.Counter(re.findall(r".* audit: .*", "".join(logs)))

    def wipe(self, *nodes):
        self.kill(*nodes)
        self.collect(nodes)
        super().wipe(*nodes)


def the_log_names_who_did_what(cluster, record):
    """Each change has a line of its own, each open has one that it may share with its repeats, and
    no line credits a token with what it was refused."""
    cluster.collect(range(cluster.nodes))
    lines = [line for each in cluster.lines.values() for line in each.elements()]
    whole_log = "\n".join(lines)
    found = filter(None, map(SCAN_LINE.search, lines))
    logged = collections.Counter((json.loads(m[1]), m[2], json.loads(m[3]), int(m[4])) for m in found)
    removed = {(who, name) for who, action, name, _ in logged if action == "deleted"}
    print(f"     {len(lines)} audit lines")
    for op in (op for op in record.ended if op["status"] == "ok"):
        who = op.get("token", "viewer" if op["client"] == "http" else "admin")
        if op["op"] in INGESTS or (op.get("fresh") and op["op"] not in ("ls", "backed up")):
            key = who, "ingested" if op["op"] in INGESTS else "opened", op["name"], op["version"]
            missing = logged[key] < 1
            logged[key] -= op["op"] in INGESTS
        elif op["op"] in EDIT_LINES:
            missing = not re.search('audit: "admin" ' + EDIT_LINES[op["op"]].format(**op), whole_log)
        elif op["op"] in ("token create", "token revoke"):
            verb = "created" if "created" in op else "revoked"
            missing = not any(
                f'"admin" {verb} the token' in line and f'"{op[verb]}"' in line for line in lines
            )
        else:
            missing = op["op"] == "rm" and "renamed" not in op and (who, op["name"]) not in removed
        if missing:
            yield op
    for kind, (words, each) in ADMIN_FAULTS.items():
        done = sum(fault["fault"] == kind and "end" in fault for fault in record.faults)
        if sum(f'"admin" {words}' in line for line in lines) < each * done:
            yield f"a {kind} has no line"
    forbidden = (op for op in record.ops if op["op"] == "forbidden" and op["way"] in ACTIONS)
    refused = {(op["token"], ACTIONS[op["way"]], op["name"]) for op in forbidden}
    yield from (key for key in logged if key[:3] in refused)
