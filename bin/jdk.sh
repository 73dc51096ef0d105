# shellcheck shell=bash
# JDK discovery and Maven invocation, sourced by the scripts in this directory.

# Sets JAVA_HOME to a JDK 25, or returns 1. Reads each candidate's "release" file, because
# starting a JVM to ask for its version would double the start-up time of a short command.
find_jdk() {
  local candidate java_on_path
  java_on_path=$(readlink -f "$(command -v java)" || true)
  for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/*; do
    if [[ -x $candidate/bin/javac && -r $candidate/release ]] &&
      [[ $(<"$candidate/release") =~ JAVA_VERSION=\"25[.\"] ]]; then
      export JAVA_HOME=$candidate
      return 0
    fi
  done
  return 1
}

require_jdk() {
  find_jdk && return 0
  cat >&2 <<MESSAGE
error: found no JDK 25 in JAVA_HOME (${JAVA_HOME:-not set}), on PATH or under /usr/lib/jvm.
Install one with your package manager (openjdk-25-jdk or temurin-25-jdk), or from conda-forge:
  micromamba create -y -p ~/jdk25 -c conda-forge openjdk=25 && export JAVA_HOME=~/jdk25/lib/jvm
MESSAGE
  exit 1
}

run_maven() {
  if ! command -v mvn >/dev/null; then
    echo "error: mvn is not on PATH. Install Maven 3.8 or later (Debian: apt-get install maven)." >&2
    exit 1
  fi
  MAVEN_OPTS="--sun-misc-unsafe-memory-access=allow --enable-native-access=ALL-UNNAMED \
    -Djansi.noreset=true -XX:TieredStopAtLevel=1 -XX:+UseSerialGC ${MAVEN_OPTS:-}" \
    mvn --batch-mode --no-transfer-progress "$@"
}
