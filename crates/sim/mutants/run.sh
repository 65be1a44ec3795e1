#!/usr/bin/env bash
# Removes one safety rule at a time from a copy of the last commit, and prints the first seed that
# catches each. Exits non-zero if one is not caught, or if its patch no longer applies.
#
#   crates/sim/mutants/run.sh [NAME...]     SEEDS and THREADS set the size of the search
set -euo pipefail

patches=$(cd "$(dirname "$0")" && pwd)
root=$(git -C "$patches" rev-parse --show-toplevel)
work=$root/target/mutants
export CARGO_TARGET_DIR=$work/build RUST_BACKTRACE=0

rm -rf "$work/source"
mkdir -p "$work/source"
git -C "$root" archive HEAD | tar -xm -C "$work/source"
cd "$work/source"
git init -q

names=("$@")
if [ $# -eq 0 ]; then
    for patch in "$patches"/*.patch; do names+=("$(basename "$patch" .patch)"); done
fi

status=0
for name in "${names[@]}"; do
    if ! git apply --unidiff-zero "$patches/$name.patch"; then
        echo "$name: THE PATCH NO LONGER APPLIES"
        status=1
        continue
    fi
    cargo build --release --quiet --example sweep -p headwater-sim 2>"$work/build.log" || { cat "$work/build.log"; exit 1; }
    found=$("$CARGO_TARGET_DIR/release/examples/sweep" 0 --count "${SEEDS:-5000}" --max-failures 1 \
        ${THREADS:+--threads "$THREADS"} 2>&1 | grep -m1 '^FAILED' || true)
    [ -n "$found" ] || status=1
    echo "$name: ${found:-NOT CAUGHT}" | cut -c1-160
    git apply --unidiff-zero --reverse "$patches/$name.patch"
done
exit $status
