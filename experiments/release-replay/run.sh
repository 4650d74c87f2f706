#!/usr/bin/env bash
# Usage: run.sh OLD_CHECKOUT NEW_CHECKOUT WORK_DIRECTORY [SEED_COUNT]. Both checkouts must be built.
# Exits 0 if nodes that change release between phases reply and sign like a node of the old release.
set -euo pipefail
declare -A checkouts=([old]=$1 [new]=$2)
work=$3 seed_count=${4:-60}
# shellcheck source=scripts/find-jdk
source "$2/scripts/find-jdk"
for release in old new; do
  "$JAVA_HOME/bin/javac" -proc:none -d "$work/$release" -cp "${checkouts[$release]}/tools/cli/target/lib/*" \
    "$(dirname "$0")/ReleaseReplay.java" \
    "${checkouts[$release]}/origin/src/test/java/com/finchpost/origin/state/RecordingListener.java"
done
apply_phase() {
  "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED -cp "$work/$1:${checkouts[$1]}/tools/cli/target/lib/*" \
    com.finchpost.origin.state.ReleaseReplay "$work/stores-$2" "$seed_count" "$3"
}
apply_phase old expected -1 | sort -u >"$work/expected.txt"
for order in new-new-new-new-new-new old-new-old-new-old-new new-old-new-old-new-old; do
  phase=0
  for release in ${order//-/ }; do
    apply_phase "$release" "$order" $((phase++))
  done | sort -u | diff "$work/expected.txt" - >"$work/$order.diff"
  echo "$order: identical"
done
