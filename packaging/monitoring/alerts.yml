# Prometheus alert rules for Microtome. Critical means that reads or ingests fail, or that data is at risk.
# The controller reports the cluster's figures. They are taken by job, so an election does not restart an alert.
# microtome_problems counts the reasons for which `microtome status --check` fails, and each kind has an alert.
groups:
  - name: microtome-data
    rules:
      - alert: MicrotomeScansDamaged
        expr: max by (job) (microtome_problems{kind="damaged"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Some scans have extents with no good copy.
          description: Wipe no disk. Run `microtome status` and `microtome ls --damaged`.
      - alert: MicrotomeExtentsUnreachable
        expr: max by (job) (microtome_problems{kind="unreachable"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Some extents cannot be read, so some slices fail.
          description: Start the nodes that `microtome status` names.
      - alert: MicrotomeExtentsHaveOneCopy
        expr: max by (job) (microtome_problems{kind="one_copy"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Some extents have one copy, so another failure could lose data.
          description: Restart no other node until repair has finished. `microtome status` shows its progress.
      - alert: MicrotomeRepairFailing
        expr: max by (job) (microtome_problems{kind="stuck_jobs"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Some repair jobs keep failing or can go no further.
          description: "`microtome status` gives the reason."
      - alert: MicrotomeRackHasBothCopies
        expr: max by (job) (microtome_problems{kind="rack"}) > 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: The loss of one rack would lose data.
          description: "`microtome status` names the racks."
      - alert: MicrotomeCheckFailing
        expr: max by (job, kind) (microtome_problems{kind!~"damaged|unreachable|one_copy|stuck_jobs|rack|catalog|awaited_nodes|controller|voters"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "`microtome status --check` fails with a problem of the kind {{ $labels.kind }}."
          description: "`microtome status` says what to do."

  - name: microtome-nodes
    rules:
      - alert: MicrotomeNodeDown
        expr: max by (job, node, address) (microtome_cluster_node_state{state=~"down|lost|starting"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} at {{ $labels.address }} is not serving.
          description: Start it, or give it up with `microtome drain {{ $labels.node }} --forget`.
      - alert: MicrotomeScrapeFailing
        expr: up{job=~"microtome.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Prometheus cannot read the metrics of {{ $labels.instance }}.
          description: The process is down or cut off, or Prometheus' token has ended.
      - alert: MicrotomeNothingAnswers
        expr: max by (job) (up{job=~"microtome.*"}) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No target of the job {{ $labels.job }} answers, so users may be served nothing.
          description: Run `microtome status`. If all is well, check Prometheus' token and its link to the cluster.
      - alert: MicrotomeDiskFailed
        expr: microtome_disk_state{state=~"failed|foreign|read-only"}
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Disk {{ $labels.path }} of {{ $labels.instance }} is {{ $labels.state }}.
          description: "`microtome status` says why. Mount the disk, or put an empty one at its path."
      - alert: MicrotomeDiskSlow
        expr: count_over_time(microtome_disk_state{state="slow"}[15m]) / ignoring (state) count_over_time(microtome_disk_queue[15m]) > 0.5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Disk {{ $labels.path }} of {{ $labels.instance }} is mostly far slower than its node's others.
          description: Reads go to the other copies meanwhile. Check the disk, and replace it.
      - alert: MicrotomeDiskErrors
        expr: increase(microtome_disk_damaged_blobs_total[1h]) + increase(microtome_disk_failed_reads_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: A disk of {{ $labels.instance }} has failed reads or returned damaged data in the last hour.
          description: Repair restores the copies. The node's log names the disk.
      - alert: MicrotomeDiskFull
        expr: microtome_disk_state{state="full"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Disk {{ $labels.path }} of {{ $labels.instance }} is full.
          description: Remove scans, or add disks or nodes.
      - alert: MicrotomeSpaceLow
        expr: sum by (job) (microtome_disk_free_bytes) / sum by (job) (microtome_disk_free_bytes + microtome_disk_used_bytes) < 0.15
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Only {{ $value | humanizePercentage }} of the cluster's space is free.
          description: Repair needs room for a lost node's share. Remove scans, or add disks or nodes.
      - alert: MicrotomeMixedReleases
        expr: count by (job) (count by (job, version) (microtome_build_info)) > 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} releases are running together."
          description: Finish the upgrade. The metric microtome_build_info gives each process's release.
      - alert: MicrotomeCertificateExpiring
        expr: microtome_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.certificate }} certificate of {{ $labels.instance }} ends in {{ $value | humanizeDuration }}.
          description: Renew it. A gateway takes a new certificate without a restart.

  - name: microtome-load
    rules:
      - alert: MicrotomeNearCapacity
        expr: quantile by (job) (0.75, rate(microtome_tile_threads_busy_seconds_total[5m]) / (microtome_tile_threads > 0)) > 0.7
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A quarter of the nodes are at least {{ $value | humanizePercentage }} busy. From about 85%, viewers skip slices.
          description: "`microtome load` shows whose work it is. Add nodes, unless it is background work, which gives way."
      - alert: MicrotomeDroppingSlices
        expr: sum by (job) (rate(microtome_slices_dropped_total[5m])) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The cluster is past its capacity, and viewers skip {{ $value | humanize }} slices a second.
          description: "`microtome load` shows whose work it is. If neither threads nor disks are busy, the network is the limit."

  - name: microtome-catalog
    rules:
      - alert: MicrotomeCatalogDown
        expr: count by (job) (microtome_node_info) unless max by (job) (microtome_problems{kind=~"catalog|awaited_nodes|controller"}) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No controller reports a working catalog, so scans cannot be opened, ingested or repaired.
          description: Run `microtome status`. If it shows a controller, add that node to Prometheus' targets.
      - alert: MicrotomeCatalogVoters
        expr: max by (job) (microtome_problems{kind="voters"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A voter of the catalog is missing, unwell or badly placed.
          description: "`microtome status` says which, and `microtome catalog` shows each member."
      - alert: MicrotomeCatalogAlarm
        expr: max by (job) (microtome_catalog_alarms) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: etcd has raised an alarm, so the catalog takes no changes.
          description: "`microtome catalog` names it."

  - name: microtome-gateway
    rules:
      - alert: MicrotomeGatewayRefusing
        expr: rate(microtome_gateway_errors_total{code=~"overloaded|unavailable|internal"}[5m]) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Gateway {{ $labels.instance }} answers {{ $value | humanize }} requests a second with "{{ $labels.code }}".
          description: For "overloaded", add a gateway or raise its --memory-mb. Otherwise run `microtome status`.
      - alert: MicrotomeGatewayWaiting
        expr: sum by (job, instance) (rate(microtome_gateway_wait_seconds_sum[5m])) / on (job, instance) rate(microtome_gateway_slice_seconds_count[5m]) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Slices wait {{ $value | humanizeDuration }} on average inside gateway {{ $labels.instance }}.
          description: Add a gateway, or give this one more cores or memory.
