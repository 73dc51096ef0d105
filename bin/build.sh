# shellcheck shell=bash
# The builds of a checkout, whose path is in $root. Sourced by the launcher.
#
#   FLOTILLA_BUILD  a directory under .build/ to run as it is, without a staleness check
#
# Each state of the sources gets its own immutable directory, .build/CHECKSUM, so neither a rebuild
# nor Maven's work in target/ changes the jars of a running process.

# shellcheck source=bin/jdk.sh
source "$root/bin/jdk.sh"

# Prints the build's inputs, relative to the current directory and NUL-terminated.
list_sources() {
  find pom.xml {core,service,tools,testing}/*/{pom.xml,src/main} -type f -print0 | sort -z
}

# A running process holds a shared lock on the "complete" file of its build.
delete_unused_builds() {
  local directory
  for directory in "$root"/.build/*/; do
    [[ -d $directory ]] || continue
    flock --nonblock "$directory/complete" rm -rf "$directory" || true
  done
}

create_build() {
  local workspace=$root/.build/workspace
  echo "Building Flotilla. This is needed once after each change of the sources." >&2
  delete_unused_builds
  mkdir "$workspace"
  (cd "$root" && list_sources | xargs -0 cp --parents --target-directory "$workspace")
  if ! (cd "$workspace" && run_maven --quiet --threads 1C -Dquick -DskipTests \
    --projects tools/cli --also-make package) >&2 </dev/null; then
    echo "error: the build failed; Maven's output is above." >&2
    exit 1
  fi
  mkdir "$build"
  mv "$workspace/tools/cli/target/lib" "$build/lib"
  mv "$workspace"/tools/cli/target/flotilla-cli-*.jar "$build/flotilla-cli.jar"
  create_caches
  rm -rf "$workspace"
  touch "$build/complete"
}

# Prints the directory of the build of the current sources, which need not exist.
get_build_directory() {
  local checksum
  checksum=$(cd "$root" && list_sources | xargs -0 cksum | sha256sum)
  echo "$root/.build/${checksum:0:16}"
}

# Sets $build to a complete build, which is not deleted while this process runs.
require_build() {
  build=${FLOTILLA_BUILD:-$(get_build_directory)}
  if [[ -z ${FLOTILLA_BUILD:-} && ! -e $build/complete ]]; then
    mkdir -p "$root/.build"
    (
      flock 8
      [[ -e $build/complete ]] || create_build
    ) 8>"$root/.build/lock"
  fi
  exec 9<"$build/complete"
  flock --shared 9
}
