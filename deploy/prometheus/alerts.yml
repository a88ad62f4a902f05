groups:
  - name: stratagraph
    rules:
      - alert: StratagraphNodeDown
        expr: up{job="stratagraph"} == 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} does not respond."
          action: "Restart it. The replicas of a storage or index node are rebuilt elsewhere if a node has room."
      - alert: StratagraphPartitionLeaderless
        expr: stratagraph_raft_replicas_leaderless > 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} has replicas without a leader."
          action: "Run `stratagraph cluster status`, which names the voters that the partition waits for."
      - alert: StratagraphReplicaRecovering
        expr: stratagraph_raft_replicas_recovering > 0
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has replicas that have not caught up."
          action: "Check its disk and network. Restart no other storage node until it is ready."
      - alert: StratagraphReplicationLag
        expr: stratagraph_raft_replication_lag_entries > 100000
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "A follower of {{ $labels.instance }} is far behind."
          action: "Check the disk and network of the followers."
      - alert: StratagraphIndexLag
        expr: stratagraph_index_lag_records > 1000000
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is far behind the intent logs."
          action: "Searches use the other replica meanwhile. Check its CPU and disk."
      - alert: StratagraphErrorRate
        expr: sum(rate(stratagraph_front_request_errors_total{code=~"RETRYABLE|UNKNOWN_OUTCOME"}[5m])) / sum(rate(stratagraph_front_requests_seconds_count[5m])) > 0.001
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "More than 0.1% of requests fail for reasons on the server."
          action: "Run `stratagraph cluster status`."
      - alert: StratagraphOverload
        expr: rate(stratagraph_front_overload_refusals_total[5m]) > 1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} refuses requests under load."
          action: "Add nodes to the tier whose CPU is busiest."
      - alert: StratagraphHighLatency
        expr: histogram_quantile(0.99, sum by (kind, le) (rate(stratagraph_front_requests_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "The p99 of {{ $labels.kind }} requests is above 100 ms."
          action: "Read the slow query log of the front servers, and compare the CPU of the tiers."
      - alert: StratagraphDiskNearlyFull
        expr: stratagraph_disk_free_bytes / stratagraph_disk_total_bytes < 0.15
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "The disk of {{ $labels.instance }} has less than 15% free."
          action: "Enlarge it or add nodes. A node with a full disk goes out of service."
      - alert: StratagraphRejectedPeers
        expr: rate(stratagraph_rpc_rejected_connections_total[5m]) > 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} rejects connections from other nodes."
          action: "Compare the cluster secret, certificates and release of the nodes."
      - alert: StratagraphCertificateExpiry
        expr: stratagraph_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels:
          severity: warning
        annotations:
          summary: "A TLS certificate of {{ $labels.instance }} expires within 21 days, or has expired."
          action: "Replace the file that the node's log names, and restart the node."
