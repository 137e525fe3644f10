#!/usr/bin/env bash
# rush.sh FOLDER [BUILD]: 400 new clients open ten scans each on 240 nodes with TLS, three times.
# The three nodes that are the seeds and run etcd get CORES cores each (2 by default).
set -euo pipefail
folder=$1 build=${2:-build} cores=${CORES:-2}
microtome=$build/bin/microtome bench=$build/benchmarks/catalog_bench
"$microtome" up --dir "$folder" --nodes 240 --disks 1 --cache-mb 8 --threads 2 --tls --no-gateway >/dev/null
trap '"$microtome" down --dir "$folder" >/dev/null && rm -rf "$folder"' EXIT
"$bench" "$folder" fill 0 40
first=0
for node in $("$microtome" --cluster "$folder" --json status |
  python3 -c 'import json, sys; print(*(node["pid"] for node in json.load(sys.stdin)["nodes"][:3]))'); do
  for pid in "$node" $(pgrep -P "$node"); do taskset -a -p -c "$first-$((first + cores - 1))" "$pid" >/dev/null; done
  first=$((first + cores))
done
for _ in 1 2 3; do
  "$bench" "$folder" rush 40
  sleep 2
done
