# shellcheck shell=bash
# Installs the tools of the system tests. Sourced with the path of the checkout in $root.

# shellcheck source=bin/jdk.sh
source "$root/bin/jdk.sh"
cache_directory=${XDG_CACHE_HOME:-$HOME/.cache}/flotilla
python_packages=(python=3.11 python-confluent-kafka=2.13 kafka-python=2.3 pytest=9 pytest-xdist=3)

# Prints a short checksum of the standard input, which names a cache entry after its inputs.
compute_cache_key() {
  sha256sum | cut --characters 1-12
}

python_prefix=$cache_directory/python-$(compute_cache_key <<<"${python_packages[*]}")
s3_server_package=seaweedfs=4.18
s3_server_prefix=$cache_directory/${s3_server_package/=/-}
client_pom=$root/system-tests/compatibility/pom.xml
class_path_directory=$cache_directory/class-paths-$(compute_cache_key <"$client_pom")

install_debian_packages() {
  local package missing_packages=() as_root=()
  for package; do
    [[ $(dpkg-query --show --showformat '${db:Status-Status}' "$package" 2>&1) == installed ]] ||
      missing_packages+=("$package")
  done
  ((${#missing_packages[@]} > 0)) || return 0
  ((EUID == 0)) || as_root=(sudo)
  "${as_root[@]}" apt-get update --quiet
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -o DPkg::Lock::Timeout=300 \
    install --yes --quiet --no-install-recommends "${missing_packages[@]}"
}

# Writes the class path of the profile $1 of $client_pom, unless it and all its jars exist.
resolve_class_path() {
  local file=$class_path_directory/$1
  [[ -s $file ]] && xargs --arg-file "$file" --delimiter : ls &>/dev/null && return 0
  run_maven --quiet --file "$client_pom" --activate-profiles "$1" dependency:build-classpath \
    -Dmdep.regenerateFile=true "-Dmdep.outputFile=$file"
}

install_python_packages() {
  [[ -x $python_prefix/bin/pytest ]] ||
    micromamba create --yes --quiet --prefix "$python_prefix" --channel conda-forge \
      "${python_packages[@]}"
}

install_test_tools() {
  local format_version profile packages=(kcat nftables iproute2 strace gcc libc6-dev libfuse3-dev
    fuse3 python3-kafka golang-go golang-github-shopify-sarama-dev chromium openssl e2fsprogs
    prometheus curl)
  command -v npm >/dev/null || packages+=(nodejs npm)
  install_debian_packages "${packages[@]}"
  install_python_packages
  [[ -x $s3_server_prefix/bin/weed ]] ||
    micromamba create --yes --quiet --prefix "$s3_server_prefix" --channel conda-forge \
      "$s3_server_package"
  [[ -d $cache_directory/node_modules/kafkajs ]] ||
    npm install --prefix "$cache_directory" --no-audit --no-fund --ignore-scripts kafkajs@2.2.4
  for profile in tools java-3 java-4 frameworks broker; do
    resolve_class_path $profile
  done
  # A test cannot install these, because its namespace has no route to a package registry.
  "$root/system-tests/audit/run" --help >/dev/null
  for format_version in 1 2 3 4; do
    "$root/system-tests/compatibility/build-previous" $format_version >/dev/null
  done
}

# Installs what is missing, and exports the variables through which the tests find it.
require_test_tools() {
  require_jdk
  mkdir -p "$class_path_directory"
  (flock 8 && install_test_tools) 8>"$cache_directory/lock" >&2
  KAFKA_CLASS_PATH=$(<"$class_path_directory/tools")
  JAVA_3_CLASS_PATH=$(<"$class_path_directory/java-3")
  JAVA_4_CLASS_PATH=$(<"$class_path_directory/java-4")
  FRAMEWORK_CLASS_PATH=$(<"$class_path_directory/frameworks")
  BROKER_CLASS_PATH=$(<"$class_path_directory/broker")
  export KAFKA_CLASS_PATH JAVA_3_CLASS_PATH JAVA_4_CLASS_PATH FRAMEWORK_CLASS_PATH \
    BROKER_CLASS_PATH NODE_PATH=$cache_directory/node_modules KAFKAJS_NO_PARTITIONER_WARNING=1 \
    PYTHONDONTWRITEBYTECODE=1 SEAWEEDFS_PATH=$s3_server_prefix/bin/weed AWS_EC2_METADATA_DISABLED=true
}
