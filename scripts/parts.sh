# Runs the parts of a script side by side. One that fails does not stop the others, so a run shows every failure.

# Each part gets a process group, by which it can be ended. Without one it would also ignore SIGINT.
set -m
trap 'for group in $(jobs -pr); do kill -- "-$group"; done' EXIT

declare -A running_parts=()
failed_parts=()

# begin NAME COMMAND...
begin() {
  (
    part=$1 began=$SECONDS verdict=failed
    trap 'echo "$verdict in $((SECONDS - began)) s, from $began s to $SECONDS s: $part"' EXIT
    "${@:2}"
    verdict=passed
  ) </dev/null &
  running_parts[$1]=$!
}

# await_parts [NAME...] waits for the parts that are named, or for all.
await_parts() {
  local name
  (($# > 0)) || set -- "${!running_parts[@]}"
  for name; do
    wait "${running_parts[$name]}" || failed_parts+=("$name")
    unset 'running_parts[$name]'
  done
}

# run_part NAME COMMAND... begins a part, and waits for that part alone.
run_part() {
  begin "$@"
  await_parts "$1"
}

# Waits for all the parts, and fails if any has.
report_parts() {
  await_parts
  ((${#failed_parts[@]} == 0)) && return
  printf 'FAILED: %s\n' "${failed_parts[@]}" >&2
  return 1
}

# require_parts NAME... waits for parts that the rest of the script needs, and fails if any has.
require_parts() {
  local failed_before=${#failed_parts[@]}
  await_parts "$@"
  ((${#failed_parts[@]} == failed_before)) || report_parts
}
