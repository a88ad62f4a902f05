#!/usr/bin/env bash
# Usage: storage-slice.sh DIRECTORY
# Measures one storage node's share of 15 billion edges and 590,000 operations/s among 60 nodes, with the heap and the block cache
# of a machine with 8 cores and 16 GiB. Prints one line per distribution of start keys, with and without the page cache.
# The data stays in DIRECTORY, and takes 25 GB while it loads. Needs Linux, curl and jq.
# Environment: EDGES, RATE, DURATION (seconds per line), BASE_PORT, STRATAGRAPH.
set -euo pipefail
stratagraph=${STRATAGRAPH:-$(dirname "$(readlink -f "$0")")/../../bin/stratagraph}
directory=${1:?DIRECTORY is required}
rate=${RATE:-9833} duration=${DURATION:-30} endpoint=127.0.0.1:${BASE_PORT:-8182}

get_node_field() { jq -r ".nodes[] | select(.role == \"storage\") | .$1" "$directory/cluster.json"; }

read_metric() {
  curl -sS "http://127.0.0.1:$(get_node_field admin_port)/metrics" |
    awk -v name="stratagraph_$1" 'index($1, name) == 1 { sum += $NF } END { printf "%.0f", sum }'
}

# Prints the milliseconds, the cache misses, and the read requests that the device of DIRECTORY has completed.
read_counters() {
  echo "$(date +%s%3N) $(read_metric graph_cache_misses_total) $(awk '{ print $1 }' "/sys/dev/block/$(stat -c %Hd:%Ld "$directory")/stat")"
}

wait_until_compacted_and_warm() {
  local cache_bytes=-1
  until [ "$(read_metric store_pending_compaction_bytes)" = 0 ] && [ "$(read_metric graph_cache_bytes)" = "$cache_bytes" ]; do
    cache_bytes=$(read_metric graph_cache_bytes)
    sleep 10
  done
}

evict_table_files() {
  # A compaction may delete a file meanwhile.
  find "$(get_node_field data_directory)" -name '*.sst' -exec dd if={} iflag=nocache count=0 status=none \; 2>/dev/null || true
}

run_traffic() {
  "$stratagraph" bench run --json --endpoint "$endpoint" --rate "$rate" --start-keys "$1" --warm-up 5 --duration "$duration" \
    --final-checks 1000 >"$directory/report.json" 2>"$directory/report.log"
}

measure_case() {
  local start_keys=$1 has_page_cache=$2 start_counters end_counters
  : >"$directory/report.log"
  run_traffic "$start_keys" &
  until grep -q '^Sending' "$directory/report.log"; do kill -0 $!; sleep 0.1; done
  sleep 5
  start_counters=$(read_counters) SECONDS=0
  while [ $SECONDS -lt $((duration - 1)) ]; do
    if [ "$has_page_cache" = false ]; then evict_table_files; fi
    sleep 0.05
  done
  end_counters=$(read_counters)
  wait $! || exit_status=1
  jq -r --arg name "start_keys=$start_keys page_cache=$has_page_cache" --argjson first "[${start_counters// /,}]" --argjson last "[${end_counters// /,}]" '
    def get_rate(index): ($last[index] - $first[index]) * 1000 / ($last[0] - $first[0]) | round;
    "\($name) completed=\(.operations_per_second | round) cores=\(.resources.tiers.storage.cores * 10 | round / 10)"
    + " resident_mebibytes=\(.resources.tiers.storage.resident_bytes / 1048576 | round) misses_per_second=\(get_rate(1))"
    + " disk_reads_per_second=\(get_rate(2)) traversal_p99=\(.categories.traversal.p99_ms | round)"
    + " failed=\(.failure_count) wrong=\(.wrong_answer_count)"' "$directory/report.json"
}

trap '"$stratagraph" cluster stop --directory "$directory" >&2' EXIT
STRATAGRAPH_NODE_JAVA_OPTIONS="-Xmx7372m -XX:ActiveProcessorCount=8" "$stratagraph" cluster start --directory "$directory" \
  --front 1 --storage 1 --index 1 --replicas 1 --index-replicas 1 --partitions 3 --node-option=--storage-loops=3 \
  --base-port "${endpoint#*:}" >&2
"$stratagraph" bench load --endpoint "$endpoint" --edges "${EDGES:-250000000}" --concurrency 20 >&2
SECONDS=0
wait_until_compacted_and_warm
echo "compacted and warm: seconds=$SECONDS"

exit_status=0
run_traffic zipf || exit_status=1
for has_page_cache in true false; do
  measure_case zipf $has_page_cache
  measure_case uniform $has_page_cache
done
exit $exit_status
