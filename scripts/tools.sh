# Sourced by scripts/test and scripts/lint. Moves to the repository's root, checks for tools, and
# installs packages inside the checkout only: in .venv and node_modules.

cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit
readonly PYTHON_PINS=$PWD/clients/python/constraints.txt
export PIP_DISABLE_PIP_VERSION_CHECK=1
missing=()

# need ADVICE COMMAND...: notes the advice if the command fails.
need() {
  "${@:2}" >/dev/null 2>&1 || missing+=("$1")
}

need_rust() {
  need "Rust: see https://rustup.rs" cargo --version
  need "a C compiler (Debian: apt install build-essential)" cc --version
  need "nextest: cargo install --locked cargo-nextest" cargo nextest --version
}

need_python() {
  need "Python 3.11 or later, with venv (Debian: apt install python3-venv)" \
    python3 -c 'import ensurepip, sys; sys.exit(sys.version_info < (3, 11))'
}

need_node() {
  need "Node.js 20.19 or later: see https://nodejs.org" \
    node -e 'const [a, b] = process.versions.node.split("."); process.exit(+(a * 100 + +b < 2019))'
  need "npm, which comes with Node.js" npm --version
}

stop_if_missing() {
  ((${#missing[@]})) || return 0
  echo "Install these first:" >&2
  printf '  - %s\n' "${missing[@]}" | sort -u >&2
  echo "$1" >&2
  exit 1
}

# Parts that run side by side share the packages, so they install them in turn.
install_python_packages() (
  flock 9
  [[ -x .venv/bin/pip ]] || python3 -m venv .venv
  local lists=(checker/requirements.txt scripts/requirements.txt)
  local wanted
  wanted=$(cat "$PYTHON_PINS" clients/python/pyproject.toml "${lists[@]}" | sha256sum)
  [[ $wanted != "$(cat .venv/installed 2>/dev/null)" ]] || exit 0
  .venv/bin/pip install --quiet --constraint "$PYTHON_PINS" \
    build construct-typing mypy pytest ruff --editable clients/python
  for file in "${lists[@]}"; do .venv/bin/pip install --quiet --requirement "$file"; done
  echo "$wanted" >.venv/installed
) 9<"$PYTHON_PINS"

install_node_packages() (
  flock 9
  [[ node_modules/.package-lock.json -nt package-lock.json ]] ||
    npm ci --no-audit --no-fund --loglevel error
) 9<package-lock.json

# run_parts PREFIX BUSY PART...: runs each function PREFIX_PART, also after one fails. The part named
# BUSY fills the machine, so it runs first and alone, and its output shows as it comes. The others mostly
# wait, so they run side by side, one for every four cores, and each one's output shows afterwards.
run_parts() {
  local prefix=$1 busy=$2 logs part failed=() most=$((($(nproc) + 3) / 4))
  shift 2
  logs=$(mktemp -d)
  if [[ " $* " == *" $busy "* ]]; then
    printf '\n=== %s: %s ===\n' "$prefix" "$busy"
    run_part "${prefix}_$busy" "$logs/$busy.passed" &
    wait
  fi
  for part; do
    [[ $part != "$busy" ]] || continue
    while (($(jobs -pr | wc -l) >= most)); do wait -n || true; done
    run_part "${prefix}_$part" "$logs/$part.passed" >"$logs/$part" 2>&1 &
  done
  wait
  for part; do
    [[ $part == "$busy" ]] || { printf '\n=== %s: %s ===\n' "$prefix" "$part" && cat "$logs/$part"; }
    [[ -e $logs/$part.passed ]] || failed+=("$part")
  done
  rm -r "$logs"
  if ((${#failed[@]})); then
    printf '\n%s FAILED: %s\n' "$prefix" "${failed[*]}" >&2
    exit 1
  fi
  printf '\n%s passed: %s\n' "$prefix" "$*"
}

# run_part FUNCTION MARKER: makes the marker unless a command of the function fails.
run_part() {
  # Bash makes what runs in the background deaf to Ctrl-C.
  trap - INT QUIT
  "$1"
  touch "$2"
}
