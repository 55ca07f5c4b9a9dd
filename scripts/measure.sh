#!/bin/sh
# Makes one of the usual runs on one machine, and prints its figures in one line. Add --tls to compare with docs/figures.md.
#
#   scripts/measure.sh CASE [further flags of levada-lab run]
#
# Seeded databases are kept in $SEEDED. The report and the log go to $REPORTS, under $NAME, which is CASE by default.
set -u
root=$(dirname "$0")/..
case=${1:-}
tallyboard="--workload $root/examples/tallyboard/workload"
slice="$tallyboard --clients 13333 --node-cores 3 --bounds slice"
crash="$tallyboard --nodes 2 --clients 16666 --first-share 0.2 --fault kill-node"

case $case in
slice) flags=$slice ;;
deletes) flags="$slice --only-rates --rate delete=3000" ;;
crash) flags="$crash --scale 0.2 --commits 3000 --node-cores 3 --bounds crash" ;;
tight-crash) flags="$crash --node-cores 2 --link-packets 30000 --bounds tight-crash" ;;
unloaded) flags="$tallyboard --scale 0.01 --clients 400 --node-cores 3 --bounds unloaded" ;;
small) flags="$tallyboard --scale 0.025 --embedded --node-cores 2" ;;
peer) flags="$tallyboard --scale 0.1 --commits 100 --clients 10000 --embedded --node-cores 4" ;;
awkward) flags="--workload $root/examples/quaydesk/workload --clients 6667 --node-cores 3" ;;
*) echo "usage: $0 slice|deletes|crash|tight-crash|unloaded|small|peer|awkward [FLAGS]" >&2; exit 2 ;;
esac
shift

name=${NAME:-$case}
reports=${REPORTS:-/var/tmp/levada-reports}
out=$reports/$name
mkdir -p "$reports" && rm -f "$out.json"
"$root/bin/levada-lab" run $flags --db-dir "${SEEDED:-/var/tmp/levada-seeded}" --json "$out.json" "$@" >"$out.log" 2>&1
status=$?
if [ ! -s "$out.json" ]; then
	echo "$name: no report: $(tail -c 400 "$out.log")"
	exit 1
fi

jq -r --arg name "$name" '
	def waits: "\(.p50 * 10 | round / 10)/\(.p99 | round)/\(.max | round)";
	def cores: . * 100 | round / 100;
	[ "\($name): \(if .passed and (.missed | length) > 0 then "MISSED \(.missed | join("; "))"
	    elif .passed then "passed" else "FAILED \(.problems | join("; ") | .[:200])" end)",
	  "\(.clients) clients", "\(.commits_per_s | round) commits/s", "\(.deliveries_per_s | round) deliveries/s",
	  "\(.opens_per_s | round) opens/s", "\(.distinct_views) views",
	  "p50/p99/max ms: commit \(.commit_ms | waits)", "without hot \(.commit_without_hot_ms | waits)",
	  "smallest \(.smallest_audiences_ms | waits)", "open \(.open_ms | waits)", "settle \(.settle_ms | waits)",
	  "load \(.first_load_ms | waits)", "hot row \(.hot_row_ms.max | round)",
	  "action \(.action_ms | waits)", "stalled share \(.stalled_share)", "\(.clients_per_core | round) clients a core",
	  "direct write \(.generators.direct_write_ms | waits)", "lab lag \(.generators.load_lag_ms.p99 | round)",
	  "cores \(.busy_cores | cores) + \(.shared_cores | cores) shared",
	  "anon \(.anon_bytes / 1e6 | round) MB", "\(.bytes_per_client / 1e3 | round) KB a client",
	  "misses \(.misses)", "reads \(.upstream_reads)", "states \(.checked_states)", (.broken // "violations \(.violations)"),
	  (.recovery // empty | "\(.clients) resumed in \(.seconds) s, share \(.resent_share)"),
	  (.failure // empty | "meanwhile others \(.others_commit_ms | waits), open \(.open_ms | waits), misses \(.misses)"),
	  (.took // empty | "took \(map("\(.name) \(.seconds)") | join("/")) s")
	] | join(", ")' "$out.json"
exit $status
