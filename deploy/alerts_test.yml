rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: A healthy cluster, with a rewiring of two minutes and a few failures, fires no alert
    interval: 1m
    input_series:
      - {series: 'up{job="stagewire", instance="entry"}', values: 1x40}
      - {series: 'stagewire_is_healthy{instance="entry"}', values: 1x40}
      - {series: 'stagewire_pipelines_expected{instance="entry"}', values: 3x40}
      - {series: 'stagewire_pipelines_ready{instance="entry"}', values: 3x34 2 2 3x3}
      - {series: 'stagewire_pipelines_needed{instance="entry"}', values: 2x10 4x5 3x23}
      - {series: 'stagewire_cluster_slow_nodes{instance="entry"}', values: 0x10 1x5 0x23}
      - {series: 'stagewire_stores_writable{instance="entry"}', values: 3x40}
      - {series: 'stagewire_cluster_problems{instance="entry", severity="critical"}', values: 0x40}
      - {series: 'stagewire_cluster_problems{instance="entry", severity="notice"}', values: 1x40}
      - {series: 'stagewire_cluster_stage_nodes{instance="entry", state="spare"}', values: 1x40}
      - {series: 'stagewire_cluster_stage_nodes{instance="entry", state="dead"}', values: 0x40}
      - {series: 'stagewire_requests_accepted_total{instance="entry"}', values: 0+1000x40}
      - {series: 'stagewire_requests_failed_total{instance="entry"}', values: 0+5x40}
      - {series: 'stagewire_requests_overloaded_total{instance="entry"}', values: 0+40x40}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing"}[40m])', eval_time: 40m, exp_samples: []}

  - name: An outage fires although stage nodes are healthy
    interval: 15s
    input_series:
      - {series: 'stagewire_is_healthy{instance="stage"}', values: 1x20}
      - {series: 'stagewire_is_healthy{instance="entry"}', values: 1x3 0x16}
      - {series: 'stagewire_pipelines_ready{instance="entry"}', values: 1x3 0x16}
    alert_rule_test:
      - {alertname: StagewireCannotServe, eval_time: 1m15s, exp_alerts: []}
      - alertname: StagewireCannotServe
        eval_time: 1m30s
        exp_alerts: &outage
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No entry node can accept and serve a prompt.
              description: "`stagewire status` names the cause and the remedy."

  - name: An outage fires when no entry node is left to report it
    interval: 1m
    input_series:
      - {series: 'up{job="stagewire", instance="entry"}', values: 0x20}
    alert_rule_test:
      - {alertname: StagewireCannotServe, eval_time: 1m, exp_alerts: *outage}
      - alertname: StagewireNodeUnhealthy
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, job: stagewire, instance: entry}
            exp_annotations:
              summary: entry does not answer or cannot work.
              description: GET /health at that address gives the reason.

  - name: A group without a majority names its missing store
    interval: 15s
    input_series:
      - {series: 'stagewire_missing_store_groups{instance="first", address="10.0.0.2:7000"}', values: 5x20}
      - {series: 'stagewire_missing_store_groups{instance="second", address="10.0.0.2:7000"}', values: 5x20}
    alert_rule_test:
      - {alertname: StagewireStoreMissing, eval_time: 45s, exp_alerts: []}
      - alertname: StagewireStoreMissing
        eval_time: 1m15s
        exp_alerts:
          - exp_labels: {severity: critical, address: "10.0.0.2:7000"}
            exp_annotations:
              summary: Stored requests get 503, because their groups have no majority without 10.0.0.2:7000.
              description: Restart that entry node, or restore the network. Run `stagewire forget` only if it is gone for good.

  - name: A degraded cluster fires every alert but the outage
    interval: 1m
    input_series:
      - {series: 'stagewire_is_healthy{instance="entry"}', values: 1x40}
      - {series: 'stagewire_is_healthy{instance="stage"}', values: 0x40}
      - {series: 'stagewire_cluster_problems{instance="entry", severity="critical"}', values: 1x40}
      - {series: 'stagewire_pipelines_expected{instance="entry"}', values: 16x40}
      - {series: 'stagewire_pipelines_needed{instance="entry"}', values: 3x40}
      - {series: 'stagewire_cluster_slow_nodes{instance="entry"}', values: 1x40}
      - {series: 'stagewire_pipelines_ready{instance="entry"}', values: 2x40}
      - {series: 'stagewire_stores_writable{instance="entry"}', values: 2x40}
      - {series: 'stagewire_cluster_stage_nodes{instance="entry", state="spare"}', values: 0x40}
      - {series: 'stagewire_requests_accepted_total{instance="entry"}', values: 0+1000x40}
      - {series: 'stagewire_requests_failed_total{instance="entry"}', values: 0+20x40}
      - {series: 'stagewire_requests_overloaded_total{instance="entry"}', values: 0+60x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="StagewireRequestsFailing"}', value: 1}
          - {labels: '{alertname="StagewireCriticalProblem"}', value: 1}
          - {labels: '{alertname="StagewirePipelinesMissing"}', value: 1}
          - {labels: '{alertname="StagewireEntryRedundancyLost"}', value: 1}
          - {labels: '{alertname="StagewireNodeUnhealthy"}', value: 1}
          - {labels: '{alertname="StagewireOverloaded"}', value: 1}
          - {labels: '{alertname="StagewireNeedsPipelines"}', value: 1}
          - {labels: '{alertname="StagewireSlowNode"}', value: 1}
          - {labels: '{alertname="StagewireNoSpare"}', value: 1}
    alert_rule_test:
      - alertname: StagewirePipelinesMissing
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "Pipelines that are not ready: 14."
              description: "`stagewire status` says how many stage nodes to start."
