# For `promtool test rules`. There is a sample a minute, and each trouble starts at minute 10.
rule_files: [../../../packaging/monitoring/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'microtome_problems{kind="damaged",job="microtome",instance="n"}', values: '0x9 2x500'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MicrotomeScansDamaged", alertstate="firing"})', eval_time: 10m}
      - {expr: 'count(ALERTS{alertname="MicrotomeScansDamaged", alertstate="firing"})', eval_time: 11m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'microtome_problems{kind="unreachable",job="microtome",instance="n"}', values: '0x9 3x500'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MicrotomeExtentsUnreachable", alertstate="firing"})', eval_time: 10m}
      - {expr: 'count(ALERTS{alertname="MicrotomeExtentsUnreachable", alertstate="firing"})', eval_time: 11m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'microtome_problems{kind="one_copy",job="microtome",instance="n"}', values: '0x9 9x500'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MicrotomeExtentsHaveOneCopy", alertstate="firing"})', eval_time: 39m}
      - {expr: 'count(ALERTS{alertname="MicrotomeExtentsHaveOneCopy", alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'microtome_problems{kind="stuck_jobs",job="microtome",instance="n"}', values: '0x9 1x500'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MicrotomeRepairFailing", alertstate="firing"})', eval_time: 24m}
      - {expr: 'count(ALERTS{alertname="MicrotomeRepairFailing", alertstate="firing"})', eval_time: 25m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'microtome_problems{kind="rack",job="microtome",instance="n"}', values: '0x9 1x500'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MicrotomeRackHasBothCopies", alertstate="firing"})', eval_time: 369m}
      - {expr: 'count(ALERTS{alertname="MicrotomeRackHasBothCopies", alertstate="firing"})', eval_time: 370m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'microtome_cluster_node_state{job="microtome",instance="n",node="1",state="up"}', values: '1x9 stale'}
      - {series: 'microtome_cluster_node_state{job="microtome",instance="n",node="1",state="down"}', values: '_x10 1 stale'}
      - {series: 'microtome_cluster_node_state{job="microtome",instance="n",node="1",state="lost"}', values: '_x11 1x9'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MicrotomeNodeDown", alertstate="firing"})', eval_time: 10m}
      - {expr: 'count(ALERTS{alertname="MicrotomeNodeDown", alertstate="firing"})', eval_time: 11m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'up{job="microtome",instance="n"}', values: '1x9 0x500'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MicrotomeScrapeFailing", alertstate="firing"})', eval_time: 11m}
      - {expr: 'count(ALERTS{alertname="MicrotomeScrapeFailing", alertstate="firing"})', eval_time: 12m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'microtome_disk_state{job="microtome",instance="n",disk="0",state="ok"}', values: '1x9 1x500'}
      - {series: 'microtome_disk_state{job="microtome",instance="n",disk="1",state="read-only"}', values: '_x10 1x9'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MicrotomeDiskFailed", alertstate="firing"})', eval_time: 10m}
      - {expr: 'count(ALERTS{alertname="MicrotomeDiskFailed", alertstate="firing"})', eval_time: 11m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'microtome_disk_queue{job="microtome",instance="n",disk="0"}', values: '0x9 0x500'}
      - {series: 'microtome_disk_state{job="microtome",instance="n",disk="0",state="slow"}', values: '_x10 1x60'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MicrotomeDiskSlow", alertstate="firing"})', eval_time: 31m}
      - {expr: 'count(ALERTS{alertname="MicrotomeDiskSlow", alertstate="firing"})', eval_time: 33m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'microtome_disk_damaged_blobs_total{job="microtome",instance="n"}', values: '0x9 1x500'}
      - {series: 'microtome_disk_failed_reads_total{job="microtome",instance="n"}', values: '0x9 0x500'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MicrotomeDiskErrors", alertstate="firing"})', eval_time: 9m}
      - {expr: 'count(ALERTS{alertname="MicrotomeDiskErrors", alertstate="firing"})', eval_time: 10m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'microtome_disk_state{job="microtome",instance="n",state="full"}', values: '_x10 1x9'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MicrotomeDiskFull", alertstate="firing"})', eval_time: 14m}
      - {expr: 'count(ALERTS{alertname="MicrotomeDiskFull", alertstate="firing"})', eval_time: 15m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'microtome_disk_free_bytes{job="microtome",instance="n"}', values: '16x9 14x500'}
      - {series: 'microtome_disk_used_bytes{job="microtome",instance="n"}', values: '84x9 86x500'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MicrotomeSpaceLow", alertstate="firing"})', eval_time: 24m}
      - {expr: 'count(ALERTS{alertname="MicrotomeSpaceLow", alertstate="firing"})', eval_time: 25m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'microtome_build_info{job="microtome",instance="n",version="1"}', values: '1x9 1x500'}
      - {series: 'microtome_build_info{job="microtome",instance="n",version="2"}', values: '_x10 1x99'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MicrotomeMixedReleases", alertstate="firing"})', eval_time: 69m}
      - {expr: 'count(ALERTS{alertname="MicrotomeMixedReleases", alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'microtome_certificate_expiry_timestamp_seconds{job="microtome",instance="n"}', values: '1814970x9 1814970x500'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MicrotomeCertificateExpiring", alertstate="firing"})', eval_time: 14m}
      - {expr: 'count(ALERTS{alertname="MicrotomeCertificateExpiring", alertstate="firing"})', eval_time: 15m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'microtome_node_info{job="microtome",instance="n"}', values: '1x9 1x500'}
      - {series: 'microtome_problems{kind="catalog",job="microtome",instance="n"}', values: '0x9 stale'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MicrotomeCatalogDown", alertstate="firing"})', eval_time: 11m}
      - {expr: 'count(ALERTS{alertname="MicrotomeCatalogDown", alertstate="firing"})', eval_time: 12m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'microtome_problems{kind="voters",job="microtome",instance="n"}', values: '0x9 1x500'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MicrotomeCatalogVoters", alertstate="firing"})', eval_time: 19m}
      - {expr: 'count(ALERTS{alertname="MicrotomeCatalogVoters", alertstate="firing"})', eval_time: 20m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'microtome_node_info{job="microtome",instance="n"}', values: '1x9 stale'}
      - {series: 'microtome_problems{kind="catalog",job="microtome",instance="n"}', values: '0x9 stale'}
      - {series: 'up{job="microtome",instance="n"}', values: '1x9 0x500'}
      - {series: 'up{job="microtome-gateway",instance="g"}', values: '1x9 0x500'}
      - {series: 'up{job="microtome-gateway",instance="h"}', values: '1x19 0x490'}
    promql_expr_test:
      - {expr: 'count(ALERTS{severity="critical", alertstate="firing"})', eval_time: 11m}
      - {expr: 'count(ALERTS{alertname="MicrotomeNothingAnswers", alertstate="firing"})', eval_time: 12m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{severity="critical", alertstate="firing"})', eval_time: 400m, exp_samples: [{value: 2}]}
  - interval: 1m
    input_series:
      - {series: 'microtome_catalog_alarms{job="microtome",instance="n"}', values: '0x9 1x500'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MicrotomeCatalogAlarm", alertstate="firing"})', eval_time: 11m}
      - {expr: 'count(ALERTS{alertname="MicrotomeCatalogAlarm", alertstate="firing"})', eval_time: 12m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'microtome_gateway_errors_total{job="microtome",instance="n",code="overloaded"}', values: '0x9 600+600x30'}
      - {series: 'microtome_gateway_errors_total{job="microtome",instance="n",code="not_found"}', values: '0+600x40'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MicrotomeGatewayRefusing", alertstate="firing"})', eval_time: 14m}
      - {expr: 'count(ALERTS{alertname="MicrotomeGatewayRefusing", alertstate="firing"})', eval_time: 15m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'microtome_gateway_wait_seconds_sum{job="microtome",instance="n",resource="turn"}', values: '0x9 600+600x30'}
      - {series: 'microtome_gateway_slice_seconds_count{job="microtome",instance="n"}', values: '0+600x40'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MicrotomeGatewayWaiting", alertstate="firing"})', eval_time: 19m}
      - {expr: 'count(ALERTS{alertname="MicrotomeGatewayWaiting", alertstate="firing"})', eval_time: 20m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'microtome_node_info{job="microtome",instance="n"}', values: '1x9 1x500'}
      - {series: 'microtome_problems{kind="room",job="microtome",instance="n"}', values: '0x9 1x500'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MicrotomeCheckFailing", alertstate="firing"})', eval_time: 24m}
      - {expr: 'count(ALERTS{alertname="MicrotomeCheckFailing", alertstate="firing"})', eval_time: 25m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'microtome_node_info{job="microtome",instance="n"}', values: '1x9 1x500'}
      - {series: 'microtome_problems{kind="awaited_nodes",job="microtome",instance="n"}', values: '0x9 1x500'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MicrotomeCatalogDown", alertstate="firing"})', eval_time: 11m}
      - {expr: 'count(ALERTS{alertname="MicrotomeCatalogDown", alertstate="firing"})', eval_time: 12m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'microtome_tile_threads{job="microtome",instance="n"}', values: '2x40'}
      - {series: 'microtome_tile_threads_busy_seconds_total{job="microtome",instance="n"}', values: '0x9 120+120x30'}
      - {series: 'microtome_slices_dropped_total{job="microtome",instance="n"}', values: '0x9 600+600x30'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MicrotomeNearCapacity", alertstate="firing"})', eval_time: 16m}
      - {expr: 'count(ALERTS{alertname="MicrotomeNearCapacity", alertstate="firing"})', eval_time: 18m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="MicrotomeDroppingSlices", alertstate="firing"})', eval_time: 11m}
      - {expr: 'count(ALERTS{alertname="MicrotomeDroppingSlices", alertstate="firing"})', eval_time: 12m, exp_samples: [{value: 1}]}
