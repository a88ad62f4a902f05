# Sourced by the other scripts. Sets the locale, and JAVA_HOME to a JDK of release 25 or later, or exits with instructions.

is_supported_jdk() {
  local major
  major=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release" 2>/dev/null) || return 1
  [ -x "$1/bin/java" ] && [ "${major:-0}" -ge 25 ]
}

find_java_home() {
  local candidate default_java
  default_java=$(readlink -f "$(command -v java)" 2>/dev/null) || true
  for candidate in "${JAVA_HOME:-}" "${default_java%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* "${CONDA_PREFIX:-}/lib/jvm" \
    /Library/Java/JavaVirtualMachines/*/Contents/Home /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    if is_supported_jdk "$candidate"; then
      echo "$candidate"
      return
    fi
  done
  echo "Stratagraph needs JDK 25 or later. Install one, such as the package openjdk-25-jdk or Eclipse Temurin 25," \
    "or set JAVA_HOME to it." >&2
  return 1
}

run_maven() {
  if ! command -v mvn >/dev/null; then
    echo "Building Stratagraph needs Apache Maven 3.8 or later. Install it, such as from the package maven." >&2
    return 1
  fi
  MAVEN_OPTS="--sun-misc-unsafe-memory-access=allow --enable-native-access=ALL-UNNAMED ${MAVEN_OPTS:-}" mvn --batch-mode --no-transfer-progress "$@"
}

JAVA_HOME=$(find_java_home) || exit 1
export JAVA_HOME
# The JVM decodes arguments, environment variables and file names in the charset of the locale, which no option overrides.
export LC_ALL=C.UTF-8
