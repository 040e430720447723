# Runs the parts of a script side by side. One that fails does not stop the others, so a run shows every failure.

# Each part gets a process group, by which it can be ended. Without one it would also ignore SIGINT.
set -m
part_logs=$(mktemp -d)
trap 'for group in $(jobs -pr); do kill -- "-$group"; done; rm -rf "$part_logs"' EXIT

declare -A running_parts=()
failed_parts=()

# begin NAME COMMAND...
begin() {
  (
    part=$1 began=$SECONDS verdict=failed
    trap 'echo "$verdict in $((SECONDS - began)) s, from $began s to $SECONDS s: $part"' EXIT
    "${@:2}" > >(tee "$part_logs/${part//\//-}") 2>&1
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

# recall_failure NAME repeats why a part failed, since a reader of a long log may be shown only its end.
recall_failure() {
  local log=$part_logs/${1//\//-}
  # A part that has parts of its own has already chosen what to repeat.
  grep -a -A 120 -m 1 '^From the output of ' "$log" && return
  echo "From the output of $1:"
  { grep -a -A 24 -E 'panicked at|^Traceback|^error(\[|:)|FAILED' "$log" || tail -n 40 "$log"; } | cut -c 1-300 | sed -n 1,60p
}

# Waits for all the parts, and fails if any has.
report_parts() {
  await_parts
  ((${#failed_parts[@]} == 0)) && return
  local name
  for name in "${failed_parts[@]}"; do recall_failure "$name" >&2; done
  printf 'FAILED: %s\n' "${failed_parts[@]}" >&2
  return 1
}

# require_parts NAME... waits for parts that the rest of the script needs, and fails if any has.
require_parts() {
  local failed_before=${#failed_parts[@]}
  await_parts "$@"
  ((${#failed_parts[@]} == failed_before)) || report_parts
}
