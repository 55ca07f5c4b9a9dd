#!/bin/sh
# An hour of clients coming and going, to see whether anything grows. It needs curl and psql, and Linux.
#
#   scripts/hour.sh FOLDER [further flags of levada-lab run]
#
# The folder gets a sample for each minute (hour.csv), their plot (hour.svg), heap profiles, and the lab's report.
# What is kept for days by default is kept for minutes here, so that it is collected within the hour.
set -u
root=$(dirname "$0")/..
out=${1:?usage: $0 FOLDER [FLAGS]}
shift
mkdir -p "$out"

# flag prints the value that a process was given for a flag.
flag() { tr '\0' '\n' <"/proc/$1/cmdline" | sed -n "/^--$2\$/{n;p;}"; }
mib() { echo "$(($(du -sb "$1" 2>/dev/null | cut -f1) / 1024))/1024"; }

sample_node() {
	admin=$(flag "$1" admin) data=$(flag "$1" data)
	node=$(basename "$data")
	token=$(tr '\0' '\n' <"/proc/$1/environ" | sed -n 's/^LEVADA_ADMIN_TOKEN=//p')
	curl -s -u "admin:$token" -o "$out/$node-$minute.heap" "$admin/debug/pprof/heap?gc=1"
	curl -s "$admin/metrics" | awk -v node="$node" '
		$1 == "go_goroutines" { print "goroutines," node "," $2 }
		$1 == "process_open_fds" { print "open files," node "," $2 }
		$1 == "go_memstats_heap_alloc_bytes" { print "live heap (MiB)," node "," $2 / 2^20 }'
	awk -v node="$node" '$1 == "RssAnon:" { print "anonymous memory (MiB)," node "," $2 / 1024 }' "/proc/$1/status"
	echo "copy on disk (MiB),$node,$(mib "$data")"
}

sample_databases() {
	psql -qAt "$(flag "$1" records)" -c "
		SELECT 'records,all,' || count(*) || E'\nrecord database (MiB),all,' || pg_database_size(current_database()) / 2.0^20
		FROM levada.record"
	psql -qAt "$(flag "$1" upstream | sed 's,//[^@]*@,//postgres@,')" -c "
		SELECT 'ledger rows,all,' || count(*) FROM levada.ledger UNION ALL
		SELECT 'app database (MiB),all,' || pg_database_size(current_database()) / 2.0^20 UNION ALL
		SELECT 'WAL kept by the slot (MiB),all,' || max(pg_current_wal_lsn() - restart_lsn) / 2.0^20
		FROM pg_replication_slots WHERE slot_name ~ '^levada' AND slot_name !~ 'lab'"
}

sample() {
	for pid in $(pgrep -P "$lab" -f 'levada serve'); do
		sample_node "$pid"
	done
	sample_databases "$pid"
	for role in log tailer; do
		pid=$(pgrep -P "$lab" -f "levada $role")
		awk -v role=$role '$1 == "RssAnon:" { print "other memory (MiB)," role "," $2 / 1024 }' "/proc/$pid/status"
		if [ $role = log ]; then echo "log on disk (MiB),all,$(mib "$(flag "$pid" data)")"; fi
	done
}

"$root/bin/levada-lab" run --workload "$root/examples/tallyboard/workload" --scale 0.02 --clients 2000 --nodes 2 \
	--churn 0.01 --warmup 10 --seconds 3600 --full-clients 20 --states 1000 --env LEVADA_LOG_MIB=8 \
	--node-config '{"records_mib": 64, "ledger_s": 1200}' --json "$out/report.json" "$@" >"$out/lab.log" 2>&1 &
lab=$!
until grep -qs 'all clients are loaded' "$out/lab.log"; do
	kill -0 $lab 2>/dev/null || { cat "$out/lab.log"; exit 1; }
	sleep 1
done

sleep 15 # for the warm-up, and the first records
echo "minute,what,whose,value" >"$out/hour.csv"
began=$(date +%s) minute=0
while pgrep -P $lab -f 'levada-lab clients' >/dev/null; do
	sample | awk -F'[,/]' -v minute=$minute '{ printf "%d,%s,%s,%.1f\n", minute, $1, $2, $3 / ($4 ? $4 : 1) }' >>"$out/hour.csv"
	minute=$((minute + 1))
	sleep $((began + 60 * minute - $(date +%s)))
done
awk -f "$root/scripts/hour.awk" "$out/hour.csv" >"$out/hour.svg"
wait $lab
