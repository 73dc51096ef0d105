# Tests of alerts.yml, for: promtool test rules
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: A group is leaderless if no replica knows a leader, and not if only one replica is cut off
    interval: 15s
    input_series:
      - series: 'flotilla_replica_has_leader{job="flotilla", instance="a", group="1"}'
        values: 1x4 0x20
      - series: 'flotilla_replica_has_leader{job="flotilla", instance="b", group="1"}'
        values: 1x4 0x20
      - series: 'flotilla_replica_has_leader{job="flotilla", instance="a", group="2"}'
        values: 0x25
      - series: 'flotilla_replica_has_leader{job="flotilla", instance="b", group="2"}'
        values: 1x25
    alert_rule_test:
      - {alertname: FlotillaGroupLeaderless, eval_time: 90s, exp_alerts: []}
      - alertname: FlotillaGroupLeaderless
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, job: flotilla, group: "1"}
            exp_annotations:
              summary: Group 1 has no leader.
              runbook: docs/monitoring.md#flotillagroupleaderless

  - name: The last node reports a leaderless group once, and then refuses the scrapes
    interval: 15s
    input_series:
      - series: 'flotilla_replica_has_leader{job="flotilla", instance="a", group="1"}'
        values: 1x4 0 stale
      - series: 'flotilla_replica_has_leader{job="flotilla", instance="b", group="1"}'
        values: 1x4 stale
      - series: 'up{job="flotilla", instance="a"}'
        values: 1x5 0x60
      - series: 'up{job="flotilla", instance="b"}'
        values: 1x4 0x61
    alert_rule_test:
      - alertname: FlotillaGroupLeaderless
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical, job: flotilla, group: "1"}
            exp_annotations:
              summary: Group 1 has no leader.
              runbook: docs/monitoring.md#flotillagroupleaderless

  - name: The catalog reports a leaderless group whose nodes are all down, and an election is no alert
    interval: 15s
    input_series:
      - series: 'flotilla_cluster_group_has_leader{job="flotilla", instance="a", group="3"}'
        values: 1x4 0x20
      - series: 'flotilla_cluster_group_has_leader{job="flotilla", instance="a", group="4"}'
        values: 1x7 0 1x16
    alert_rule_test:
      - {alertname: FlotillaGroupLeaderless, eval_time: 90s, exp_alerts: []}
      - alertname: FlotillaGroupLeaderless
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, job: flotilla, group: "3"}
            exp_annotations:
              summary: Group 3 has no leader.
              runbook: docs/monitoring.md#flotillagroupleaderless

  - name: A rebooted node alerts only if it keeps waiting
    interval: 15s
    input_series:
      - series: 'flotilla_disk_unconfirmed_replicas{job="flotilla", instance="a"}'
        values: 0x4 2x20
      - series: 'flotilla_disk_unconfirmed_replicas{job="flotilla", instance="b"}'
        values: 0x8 2x2 0x12
    alert_rule_test:
      - {alertname: FlotillaDiskUnconfirmed, eval_time: 2m, exp_alerts: []}
      - alertname: FlotillaDiskUnconfirmed
        eval_time: 150s
        exp_alerts:
          - exp_labels: {severity: critical, job: flotilla, instance: a}
            exp_annotations:
              summary: a waits for other voters. If its disk was not restored, run 'flotilla node confirm-disk'.
              runbook: docs/monitoring.md#flotilladiskunconfirmed

  - name: A learner is stalled only while its node copies nothing
    interval: 15s
    input_series:
      - series: 'flotilla_replica_is_voter{job="flotilla", instance="a", group="1"}'
        values: 0x120
      - series: 'flotilla_transfer_received_bytes_total{job="flotilla", instance="a"}'
        values: 0+1000x40 40000x80
      - series: 'flotilla_replica_is_voter{job="flotilla", instance="b", group="2"}'
        values: 0x120
      - series: 'flotilla_transfer_received_bytes_total{job="flotilla", instance="b"}'
        values: 0+1000x120
      - series: 'flotilla_replica_is_voter{job="flotilla", instance="a", group="3"}'
        values: 1x120
    alert_rule_test:
      - {alertname: FlotillaLearnerStalled, eval_time: 20m, exp_alerts: []}
      - alertname: FlotillaLearnerStalled
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning, job: flotilla, instance: a, group: "1"}
            exp_annotations:
              summary: The learner of group 1 on a copies nothing and is not promoted.
              runbook: docs/monitoring.md#flotillalearnerstalled

  - name: The catalog is unavailable when its series end
    interval: 15s
    input_series:
      - series: 'up{job="flotilla", instance="a"}'
        values: 1x20
      - series: 'flotilla_cluster_healthy{job="flotilla", instance="a"}'
        values: 1x4 stale
    alert_rule_test:
      - {alertname: FlotillaCatalogUnavailable, eval_time: 2m, exp_alerts: []}
      - alertname: FlotillaCatalogUnavailable
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, job: flotilla}
            exp_annotations:
              summary: No scraped node of flotilla leads the catalog.
              runbook: docs/monitoring.md#flotillacatalogunavailable

  - name: A node is down
    interval: 15s
    input_series:
      - series: 'flotilla_cluster_nodes{job="flotilla", instance="a", state="down"}'
        values: 0x4 2x20
    alert_rule_test:
      - {alertname: FlotillaNodeDown, eval_time: 3m, exp_alerts: []}
      - alertname: FlotillaNodeDown
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, job: flotilla}
            exp_annotations:
              summary: The catalog reports 2 nodes as down.
              runbook: docs/monitoring.md#flotillanodedown

  - name: A node is degraded
    interval: 15s
    input_series:
      - series: 'flotilla_cluster_nodes{job="flotilla", instance="a", state="degraded"}'
        values: 0x4 2x20
    alert_rule_test:
      - {alertname: FlotillaNodeDegraded, eval_time: 3m, exp_alerts: []}
      - alertname: FlotillaNodeDegraded
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, job: flotilla}
            exp_annotations:
              summary: The catalog reports 2 nodes as degraded.
              runbook: docs/monitoring.md#flotillanodedegraded

  - name: A voter lags, which is normal for a learner
    interval: 15s
    input_series:
      - series: 'flotilla_member_lag_seconds{job="flotilla", instance="a", group="1", member_node="2", role="voter"}'
        values: 0+15x40
      - series: 'flotilla_member_lag_seconds{job="flotilla", instance="a", group="1", member_node="4", role="learner"}'
        values: 0+15x40
    alert_rule_test:
      - {alertname: FlotillaVoterLagging, eval_time: 4m, exp_alerts: []}
      - alertname: FlotillaVoterLagging
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, job: flotilla, group: "1", member_node: "2"}
            exp_annotations:
              summary: The voter of group 1 on node 2 is more than 5 s behind.
              runbook: docs/monitoring.md#flotillavoterlagging

  - name: An operation is blocked
    interval: 15s
    input_series:
      - series: 'flotilla_cluster_blocked_operations{job="flotilla", instance="a"}'
        values: 1x80
    alert_rule_test:
      - {alertname: FlotillaOperationBlocked, eval_time: 14m, exp_alerts: []}
      - alertname: FlotillaOperationBlocked
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, job: flotilla}
            exp_annotations:
              summary: An operation is waiting for a node or a group.
              runbook: docs/monitoring.md#flotillaoperationblocked

  - name: Appends are slow on one node
    interval: 15s
    input_series:
      - series: 'flotilla_append_latency_seconds_bucket{job="flotilla", instance="a", le="0.1"}'
        values: 0+100x60
      - series: 'flotilla_append_latency_seconds_bucket{job="flotilla", instance="a", le="0.15"}'
        values: 0+110x60
      - series: 'flotilla_append_latency_seconds_bucket{job="flotilla", instance="a", le="+Inf"}'
        values: 0+110x60
      - series: 'flotilla_append_latency_seconds_bucket{job="flotilla", instance="b", le="0.1"}'
        values: 0+100x60
      - series: 'flotilla_append_latency_seconds_bucket{job="flotilla", instance="b", le="+Inf"}'
        values: 0+100x60
    alert_rule_test:
      - {alertname: FlotillaAppendLatencyHigh, eval_time: 4m, exp_alerts: []}
      - alertname: FlotillaAppendLatencyHigh
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, job: flotilla, instance: a}
            exp_annotations:
              summary: The p99 append latency on a is above 100 ms.
              runbook: docs/monitoring.md#flotillaappendlatencyhigh

  - name: Appends fail, and redirects do not count
    interval: 15s
    input_series:
      - series: 'flotilla_append_errors_total{job="flotilla", instance="a", error="unavailable"}'
        values: 0+5x20
      - series: 'flotilla_append_errors_total{job="flotilla", instance="b", error="not_leader"}'
        values: 0+500x20
    alert_rule_test:
      - {alertname: FlotillaAppendErrors, eval_time: 1m, exp_alerts: []}
      - alertname: FlotillaAppendErrors
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical, job: flotilla, instance: a}
            exp_annotations:
              summary: a keeps refusing appends or timing out.
              runbook: docs/monitoring.md#flotillaappenderrors

  - name: Reads fail
    interval: 15s
    input_series:
      - series: 'flotilla_read_errors_total{job="flotilla", instance="a", error="unavailable"}'
        values: 0+5x40
    alert_rule_test:
      - {alertname: FlotillaReadErrors, eval_time: 4m, exp_alerts: []}
      - alertname: FlotillaReadErrors
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, job: flotilla, instance: a}
            exp_annotations:
              summary: a cannot read stored records.
              runbook: docs/monitoring.md#flotillareaderrors

  - name: A group keeps electing, and one election does not count
    interval: 15s
    input_series:
      - series: 'flotilla_replica_term{job="flotilla", instance="a", group="1"}'
        values: 1+1x80
      - series: 'flotilla_replica_term{job="flotilla", instance="a", group="2"}'
        values: 1x10 2x70
    alert_rule_test:
      - {alertname: FlotillaFrequentElections, eval_time: 10m, exp_alerts: []}
      - alertname: FlotillaFrequentElections
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: flotilla, group: "1"}
            exp_annotations:
              summary: Group 1 keeps changing its leader.
              runbook: docs/monitoring.md#flotillafrequentelections

  - name: Fsync is slow on one node
    interval: 15s
    input_series:
      - series: 'flotilla_fsync_latency_seconds_bucket{job="flotilla", instance="a", le="0.1"}'
        values: 0+100x60
      - series: 'flotilla_fsync_latency_seconds_bucket{job="flotilla", instance="a", le="0.15"}'
        values: 0+110x60
      - series: 'flotilla_fsync_latency_seconds_bucket{job="flotilla", instance="a", le="+Inf"}'
        values: 0+110x60
      - series: 'flotilla_fsync_latency_seconds_bucket{job="flotilla", instance="b", le="0.1"}'
        values: 0+100x60
      - series: 'flotilla_fsync_latency_seconds_bucket{job="flotilla", instance="b", le="+Inf"}'
        values: 0+100x60
    alert_rule_test:
      - {alertname: FlotillaFsyncSlow, eval_time: 4m, exp_alerts: []}
      - alertname: FlotillaFsyncSlow
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, job: flotilla, instance: a}
            exp_annotations:
              summary: The p99 fsync latency on a is above 100 ms.
              runbook: docs/monitoring.md#flotillafsyncslow

  - name: A disk fills within a day, and a steady one with equal space does not
    interval: 15s
    input_series:
      - series: 'flotilla_disk_free_bytes{job="flotilla", instance="a"}'
        values: 3000-1x200
      - series: 'flotilla_disk_size_bytes{job="flotilla", instance="a"}'
        values: 10000x200
      - series: 'flotilla_disk_reserved_bytes{job="flotilla", instance="a"}'
        values: 100x200
      - series: 'flotilla_disk_free_bytes{job="flotilla", instance="b"}'
        values: 3000x200
      - series: 'flotilla_disk_size_bytes{job="flotilla", instance="b"}'
        values: 10000x200
      - series: 'flotilla_disk_reserved_bytes{job="flotilla", instance="b"}'
        values: 100x200
    alert_rule_test:
      - {alertname: FlotillaDiskFillingUp, eval_time: 20m, exp_alerts: []}
      - alertname: FlotillaDiskFillingUp
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: warning, job: flotilla, instance: a}
            exp_annotations:
              summary: The data disk of a has under 10% free, or will be full within a day.
              runbook: docs/monitoring.md#flotilladiskfillingup

  - name: A disk is full
    interval: 15s
    input_series:
      - series: 'flotilla_disk_free_bytes{job="flotilla", instance="a"}'
        values: 200x4 50x20
      - series: 'flotilla_disk_reserved_bytes{job="flotilla", instance="a"}'
        values: 100x25
    alert_rule_test:
      - {alertname: FlotillaDiskFull, eval_time: 2m, exp_alerts: []}
      - alertname: FlotillaDiskFull
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, job: flotilla, instance: a}
            exp_annotations:
              summary: The data disk of a is full.
              runbook: docs/monitoring.md#flotilladiskfull

  - name: The collector pauses
    interval: 15s
    input_series:
      - series: 'flotilla_jvm_pause_seconds_total{job="flotilla", instance="a"}'
        values: 0+3x80
    alert_rule_test:
      - {alertname: FlotillaJvmPauses, eval_time: 9m, exp_alerts: []}
      - alertname: FlotillaJvmPauses
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: flotilla, instance: a}
            exp_annotations:
              summary: a spends over 5% of its time in garbage collection pauses.
              runbook: docs/monitoring.md#flotillajvmpauses

  - name: A heap stays full, and one that is collected does not count
    interval: 15s
    input_series:
      - series: 'flotilla_jvm_heap_used_bytes{job="flotilla", instance="a"}'
        values: 90x40
      - series: 'flotilla_jvm_heap_max_bytes{job="flotilla", instance="a"}'
        values: 100x40
      - series: 'flotilla_jvm_heap_used_bytes{job="flotilla", instance="b"}'
        values: 90x10 30 90x30
      - series: 'flotilla_jvm_heap_max_bytes{job="flotilla", instance="b"}'
        values: 100x40
    alert_rule_test:
      - {alertname: FlotillaHeapNearlyFull, eval_time: 4m, exp_alerts: []}
      - alertname: FlotillaHeapNearlyFull
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, job: flotilla, instance: a}
            exp_annotations:
              summary: The heap of a has stayed above 85% of its limit.
              runbook: docs/monitoring.md#flotillaheapnearlyfull

  - name: Producer state reaches its limit, and the level at which idle producers expire does not count
    interval: 15s
    input_series:
      - series: 'flotilla_producer_states{job="flotilla", instance="a"}'
        values: 7168x20 7679x20
      - series: 'flotilla_producer_states_max{job="flotilla", instance="a"}'
        values: 7680x41
    alert_rule_test:
      - {alertname: FlotillaProducerLimit, eval_time: 4m, exp_alerts: []}
      - alertname: FlotillaProducerLimit
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical, job: flotilla, instance: a}
            exp_annotations:
              summary: a is at its limit of producer state, where new producers are refused.
              runbook: docs/monitoring.md#flotillaproducerlimit

  - name: A certificate comes within 14 days of its expiry, and a node without TLS never does
    interval: 15s
    input_series:
      - series: 'flotilla_certificate_expiry_time_seconds{job="flotilla", instance="a"}'
        values: 1209660x10
      - series: 'flotilla_certificate_expiry_time_seconds{job="flotilla", instance="b"}'
        values: Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf
    alert_rule_test:
      - {alertname: FlotillaCertificateExpiry, eval_time: 30s, exp_alerts: []}
      - alertname: FlotillaCertificateExpiry
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, job: flotilla, instance: a}
            exp_annotations:
              summary: The certificate of a expires within 14 days.
              runbook: docs/monitoring.md#flotillacertificateexpiry
