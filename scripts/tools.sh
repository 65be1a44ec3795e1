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

install_python_packages() {
  [[ -x .venv/bin/pip ]] || python3 -m venv .venv
  .venv/bin/pip install --quiet --constraint "$PYTHON_PINS" \
    build construct-typing mypy pytest ruff --editable clients/python
  for file in checker/requirements.txt scripts/requirements.txt; do
    [[ ! -f $file ]] || .venv/bin/pip install --quiet --requirement "$file"
  done
}

install_node_packages() {
  [[ node_modules/.package-lock.json -nt package-lock.json ]] ||
    npm ci --no-audit --no-fund --loglevel error
}

# run_parts PREFIX PART...: runs each function PREFIX_PART, also after one fails.
run_parts() {
  local part status failed=()
  for part in "${@:2}"; do
    printf '\n=== %s: %s ===\n' "$1" "$part"
    # Bash ignores -e in anything that is the condition of an `if` or `||`.
    set +e
    (
      set -e
      "$1_$part"
    )
    status=$?
    set -e
    ((status == 0)) || failed+=("$part")
  done
  if ((${#failed[@]})); then
    printf '\n%s FAILED: %s\n' "$1" "${failed[*]}" >&2
    exit 1
  fi
  printf '\n%s passed: %s\n' "$1" "${*:2}"
}
