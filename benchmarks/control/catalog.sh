#!/bin/bash
# Times a 24-node local cluster whose catalog holds SCANS scans. Usage: catalog.sh NEW_FOLDER SCANS [spread]
# With `spread` there are two nodes, and each scan has a segment on nearly all of their disks.
set -euo pipefail
build=$(dirname "$0")/../../build
export MICROTOME_CLUSTER=$1
microtome=$build/bin/microtome
bench=$build/benchmarks/catalog_bench

# Runs a command, and then waits until status shows a controller that has audited every scan.
until_whole() {
  local what=$1 start=$EPOCHREALTIME
  shift
  "$@" >/dev/null
  until "$microtome" status --json | grep -q '"controller":[0-9].*"unaudited":\[\]'; do sleep 0.2; done
  awk "BEGIN { printf \"$what: %.1f s\n\", $EPOCHREALTIME - $start }"
}

mkdir "$1"
trap '"$microtome" down --dir "$1" >/dev/null; rm -r "$1"' EXIT
up=("$microtome" up --dir "$1" --disks 8 --cache-mb 16 --no-gateway)
if [[ ${3:-} == spread ]]; then
  "${up[@]}" --nodes 2 >/dev/null
  "$bench" "$1" spread "$2"
else
  "${up[@]}" --nodes 24 >/dev/null
  "$microtome" down --dir "$1" >/dev/null
  seq 0 23 | xargs -P 24 -n 1 "$bench" "$1" plant "$2"
  until_whole "start and rebuild" "$microtome" up --dir "$1"
fi
echo "segments on node 0's disks: $(for disk in "$1"/node-0/disk-*; do find "$disk/segments" -type f | wc -l; done | xargs)"
"$microtome" status | grep -E '^(scans|copies)'
"$microtome" down --dir "$1" >/dev/null
until_whole restart "$microtome" up --dir "$1"
"$bench" "$1" time "$2"
"$bench" "$1" fill "$2" $(($2 + 200))
