#!/bin/sh
# Runs every fault, and hostile clients, on both example workloads, and prints a table of the results. Arguments go
# to each run. The fault full-disk mounts a tmpfs, and so needs root or user namespaces. guests:NAME is that fault
# with the TypeScript client.
#
#   FAULTS     which to run, if not all          JOBS   how many runs at once; each wants about three cores
#   WORKLOADS  likewise                          OUT    the folder for the reports; the table counts all that are in it
set -u
cd "$(dirname "$0")/.." || exit
: "${OUT:=bin/soak}" "${JOBS:=1}" "${WORKLOADS:=tallyboard quaydesk}"
: "${FAULTS=kill-node pause-node cut-node cut-from-log cut-from-postgres wipe-node wipe-all-nodes stale-disk corrupt-disk full-disk kill-tailer pause-tailer
	kill-log pause-log pause-log-machine wipe-log kill-records wipe-records restart-postgres failover-postgres lose-slot new-epoch
	slow-clients overload slow-machine storm busy-postgres write-outage rolling-restart bad-links power-cut replace-machine
	kill-records+restart-postgres kill-records+lose-slot wipe-records+failover-postgres mixed hostile hostile-declared
	migrate migrate-no-trigger migrate+cut-node+kill-tailer migrate+power-cut migrate+overload
	guests:kill-node guests:cut-node guests:pause-node guests:wipe-records guests:lose-slot guests:failover-postgres
	guests:migrate guests:bad-links guests:mixed
	migrate+restart-postgres migrate+failover-postgres migrate+lose-slot
	migrate-no-trigger+restart-postgres migrate-no-trigger+failover-postgres migrate-no-trigger+lose-slot}"

if [ "${1:-}" = one ]; then
	fault=$2 workload=$3 report=$OUT/$2.$3.$STARTED
	shift 3
	guests="--guests scripts/guests.sh --clients 24 --full-clients 1"
	case $fault in
	guests:mixed) flags="--fault mixed $guests --seconds 120" ;;
	guests:*) flags="--fault ${fault#guests:} $guests --seconds 30" ;;
	hostile) flags="--scenario hostile,lurking --seconds 120" ;;
	hostile-declared) flags="--scenario hostile,lurking --declared-only --seconds 120" ;;
	mixed) flags="--fault mixed --scenario all --mutators --seconds 300" ;;
	*) flags="--fault $fault --scenario all --mutators --seconds 30" ;;
	esac
	if bin/levada-lab run --workload "examples/$workload/workload" --db-dir "${LEVADA_LAB_DB_DIR:-$OUT/seeded}" \
		--scale 0.002 --commits 100 --nodes 3 --full-clients 100 --warmup 5 --states 2000 $flags \
		--json "$report.json" "$@" >"$report.txt" 2>&1; then
		echo "right $fault on $workload: $(grep -m 1 -E '^(PASSED|MISSED)' "$report.txt")"
		exit 0
	fi
	echo "FAIL  $fault on $workload: $(grep -m 1 '^FAILED' "$report.txt" || tail -n 1 "$report.txt"); see $report.txt"
	exit 1
fi

mkdir -p "$OUT"
STARTED="$(date +%Y%m%d-%H%M%S)"
export OUT STARTED
for fault in $FAULTS; do
	for workload in $WORKLOADS; do echo one "$fault" "$workload" "$@"; done
done | xargs -r -L 1 -P "$JOBS" scripts/soak.sh
status=$?

echo "| fault | runs | passed | states checked | longest stall, s | recovery, s | violations |"
for fault in $(ls "$OUT" | sed -n 's/\..*\.txt$//p' | sort -u); do
	cat "$OUT/$fault".*.json | jq -rs --arg fault "$fault" --arg runs "$(ls "$OUT/$fault".*.txt | wc -l)" '
		def longest(f): [.[].failure.windows[]? | f] | max // 0 | . * 10 | round / 10;
		"| `\($fault)` | \($runs) | \(map(select(.passed)) | length) | \(map(.checked_states) | add) | " +
		"\(longest(.stall_s)) | \(longest(.recovered_s - .undone_s)) | \(map(.violations) | add) |"'
done
exit $status
