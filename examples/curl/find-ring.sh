#!/usr/bin/env bash
# Builds a small fraud graph, flags a card and prints the accounts linked to it. Arguments: HOST PORT.
set -euo pipefail
url="http://$1:$2/gremlin"

# Takes a script without double quotes, and optionally its bindings as a JSON object.
run_query() {
  curl --silent --show-error --fail-with-body "$url" \
    --header 'Accept: application/vnd.gremlin-v3.0+json;types=false' \
    --data "{\"gremlin\": \"${1//$'\n'/ }\", \"bindings\": ${2:-null}}"
}

# Creates whichever of the account, the card or device, and the edge between them is missing.
link_account() {
  run_query "g.mergeV([(T.label): 'account', email: email]).as('account').
               mergeV([(T.label): '$2', $3: value]).as('used').
               mergeE([(T.label): 'uses_$2', (from): Merge.outV, (to): Merge.inV]).
                 option(Merge.outV, select('account')).option(Merge.inV, select('used'))" \
    "{\"email\": \"$1\", \"value\": \"$4\"}" >/dev/null
}

link_account ann@example.com card fingerprint c-1
link_account bob@example.com card fingerprint c-1
link_account bob@example.com device ip 192.0.2.7
link_account cat@example.com device ip 192.0.2.7
link_account dan@example.com card fingerprint c-2

run_query "g.V().has('card', 'fingerprint', 'c-1').property('status', 'flagged')" >/dev/null

run_query "g.V().has('card', 'status', 'flagged').
             repeat(both('uses_card', 'uses_device').simplePath()).emit().times(4).
             hasLabel('account').dedup().values('email').order()"
echo
