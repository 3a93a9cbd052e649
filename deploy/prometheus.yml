# The rules expect the job name `stagewire`, and one cluster for each Prometheus server.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: stagewire
    static_configs:
      - targets: [entry-1.example:9401, stage-1.example:9400] # The --metrics address of every node.
