#!/usr/bin/env bash
# Usage: growth.sh DIRECTORY RATE [created|grown]...
# Compares a cluster that was created with all of its storage nodes with one that grew from 3 by `cluster add`, beside
# `bench run --rate RATE`. Each storage node has one loop and one core. Both clusters get the same traffic, then twice its rate, and then a search for their
# capacity. Prints one line per result. Needs jq. The default order is three times `created grown`.
# Environment: STORAGE_CORES (one per node, separated by commas), SERVER_CORES (for the other nodes), CLIENT_CORES, SHAPE (further
# options of `cluster start`), EDGES, BASE_PORT, GROWTH_SECONDS (the traffic, into which the splits must fit), TRIAL_SECONDS (0 omits
# the search), STRATAGRAPH.
set -euo pipefail
stratagraph=${STRATAGRAPH:-$(dirname "$(readlink -f "$0")")/../../bin/stratagraph}
directory=${1:?DIRECTORY is required} rate=${2:?RATE is required}
modes=${*:3}
IFS=, read -r -a storage_cores <<<"${STORAGE_CORES:-0,1,2,3,4,5,6,7,8}"
server_cores=${SERVER_CORES:-9-25} client_cores=${CLIENT_CORES:-26-31}
read -r -a shape <<<"${SHAPE:---front 4 --index 4 --node-option=--lanes=3}"
base_port=${BASE_PORT:-8182} trial_seconds=${TRIAL_SECONDS:-6}
cluster=$directory/cluster

run_client() { taskset -c "$client_cores" "$stratagraph" "$@" --endpoint "127.0.0.1:$base_port"; }
run_launcher() { taskset -c "$server_cores" "$stratagraph" cluster "$@" --directory "$cluster" >&2; }
run_traffic() { taskset -c "$client_cores" "$stratagraph" bench run --json --endpoints "$endpoints" "$@" 2>>"$directory/traffic.log" || true; }
remove_cluster() { if [ -d "$cluster" ]; then run_launcher stop; rm -r "$cluster"; fi; }

list_storage_pids() { jq '.nodes[] | select(.role == "storage") | .pid' "$cluster/cluster.json"; }
read_storage_ticks() { for pid in $(list_storage_pids); do awk '{print $14 + $15}' "/proc/$pid/stat"; done; }

# A thread may end while taskset runs.
pin_storage_nodes() {
  local index=0
  for pid in $(list_storage_pids); do
    until taskset -apc "${storage_cores[index]}" "$pid" >/dev/null; do kill -0 "$pid"; done
    index=$((index + 1))
  done
}

print_report() {
  jq -r --arg name "$1" '"\($name): rate=\(.offered_rate) failed=\(.failure_count) wrong=\(.wrong_answer_count) retries=\(.retry_count)"
    + " p99_ms=\([.categories[].p99_ms | round] | join("/")) max_ms=\([.categories[].max_ms | round] | join("/"))"
    + " storage_cores=\(.resources.tiers.storage.cores * 100 | round / 100) front_cores=\(.resources.tiers.front.cores * 100 | round / 100)"'
}

measure_cluster() {
  local mode=$1 node_count=${#storage_cores[@]}
  if [ "$mode" = grown ]; then node_count=3; fi
  run_launcher start "${shape[@]}" --storage "$node_count" --base-port "$base_port" --node-option=--storage-loops=1
  endpoints=$(jq -r '[.nodes[] | select(.role == "front") | "127.0.0.1:\(.port)"] | join(",")' "$cluster/cluster.json")
  pin_storage_nodes
  taskset -c "$client_cores" "$stratagraph" bench load --endpoints "$endpoints" --edges "${EDGES:-2000000}" >&2
  run_traffic --rate "$rate" --warm-up 0 --duration 10 | print_report "$mode warm-up" >&2
  run_traffic --rate "$rate" --warm-up 0 --duration "${GROWTH_SECONDS:-150}" | print_report "$mode traffic" &
  for (( ; node_count < ${#storage_cores[@]}; node_count++)); do
    run_launcher add --role storage
    pin_storage_nodes
  done
  wait $!
  grep -ohE 'has copied keyCount.*|after frozenMillis.*' "$cluster"/logs/storage*.log | sed "s/^/$mode split: /" || true
  run_client cluster status --json | jq -r --arg mode "$mode" '"\($mode) status: partitions=\(.partitions | length)"
    + " leaderships=\([.partitions[].leader] | group_by(.) | map(length) | join("/")) attention=\(.attention)"'
  if [ "$trial_seconds" -gt 0 ]; then
    local ticks_before
    ticks_before=$(read_storage_ticks)
    run_traffic --rate $((2 * rate)) --warm-up 0 --duration $((3 * trial_seconds)) | print_report "$mode fixed rate"
    echo "$mode CPU ticks per storage node: $(paste <(echo "$ticks_before") <(read_storage_ticks) | awk '{print $2 - $1}' | paste -sd/)"
    run_traffic --find-max-rate --rate $((2 * rate)) --warm-up 3 --duration "$trial_seconds" |
      jq '.best // .runs[0]' | print_report "$mode capacity"
  fi
  run_client graph verify >&2
  run_client index verify >&2
  echo "$mode verified"
  remove_cluster
}

mkdir -p "$directory"
if [ -e "$cluster" ]; then echo "$cluster exists" >&2; exit 2; fi
trap remove_cluster EXIT
for mode in ${modes:-created grown created grown created grown}; do measure_cluster "$mode"; done
