#!/bin/bash
# trial.sh VARIANTS: compares them in live nodes.
set -e
B=$PWD/build/bin/microtome; D=$(mktemp -d -p /dev/shm); trap 'rm -rf $D' EXIT
$B bench generate tenth --nodes 24 --racks 8 --viewers 20 --seconds 14 --scans-gb 11 --largest-gb 0 --ingest-mb-per-s 0 --seed $RANDOM --out $D/sc >/dev/null
VARIANTS=$1 TRIAL=$D/trial $B bench run $D/sc --work $D/w --out $D/out --tls --node-threads 1 2>&1 | grep -E '^(CPU|checked|disks)'
grep -m1 'cpu family' /proc/cpuinfo; grep -c avx512 /proc/cpuinfo || true
python3 - $D/trial $1 <<'P'
import collections, sys
d = collections.defaultdict(list)
for w in map(str.split, open(sys.argv[1])):
    if len(w) == 4: d[int(w[0])].append(tuple(map(int, w[1:])))
base = None
for v in [int(x, 0) for x in sys.argv[2].split(",")]:
    r = [x for x in d[v][len(d[v]) // 6:] if x[1] < 100000 + 25 * x[0]]
    n = sum(x[1] for x in r) / sum(x[0] for x in r); base = base or n
    print("%#x %.3f ns a pixel, ratio %.3f, %d pieces" % (v, n, n / base, len(r)))
P
