#!/usr/bin/env bash
# Usage: daily-jobs.sh DIRECTORY EDGES RATE [STEP...]
# Measures the daily jobs beside `bench run --rate RATE`, which should be half of the peak. Starts a local cluster in DIRECTORY, loads
# EDGES unless it has them, prints one line per result, and stops the cluster. The data and the reports stay. Needs curl and jq.
#   rings       `components` without traffic, checked against the generated rings. Run it before any traffic has added hubs
#   peak        the traffic alone at twice the rate, which also warms the caches
#   alone       the traffic alone; later steps divide their p99 by the last of these
#   components  `components`, repeated beside the traffic
#   path        shortest paths of two hops through the busiest seller and a shared device, beside the traffic
#   export      `export`, repeated beside the traffic
#   expiry      a rule for the oldest quarter of the payments, beside the traffic
#   backup      `backup create` without traffic. It is not among the default steps
#   verify      `index verify` and `graph verify`
# Environment: SHAPE (options of `cluster start`), BASE_PORT, DURATION (seconds per step; a job should fit into it), STRATAGRAPH.
set -euo pipefail
stratagraph=${STRATAGRAPH:-$(dirname "$(readlink -f "$0")")/../../bin/stratagraph}
directory=${1:?DIRECTORY is required} edge_count=${2:?EDGES is required} rate=${3:?RATE is required}
steps=${*:4}
duration=${DURATION:-$((edge_count > 30000000 ? edge_count / 1000000 : 30))}
endpoint=127.0.0.1:${BASE_PORT:-8182}
read -r -a shape <<<"${SHAPE:---front 4 --storage 6 --index 4}"
warm_up_seconds=10
expired_before_seconds=1701073741
report_number=0 alone_report=

run_client() { "$stratagraph" "$@" --endpoint "$endpoint"; }
list_nodes() { jq -r ".nodes[] | select(.role == \"$1\") | .$2" "$directory/cluster/cluster.json"; }
get_millis() { date +%s%3N; }

send_query() {
  jq -n --arg gremlin "$1" '{$gremlin}' | curl -sS --fail-with-body -d @- "${@:2}" \
    -H 'Content-Type: application/json' -H 'Accept: application/vnd.gremlin-v3.0+json;types=false' "http://$endpoint/gremlin"
}

run_timed() {
  local name=$1 start_millis
  start_millis=$(get_millis)
  "${@:2}"
  echo "$name: seconds=$(jq -n "($(get_millis) - $start_millis) / 1000")"
}

run_traffic() {
  "$stratagraph" bench run --json --endpoints "$endpoints" --rate "$rate" --warm-up "$warm_up_seconds" --duration "$duration" \
    --windows --final-checks 1000 --expired-before $((expired_before_seconds * 1000))
}

# Runs the command in "${@:2}" once the warm-up is over. It must keep working while is_measuring succeeds.
run_beside_traffic() {
  local name=$1 report=$directory/$((++report_number))-$1
  : >"$report.log"
  run_traffic >"$report.json" 2>"$report.log" &
  local traffic_pid=$!
  until grep -q '^Sending' "$report.log"; do kill -0 $traffic_pid; sleep 0.1; done
  sleep $warm_up_seconds
  end_millis=$(($(get_millis) + duration * 1000))
  "${@:2}"
  wait $traffic_pid || exit_status=1
  if [ "$name" = alone ]; then alone_report=$report.json; fi
  jq -r --arg name "$name" --slurpfile alone "${alone_report:-$report.json}" '
    def format_figures: map(. * 100 | round / 100 | tostring) | join("/");
    "\($name) traffic: completed=\(.operations_per_second | round) cores=\([.server_cores] | format_figures)"
    + " p99_of_\(.categories | keys_unsorted | join("/"))=\([.categories[].p99_ms] | format_figures)"
    + " ratio=\([.categories | to_entries[] | .value.p99_ms / $alone[0].categories[.key].p99_ms] | format_figures)"
    + " failed=\(.failure_count) wrong=\(.wrong_answer_count)"' "$report.json"
}

is_measuring() { [ "$(get_millis)" -lt "$end_millis" ]; }
repeat_job() { while is_measuring; do run_timed "$@"; done; }

find_components() {
  run_client components --edge-labels uses_card,uses_device,ships_to --max-degree 100 >"$directory/components.csv" 2>>"$directory/jobs.log"
}

export_graph() {
  run_client export "$directory/export" >>"$directory/jobs.log" 2>&1
  rm -r "$directory/export"
}

