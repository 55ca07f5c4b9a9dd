# shellcheck shell=bash
# Sourced by the scripts that show a bug by a run of the lab. They exit 1 while the bug shows, and 2 if the run was not valid.
scratch=$(mktemp -d) && chmod 755 "$scratch" && trap 'rm -rf "$scratch"' EXIT

# on_cores FIRST LAST keeps the script to those of the machine's cores, if it has them. The lab pins its nodes to the highest
# cores that it may use, so runs at the same time would otherwise share them.
# shellcheck disable=SC2155,SC2207 # the words are numbers
on_cores() {
	local list=$(sed -n 's/^Cpus_allowed_list:\s*//p' /proc/self/status 2>/dev/null)
	local all=($(for range in ${list//,/ }; do seq "${range%-*}" "${range#*-}"; done))
	[ "${#all[@]}" -le "$2" ] || taskset -pc "$(echo "${all[@]:$1:$2-$1+1}" | tr ' ' ,)" $$ >/dev/null
}

# run_lab runs the lab with these flags, and keeps its logs and its report in $scratch.
run_lab() {
	bin/levada-lab run "$@" --work-dir "$scratch" --keep --json "$scratch/run.json" >"$scratch/out" 2>&1
	grep -E '^(recovery|generators|PASSED|MISSED|FAILED)' "$scratch/out" | cut -c1-240
	[ -s "$scratch/run.json" ] || invalid "it made no report"
}

invalid() {
	tail -n 5 "$scratch/out"
	echo "the run was not valid: $1"
	exit 2
}

# report prints a JavaScript expression over the run's report, r.
report() { node -p "const r = require('$scratch/run.json'); String($1)"; }

# holds succeeds if such an expression is true.
holds() { [ "$(report "$1")" = true ]; }

node_logs() { cat "$scratch"/levada-lab-*/node*.log; }
