# Functions of .ci/run and .ci/test, which source this file from the repository root.

NEXTEST_VERSION=0.9.143
CORE_COUNT=$(nproc)
# With fewer cores, concurrent jobs would make the tests miss their timeouts.
MIN_CORES_FOR_CONCURRENT_JOBS=8

export PATH="$PWD/.venv/bin:$PWD/target/tools/bin:$PATH"
failure_count=0 job_pids=() job_logs=()

run_step() {
    local start_s=$SECONDS status=0
    echo "== $*"
    "$@" || status=$?
    echo "== $( ((status == 0)) && echo passed || echo FAILED) in $((SECONDS - start_s)) s: $*"
    return "$status"
}

# Runs a step to its end. A failure is counted and does not stop the script.
run_job() {
    run_step "$@" || failure_count=$((failure_count + 1))
}

# Starts a step in the background if there are enough cores. `finish_jobs` prints its output.
start_job() {
    if ((CORE_COUNT < MIN_CORES_FOR_CONCURRENT_JOBS)); then
        run_job "$@"
    else
        job_logs+=("$(mktemp)")
        run_step "$@" >"${job_logs[-1]}" 2>&1 &
        job_pids+=($!)
    fi
}

# Waits for all jobs, and fails if one has failed.
finish_jobs() {
    local index
    for index in "${!job_pids[@]}"; do
        wait "${job_pids[index]}" || failure_count=$((failure_count + 1))
        cat "${job_logs[index]}"
        rm "${job_logs[index]}"
    done
    job_pids=() job_logs=()
    echo "== $failure_count steps of $0 failed after $SECONDS s"
    ((failure_count == 0))
}

install_python_packages() {
    local project_files=(python/*/pyproject.toml) checksum
    checksum=$(sha256sum .ci/requirements.txt "${project_files[@]}")
    [[ ! -f .venv/checksum || $(<.venv/checksum) != "$checksum" ]] || return 0
    local install_options=("${project_files[@]/#/--editable=}")
    python3 -m venv .venv &&
        .venv/bin/pip install --quiet --requirement .ci/requirements.txt "${install_options[@]%/pyproject.toml}" &&
        echo "$checksum" >.venv/checksum
}

# The command fails if cargo-nextest is missing or older than .config/nextest.toml requires.
install_nextest() {
    cargo nextest show-config version >/dev/null 2>&1 ||
        cargo install --quiet --locked --root target/tools "cargo-nextest@$NEXTEST_VERSION"
}

# This also builds the binaries that the Python tests start.
build_tests() {
    cargo test --workspace --no-run --quiet
}
