# Each alert is silent at the first evaluation time and fires at the second.
rule_files:
  - alerts.yml
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - series: 'stratagraph_raft_replicas_leaderless{instance="a"}'
        values: 0 1 0 1+0x10
    alert_rule_test:
      - alertname: StratagraphPartitionLeaderless
        eval_time: 30s
      - alertname: StratagraphPartitionLeaderless
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: "a has replicas without a leader."
              action: "Run `stratagraph cluster status`, which names the voters that the partition waits for."
  - interval: 15s
    input_series:
      - series: 'stratagraph_front_request_errors_total{code="RETRYABLE"}'
        values: 0+0x60 0+50x60
      - series: 'stratagraph_front_request_errors_total{code="INVALID_REQUEST"}'
        values: 0+500x120
      - series: 'stratagraph_front_requests_seconds_count{kind="read"}'
        values: 0+1000x120
    alert_rule_test:
      - alertname: StratagraphErrorRate
        eval_time: 14m
      - alertname: StratagraphErrorRate
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "More than 0.1% of requests fail for reasons on the server."
              action: "Run `stratagraph cluster status`."
  - interval: 15s
    input_series:
      - series: 'stratagraph_disk_free_bytes{instance="a"}'
        values: 50+0x40 10+0x40
      - series: 'stratagraph_disk_total_bytes{instance="a"}'
        values: 100+0x80
    alert_rule_test:
      - alertname: StratagraphDiskNearlyFull
        eval_time: 9m
      - alertname: StratagraphDiskNearlyFull
        eval_time: 18m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: "The disk of a has less than 15% free."
              action: "Enlarge it or add nodes. A node with a full disk goes out of service."
  - interval: 15s
    input_series:
      - series: 'stratagraph_certificate_expiry_timestamp_seconds{instance="a"}'
        values: 1814700+0x40
    alert_rule_test:
      - alertname: StratagraphCertificateExpiry
        eval_time: 4m
      - alertname: StratagraphCertificateExpiry
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "A TLS certificate of a expires within 21 days, or has expired."
              action: "Replace the file that the node's log names, and restart the node."
