# Functions shared by the scripts in bin/. The caller sets SKYSHARD_HOME.

WITHOUT_STATIC_ANALYSIS="-Derrorprone.options=-Xplugin:ErrorProne -XepExcludedPaths:.* -XepOpt:NullAway:AnnotatedPackages=org.skyshard"

exit_with_error() {
  echo "skyshard: $*" >&2
  exit 1
}

is_jdk_25() {
  [[ -x "$1/bin/java" && -r "$1/release" && "$(<"$1/release")" =~ JAVA_VERSION=\"25[.\"] ]]
}

# Exports JAVA_HOME, or returns 1 if there is no JDK 25.
find_jdk() {
  local java_on_path candidate
  java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" "$SKYSHARD_HOME/.tools/jdk/lib/jvm" /usr/lib/jvm/* \
    /usr/java/* /opt/java/* /opt/*jdk* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    if is_jdk_25 "$candidate"; then
      export JAVA_HOME=$candidate
      return 0
    fi
  done
  return 1
}

require_jdk() {
  find_jdk || exit_with_error "no JDK 25 found; install Temurin 25 from https://adoptium.net, or run" \
    "'micromamba create -y -p $SKYSHARD_HOME/.tools/jdk -c conda-forge openjdk=25', or set JAVA_HOME"
}

require_maven() {
  command -v mvn >/dev/null ||
    exit_with_error "building needs Apache Maven 3.8 or newer; run 'apt-get install maven' or 'brew install maven'"
}

compute_source_checksum() (
  cd "$SKYSHARD_HOME" && find {,*/}pom.xml ./*/src/main -type f -exec cksum {} + | LC_ALL=C sort | cksum
)

# Returns 1 if cli/target/lib is missing, or if a source or source directory is newer and the sources' contents differ.
are_libraries_current() {
  local directory=$SKYSHARD_HOME/cli/target/lib
  local jars=("$directory"/skyshard-cli-*.jar)
  [[ -f ${jars[0]} ]] || return 1
  [[ -z $(find "$SKYSHARD_HOME"/{,*/}pom.xml "$SKYSHARD_HOME"/*/src/main -newermc "${jars[0]}" -print -quit) ]] ||
    compute_source_checksum | cmp --silent - "$directory/sources.checksum"
}

# Commands that start together build once.
ensure_libraries() {
  are_libraries_current || {
    flock 9
    are_libraries_current || build_libraries
  } 9<"$SKYSHARD_HOME/pom.xml"
}

# Builds cli/target/lib without tests and static analysis.
build_libraries() {
  require_maven
  local log_file=$SKYSHARD_HOME/target/launcher-build.log source_checksum
  source_checksum=$(compute_source_checksum)
  mkdir -p "$SKYSHARD_HOME/target"
  echo "Building Skyshard, which takes a few minutes the first time (log: $log_file)" >&2
  (cd "$SKYSHARD_HOME" && mvn --batch-mode --threads 1C --projects cli --also-make -Dmaven.test.skip=true \
    "$WITHOUT_STATIC_ANALYSIS" \
    package) >"$log_file" 2>&1 </dev/null ||
    exit_with_error "the build failed: $(grep -m 1 '^\[ERROR\] .*\(Failed\|java\)' "$log_file") (log: $log_file)"
  echo "$source_checksum" >"$SKYSHARD_HOME/cli/target/lib/sources.checksum"
}
