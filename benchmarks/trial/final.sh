# Run three times in each of two checkouts, by turns. Each keeps one loaded cluster between its turns.
. "$(dirname "${BASH_SOURCE[0]}")/lib.sh"; C=/dev/shm/$(basename $PWD)
gen() { rm -rf /tmp/s /tmp/o /tmp/m; $M bench generate $1 --seed 5109 --viewers $2 --seconds 11 --ingest-mb-per-s 0 --out /tmp/s >/dev/null; }
play() { gen $1 $2; timeout 40 $M --cluster $C bench replay /tmp/s --out /tmp/o >/tmp/log 2>&1; $M bench merge /tmp/s /tmp/o --out /tmp/m >>/tmp/log 2>&1
  python3 $T/line.py /tmp/m $1$2 || tail -3 /tmp/log; }
cache() { $M down --dir $C >/dev/null; sed -i -E "s/\"cache_mb\": *[0-9]+/\"cache_mb\": $1/" $C/node-*/node.json $C/cluster.json; $M up --dir $C >/dev/null; }
case $(turn) in
1) $M up --dir $C --nodes 24 --disks 8 --cache-mb 225 --tls --no-gateway >/dev/null; gen archive 20; $M --cluster $C bench load /tmp/s --out /tmp/o
   play archive 20; play archive 24; cache 640; play tenth 20;;
2) cache 640; play tenth 20; play tenth 35; cache 225; play archive 20;;
3) rm -rf $C; $M up --dir $C --nodes 240 --disks 2 --cache-mb 32 --threads 1 --tls --no-gateway >/dev/null
   $M --cluster $C ingest phantom:3 --name s --dims 2800,2800,120 | tail -1; sleep 2; TIMEFORMAT='first slice %R s, cpu %U+%S'
   for z in 5 40 10 45 20; do time $M --cluster $C slice s --origin 100,300,$z --u 1,0,0.015 --v 0,1,0.015 --size 2560x2048 -o /dev/shm/x.raw >/dev/null 2>&1; rm /dev/shm/x.raw; done;;
esac
$M down --dir $C >/dev/null
