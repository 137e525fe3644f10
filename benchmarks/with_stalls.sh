#!/usr/bin/env bash
# Runs a command on a private loopback whose TCP connections stall at random, one direction at a time.
# It needs root, ip and nft.
set -euo pipefail

if (($# < 3)); then
  echo "usage: $0 PACKETS_IN_100000 MILLISECONDS COMMAND..." >&2
  exit 2
fi
# Bare acknowledgements are under 100 bytes, and start no stall.
export RULES="table ip stalls {
  set stalled { type inet_service . inet_service; flags dynamic, timeout; size 65535; }
  chain input {
    type filter hook input priority 0
    tcp sport . tcp dport @stalled drop
    meta length > 100 numgen random mod 100000 < $1 add @stalled { tcp sport . tcp dport timeout $2ms } drop
  }
}"
# shellcheck disable=SC2016
exec unshare --net bash -c 'ip link set lo up && nft -f - <<<"$RULES" && exec "$@"' - "${@:3}"
