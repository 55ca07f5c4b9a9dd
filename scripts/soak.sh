#!/bin/sh
# Runs every fault, and hostile clients, on both example workloads. Each report goes to bin/soak, and arguments go to
# each run. The fault full-disk mounts a tmpfs, and so fails unless this runs as root.
set -u
cd "$(dirname "$0")/.."
out=bin/soak failed=""
mkdir -p $out

run() {
	name=$workload-$1
	shift
	if bin/levada-lab run --workload "examples/$workload/workload" --db-dir "${LEVADA_LAB_DB_DIR:-$out/seeded}" \
		--scale 0.002 --commits 100 --nodes 3 --full-clients 100 --warmup 5 --seconds 30 --states 2000 \
		--json "$out/$name.json" "$@" >"$out/$name.txt" 2>&1; then
		echo "ok    $name"
	else
		echo "FAIL  $name: see $out/$name.txt"
		failed=yes
	fi
}

for workload in tallyboard quaydesk; do
	for fault in kill-node pause-node cut-node wipe-node stale-disk corrupt-disk full-disk kill-tailer pause-tailer \
		kill-log wipe-log kill-records wipe-records restart-postgres failover-postgres lose-slot slow-clients \
		overload rolling-restart kill-records+restart-postgres kill-records+lose-slot wipe-records+failover-postgres; do
		run $fault --fault $fault --scenario all "$@"
	done
	run mixed --fault mixed --scenario all --seconds 300 "$@"
	run hostile --scenario hostile --seconds 120 "$@"
done
test -z "$failed"
