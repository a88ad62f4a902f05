#!/usr/bin/env bash
# Measures CPU per operation and latency for several values of --max-flush-delay-us, alternately, on a local cluster
# with 2 million edges. Usage: flush-delay.sh NEW_DIRECTORY [RATE] [BASE_PORT] [DELAYS_US] [ROUND_COUNT]. Needs jq.
set -euo pipefail
directory=$1 rate=${2:-20000} base_port=${3:-8182} delays=${4:-0 250 500 1000} round_count=${5:-3}
stratagraph=$(dirname "$(readlink -f "$0")")/../../bin/stratagraph
endpoints=127.0.0.1:$base_port,127.0.0.1:$((base_port + 1))
trap '"$stratagraph" cluster stop --directory "$directory" >&2' EXIT

"$stratagraph" cluster start --directory "$directory" --base-port "$base_port" --memory-mib 12000 \
  --node-option=--max-flush-delay-us=0 >&2
"$stratagraph" bench load --edges 2000000 --endpoint "127.0.0.1:$base_port" >&2
for round in $(seq "$round_count"); do
  for delay in $delays; do
    "$stratagraph" cluster stop --directory "$directory" >&2
    sed -i -E "s/(--max-flush-delay-us=)[0-9]+/\1$delay/" "$directory/cluster.json"
    "$stratagraph" cluster start --directory "$directory" >&2
    "$stratagraph" bench run --endpoints "$endpoints" --rate "$rate" --warm-up 30 --duration 15 --final-checks 100 --json |
      jq -c --argjson round "$round" --argjson delay "$delay" '{
        round: $round, delay_us: $delay, cpu_us_per_operation: (1e6 / .operations_per_second_per_core | round),
        failure_count, traversal_ms: (.categories.traversal | [.p50_ms, .p99_ms]),
        write_ms: (.categories.write | [.p50_ms, .p99_ms])}'
  done
done
