# r LABEL SCENARIO_ARGS...: one run of this checkout. With P=N it also prints the N hottest symbols.
T=$(dirname "${BASH_SOURCE[0]}"); M=build/bin/microtome
r() { l=$1; shift; rm -rf /tmp/s /tmp/o; $M bench generate "$@" --seconds ${SECS:-14} --out /tmp/s >/dev/null
  $M bench run /tmp/s --tls $X --work ${W:-/dev/shm/w} --out /tmp/o >/tmp/log 2>&1 & p=$!
  if [[ $P ]]; then until grep -q replaying /tmp/log || ! kill -0 $p; do sleep .2; done; sleep 7; perf record -q -a -F 500 -e cpu-clock -o /tmp/perf -- sleep 5; fi
  wait $p; python3 $T/line.py /tmp/o "$l" || tail -3 /tmp/log
  [[ $P ]] && perf script -i /tmp/perf -F comm,ip,sym 2>/dev/null | python3 $T/top.py $P; true; }
turn() { echo >> turns; wc -l < turns; }
