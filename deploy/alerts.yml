# Example Prometheus rules. They assume the default period of one second, and a scrape job
# named keyferry. Deployments that share a Prometheus must differ in the label namespace.
# Each alert's description says what to do about it. `make reference` copies the alerts to docs/reference.md.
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
          description: "Check the targets of Prometheus, the nodes' `metrics` addresses, and any pending pods."

      - alert: KeyferryLogDown
        expr: keyferry:expected_nodes{role="replica"} unless on (namespace, log) keyferry_node_ready{role="replica"} == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No replica of log {{ $labels.log }} is ready, so its lookups fail."
          description: "Start the log's replicas."

      - alert: KeyferryLogWaiting
        expr: keyferry_sequencer_waiting == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} signs nothing, since it waits for its witnesses, or cannot rule out a later head after a cold start."
          description: "`keyferry status` says what the log needs from its witnesses, or for its cold start."

      - alert: KeyferrySignerTrouble
        expr: keyferry_sequencer_signer_trouble == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The signer of {{ $labels.instance }} is slow, absent or wrong, so that sequencer cannot lead well."
          description: "`keyferry status` says what is wrong with the signer. The lead goes to a sequencer whose signer works. If none does, updates wait and lookups go on."

      - alert: KeyferryHeadTooOld
        expr: keyferry:stale_log
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No replica of log {{ $labels.log }} has a recent head, so no update is being saved."
          description: "Check that the log has a leader, and a majority of voting cells in which every replica is ready."

      - alert: KeyferryReplicaLag
        expr: (keyferry:head_age_seconds > 10 unless on (namespace, instance, log) keyferry:sealed == 1) unless on (namespace, log) keyferry:stale_log
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is behind the other replicas."
          description: "Check the replica's disk, processor and link."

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
          description: "Unless you emptied the replica, its log says why. Replace a disk that is damaged twice."

      - alert: KeyferryHaltedOrForked
        expr: keyferry_sequencer_halted == 1 or keyferry_replica_forked == 1 or keyferry_witness_forked == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} holds or was shown a head that the log lacks."
          description: "Wipe nothing. docs/operations.md says what to do when the log halts."

      - alert: KeyferryMoveStalled
        expr: keyferry_sequencer_fenced_ratio > keyferry_sequencer_swept_ratio and changes(keyferry_sequencer_swept_ratio[1m]) == 0 and keyferry_sequencer_leading == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Labels are frozen and not moving, so their owners cannot update them."
          description: "Check that a mover runs and that the new log is up."

      - alert: KeyferrySealUnfinished
        expr: max by (namespace, log) (keyferry_replica_seal_unrecorded{log=""} * on (namespace, instance) group_left (log) keyferry:node) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Log {{ $labels.log }} has not recorded the final head of the sealed log before it, so no account can be made."
          description: "Check that both logs are up, and the old log's auditor. `keyferry migrate seal` says what is missing."

      - alert: KeyferryDiskLow
        expr: keyferry_node_disk_free_bytes < 2 * 1024 ^ 3 or predict_linear(keyferry_node_disk_free_bytes[6h], 3 * 86400) < 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has under 2 GiB of disk free, or will have none in three days."
          description: "See what fills the disk. Add disk, or add replicas to the cell."

      - alert: KeyferryDiskFullSoon
        expr: keyferry_node_disk_days < 0.25
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.node }} will be full within six hours at the recent rate."
          description: "See what fills the disk. Add disk, or add replicas to the cell."

      # These wait, since an import or a move fills things at a rate that does not last.
      - alert: KeyferryDiskFilling
        expr: 86400 * keyferry_node_disk_days < 86400 * 14
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.node }} will be full within 14 days, in {{ $value | humanizeDuration }}."
          description: "See what fills the disk. Add disk, or add replicas to the cell."

      # Leaving a log takes a move, and its seal waits for over a window.
      - alert: KeyferryLogFilling
        expr: 86400 * max by (namespace, log) (keyferry_log_room_days < +Inf) < 86400 * 60
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: "Log {{ $labels.log }} will be full within 60 days, in {{ $value | humanizeDuration }}, and then saves no update."
          description: "Move the directory to a log with more `partition_bits`."

      - alert: KeyferryLookupDiskLow
        expr: keyferry_lookup_held_bytes > 0.9 * keyferry_lookup_budget_bytes
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The lookup server at {{ $labels.instance }} has filled nine tenths of its disk, and passes every request on once that is full."
          description: "Give the server more disk, or add lookup servers so that each holds fewer values."

      - alert: KeyferryNoLookupServer
        expr: >-
          group by (namespace, log) (keyferry:expected_nodes{role="lookup"} or keyferry_lookup_ready)
          unless on (namespace, log) (keyferry_node_ready{role="lookup"} == 1 or keyferry_lookup_ready == 1)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No lookup server{{ with $labels.log }} of log {{ . }}{{ end }} is ready, so phones that know only those are refused."
          description: "Start the lookup servers."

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
          description: "Read the node's log, and restart or replace the node before another fails."

      - alert: KeyferryNodeMissing
        expr: >-
          keyferry:expected_nodes{role!~"witness|auditor"}
          unless keyferry:expected_nodes <= count by (namespace, log, role) (keyferry:node)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Prometheus has not found every {{ $labels.role }}{{ with $labels.log }} of log {{ . }}{{ end }}."
          description: "Check the targets of Prometheus, the nodes' `metrics` addresses, and any pending pods."

      - alert: KeyferryConfigRefused
        expr: keyferry_node_config_refused == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} cannot take up its config/, and runs on its last good config revision."
          description: "`keyferry status` says why. Copy the node's config/ again, with the right owner."

      - alert: KeyferryCrashLoop
        expr: changes(process_start_time_seconds{job="keyferry"}[30m]) >= 3
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has restarted at least three times in half an hour."
          description: "Read the node's log, and restart or replace the node before another fails."

      - alert: KeyferryWitnessDead
        expr: >-
          (keyferry:node{role="witness"} unless on (namespace, instance) changes(keyferry_witness_size[2m]) > 0)
          and on (namespace, log) keyferry:growing_log
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} is down or no longer follows log {{ $labels.log }}."
          description: "Start the witness or mend its link, and restart no other witness meanwhile. Updates stop if most witnesses are down."

      - alert: KeyferryWitnessUnwatched
        expr: >-
          max by (namespace, log) (keyferry_node_witnesses)
          > (count by (namespace, log) (keyferry:node{role="witness"}) or 0 * keyferry:growing_log)
          and on (namespace, log) keyferry:growing_log
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Log {{ $labels.log }} has a witness that Prometheus has not heard from."
          description: "Check the targets of Prometheus, the nodes' `metrics` addresses, and any pending pods."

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
          summary: "The auditor of log {{ $labels.log }} is over five minutes behind: {{ $value | humanizeDuration }}."
          description: "Get the auditor running before `max_auditor_lag` has passed. If it is gone for good, stop the log and recover it, since it can no longer be sealed."

      - alert: KeyferryAuditExpires
        expr: keyferry:audit_lag_seconds > keyferry:audit_max_lag_seconds / 4
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The auditor of log {{ $labels.log }} is a quarter of max_auditor_lag behind. Once it is max_auditor_lag behind, the log refuses every phone."
          description: "Get the auditor running before `max_auditor_lag` has passed. If it is gone for good, stop the log and recover it, since it can no longer be sealed."

      - alert: KeyferryAuditRefused
        expr: increase(keyferry_auditor_refusals_total[15m]) > 0
        labels: {severity: page}
        annotations:
          summary: "The auditor {{ $labels.instance }} was shown entries that break the rules, or a fork."
          description: "The auditor's log names a replica. If the auditor refuses every replica, the log has misbehaved, so wipe nothing."

      # Bulk work is refused first and by design, so only what a phone waits for counts.
      - alert: KeyferryOverloaded
        expr: sum by (namespace, instance) (rate(keyferry_admission_refusals_total{class=~"lookup|update|handshake"}[5m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing lookups, updates or connections."
          description: "Add servers if phones see refusals. If they see none, one token is past its share."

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
          description: "`keyferry status` names the cause, and so do the slow requests in the log of that edge or server."

      - alert: KeyferryUpdatesSlow
        expr: >-
          1 - sum by (namespace, instance, op) (rate(keyferry_http_answer_seconds_bucket{op="update", le="2.5"}[5m])) / (keyferry:answers:rate5m > 0.1) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "At {{ $labels.instance }}, {{ $value | humanizePercentage }} of updates take over 2.5 s."
          description: "`keyferry status` names the cause, and so do the slow requests in the log of that edge or server."

      # A search that timed out or was refused is no answer, so the histogram lacks it.
      - alert: KeyferryLookupsFail
        expr: >-
          sum by (namespace, instance, op) (rate(keyferry_http_refusals_total{op="search", code=~"unavailable|overloaded"}[5m]))
          > 0.1 + 0.01 * keyferry:answers:rate5m
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot answer over 1% of its searches."
          description: "`keyferry status` names the cause, and so do the slow requests in the log of that edge or server."

      - alert: KeyferryServerStalls
        expr: rate(keyferry_node_stalled_seconds_total[5m]) > 0.05
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot run for {{ $value | humanizePercentage }} of the time, and its requests wait meanwhile."
          description: "Look for a stop signal, a container's processor limit, swapping or a busy host. End the cause, or move the server."

      - alert: KeyferryServerSlow
        expr: avg by (namespace, server) (avg_over_time(keyferry_edge_server_slow[5m])) > 0.25
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The edges find {{ $labels.server }} slow or dead."
          description: "The edges use other servers meanwhile. Check that server's machine and network."

      # A node forgets the last backup when it restarts, and Prometheus does not. A deployment has 26 hours to make its first.
      - alert: KeyferryBackupMissed
        expr: >-
          time() - max by (namespace) (max_over_time(keyferry_node_backup_timestamp_seconds[2d])) > 26 * 3600
          and on (namespace) last_over_time(keyferry_node_backup_timestamp_seconds[1d] offset 26h)
        labels: {severity: ticket}
        annotations:
          summary: "No backup has succeeded for 26 hours."
          description: "Run the backup by hand, and read its error."

      # As with nodes, an edge or a publisher that is no target has no series at all.
      - alert: KeyferryNoEdge
        expr: >-
          group by (namespace) (keyferry_node_edges > 0 or last_over_time(keyferry_edge_ready[1d]))
          unless on (namespace) keyferry_edge_ready == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No edge is ready, or Prometheus has none as a target. Phones that know only the edges reach no log."
          description: "Start the edges, and check that Prometheus has them as targets. If you removed them on purpose, the alert ends after a day."

      - alert: KeyferryNoPublisher
        expr: group by (namespace) (last_over_time(keyferry_publisher_ready[1d])) unless on (namespace) keyferry_publisher_ready == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No publisher is ready, so the account service's changes do not reach the directory."
          description: "Start a publisher, and check `keyferry status` and the publisher's route to the replicas."

      - alert: KeyferryRowsUnsaved
        expr: sum by (namespace, instance) (rate(keyferry_publisher_rows_total{op="publish", outcome="retry"}[2m])) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "The publisher {{ $labels.instance }} keeps failing to save rows."
          description: "Start a publisher, and check `keyferry status` and the publisher's route to the replicas."

      - alert: KeyferryTokenKeysStale
        expr: keyferry_tokens_keys_age_seconds > 900
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot fetch the identity provider's keys, and refuses phones' tokens once they are an hour old."
          description: "Check the URL in `tokens.keys`, and the node's route to it. If it stays unreachable, give the keys in a file instead."

      - alert: KeyferryTokensRefused
        expr: >-
          sum by (namespace, instance) (rate(keyferry_http_refusals_total{code="unauthenticated"}[5m]))
          > 1 + 9 * sum by (namespace, instance) (rate(keyferry_http_answer_seconds_count[5m]))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses the tokens of almost all requests."
          description: "Compare the issuer, audience and keys under `tokens` in the cluster file with a token from the account service."

      - alert: KeyferryCertificateExpires
        expr: keyferry_node_certificate_expiry_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.node }} expires within 30 days."
          description: "Run `keyferry rotate certificates`, and copy each node's config/."

      # Public authorities' certificates are renewed with about 30 days left, so this waits longer.
      - alert: KeyferryWebCertificateExpires
        expr: keyferry_node_web_certificate_expiry_seconds - time() < 14 * 86400
        labels: {severity: page}
        annotations:
          summary: "The certificate that {{ $labels.node }} shows to phones expires within 14 days."
          description: "Replace the node's config/web.pem. If it has none, run `keyferry rotate certificates`."

      - alert: KeyferryOtherFinalHead
        expr: increase(keyferry_registrar_statements_total{outcome="other-head"}[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "An enrolled device signed for a final head that is not the recorded one."
          description: "The device is faulty, or was shown a fork. Find out which before you record the receipt."

      - alert: KeyferryRosterMissing
        expr: keyferry_registrar_missing_rosters > 0
        labels: {severity: ticket}
        annotations:
          summary: "The registrar lacks a cohort's roster, so its devices cannot check the receipt."
          description: "Enrol again the rosters that `keyferry cohort list` calls missing. Once their log has retired, only the registrar's folder and your own files have them."

      - alert: KeyferryEdgeCutOff
        expr: keyferry_edge_routes_age_seconds > 30 or keyferry_edge_ready == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The edge {{ $labels.instance }} gets no routes from the cluster. Its log says why."
          description: "Check that the edge reaches the servers, and that its token has not expired."

      - alert: KeyferryEdgeCredentialExpires
        expr: keyferry_edge_token_expiry_seconds - time() < 30 * 86400 or keyferry_edge_certificate_expiry_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The token or the certificate of the edge {{ $labels.instance }} expires soon."
          description: "Renew the token with `keyferry edge init`, or replace the certificate."