# Prints a hub, the label of its incoming edges, and 50 of their sources.
describe_hub() {
  local hub
  hub=$(send_query "g.V($(seq -s, 1 5000)).out('$1').id().groupCount().unfold().order().by(values, desc).limit(1).select(keys)" | jq '.result.data[0]')
  echo "$hub $1 $(send_query "g.V($hub).in('$1').limit(50).id().dedup()" | jq -r '.result.data | join(" ")')"
}

time_paths() {
  local hub label sources from to seconds
  while is_measuring; do
    while read -r hub label sources; do
      read -r from to <<<"$(shuf -e -n 2 $sources | xargs)"
      seconds=$(send_query "g.call('shortestPath', ['from': $from, 'to': $to, 'labels': ['$label']]).count(local)" \
        -o "$directory/path.json" -w '%{time_total}')
      jq -c "{\"label\": \"$label\", hub: $hub, ms: ($seconds * 1000 | round), size: .result.data[0]}" "$directory/path.json"
    done <"$directory/hubs.txt"
    sleep 0.2
  done >"$directory/paths.json"
  jq -rs 'group_by(.label)[] | sort_by(.ms) | "path: label=\(.[0].label) hub=\(.[0].hub) count=\(length)"
    + " sizes=\(map(.size) | unique) median_ms=\(.[length / 2 | floor].ms) max_ms=\(.[-1].ms)"' "$directory/paths.json"
}

count_removed_edges() {
  for port in $(list_nodes front admin_port); do curl -sS "http://127.0.0.1:$port/metrics"; done |
    awk '/^stratagraph_expiry_removed_edges_total/ { sum += $NF } END { printf "%d", sum }'
}

# Compaction deletes files while du runs.
measure_table_mebibytes() {
  for node_directory in $(list_nodes storage data_directory); do du -sm "$node_directory/stores" 2>/dev/null || true; done |
    awk '{ sum += $1 } END { print sum }'
}

apply_expiry_rule() {
  run_client schema show >"$directory/schema.yaml"
  # The rule's cutoff advances with the clock, so it starts a day before the time that the checks accept.
  echo "expiry: [{element: edge, label: paid, property: created_at, after: $(($(date +%s) - expired_before_seconds + 86400))s}]" >"$directory/expiry.yaml"
  run_client schema apply --keep-existing --allow-drop "$directory/expiry.yaml" >>"$directory/jobs.log" 2>&1
}

observe_expiry() {
  local start_count start_millis sizes
  start_count=$(count_removed_edges) start_millis=$(get_millis) sizes=$(measure_table_mebibytes)
  while is_measuring; do
    sleep $((duration / 10 + 1))
    sizes+=" $(measure_table_mebibytes)"
  done
  echo "expiry: removed_per_second=$((($(count_removed_edges) - start_count) * 1000 / ($(get_millis) - start_millis)))" \
    "added_per_second_at_twice_the_rate=$((2 * rate * 150 * 85 / 59000)) table_mebibytes=$sizes"
}

mkdir -p "$directory"
trap '"$stratagraph" cluster stop --directory "$directory/cluster" >&2' EXIT
"$stratagraph" cluster start --directory "$directory/cluster" "${shape[@]}" --base-port "${endpoint#*:}" >&2
endpoints=$(list_nodes front port | sed 's/^/127.0.0.1:/' | paste -sd,)
"$stratagraph" bench load --endpoints "$endpoints" --edges "$edge_count" >&2

exit_status=0
for step in ${steps:-rings peak alone components path export alone expiry verify}; do
  case $step in
    rings)
      run_timed "components without traffic" find_components
      "$stratagraph" bench check-rings --edges "$edge_count" "$directory/components.csv" || exit_status=1
      ;;
    peak) rate=$((2 * rate)) run_beside_traffic peak true ;;
    alone) run_beside_traffic alone true ;;
    components) run_beside_traffic components repeat_job components find_components ;;
    path)
      { describe_hub paid; describe_hub uses_device; } >"$directory/hubs.txt"
      run_beside_traffic path time_paths
      ;;
    export) run_beside_traffic export repeat_job export export_graph ;;
    expiry)
      apply_expiry_rule
      run_beside_traffic expiry observe_expiry
      run_client schema apply --allow-drop "$directory/schema.yaml" >>"$directory/jobs.log" 2>&1
      ;;
    backup)
      run_timed "backup create" run_client backup create "$directory/backup"
      rm -r "$directory/backup"
      ;;
    verify)
      run_timed "index verify" run_client index verify
      run_timed "graph verify" run_client graph verify
      ;;
    *) echo "Unknown step=$step" >&2; exit 2 ;;
  esac
done
exit "$exit_status"
