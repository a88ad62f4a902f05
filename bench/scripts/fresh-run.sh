#!/usr/bin/env bash
# Usage: fresh-run.sh CHECKOUT NEW_DIRECTORY STEP...
# Starts 4 front, 6 storage and 4 index nodes from CHECKOUT, loads 2 million edges, and prints one line per STEP.
# A STEP is RATE:WARM_UP_SECONDS:DURATION_SECONDS. A RATE of the form A/B is A if the previous step was within the limits,
# and B otherwise. The reports and the nodes' logs stay in NEW_DIRECTORY. Needs jq.
# Environment: BASE_PORT, NODE_OPTION, FINAL_CHECKS (per step), GENERATOR_CHECKOUT (of `bench run`; default CHECKOUT).
set -euo pipefail
stratagraph=${1:?CHECKOUT is required}/bin/stratagraph
generator=${GENERATOR_CHECKOUT:-$1}/bin/stratagraph
directory=${2:?NEW_DIRECTORY is required}
base_port=${BASE_PORT:-8182}
endpoints=$(seq -s, -f '127.0.0.1:%.0f' "$base_port" $((base_port + 3)))

remove_cluster() {
  "$stratagraph" cluster stop --directory "$directory/cluster" >&2
  mv "$directory/cluster/logs" "$directory"
  rm -r "$directory/cluster"
}

mkdir "$directory"
trap remove_cluster EXIT
"$stratagraph" cluster start --directory "$directory/cluster" --front 4 --storage 6 --index 4 --base-port "$base_port" \
  ${NODE_OPTION:+"--node-option=$NODE_OPTION"} >&2
"$stratagraph" bench load --endpoints "$endpoints" --edges 2000000 >&2

step_number=0 is_within_limits=true exit_status=0
for step in "${@:3}"; do
  IFS=: read -r rates warm_up_seconds duration_seconds <<<"$step"
  if [ "$is_within_limits" = true ]; then rate=${rates%/*}; else rate=${rates#*/}; fi
  report=$directory/step-$((++step_number)).json
  "$generator" bench run --json --endpoints "$endpoints" --rate "$rate" --warm-up "$warm_up_seconds" \
    --duration "$duration_seconds" --final-checks "${FINAL_CHECKS:-10000}" >"$report" || exit_status=1
  is_within_limits=$(jq .within_limits "$report")
  jq -r 'def format_percentile(name): [.categories[][name] * 10 | round / 10 | tostring] | join("/");
    "offered=\(.offered_rate) seconds=\(.duration_seconds) completed=\(.operations_per_second | round)"
    + " cores=\(.server_cores * 100 | round / 100) per_core=\(.operations_per_second_per_core | round)"
    + " p50=\(format_percentile("p50_ms")) p99=\(format_percentile("p99_ms"))"
    + " failed=\(.failure_count) wrong=\(.wrong_answer_count) within_limits=\(.within_limits)"' "$report"
done
exit "$exit_status"
