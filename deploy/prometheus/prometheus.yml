global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: stratagraph
    static_configs:
      # The admin ports of all nodes; these are those of a local cluster with the default settings.
      - targets: [127.0.0.1:8189, 127.0.0.1:8190, 127.0.0.1:8191, 127.0.0.1:8192, 127.0.0.1:8193, 127.0.0.1:8194, 127.0.0.1:8195]
