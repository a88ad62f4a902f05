#!/usr/bin/env bash
# Usage: server.sh start NEW_DIRECTORY BOLT_PORT | stop DIRECTORY
# Runs an empty Neo4j Community from Maven Central on loopback. JAVA_HOME must name a JDK 25. NEO4J_HEAP_SIZE defaults to 8g.
set -euo pipefail
source_directory=$(cd "$(dirname "$0")" && pwd)
directory=${2:?DIRECTORY is required}
heap_size=${NEO4J_HEAP_SIZE:-8g}

start_server() {
  mkdir "$directory"
  mvn -B -q -f "$source_directory/pom.xml" dependency:copy-dependencies -DincludeScope=runtime "-DoutputDirectory=$(realpath "$directory")/lib"
  "$JAVA_HOME/bin/javac" -proc:none -cp "$directory/lib/*" -d "$directory/classes" "$source_directory"/src/main/java/peer/*.java
  echo "server.bolt.listen_address=127.0.0.1:$1" | cat "$source_directory/neo4j.conf" - > "$directory/neo4j.conf"
  # A private hosts file replaces the resolver, so the JVM sends no DNS query.
  echo "127.0.0.1 localhost $(hostname)" > "$directory/hosts"
  # Apart from the collector and the object headers, the options follow the neo4j.conf of Neo4j's distribution.
  nohup "$JAVA_HOME/bin/java" "-Djdk.net.hosts.file=$directory/hosts" -Djava.net.preferIPv4Stack=true \
    --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -XX:+PerfDisableSharedMem -XX:+UseTransparentHugePages \
    "-Xms$heap_size" "-Xmx$heap_size" -XX:+AlwaysPreTouch -XX:+UnlockExperimentalVMOptions -XX:+TrustFinalNonStaticFields -XX:+DisableExplicitGC \
    -Djdk.nio.maxCachedBufferSize=1024 -Dio.netty.tryReflectionSetAccessible=true -Dio.netty.leakDetection.level=disabled \
    --add-opens=java.base/{java.nio,java.io,sun.nio.ch,java.util.concurrent}=ALL-UNNAMED -XX:+UseParallelGC -XX:+UseCompactObjectHeaders \
    -cp "$directory/classes:$directory/lib/*" peer.Neo4jServer "$directory" "$directory/neo4j.conf" > "$directory/server.log" 2>&1 < /dev/null &
  echo $! > "$directory/pid"
  until grep -qsx started "$directory/server.log"; do
    if ! kill -0 $! 2> /dev/null; then
      rm "$directory/pid"
      echo "The server exited; see $directory/server.log" >&2
      return 1
    fi
    sleep 0.2
  done
}

stop_server() {
  local pid
  pid=$(cat "$directory/pid")
  kill "$pid" || true
  while kill -0 "$pid" 2> /dev/null; do sleep 0.2; done
  rm "$directory/pid"
}

case $1 in
  start) start_server "${3:?BOLT_PORT is required}" ;;
  stop) stop_server ;;
  *) echo "COMMAND=$1 is unknown" >&2; exit 2 ;;
esac
