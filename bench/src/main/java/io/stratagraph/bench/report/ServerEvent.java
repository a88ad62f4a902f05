package io.stratagraph.bench.report;

/** The events that a report counts per operation, each with the metric that counts it on a node. */
enum ServerEvent {
    STORAGE_KEY_READS("stratagraph_storage_read_keys_total"),
    READ_ROUND_TRIPS("stratagraph_front_read_round_trips_total"),
    MESSAGES("stratagraph_rpc_received_messages_total"),
    FRAMES("stratagraph_rpc_sent_frames_total"),
    SENT_BYTES("stratagraph_rpc_sent_bytes_total"),
    LOG_SYNCS("stratagraph_raft_log_syncs_total"),
    SERVER_RETRIES("stratagraph_front_transaction_retries_total"),
    FALLBACK_REQUESTS("stratagraph_front_general_path_requests_total");

    private final String metricName;

    ServerEvent(String metricName) {
        this.metricName = metricName;
    }

    String getMetricName() {
        return metricName;
    }
}
