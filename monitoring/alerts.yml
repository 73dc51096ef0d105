# Prometheus alert rules. Each has an entry in docs/monitoring.md, and a test in alerts-test.yml.
groups:
  - name: flotilla
    rules:
      - alert: FlotillaGroupLeaderless
        expr: |
          max by (job, group) (flotilla_replica_has_leader) == 0
          or max by (job, group) (flotilla_cluster_group_has_leader) == 0
          # With TLS, the last node refuses a password after 30 s.
          or min by (job, group) (last_over_time(flotilla_replica_has_leader[1h])) == 0
            and on (job) max by (job) (up) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} has no leader."
          runbook: docs/monitoring.md#flotillagroupleaderless

      - alert: FlotillaDiskUnconfirmed
        expr: flotilla_disk_unconfirmed_replicas > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} waits for other voters. If its disk was not restored, run 'flotilla node confirm-disk'."
          runbook: docs/monitoring.md#flotilladiskunconfirmed

      - alert: FlotillaCatalogUnavailable
        expr: |
          count by (job) (up{job=~"flotilla.*"})
          unless count by (job) (flotilla_cluster_healthy)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No scraped node of {{ $labels.job }} leads the catalog."
          runbook: docs/monitoring.md#flotillacatalogunavailable

      - alert: FlotillaNodeDown
        expr: max by (job) (flotilla_cluster_nodes{state="down"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The catalog reports {{ $value }} nodes as down."
          runbook: docs/monitoring.md#flotillanodedown

      - alert: FlotillaNodeDegraded
        expr: max by (job) (flotilla_cluster_nodes{state="degraded"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The catalog reports {{ $value }} nodes as degraded."
          runbook: docs/monitoring.md#flotillanodedegraded

      - alert: FlotillaVoterLagging
        expr: max by (job, group, member_node) (flotilla_member_lag_seconds{role="voter"}) > 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The voter of group {{ $labels.group }} on node {{ $labels.member_node }} is more than 5 s behind."
          runbook: docs/monitoring.md#flotillavoterlagging

      - alert: FlotillaLearnerStalled
        expr: |
          flotilla_replica_is_voter == 0
          unless on (job, instance) rate(flotilla_transfer_received_bytes_total[2m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The learner of group {{ $labels.group }} on {{ $labels.instance }} copies nothing and is not promoted."
          runbook: docs/monitoring.md#flotillalearnerstalled

      - alert: FlotillaOperationBlocked
        expr: max by (job) (flotilla_cluster_blocked_operations) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "An operation is waiting for a node or a group."
          runbook: docs/monitoring.md#flotillaoperationblocked

      - alert: FlotillaAppendLatencyHigh
        expr: |
          histogram_quantile(0.99,
            sum by (job, instance, le) (rate(flotilla_append_latency_seconds_bucket[2m]))) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 append latency on {{ $labels.instance }} is above 100 ms."
          runbook: docs/monitoring.md#flotillaappendlatencyhigh

      - alert: FlotillaAppendErrors
        expr: |
          sum by (job, instance) (rate(flotilla_append_errors_total{error=~"unavailable|outcome_unknown"}[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing appends or timing out."
          runbook: docs/monitoring.md#flotillaappenderrors

      - alert: FlotillaReadErrors
        expr: sum by (job, instance) (rate(flotilla_read_errors_total{error="unavailable"}[1m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot read stored records."
          runbook: docs/monitoring.md#flotillareaderrors

      - alert: FlotillaFrequentElections
        expr: max by (job, group) (changes(flotilla_replica_term[10m])) > 5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} keeps changing its leader."
          runbook: docs/monitoring.md#flotillafrequentelections

      - alert: FlotillaFsyncSlow
        expr: |
          histogram_quantile(0.99,
            sum by (job, instance, le) (rate(flotilla_fsync_latency_seconds_bucket[2m]))) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 fsync latency on {{ $labels.instance }} is above 100 ms."
          runbook: docs/monitoring.md#flotillafsyncslow

      - alert: FlotillaDiskFillingUp
        expr: |
          flotilla_disk_free_bytes / flotilla_disk_size_bytes < 0.1
          or (flotilla_disk_free_bytes / flotilla_disk_size_bytes < 0.4
            and predict_linear(flotilla_disk_free_bytes[6h], 86400) < flotilla_disk_reserved_bytes)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The data disk of {{ $labels.instance }} has under 10% free, or will be full within a day."
          runbook: docs/monitoring.md#flotilladiskfillingup

      - alert: FlotillaDiskFull
        expr: flotilla_disk_free_bytes < flotilla_disk_reserved_bytes
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The data disk of {{ $labels.instance }} is full."
          runbook: docs/monitoring.md#flotilladiskfull

      - alert: FlotillaJvmPauses
        expr: rate(flotilla_jvm_pause_seconds_total[5m]) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} spends over 5% of its time in garbage collection pauses."
          runbook: docs/monitoring.md#flotillajvmpauses

      - alert: FlotillaHeapNearlyFull
        expr: min_over_time(flotilla_jvm_heap_used_bytes[15m]) / flotilla_jvm_heap_max_bytes > 0.85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The heap of {{ $labels.instance }} has stayed above 85% of its limit."
          runbook: docs/monitoring.md#flotillaheapnearlyfull

      - alert: FlotillaCertificateExpiry
        expr: flotilla_certificate_expiry_time_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days."
          runbook: docs/monitoring.md#flotillacertificateexpiry

      - alert: FlotillaProducerLimit
        # Refusals begin up to one pair per replica below the maximum.
        expr: flotilla_producer_states >= 0.99 * flotilla_producer_states_max
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is at its limit of producer state, where new producers are refused."
          runbook: docs/monitoring.md#flotillaproducerlimit
