# Run with: promtool test rules alerts_test.yml
# Each value is one minute. Each check lists every alert that is firing, so it also catches false ones.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy cluster, with one restart and an old rebuild
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="a"}', values: 1x60}
      - {series: 'up{instance="w", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="w", node="w", role="witness", log="old"}', values: 1x60}
      - {series: 'keyferry_witness_size{instance="w"}', values: 0+60x60}
      - {series: 'keyferry_node_witnesses{instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'process_start_time_seconds{instance="a", job="keyferry"}', values: -9000x19 1200x40}
      - {series: 'keyferry_replica_rebuilds{instance="a"}', values: 1x19 0x40}
      - {series: 'keyferry_node_web_certificate_expiry_seconds{instance="a", node="a", role="replica", log="old"}', values: 5000000x60}
    promql_expr_test:
      - eval_time: 18m
        expr: &firing group by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples: []
      - eval_time: 25m
        expr: *firing
        exp_samples: []
      - eval_time: 55m
        expr: *firing
        exp_samples: []

  - name: a node that is given damaged files
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x20}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="mover", log="old"}', values: 1x20}
      - {series: 'keyferry_node_config_refused{instance="a", node="a", role="mover", log="old"}', values: 0 1 0 1x17}
    promql_expr_test:
      - eval_time: 6m
        expr: *firing
        exp_samples: []
      - eval_time: 9m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryConfigRefused", instance="a"}', value: 1}

  - name: a seal that is not recorded
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x20}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="new"}', values: 1x20}
      - {series: 'keyferry_replica_seal_unrecorded{instance="a"}', values: 0 1 0 0 1x16}
    promql_expr_test:
      - eval_time: 3m
        expr: *firing
        exp_samples: []
      - eval_time: 7m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferrySealUnfinished"}', value: 1}

  - name: no targets
    interval: 1m
    input_series: []
    promql_expr_test:
      - eval_time: 2m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryNoNodes"}', value: 1}

  - name: every node down
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x9 0x50}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="old"}', values: 1x9 stale}
      - {series: 'up{instance="s", job="keyferry"}', values: 1x9 0x50}
      - {series: 'keyferry_node_ready{instance="s", node="s", role="sequencer", log="old"}', values: 1x9 stale}
    promql_expr_test:
      - eval_time: 9m
        expr: *firing
        exp_samples: []
      - eval_time: 12m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryNoNodes"}', value: 1}
          - {labels: '{alertname="KeyferryLogDown"}', value: 1}
      - eval_time: 55m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryNoNodes"}', value: 1}
          - {labels: '{alertname="KeyferryLogDown"}', value: 1}
          - {labels: '{alertname="KeyferryNodeDown", instance="a"}', value: 1}
          - {labels: '{alertname="KeyferryNodeDown", instance="s"}', value: 1}

  - name: one log's replicas down
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x9 0x50}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="old"}', values: 1x9 stale}
      - {series: 'up{instance="b", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="b", node="b", role="replica", log="new"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="b"}', values: 1x60}
    promql_expr_test:
      - eval_time: 12m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryLogDown"}', value: 1}

  - name: one replica of two down
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x9 0x50}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="old"}', values: 1x9 stale}
      - {series: 'up{instance="b", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="b", node="b", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="b"}', values: 1x60}
    promql_expr_test:
      - eval_time: 12m
        expr: *firing
        exp_samples: []
      - eval_time: 16m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryNodeDown", instance="a"}', value: 1}

  - name: a retired log's nodes leave the targets
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x9 stale}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="old"}', values: 1x9 stale}
      - {series: 'up{instance="b", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="b", node="b", role="replica", log="new"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="b"}', values: 1x60}
    promql_expr_test:
      - eval_time: 12m
        expr: *firing
        exp_samples: []
      - eval_time: 30m
        expr: *firing
        exp_samples: []

  - name: a node that goes between down and not ready
    interval: 1m
    input_series:
      - {series: 'up{instance="b", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="b", node="b", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="b"}', values: 1x60}
      - {series: 'up{instance="a", job="keyferry"}', values: 1 0 1 0 1 0 1 0}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="old"}', values: 0 stale 0 stale 0 stale 0 stale}
    promql_expr_test:
      - eval_time: 7m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryNodeDown", instance="a"}', value: 1}

  - name: a crash loop that is ready at every scrape
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="a"}', values: 1x60}
      - {series: 'process_start_time_seconds{instance="a", job="keyferry"}', values: 0+60x60}
    promql_expr_test:
      - eval_time: 2m
        expr: *firing
        exp_samples: []
      - eval_time: 3m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryCrashLoop", instance="a"}', value: 1}

  - name: a rebuild while serving
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="a"}', values: 1x60}
      - {series: 'keyferry_replica_rebuilds{instance="a"}', values: 0x19 1x40}
    promql_expr_test:
      - eval_time: 19m
        expr: *firing
        exp_samples: []
      - eval_time: 21m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryRootMismatch", instance="a"}', value: 1}
      - eval_time: 40m
        expr: *firing
        exp_samples: []

  - name: a rebuild at the first start
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="a"}', values: 1x60}
      - {series: 'keyferry_replica_rebuilds{instance="a"}', values: _x20 1x40}
    promql_expr_test:
      - eval_time: 21m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryRootMismatch", instance="a"}', value: 1}
      - eval_time: 40m
        expr: *firing
        exp_samples: []

  - name: a rebuild at each of two starts
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="a"}', values: 1x60}
      - {series: 'keyferry_replica_rebuilds{instance="a"}', values: 1x60}
      - {series: 'process_start_time_seconds{instance="a", job="keyferry"}', values: 0x29 1800x30}
    promql_expr_test:
      - eval_time: 29m
        expr: *firing
        exp_samples: []
      - eval_time: 31m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryRootMismatch", instance="a"}', value: 1}
      - eval_time: 50m
        expr: *firing
        exp_samples: []

  - name: a witness that is down
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="a"}', values: 1x60}
      - {series: 'up{instance="w", job="keyferry"}', values: 1x9 0x50}
      - {series: 'keyferry_node_ready{instance="w", node="w", role="witness", log="old"}', values: 1x9 stale}
      - {series: 'keyferry_node_witnesses{instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_witness_size{instance="w"}', values: 0+60x9 stale}
    promql_expr_test:
      - eval_time: 9m
        expr: *firing
        exp_samples: []
      - eval_time: 55m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryWitnessDead", instance="w"}', value: 1}
          - {labels: '{alertname="KeyferryNodeDown", instance="w"}', value: 1}

  - name: a witness that runs but is stuck
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="a"}', values: 1x60}
      - {series: 'up{instance="w", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="w", node="w", role="witness", log="old"}', values: 1x60}
      - {series: 'keyferry_witness_size{instance="w"}', values: 0+60x9 540x50}
    promql_expr_test:
      - eval_time: 9m
        expr: *firing
        exp_samples: []
      - eval_time: 20m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryWitnessDead", instance="w"}', value: 1}

  - name: a witness that is not scraped
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="a"}', values: 1x60}
      - {series: 'keyferry_node_witnesses{instance="a", node="a", role="replica", log="old"}', values: 1x60}
    promql_expr_test:
      - eval_time: 20m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryWitnessUnwatched"}', value: 1}

  - name: a sealed log stands still
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="a"}', values: 0+60x60}
      - {series: 'up{instance="w", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="w", node="w", role="witness", log="old"}', values: 1x60}
      - {series: 'keyferry_witness_size{instance="w"}', values: 540x60}
      - {series: 'keyferry_node_witnesses{instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_sealed{instance="a"}', values: 1x60}
    promql_expr_test:
      - eval_time: 30m
        expr: *firing
        exp_samples: []

  - name: a log that signs no heads is not its witness's fault
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="a"}', values: 0+60x60}
      - {series: 'up{instance="w", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="w", node="w", role="witness", log="old"}', values: 1x60}
      - {series: 'keyferry_witness_size{instance="w"}', values: 540x60}
    promql_expr_test:
      - eval_time: 30m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryHeadTooOld"}', value: 1}

  - name: one replica is behind
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="a"}', values: 0+60x60}
      - {series: 'up{instance="b", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="b", node="b", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="b"}', values: 1x60}
    promql_expr_test:
      - eval_time: 5m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryReplicaLag", instance="a"}', value: 1}

  - name: web.pem expires before the node's own certificate
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="a"}', values: 1x60}
      - {series: 'keyferry_node_web_certificate_expiry_seconds{instance="a", node="a", role="replica", log="old"}', values: 1211400x60}
      - {series: 'keyferry_node_certificate_expiry_seconds{instance="a", node="a", role="replica", log="old"}', values: 60000000x60}
    promql_expr_test:
      - eval_time: 29m
        expr: *firing
        exp_samples: []
      - eval_time: 31m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryWebCertificateExpires", instance="a"}', value: 1}

  - name: the node's own certificate expires
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="a"}', values: 1x60}
      - {series: 'keyferry_node_certificate_expiry_seconds{instance="a", node="a", role="replica", log="old"}', values: 2593800x60}
    promql_expr_test:
      - eval_time: 29m
        expr: *firing
        exp_samples: []
      - eval_time: 31m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryCertificateExpires", instance="a"}', value: 1}

  - name: a signer that fails, and is then mended
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="a"}', values: 1x60}
      - {series: 'keyferry_sequencer_signer_trouble{instance="s"}', values: 1x9 0x9}
    promql_expr_test:
      - eval_time: 5m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferrySignerTrouble", instance="s"}', value: 1}
      - eval_time: 11m
        expr: *firing
        exp_samples: []

  - name: a cold start that waits, and then halts
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="a"}', values: 1x60}
      - {series: 'keyferry_sequencer_waiting{instance="s"}', values: 1x9 0x9}
      - {series: 'keyferry_sequencer_halted{instance="s"}', values: 0x9 1x9}
    promql_expr_test:
      - eval_time: 0m
        expr: *firing
        exp_samples: []
      - eval_time: 5m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryLogWaiting", instance="s"}', value: 1}
      - eval_time: 11m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryHaltedOrForked", instance="s"}', value: 1}

  - name: a move stalls
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="a"}', values: 1x60}
      - {series: 'keyferry_sequencer_leading{instance="s"}', values: 1x60}
      - {series: 'keyferry_sequencer_fenced_ratio{instance="s"}', values: 0.5x60}
      - {series: 'keyferry_sequencer_swept_ratio{instance="s"}', values: 0+0.01x9 0.09x20}
    promql_expr_test:
      - eval_time: 9m
        expr: *firing
        exp_samples: []
      - eval_time: 13m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryMoveStalled", instance="s"}', value: 1}

  - name: a disk is nearly full
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="a"}', values: 1x60}
      - {series: 'keyferry_node_disk_free_bytes{instance="a", node="a", role="replica", log="old"}', values: 1000000x60}
    promql_expr_test:
      - eval_time: 31m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryDiskLow", instance="a"}', value: 1}

  - name: the only lookup server fills up, and then is not ready
    interval: 1m
    input_series:
      - {series: 'up{instance="l", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="l", node="l", role="lookup", log="old"}', values: 1x20 0x9}
      - {series: 'keyferry_lookup_budget_bytes{instance="l"}', values: 100x60}
      - {series: 'keyferry_lookup_held_bytes{instance="l"}', values: 80+1x20 0x9}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing", alertname=~".*Lookup.*"})
        eval_time: 10m
        exp_samples: []
      - expr: group by (alertname) (ALERTS{alertstate="firing", alertname=~".*Lookup.*"})
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="KeyferryLookupDiskLow"}', value: 1}
      - expr: group by (alertname) (ALERTS{alertstate="firing", alertname=~".*Lookup.*"})
        eval_time: 26m
        exp_samples:
          - {labels: '{alertname="KeyferryNoLookupServer"}', value: 1}

  - name: a shared lookup server serves a sealed log, falls behind in the next, and then is not ready for it
    interval: 1m
    input_series:
      - {series: 'up{instance="l", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="l", node="l", role="lookup"}', values: 1x60}
      - {series: 'keyferry_lookup_ready{instance="l", node="l.old", log="old"}', values: 1x60}
      - {series: 'keyferry_lookup_ready{instance="l", node="l.new", log="new"}', values: 1x20 0x20}
      - {series: 'keyferry_replica_sealed{instance="l", node="l.old", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_sealed{instance="l", node="l.new", log="new"}', values: 0x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="l", node="l.old", log="old"}', values: 900x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="l", node="l.new", log="new"}', values: 1x10 60x9 stale}
      - {series: 'up{instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="new"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="a"}', values: 1x60}
    promql_expr_test:
      - eval_time: 10m
        expr: &whose group by (alertname, instance, log) (ALERTS{alertstate="firing"})
        exp_samples: []
      - eval_time: 19m
        expr: *whose
        exp_samples:
          - {labels: '{alertname="KeyferryReplicaLag", instance="l", log="new"}', value: 1}
      - eval_time: 30m
        expr: *whose
        exp_samples:
          - {labels: '{alertname="KeyferryNoLookupServer", log="new"}', value: 1}
          - {labels: '{alertname="KeyferryNodeDown", instance="l"}', value: 1}

  - name: one disk and one log keep filling, through a replica's restart, and others fill only during a move
    interval: 1m
    input_series:
      - {series: 'keyferry_node_disk_days{instance="a", log="old"}', values: 10x1500}
      - {series: 'keyferry_node_disk_days{instance="c", log="new"}', values: 1x600 400x900}
      - {series: 'keyferry_log_room_days{instance="a", log="old"}', values: 15x1500}
      - {series: 'keyferry_log_room_days{instance="b", log="old"}', values: 15x700 Inf Inf 15x800}
      - {series: 'keyferry_log_room_days{instance="c", log="new"}', values: 2x600 400x900}
    promql_expr_test:
      - expr: group by (alertname, log) (ALERTS{alertstate="firing", alertname=~".*Filling"})
        eval_time: 24h30m
        exp_samples:
          - {labels: '{alertname="KeyferryDiskFilling", log="old"}', value: 1}
          - {labels: '{alertname="KeyferryLogFilling", log="old"}', value: 1}

  - name: one server refuses lookups, and another only monitoring
    interval: 1m
    input_series:
      - {series: 'keyferry_admission_refusals_total{instance="a", class="lookup"}', values: 0+600x30}
      - {series: 'keyferry_admission_refusals_total{instance="b", class="monitor"}', values: 0+600x30}
    promql_expr_test:
      - expr: group by (instance) (ALERTS{alertstate="firing", alertname="KeyferryOverloaded"})
        eval_time: 5m
        exp_samples: []
      - expr: group by (instance) (ALERTS{alertstate="firing", alertname="KeyferryOverloaded"})
        eval_time: 20m
        exp_samples:
          - {labels: '{instance="a"}', value: 1}

  - name: a device signs for another final head
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="a"}', values: 1x60}
      - {series: 'keyferry_registrar_statements_total{instance="r", outcome="other-head"}', values: 0x9 1x9}
    promql_expr_test:
      - eval_time: 9m
        expr: *firing
        exp_samples: []
      - eval_time: 11m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryOtherFinalHead", instance="r"}', value: 1}

  - name: the registrar loses two rosters
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="new"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="a"}', values: 1x60}
      - {series: 'keyferry_registrar_missing_rosters{instance="r"}', values: 0x9 2x9}
    promql_expr_test:
      - eval_time: 9m
        expr: *firing
        exp_samples: []
      - eval_time: 11m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryRosterMissing", instance="r"}', value: 1}

  - name: the auditor keeps up, refuses an entry, and falls ever further behind
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="replica", log="new"}', values: 1x60}
      - {series: 'keyferry_replica_serving{instance="a"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{instance="a"}', values: 1x60}
      - {series: 'keyferry_audit_max_lag_seconds{instance="a"}', values: 7200x60}
      - {series: 'keyferry_audit_lag_seconds{instance="a"}', values: 1x9 60+60x50}
      - {series: 'keyferry_auditor_refusals_total{instance="x"}', values: 0x9 1x50}
    promql_expr_test:
      - eval_time: 9m
        expr: *firing
        exp_samples: []
      - eval_time: 18m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryAuditRefused", instance="x"}', value: 1}
          - {labels: '{alertname="KeyferryAuditorLags"}', value: 1}
      - eval_time: 45m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryAuditExpires"}', value: 1}
          - {labels: '{alertname="KeyferryAuditorLags"}', value: 1}

  - name: the identity provider stops answering one node
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="registrar"}', values: 1x60}
      - {series: 'keyferry_tokens_keys_age_seconds{instance="a"}', values: 0+60x60}
      - {series: 'keyferry_tokens_keys_age_seconds{instance="b"}', values: 200x60}
    promql_expr_test:
      - eval_time: 15m
        expr: *firing
        exp_samples: []
      - eval_time: 20m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryTokenKeysStale", instance="a"}', value: 1}

  - name: one server refuses every token, and another refuses some
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="registrar"}', values: 1x60}
      - {series: 'keyferry_http_refusals_total{instance="a", op="search", code="unauthenticated"}', values: 0+600x60}
      - {series: 'keyferry_http_answer_seconds_count{instance="a", op="search"}', values: 0x60}
      - {series: 'keyferry_http_refusals_total{instance="b", op="search", code="unauthenticated"}', values: 0+600x60}
      - {series: 'keyferry_http_answer_seconds_count{instance="b", op="search"}', values: 0+600x60}
    promql_expr_test:
      - eval_time: 20m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryTokensRefused", instance="a"}', value: 1}

  - name: a sealed log's pods are gone, until it leaves the deployment
    interval: 1m
    input_series:
      - {series: 'up{namespace="live", instance="a", job="keyferry"}', values: 1x9 stale}
      - {series: 'keyferry_node_ready{namespace="live", instance="a", node="a", role="replica", log="old"}', values: 1x9 stale}
      - {series: 'keyferry_replica_sealed{namespace="live", instance="a"}', values: 1x9 stale}
      - {series: 'up{namespace="live", instance="b", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{namespace="live", instance="b", node="b", role="replica", log="new"}', values: 1x60}
      - {series: 'keyferry_deployment_nodes{namespace="live", instance="b", log="old", role="replica"}', values: 1x29 stale}
      - {series: 'keyferry_deployment_nodes{namespace="live", instance="b", log="new", role="replica"}', values: 1x60}
    promql_expr_test:
      - eval_time: 9m
        expr: &where group by (alertname, namespace, log) (ALERTS{alertstate="firing"})
        exp_samples: []
      - eval_time: 20m
        expr: *where
        exp_samples:
          - {labels: '{alertname="KeyferryLogDown", namespace="live", log="old"}', value: 1}
          - {labels: '{alertname="KeyferryNodeMissing", namespace="live", log="old"}', value: 1}
      - eval_time: 32m
        expr: *where
        exp_samples: []

  - name: one replica's pod and every lookup server's never start
    interval: 1m
    input_series:
      - {series: 'up{namespace="live", instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{namespace="live", instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_deployment_nodes{namespace="live", instance="a", log="old", role="replica"}', values: 2x60}
      - {series: 'keyferry_deployment_nodes{namespace="live", instance="a", log="old", role="lookup"}', values: 2x60}
    promql_expr_test:
      - eval_time: 10m
        expr: *where
        exp_samples:
          - {labels: '{alertname="KeyferryNoLookupServer", namespace="live", log="old"}', value: 1}
          - {labels: '{alertname="KeyferryNodeMissing", namespace="live", log="old"}', value: 1}

  - name: every pod of one deployment is gone, and another has the same names
    interval: 1m
    input_series:
      - {series: 'up{namespace="live", instance="a", job="keyferry"}', values: 1x9 stale}
      - {series: 'keyferry_node_ready{namespace="live", instance="a", node="a", role="replica", log="old"}', values: 1x9 stale}
      - {series: 'keyferry_replica_sealed{namespace="live", instance="a"}', values: 0x9 stale}
      - {series: 'keyferry_deployment_nodes{namespace="live", instance="a", log="old", role="replica"}', values: 1x9 stale}
      - {series: 'up{namespace="staging", instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{namespace="staging", instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_deployment_nodes{namespace="staging", instance="a", log="old", role="replica"}', values: 1x60}
    promql_expr_test:
      - eval_time: 9m
        expr: *where
        exp_samples: []
      - eval_time: 12m
        expr: *where
        exp_samples:
          - {labels: '{alertname="KeyferryNoNodes", namespace="live"}', value: 1}
          - {labels: '{alertname="KeyferryLogDown", namespace="live", log="old"}', value: 1}

  - name: one deployment signs no heads, and then goes down, beside a healthy one
    interval: 1m
    input_series:
      - {series: 'up{namespace="live", instance="a", job="keyferry"}', values: 1x19 0x40}
      - {series: 'keyferry_node_ready{namespace="live", instance="a", node="a", role="replica", log="old"}', values: 1x19 stale}
      - {series: 'keyferry_replica_head_age_seconds{namespace="live", instance="a"}', values: 0+60x19 stale}
      - {series: 'up{namespace="staging", instance="a", job="keyferry"}', values: 1x60}
      - {series: 'keyferry_node_ready{namespace="staging", instance="a", node="a", role="replica", log="old"}', values: 1x60}
      - {series: 'keyferry_replica_head_age_seconds{namespace="staging", instance="a"}', values: 1x60}
    promql_expr_test:
      - eval_time: 10m
        expr: *where
        exp_samples:
          - {labels: '{alertname="KeyferryHeadTooOld", namespace="live", log="old"}', value: 1}
      - eval_time: 30m
        expr: *where
        exp_samples:
          - {labels: '{alertname="KeyferryNoNodes", namespace="live"}', value: 1}
          - {labels: '{alertname="KeyferryLogDown", namespace="live", log="old"}', value: 1}
          - {labels: '{alertname="KeyferryNodeDown", namespace="live"}', value: 1}

  - name: an edge's token nears its end, and then the edge gets no routes
    interval: 1m
    input_series:
      - {series: 'up{namespace="live", instance="e", job="keyferry"}', values: 1x30}
      - {series: 'keyferry_edge_ready{namespace="live", instance="e"}', values: 1x30}
      - {series: 'keyferry_edge_token_expiry_seconds{namespace="live", instance="e"}', values: 2592300x30}
      - {series: 'keyferry_edge_routes_age_seconds{namespace="live", instance="e", log="old"}', values: 1x9 60+60x20}
    promql_expr_test:
      - eval_time: 2m
        expr: *where
        exp_samples: []
      - eval_time: 20m
        expr: *where
        exp_samples:
          - {labels: '{alertname="KeyferryEdgeCredentialExpires", namespace="live"}', value: 1}
          - {labels: '{alertname="KeyferryEdgeCutOff", namespace="live", log="old"}', value: 1}

  - name: one edge's answers are slow, another's time out, a server stalls, and a third edge is well
    interval: 1m
    input_series:
      - {series: 'up{instance="e", job="keyferry"}', values: 1x30}
      - {series: 'keyferry_edge_ready{instance="e"}', values: 1x30}
      - {series: 'keyferry_http_answer_seconds_count{instance="e", op="search"}', values: 0+6000x30}
      - {series: 'keyferry_http_answer_seconds_bucket{instance="e", op="search", le="0.25"}', values: 0+6000x5 35000+5000x24}
      - {series: 'keyferry_http_answer_seconds_count{instance="e", op="update"}', values: 0+60x30}
      - {series: 'keyferry_http_answer_seconds_bucket{instance="e", op="update", le="2.5"}', values: 0+60x5 330+30x24}
      - {series: 'keyferry_http_answer_seconds_count{instance="f", op="search"}', values: 0x30}
      - {series: 'keyferry_http_answer_seconds_bucket{instance="f", op="search", le="0.25"}', values: 0x30}
      - {series: 'keyferry_http_refusals_total{instance="f", op="search", code="unavailable"}', values: 0x5 600+600x24}
      - {series: 'keyferry_http_refusals_total{instance="e", op="search", code="overloaded"}', values: 0x5 600+600x24}
      - {series: 'keyferry_http_answer_seconds_count{instance="g", op="search"}', values: 0+6000x30}
      - {series: 'keyferry_http_answer_seconds_bucket{instance="g", op="search", le="0.25"}', values: 0+5990x30}
      - {series: 'keyferry_http_refusals_total{instance="g", op="search", code="unavailable"}', values: 0+10x30}
      - {series: 'keyferry_node_stalled_seconds_total{instance="l"}', values: 0x5 50+50x24}
      - {series: 'keyferry_node_stalled_seconds_total{instance="m"}', values: 0x5 2x24}
      - {series: 'keyferry_edge_server_slow{instance="e", server="l"}', values: 0x5 1x24}
      - {series: 'keyferry_edge_server_slow{instance="e", server="m"}', values: 0x5 1 0x23}
    promql_expr_test:
      - eval_time: 9m
        expr: *firing
        exp_samples: []
      - eval_time: 25m
        expr: group by (alertname, instance, server) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="KeyferryLookupsSlow", instance="e"}', value: 1}
          - {labels: '{alertname="KeyferryUpdatesSlow", instance="e"}', value: 1}
          - {labels: '{alertname="KeyferryLookupsFail", instance="e"}', value: 1}
          - {labels: '{alertname="KeyferryLookupsFail", instance="f"}', value: 1}
          - {labels: '{alertname="KeyferryServerStalls", instance="l"}', value: 1}
          - {labels: '{alertname="KeyferryServerSlow", server="l"}', value: 1}

  - name: every edge goes down, or leaves the targets, or never was one
    interval: 1m
    input_series:
      - {series: 'keyferry_edge_ready{namespace="down", instance="e"}', values: 1x9 0x20}
      - {series: 'keyferry_edge_ready{namespace="gone", instance="e"}', values: 1x9 stale}
      - {series: 'keyferry_node_edges{namespace="never", instance="a"}', values: 0x9 2x20}
      - {series: 'keyferry_node_edges{namespace="without", instance="a"}', values: 0x30}
      - {series: 'keyferry_edge_ready{namespace="one-left", instance="e"}', values: 1x9 stale}
      - {series: 'keyferry_edge_ready{namespace="one-left", instance="f"}', values: 1x30}
    promql_expr_test:
      - eval_time: 9m
        expr: &edgeless group by (namespace) (ALERTS{alertstate="firing", alertname="KeyferryNoEdge"})
        exp_samples: []
      - eval_time: 12m
        expr: *edgeless
        exp_samples:
          - {labels: '{namespace="down"}', value: 1}
          - {labels: '{namespace="gone"}', value: 1}
          - {labels: '{namespace="never"}', value: 1}

  - name: a backup is made at the second hour, and the node then restarts; another deployment makes none
    interval: 1m
    input_series:
      - {series: 'keyferry_node_backup_timestamp_seconds{namespace="once", instance="a"}', values: 0x119 7200x60 0x1600}
      - {series: 'keyferry_node_backup_timestamp_seconds{namespace="never", instance="a"}', values: 0x1780}
    promql_expr_test:
      - eval_time: 25h
        expr: &unsaved group by (namespace) (ALERTS{alertstate="firing", alertname="KeyferryBackupMissed"})
        exp_samples: []
      - eval_time: 27h
        expr: *unsaved
        exp_samples:
          - {labels: '{namespace="never"}', value: 1}
      - eval_time: 29h
        expr: *unsaved
        exp_samples:
          - {labels: '{namespace="never"}', value: 1}
          - {labels: '{namespace="once"}', value: 1}

  - name: a publisher fails to save rows and then vanishes, and a disk fills quickly
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="keyferry"}', values: 1x40}
      - {series: 'keyferry_node_ready{instance="a", node="a", role="mover", log="old"}', values: 1x40}
      - {series: 'keyferry_node_disk_days{instance="a"}', values: 400x25 0.1x15}
      - {series: 'up{instance="p", job="keyferry"}', values: 1x25 stale}
      - {series: 'keyferry_publisher_ready{instance="p"}', values: 1x25 stale}
      - {series: 'keyferry_publisher_rows_total{instance="p", op="publish", outcome="retry"}', values: 0 5x8 10+5x15 stale}
    promql_expr_test:
      - eval_time: 15m
        expr: *firing
        exp_samples: []
      - eval_time: 24m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryRowsUnsaved", instance="p"}', value: 1}
      - eval_time: 35m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeyferryNoPublisher"}', value: 1}
          - {labels: '{alertname="KeyferryDiskFullSoon", instance="a"}', value: 1}
