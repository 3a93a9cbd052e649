# Prometheus alert rules. After a change, run `promtool test rules alerts_test.yml`.
groups:
  - name: stagewire
    rules:
      - alert: StagewireCannotServe
        # Only entry nodes export stagewire_pipelines_ready.
        expr: absent(stagewire_is_healthy == 1 and stagewire_pipelines_ready)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No entry node can accept and serve a prompt.
          description: "`stagewire status` names the cause and the remedy."
      - alert: StagewireRequestsFailing
        expr: sum(rate(stagewire_requests_failed_total[5m])) > 0.01 * sum(rate(stagewire_requests_accepted_total[5m]))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: More than 1% of accepted requests fail.
          description: The `request_finished` events of the entry nodes list them.
      - alert: StagewireCriticalProblem
        expr: max(stagewire_cluster_problems{severity="critical"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The cluster has a critical problem, such as an expired certificate or a refused key file.
          description: "`stagewire status` names the cause and the remedy."
      - alert: StagewireStoreMissing
        expr: max by (address) (stagewire_missing_store_groups) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Stored requests get 503, because their groups have no majority without {{ $labels.address }}."
          description: Restart that entry node, or restore the network. Run `stagewire forget` only if it is gone for good.
      - alert: StagewirePipelinesMissing
        expr: max(stagewire_pipelines_expected) - max(stagewire_pipelines_ready) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Pipelines that are not ready: {{ $value }}."
          description: "`stagewire status` says how many stage nodes to start."
      - alert: StagewireEntryRedundancyLost
        expr: max(stagewire_stores_writable) < 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Only {{ $value }} entry nodes can record requests, and accepting a prompt takes 2.
          description: Start an entry node, or free disk space on one.
      - alert: StagewireNodeUnhealthy
        expr: up{job="stagewire"} == 0 or stagewire_is_healthy == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer or cannot work."
          description: GET /health at that address gives the reason.
      - alert: StagewireOverloaded
        expr: sum(rate(stagewire_requests_overloaded_total[5m])) > 0.05 * sum(rate(stagewire_requests_accepted_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: More than 1 prompt is refused with 429 for every 20 that are accepted.
          description: Add pipelines, or limit the busiest API key.
      - alert: StagewireNeedsPipelines
        expr: max(stagewire_pipelines_needed) - max(stagewire_pipelines_ready) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Further pipelines that the load needs: {{ $value }}."
          description: Utilization is above 80%, or load has halved the speed of tokens. Add pipelines before prompts get 429.
      - alert: StagewireSlowNode
        expr: max(stagewire_cluster_slow_nodes) > 0
        for: 15m
        labels: {severity: info}
        annotations:
          summary: "Nodes that are much slower than their peers: {{ $value }}."
          description: "`stagewire status` names them."
      - alert: StagewireNoSpare
        expr: max(stagewire_cluster_stage_nodes{state="spare"}) == 0
        for: 30m
        labels: {severity: info}
        annotations:
          summary: No spare exists, so the next lost stage removes a pipeline.
          description: Start a stage node.
