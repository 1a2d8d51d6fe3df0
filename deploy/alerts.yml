# Example Prometheus rules. They assume the default period of one second, and a scrape job
# named keyferry. Deployments that share a Prometheus must differ in the label namespace.
# docs/operations.md says what to do about each alert.
groups:
  - name: keyferry
    rules:
      # Only keyferry_node_* metrics name their node and log. This lends the names to others, and
      # remembers them while a node is down, for as long as Prometheus has it as a target.
      - record: keyferry:node
        expr: >-
          group by (namespace, instance, node, role, log) (keyferry_node_ready)
          or on (namespace, instance)
          (topk by (namespace, instance) (1, last_over_time(keyferry:node[1d])) and on (namespace, instance) up{job="keyferry"})
      # A shared lookup server belongs to no log. The metrics of each of its instances have those names already.
      - record: keyferry:head_age_seconds
        expr: >-
          keyferry_replica_head_age_seconds{log!=""}
          or keyferry_replica_head_age_seconds{log=""} * on (namespace, instance) group_left (node, log) keyferry:node
      - record: keyferry:sealed
        expr: keyferry_replica_sealed{log!=""} or keyferry_replica_sealed{log=""} * on (namespace, instance) group_left (node, log) keyferry:node
      - record: keyferry:stale_log
        expr: min by (namespace, log) (keyferry:head_age_seconds) > 10 unless max by (namespace, log) (keyferry:sealed) == 1

      - record: keyferry:growing_log
        expr: min by (namespace, log) (keyferry:head_age_seconds) <= 10 unless max by (namespace, log) (keyferry:sealed) == 1

      # A pod that is pending or deleted is no target, so it has no series at all. The other nodes say how many there should be.
      # If none can, the last day's nodes are expected, unless their whole log was sealed and has gone, as a retired one does.
      - record: keyferry:expected_nodes
        expr: >-
          max by (namespace, log, role) (keyferry_deployment_nodes)
          or (
            count by (namespace, log, role) (group by (namespace, log, role, node) (last_over_time(keyferry_node_ready[1d])))
            and on (namespace, log) (keyferry:node or max by (namespace, log) (last_over_time(keyferry:sealed[1d])) == 0)
            unless on (namespace) keyferry_deployment_nodes
          )

      # A node that is down reports nothing, so these look for what is missing.
      - alert: KeyferryNoNodes
        expr: >-
          (group by (namespace) (last_over_time(up{job="keyferry"}[1d])) unless on (namespace) up{job="keyferry"} == 1)
          or on () absent(up{job="keyferry"} == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No node answers Prometheus: all are down, or it has no targets."

      - alert: KeyferryLogDown
        expr: keyferry:expected_nodes{role="replica"} unless on (namespace, log) keyferry_node_ready{role="replica"} == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No replica of log {{ $labels.log }} is ready, so its lookups fail."

      - alert: KeyferryLogWaiting
        expr: keyferry_sequencer_waiting == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} signs nothing, since it waits for its witnesses, or cannot rule out a later head after a cold start."

      - alert: KeyferrySignerTrouble
        expr: keyferry_sequencer_signer_trouble == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The signer of {{ $labels.instance }} is slow, absent or wrong, so that sequencer cannot lead well."

      - alert: KeyferryHeadTooOld
        expr: keyferry:stale_log
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No replica of log {{ $labels.log }} has a recent head, so no update is being saved."

      - alert: KeyferryReplicaLag
        expr: (keyferry:head_age_seconds > 10 unless on (namespace, instance, log) keyferry:sealed == 1) unless on (namespace, log) keyferry:stale_log
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is behind the other replicas."

      # A rebuild at start-up is over before the first scrape, so the count never rises: it starts above zero.
      - alert: KeyferryRootMismatch
        expr: >-
          keyferry_replica_rebuilds > 0
          unless (
            keyferry_replica_rebuilds == last_over_time(keyferry_replica_rebuilds[1h] offset 15m)
            unless changes(keyferry_replica_rebuilds[15m]) > 0
            unless on (namespace, instance) time() - process_start_time_seconds < 15 * 60
          )
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} had to copy its data from another cell."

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

      - alert: KeyferrySealUnfinished
        expr: max by (namespace, log) (keyferry_replica_seal_unrecorded{log=""} * on (namespace, instance) group_left (log) keyferry:node) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Log {{ $labels.log }} has not recorded the final head of the sealed log before it, so no account can be made."

      - alert: KeyferryDiskLow
        expr: keyferry_node_disk_free_bytes < 2 * 1024 ^ 3 or predict_linear(keyferry_node_disk_free_bytes[6h], 3 * 86400) < 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has under 2 GiB of disk free, or will have none in three days."

      - alert: KeyferryDiskFullSoon
        expr: keyferry_node_disk_days < 0.25
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.node }} will be full within six hours at the recent rate."

      # These wait, since an import or a move fills things at a rate that does not last.
      - alert: KeyferryDiskFilling
        expr: 86400 * keyferry_node_disk_days < 86400 * 14
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.node }} will be full in {{ $value | humanizeDuration }}."

      # Leaving a log takes a move, and its seal waits for over a window.
      - alert: KeyferryLogFilling
        expr: 86400 * max by (namespace, log) (keyferry_log_room_days < +Inf) < 86400 * 60
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: "Log {{ $labels.log }} will be full in {{ $value | humanizeDuration }}, and then saves no update."

      - alert: KeyferryLookupDiskLow
        expr: keyferry_lookup_held_bytes > 0.9 * keyferry_lookup_budget_bytes
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The lookup server at {{ $labels.instance }} has filled nine tenths of its disk, and passes every request on once that is full."

      - alert: KeyferryNoLookupServer
        expr: >-
          group by (namespace, log) (keyferry:expected_nodes{role="lookup"} or keyferry_lookup_ready)
          unless on (namespace, log) (keyferry_node_ready{role="lookup"} == 1 or keyferry_lookup_ready == 1)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No lookup server{{ with $labels.log }} of log {{ . }}{{ end }} is ready, so phones that know only those are refused."

      # One series for both states, so that a node which goes from one to the other does not restart the wait.
      - alert: KeyferryNodeDown
        expr: >-
          group by (namespace, instance) (up{job="keyferry"})
          unless on (namespace, instance) (keyferry_node_ready == 1 or keyferry_edge_ready == 1 or keyferry_publisher_ready == 1)
          or group by (namespace, instance) (keyferry_lookup_ready == 0)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready."

      - alert: KeyferryNodeMissing
        expr: >-
          keyferry:expected_nodes{role!~"witness|auditor"}
          unless keyferry:expected_nodes <= count by (namespace, log, role) (keyferry:node)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Prometheus has not found every {{ $labels.role }}{{ with $labels.log }} of log {{ . }}{{ end }}."

      - alert: KeyferryConfigRefused
        expr: keyferry_node_config_refused == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} cannot take up its config/, and runs on its last good revision."

      - alert: KeyferryCrashLoop
        expr: changes(process_start_time_seconds{job="keyferry"}[30m]) >= 3
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has restarted at least three times in half an hour."

      - alert: KeyferryWitnessDead
        expr: >-
          (keyferry:node{role="witness"} unless on (namespace, instance) changes(keyferry_witness_size[2m]) > 0)
          and on (namespace, log) keyferry:growing_log
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} is down or no longer follows log {{ $labels.log }}."

      - alert: KeyferryWitnessUnwatched
        expr: >-
          max by (namespace, log) (keyferry_node_witnesses)
          > (count by (namespace, log) (keyferry:node{role="witness"}) or 0 * keyferry:growing_log)
          and on (namespace, log) keyferry:growing_log
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Log {{ $labels.log }} has a witness that Prometheus has not heard from."

      # The replicas report this, since the auditor's own metrics belong to another organisation.
      - record: keyferry:audit_lag_seconds
        expr: >-
          min by (namespace, log) ((keyferry_audit_lag_seconds{log=""} and on (namespace, instance) keyferry_replica_serving == 1)
          * on (namespace, instance) group_left (log) keyferry:node)
      - record: keyferry:audit_max_lag_seconds
        expr: min by (namespace, log) (keyferry_audit_max_lag_seconds{log=""} * on (namespace, instance) group_left (log) keyferry:node)

      - alert: KeyferryAuditorLags
        expr: keyferry:audit_lag_seconds > 300
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The auditor of log {{ $labels.log }} is {{ $value | humanizeDuration }} behind."

      - alert: KeyferryAuditExpires
        expr: keyferry:audit_lag_seconds > keyferry:audit_max_lag_seconds / 4
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The auditor of log {{ $labels.log }} has used a quarter of its greatest lag. At all of it, the log refuses every phone."

      - alert: KeyferryAuditRefused
        expr: increase(keyferry_auditor_refusals_total[15m]) > 0
        labels: {severity: page}
        annotations:
          summary: "The auditor {{ $labels.instance }} was shown entries that break the rules, or a fork."

      # Bulk work is refused first and by design, so only what a phone waits for counts.
      - alert: KeyferryOverloaded
        expr: sum by (namespace, instance) (rate(keyferry_admission_refusals_total{class=~"lookup|update|handshake"}[5m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing lookups, updates or connections."

      # An edge times its servers from outside. A server's own timers miss its pauses, so those are counted apart.
      - record: keyferry:answers:rate5m
        expr: sum by (namespace, instance, op) (rate(keyferry_http_answer_seconds_count{op=~"search|update"}[5m]))

      - alert: KeyferryLookupsSlow
        expr: >-
          1 - sum by (namespace, instance, op) (rate(keyferry_http_answer_seconds_bucket{op="search", le="0.25"}[5m])) / (keyferry:answers:rate5m > 1) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "At {{ $labels.instance }}, {{ $value | humanizePercentage }} of searches take over 250 ms."

      - alert: KeyferryUpdatesSlow
        expr: >-
          1 - sum by (namespace, instance, op) (rate(keyferry_http_answer_seconds_bucket{op="update", le="2.5"}[5m])) / (keyferry:answers:rate5m > 0.1) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "At {{ $labels.instance }}, {{ $value | humanizePercentage }} of updates take over 2.5 s."

      # A search that timed out or was refused is no answer, so the histogram lacks it.
      - alert: KeyferryLookupsFail
        expr: >-
          sum by (namespace, instance, op) (rate(keyferry_http_refusals_total{op="search", code=~"unavailable|overloaded"}[5m]))
          > 0.1 + 0.01 * keyferry:answers:rate5m
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot answer over 1% of its searches."

      - alert: KeyferryServerStalls
        expr: rate(keyferry_node_stalled_seconds_total[5m]) > 0.05
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot run for {{ $value | humanizePercentage }} of the time, and its requests wait meanwhile."

      - alert: KeyferryServerSlow
        expr: avg by (namespace, server) (avg_over_time(keyferry_edge_server_slow[5m])) > 0.25
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The edges find {{ $labels.server }} slow or dead."

      # A node forgets the last backup when it restarts, and Prometheus does not. A deployment has 26 hours to make its first.
      - alert: KeyferryBackupMissed
        expr: >-
          time() - max by (namespace) (max_over_time(keyferry_node_backup_timestamp_seconds[2d])) > 26 * 3600
          and on (namespace) last_over_time(keyferry_node_backup_timestamp_seconds[1d] offset 26h)
        labels: {severity: ticket}
        annotations:
          summary: "No backup has succeeded for 26 hours."

      # As with nodes, an edge or a publisher that is no target has no series at all.
      - alert: KeyferryNoEdge
        expr: >-
          group by (namespace) (keyferry_node_edges > 0 or last_over_time(keyferry_edge_ready[1d]))
          unless on (namespace) keyferry_edge_ready == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No edge is ready, or Prometheus has none as a target. Phones that know only the edges reach no log."

      - alert: KeyferryNoPublisher
        expr: group by (namespace) (last_over_time(keyferry_publisher_ready[1d])) unless on (namespace) keyferry_publisher_ready == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No publisher is ready, so the account service's changes do not reach the directory."

      - alert: KeyferryRowsUnsaved
        expr: sum by (namespace, instance) (rate(keyferry_publisher_rows_total{op="publish", outcome="retry"}[2m])) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "The publisher {{ $labels.instance }} keeps failing to save rows."

      - alert: KeyferryTokenKeysStale
        expr: keyferry_tokens_keys_age_seconds > 900
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot fetch the identity provider's keys, and refuses phones' tokens once they are an hour old."

      - alert: KeyferryCertificateExpires
        expr: keyferry_node_certificate_expiry_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.node }} expires within 30 days."

      # Public authorities' certificates are renewed with about 30 days left, so this waits longer.
      - alert: KeyferryWebCertificateExpires
        expr: keyferry_node_web_certificate_expiry_seconds - time() < 14 * 86400
        labels: {severity: page}
        annotations:
          summary: "The certificate that {{ $labels.node }} shows to phones expires within 14 days."

      - alert: KeyferryOtherFinalHead
        expr: increase(keyferry_registrar_statements_total{outcome="other-head"}[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "An enrolled device signed for a final head that is not the recorded one."

      - alert: KeyferryRosterMissing
        expr: keyferry_registrar_missing_rosters > 0
        labels: {severity: ticket}
        annotations:
          summary: "The registrar lacks a cohort's roster, so its devices cannot check the receipt."

      - alert: KeyferryEdgeCutOff
        expr: keyferry_edge_routes_age_seconds > 30 or keyferry_edge_ready == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The edge {{ $labels.instance }} gets no routes from the cluster. Its log says why."

      - alert: KeyferryEdgeCredentialExpires
        expr: keyferry_edge_token_expiry_seconds - time() < 30 * 86400 or keyferry_edge_certificate_expiry_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The token or the certificate of the edge {{ $labels.instance }} expires soon."
