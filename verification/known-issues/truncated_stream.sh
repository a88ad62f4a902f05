#!/usr/bin/env bash
# Kills a front server while the JavaScript driver streams its results. Exits with 1 if the stream ends without an error.
set -euo pipefail
port=${REPRO_BASE_PORT:-18182}
directory=$(mktemp -d)
trap 'bin/stratagraph cluster stop --directory "$directory/cluster"; rm -rf "$directory"' EXIT
npm install --silent --prefix "$directory" gremlin@3.8.2
bin/stratagraph cluster start --directory "$directory/cluster" --base-port "$port" --front 1 --memory-mib 3000
bin/stratagraph query --endpoint "127.0.0.1:$port" "g.inject(1..1000).unfold().addV().count()"

env --chdir="$directory" node - <<'SCRIPT'
const front = require('./cluster/cluster.json').nodes.find(node => node.name === 'front1');
const client = new (require('gremlin').driver.Client)(`ws://127.0.0.1:${front.port}/gremlin`);

async function countResults() {
  let resultCount = 0;
  for await (const batch of client.stream('g.V().V().id()')) {
    if (resultCount === 0) process.kill(front.pid, 'SIGKILL');
    resultCount += batch.length;
  }
  return resultCount;
}

countResults().then(
  resultCount => {
    console.log(`The stream ended without an error after resultCount=${resultCount}`);
    process.exit(resultCount < 1000 * 1000 ? 1 : 2);
  },
  () => process.exit(0),
);
SCRIPT
