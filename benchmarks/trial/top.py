"""Reads `perf script -F comm,ip,sym`, and prints the hottest threads and symbols in tenths of a percent."""
import collections, re, sys
c = collections.Counter(); t = collections.Counter()
for line in sys.stdin:
    m = re.match(r"\s*(.+?)\s+([0-9a-f]{6,}) (.*)", line)
    if not m or m[1] == "swapper": continue
    name = re.sub(r"[<(].*", "", m[3].replace("(anonymous namespace)::", "")).split("::")
    c[{"mt-serve": "", "mt-merge": "C."}.get(m[1], "O.") + ".".join(n for n in name[-2:] if not n.startswith("N_"))[-18:]] += 1
    t[m[1][:10] + ("/k" if m[2].startswith("ffff") else "")] += 1
for x, n in (t, 9), (c, int(sys.argv[1])): print(" ".join(f"{k}={1000 * v // c.total()}" for k, v in x.most_common(n)))
