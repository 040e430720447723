# Runs the parts of a script side by side. One that fails does not stop the others, so a run shows every failure.

# Each part gets a process group, by which it can be ended. Without one it would also ignore SIGINT.
set -m
trap 'for group in $(jobs -pr); do kill -- "-$group"; done' EXIT

declare -A running_parts=()
failed_parts=()

# begin NAME COMMAND...
begin() {
  (
    SECONDS=0
    "${@:2}"
    echo "passed in $SECONDS s: $1"
  ) </dev/null &
  running_parts[$1]=$!
}

await_parts() {
  local name
  for name in "${!running_parts[@]}"; do
    wait "${running_parts[$name]}" || failed_parts+=("$name")
  done
  running_parts=()
}

# Waits for them all, and fails if any has.
report_parts() {
  await_parts
  ((${#failed_parts[@]} == 0)) && return
  printf 'FAILED: %s\n' "${failed_parts[@]}" >&2
  return 1
}
