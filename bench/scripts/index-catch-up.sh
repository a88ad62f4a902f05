#!/usr/bin/env bash
# Measures an index replica's recovery under the benchmark's traffic, on a local cluster with one shard:
#   pause     it is stopped for 30 s;
#   backlog   it is stopped while 4 million indexed values change;
#   restart   it is killed after 400,000 indexed values have changed, and restarts with its disk;
#   rebuild   it restarts with an empty disk.
# Usage: index-catch-up.sh NEW_DIRECTORY [RATE] [BASE_PORT]. Needs curl and jq.
set -euo pipefail
directory=$1 rate=${2:-5000} base_port=${3:-8182}
stratagraph=$(dirname "$(readlink -f "$0")")/../../bin/stratagraph
cluster=$directory/cluster endpoint=127.0.0.1:$base_port
group_count=400 group_size=1000

get_field() { jq -r ".nodes[] | select(.name == \"$1\") | .$2" "$cluster/cluster.json"; }
get_millis() { date +%s%3N; }
get_metric() { curl -sf "127.0.0.1:$1/metrics" | awk -v name="$2" '$1 == name { printf "%.3f", $2 }'; }
get_applied_count() { get_metric "$1" stratagraph_index_applied_records_total | cut -d. -f1; }

load_counters() {
  echo 'indexes: [{label: counter, property: group, type: long}, {label: counter, property: value, type: long}]' \
    >"$directory/schema.yaml"
  "$stratagraph" schema apply --keep-existing "$directory/schema.yaml" --endpoint "$endpoint"
  awk -v count=$((group_count * group_size)) -v groups=$group_count 'BEGIN {
    print "~id,~label,group:Long,value:Long"
    for (i = 0; i < count; i++) printf "counter%d,counter,%d,%d\n", i, i % groups, 1 + rand() * 2147483645
  }' >"$directory/counters.csv"
  "$stratagraph" load "$directory/counters.csv" --endpoint "$endpoint"
}

# Advances each counter $1 times along a pseudorandom sequence, so that the changed postings are spread over the index.
change_counters() {
  local step="property('value', values('value').math('_ * 48271 % 2147483647'))"
  for _ in $(seq "$1"); do
    seq 0 $((group_count - 1)) | xargs -P 3 -I{} curl -sS --fail --retry 5 -o /dev/null "$endpoint/gremlin" \
      -H 'Content-Type: application/json' -d "{\"gremlin\": \"g.V().has('counter', 'group', {}).$step.count()\"}"
  done
}

# Stops index1 while the command "$@" runs, and reports its catch-up.
measure_pause() {
  local port start_count start_cpu target_count start_millis
  port=$(get_field index1 admin_port)
  start_count=$(get_applied_count "$port") start_cpu=$(get_metric "$port" process_cpu_seconds_total)
  kill -STOP "$(get_field index1 pid)"
  "$@"
  target_count=$(get_applied_count "$(get_field index2 admin_port)") start_millis=$(get_millis)
  kill -CONT "$(get_field index1 pid)"
  until [ "$(get_applied_count "$port")" -ge "$target_count" ]; do sleep 0.05; done
  echo "Resumed in second $(((start_millis - traffic_start_millis) / 1000)):" \
    "$((target_count - start_count)) intent records in $(($(get_millis) - start_millis)) ms," \
    "process CPU from $start_cpu to $(get_metric "$port" process_cpu_seconds_total) s"
}

# Kills index1, runs the command "$@", and reports the time until the node is ready again.
measure_start() {
  local port start_millis
  port=$(get_field index1 admin_port)
  kill -KILL "$(get_field index1 pid)"
  sleep 1
  "$@"
  start_millis=$(get_millis)
  "$stratagraph" cluster start --directory "$cluster" --node index1
  echo "Restarted in second $(((start_millis - traffic_start_millis) / 1000)):" \
    "ready in $(($(get_millis) - start_millis)) ms, after $(get_applied_count "$port") intent records"
}

measure_restart() {
  change_counters 1
  measure_start true
}

measure_rebuild() { measure_start rm -r "$(get_field index1 data_directory)"; }

# Runs the command "${@:2}" during $1 seconds of traffic, whose report has one line per second.
run_under_traffic() {
  local log=$directory/$2-$1.txt
  "$stratagraph" bench run --endpoints "$endpoint,127.0.0.1:$((base_port + 1))" --rate "$rate" --warm-up 10 \
    --duration "$1" --windows >"$log" 2>"$log.progress" &
  until grep -qs Sending "$log.progress"; do sleep 0.1; done
  traffic_start_millis=$(($(get_millis) + 10000))
  sleep 20
  "${@:2}"
  wait
  cat "$log"
}

mkdir "$directory"
"$stratagraph" cluster start --directory "$cluster" --base-port "$base_port" --memory-mib 16000
trap 'kill -CONT "$(get_field index1 pid)" || true; "$stratagraph" cluster stop --directory "$cluster"' EXIT
"$stratagraph" bench load --edges 2000000 --endpoint "$endpoint"
load_counters
run_under_traffic 50 measure_pause sleep 30
run_under_traffic 100 measure_pause change_counters 10
run_under_traffic 40 measure_restart
run_under_traffic 25 measure_rebuild
"$stratagraph" index verify --endpoint "$endpoint"
