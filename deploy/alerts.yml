# Example Prometheus rules. They assume the default period of one second, and a scrape job
# named keyferry. docs/monitoring.md says what to do about each alert.
groups:
  - name: keyferry
    rules:
      # Only keyferry_node_* metrics name their node and log. These lend the names to others.
      - record: keyferry:node
        expr: group by (instance, node, role, log) (keyferry_node_ready)
      - record: keyferry:head_age_seconds
        expr: keyferry_replica_head_age_seconds * on (instance) group_left (node, log) keyferry:node
      - record: keyferry:sealed
        expr: keyferry_replica_sealed * on (instance) group_left (node, log) keyferry:node
      - record: keyferry:stale_log
        expr: min by (log) (keyferry:head_age_seconds) > 10 unless max by (log) (keyferry:sealed) == 1

      - alert: KeyferryHeadTooOld
        expr: keyferry:stale_log
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No replica of log {{ $labels.log }} has a recent head, so no update is being saved."

      - alert: KeyferryReplicaLag
        expr: (keyferry:head_age_seconds > 10 unless on (instance) keyferry:sealed == 1) unless on (log) keyferry:stale_log
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is behind the other replicas."

      - alert: KeyferryRootMismatch
        expr: increase(keyferry_replica_rebuilds[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found damage or computed another root, and is rebuilding."

      - alert: KeyferryHaltedOrForked
        expr: keyferry_sequencer_halted == 1 or keyferry_replica_forked == 1 or keyferry_witness_forked == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} holds or was shown a head that the log lacks."

      - alert: KeyferryMoveStalled
        expr: keyferry_sequencer_fenced_ratio > keyferry_sequencer_swept_ratio and changes(keyferry_sequencer_swept_ratio[1m]) == 0 and keyferry_sequencer_leading == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Labels are frozen and not moving, so their owners cannot update them."

      - alert: KeyferryDiskLow
        expr: keyferry_node_disk_free_bytes < 2 * 1024 ^ 3 or predict_linear(keyferry_node_disk_free_bytes[6h], 3 * 86400) < 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has under 2 GiB of disk free, or will have none in three days."

      - alert: KeyferryNodeDown
        expr: up{job="keyferry"} == 0 or keyferry_node_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready."

      - alert: KeyferryCertificateExpires
        expr: keyferry_node_certificate_expiry_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.node }} expires within 30 days."

      - alert: KeyferryOtherFinalHead
        expr: increase(keyferry_registrar_statements_total{outcome="other-head"}[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "An enrolled device signed for a final head that is not the recorded one."
