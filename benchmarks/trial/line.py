"""line.py OUT LABEL: one line of a run's summary."""
import json, sys
s = json.load(open(sys.argv[1] + "/summary.json")); l = s["latency"]; c = s["cpu_ms_per_slice_of"]
print(f"{sys.argv[2]}: p50 {l['p50_ms']} p99 {l['p99_ms']} late {l['over_200_ms']}/{l['slices']} err {l['errors']} cpu {s['cpu_ms_per_slice']:.1f} (n {c['nodes']:.1f} c {c['clients']:.1f}) cores {s['busy_cores']:.1f} reads {s['disk_reads_per_slice']:.0f} disks {s['disk_busy_share']:.2f}/{s['busiest_disk_share']:.2f} moved {s['moved_extents_per_slice']:.0f} nodes {s['nodes_per_slice']:.0f} dropped {s.get('dropped', 0)} wrong {s['wrong_slices']}")
