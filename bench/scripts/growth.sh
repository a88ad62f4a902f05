#!/usr/bin/env bash
# Usage: growth.sh DIRECTORY RATE [created|grown]...
# Compares a cluster that was created with all of its storage nodes with one that grew from 3 by `cluster add`, beside
# `bench run --rate RATE`. Each storage node has one loop and its own cores. Both clusters get equally many operations, and then two searches for their
# capacity: within the standard limits, and within a p99 of 100 ms. Prints one line per result, and keeps the reports and logs in DIRECTORY.
# Needs jq. The default order is three times `created grown`.
# Environment: STORAGE_CORES (a core or a range for each node, separated by commas), SERVER_CORES (for the other nodes), CLIENT_CORES,
# LAUNCH_CORES (for added nodes until they are ready, which shortens their warm-up; by default their own),
# SHAPE (further options of `cluster start`), HEAP_MIB (of each node), EDGES, BASE_PORT, GROWTH_SECONDS (the traffic, into which the
# splits must fit), SEARCH_RATE (the first of a search), TRIAL_SECONDS (0 omits the searches), STRATAGRAPH.
set -euo pipefail
stratagraph=${STRATAGRAPH:-$(dirname "$(readlink -f "$0")")/../../bin/stratagraph}
directory=${1:?DIRECTORY is required} rate=${2:?RATE is required}
modes=${*:3}
storage_core_list=${STORAGE_CORES:-0,1,2,3,4,5,6,7,8}
IFS=, read -r -a storage_cores <<<"$storage_core_list"
server_cores=${SERVER_CORES:-9-25} client_cores=${CLIENT_CORES:-26-31}
read -r -a shape <<<"${SHAPE:---front 4 --index 4 --node-option=--lanes=3}"
base_port=${BASE_PORT:-8182} growth_seconds=${GROWTH_SECONDS:-150} trial_seconds=${TRIAL_SECONDS:-4}
cluster=$directory/cluster

# By default, these options depend on the node count and the cores at a node's launch, in which the two clusters differ.
export STRATAGRAPH_NODE_JAVA_OPTIONS="-Xmx${HEAP_MIB:-2048}m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=4 ${STRATAGRAPH_NODE_JAVA_OPTIONS:-}"

run_client() { taskset -c "$client_cores" "$stratagraph" "$@" --endpoint "127.0.0.1:$base_port"; }
run_launcher() { taskset -c "$1" "$stratagraph" cluster "${@:2}" --directory "$cluster" >&2; }
list_pids() { jq ".nodes[] | select($1) | .pid" "$cluster/cluster.json"; }

remove_cluster() {
  if [ -d "$cluster" ]; then
    run_launcher "$client_cores" stop
    mv "$cluster/logs" "$results/"
    rm -r "$cluster"
  fi
}

# A thread may end while taskset runs.
pin_process() { until taskset -apc "$2" "$1" >/dev/null 2>&1; do kill -0 "$1"; done; }

pin_nodes() {
  local index=0
  for pid in $(list_pids '.role == "storage"'); do pin_process "$pid" "${storage_cores[index++]}"; done
  for pid in $(list_pids '.role != "storage"'); do pin_process "$pid" "$server_cores"; done
}

# Usage: run_traffic NAME OPTION...
run_traffic() {
  taskset -c "$client_cores" "$stratagraph" bench run --json --endpoints "$endpoints" "${@:2}" >"$results/$1.json" 2>"$results/$1.log" || true
  jq -r --arg name "$mode $1" '(.best // .runs[-1] // .) | "\($name): rate=\(.offered_rate) within_limits=\(.within_limits)"
    + " failed=\(.failure_count) wrong=\(.wrong_answer_count) retries=\(.retry_count)"
    + " p99_ms=\([.categories[].p99_ms | round] | join("/")) max_ms=\([.categories[].max_ms | round] | join("/"))"
    + " storage_cores=\(.resources.tiers.storage.cores * 100 | round / 100) front_cores=\(.resources.tiers.front.cores * 100 | round / 100)"
    + " stolen_percent=\(.resources.host.stolen_percent * 10 | round / 10)"' "$results/$1.json"
}

has_pending_split() { run_client cluster status --json | jq -e 'any(.attention[]; test("split"))' >/dev/null; }

# The nodes start together, as on separate machines.
grow_cluster() {
  local traffic_pid launcher_pids=()
  run_traffic traffic --rate "$rate" --warm-up 3 --duration "$growth_seconds" --windows &
  traffic_pid=$!
  sleep 5
  for cores in "${storage_cores[@]:3}"; do
    run_launcher "${LAUNCH_CORES:-$cores}" add --role storage &
    launcher_pids+=($!)
  done
  for pid in "${launcher_pids[@]}"; do wait "$pid"; done
  pin_nodes
  wait "$traffic_pid"
  if has_pending_split; then echo "$mode: the splits outlasted the traffic of GROWTH_SECONDS=$growth_seconds"; fi
  local deadline_seconds=$((SECONDS + growth_seconds))
  while [ "$SECONDS" -lt "$deadline_seconds" ] && has_pending_split; do sleep 1; done
  grep -ohE 'has copied keyCount.*|after frozenMillis.*|is cancelled.*' "$cluster"/logs/storage*.log | sed "s/^/$mode split: /" || true
}

search_capacity() {
  run_traffic "$@" --find-max-rate --rate "${SEARCH_RATE:-$((3 * rate))}" --warm-up 2 --duration "$trial_seconds" --final-checks 1000
}

measure_cluster() {
  local node_count=${#storage_cores[@]}
  if [ "$mode" = grown ]; then node_count=3; fi
  results=$(mktemp -d "$directory/$mode-XXXX")
  run_launcher "$storage_core_list,$server_cores,$client_cores" start "${shape[@]}" --storage "$node_count" --base-port "$base_port" \
    --node-option=--storage-loops=1
  endpoints=$(jq -r '[.nodes[] | select(.role == "front") | "127.0.0.1:\(.port)"] | join(",")' "$cluster/cluster.json")
  taskset -c "$client_cores" "$stratagraph" bench load --endpoints "$endpoints" --edges "${EDGES:-2000000}" >&2
  run_traffic warm-up --rate "$rate" --warm-up 0 --duration 10 >&2
  pin_nodes
  if [ "$mode" = grown ]; then
    grow_cluster
  else
    run_traffic traffic --rate $((3 * rate)) --warm-up 1 --duration $((growth_seconds / 3))
  fi
  run_client cluster status --json | jq -r --arg mode "$mode" '"\($mode) status: partitions=\(.partitions | length)"
    + " leaderships=\([.partitions[].leader] | group_by(.) | map(length) | join("/")) attention=\(.attention)"'
  if [ "$trial_seconds" -gt 0 ]; then
    run_traffic lead-in --rate "${SEARCH_RATE:-$((3 * rate))}" --warm-up 0 --duration 15 >&2
    search_capacity capacity
    search_capacity capacity-100-ms --latency-limit-ms 100
  fi
  run_client graph verify >&2
  run_client index verify >&2
  echo "$mode verified"
  remove_cluster
}

mkdir -p "$directory"
if [ -e "$cluster" ]; then echo "$cluster exists" >&2; exit 2; fi
trap remove_cluster EXIT
for mode in ${modes:-created grown created grown created grown}; do measure_cluster; done
