#!/usr/bin/env bash
# One machine's part in a run of the target. lab/README.md gives the order of the steps.
#
#   scripts/target.sh SETTINGS_FILE STEP [ARGUMENTS]
#
# The file sets these, and is the same on all machines but for HOST:
#   HOST                            this machine's name
#   DB STANDBY RECORDS OBSERVER     a machine each
#   LOGS NODES                      machines, separated by spaces
#   KEYS WORK REPORTS               folders: one that all machines get a copy of, one for data, and one for logs
# It may also set BIN, SCALE, LISTEN, NODES_EACH, NODE_FLAGS and LOAD_PROCESSES.
set -euo pipefail
cd "$(dirname "$0")/.."
# shellcheck disable=SC1090
. "$1"
step=$2
shift 2
: "${BIN:=bin}" "${SCALE:=1}" "${LISTEN:=0.0.0.0}" "${NODES_EACH:=3}" "${NODE_FLAGS:=}" "${LOAD_PROCESSES:=28}"
mkdir -p "$KEYS" "$WORK" "$REPORTS"
workload=examples/tallyboard/workload
writers=28 # each has eight connections, since a direct write takes several round trips
slots=$(seq 0 $((NODES_EACH - 1)))

# list joins words with commas, each in a format.
list() { echo "$2" | xargs printf "$1," | sed 's/,$//'; }
addresses() { list %s "$(for host in $NODES; do for n in $slots; do echo "$host:77$n$1"; done; done)"; }
upstream() { echo "postgres://$1@$DB,$STANDBY/app?target_session_attrs=read-write&sslmode=disable"; }
await() { until "$@" >/dev/null 2>&1; do sleep 0.2; done; }
gone() { ! grep -q '^State:.[^Z]' "/proc/$1"/task/*/status; }

ready() {
	until curl -fsk "https://$HOST:77${1}0/ready" >/dev/null; do
		if gone "$(cat "$WORK/sync$1.pid")" 2>/dev/null; then
			tail -n 3 "$REPORTS/sync$1.log" >&2
			exit 1
		fi
		sleep 0.2
	done
}

start() {
	"${@:2}" >>"$REPORTS/$1.log" 2>&1 </dev/null &
	echo $! >"$WORK/$1.pid"
}

stop() {
	kill "-$2" "$(cat "$WORK/$1.pid")"
	await gone "$(cat "$WORK/$1.pid")"
}

postgres() {
	start postgres "$BIN/levada-lab" postgres --dir "$WORK/pg" --listen "$LISTEN" "$@"
	await grep -w ready "$REPORTS/postgres.log"
}

# Postgres refuses to run as root.
pg() {
	local as=()
	[ "$(id -u)" != 0 ] || as=(setpriv --reuid 65534 --regid 65534 --clear-groups)
	"${as[@]}" "$(dirname "$(realpath "$(scripts/postgres.sh)/postgres")")/$1" "${@:2}"
}

follow() {
	[ -s "$WORK/levada.json" ] || "$BIN/levada-lab" config --workload $workload --secret "$secret" --upstream "$(upstream postgres)" >"$WORK/levada.json"
	start "$1" "$BIN/levada" "${@:2}" --all-columns --config "$WORK/levada.json" --upstream "$(upstream levada_engine)" --log "$(list nats://%s "$LOGS")"
}

node() {
	# shellcheck disable=SC2086
	follow "sync$1" serve $NODE_FLAGS --no-tailer --records "postgres://postgres@$RECORDS/postgres" --data "$WORK/sync$1" \
		--listen-cert "$KEYS/cert.pem" --listen-key "$KEYS/key.pem" --listen "$LISTEN:77${1}0" --advertise "$HOST:77${1}0" \
		--admin "$LISTEN:77${1}1" --peer-listen "$LISTEN:77${1}2" --peer-advertise "$HOST:77${1}2"
}

if [ "$step" = keys ]; then
	openssl rand -hex 32 >"$KEYS/secret"
	names=$(list DNS:%s "$NODES" | sed -E 's/DNS:([0-9.]+(,|$))/IP:\1/g')
	exec openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout "$KEYS/key.pem" -out "$KEYS/cert.pem" \
		-subj /CN=levada -addext "subjectAltName=$names"
fi
secret=$(cat "$KEYS/secret")
export LEVADA_CLUSTER_SECRET=cluster$secret LEVADA_ADMIN_TOKEN=admin$secret

case $step in
db) postgres --workload $workload --scale "$SCALE" "$@" ;;
replay) postgres --workload $workload --scale "$SCALE" --disposable "$@" ;;
records) postgres "$@" ;;
standby)
	install -d -m 700 "$WORK/standby"
	[ "$(id -u)" != 0 ] || chown 65534:65534 "$WORK/standby"
	pg pg_basebackup -d "postgres://postgres@$DB?application_name=standby" -D "$WORK/standby" -R -C -S standby -c fast
	printf "listen_addresses = '%s'\nhot_standby_feedback = on\n" "$LISTEN" >>"$WORK/standby/postgresql.auto.conf"
	pg pg_ctl start -t 600 -D "$WORK/standby" -l "$WORK/standby/log" </dev/null
	pg psql "postgres://postgres@$DB" -c "ALTER SYSTEM SET synchronous_standby_names = 'standby'" -c 'SELECT pg_reload_conf()'
	;;
log)
	start log "$BIN/levada" log --name "$HOST" --data "$WORK/log" --listen "$LISTEN:4222" --route-listen "$LISTEN:6222" --routes "$(list %s:6222 "$LOGS")"
	follow tailer tailer
	;;
nodes) for n in $slots; do node "$n"; done ;;
shared-nodes) # for more nodes than the disk has room for copies: all start from the first one's runs, which never change
	node 0 && ready 0 && stop sync0 TERM
	for n in $slots; do
		if [ "$n" != 0 ]; then
			rm -rf "$WORK/sync$n" && mkdir "$WORK/sync$n" && cp -al "$WORK/sync0/copy" "$WORK/sync$n"
			(cd "$WORK/sync0" && find copy -type f ! -name '*.run' -exec cp --remove-destination {} "$WORK/sync$n/{}" ';')
		fi
	done
	for n in $slots; do node "$n"; done
	;;
ready) for n in $slots; do ready "$n"; done ;;
kill) for n in $slots; do stop "sync$n" KILL; done ;;
restart)
	for n in $slots; do
		stop "sync$n" TERM
		node "$n"
		ready "$n"
	done
	;;
monitor) start monitor "$BIN/levada-lab" monitor --observer "$OBSERVER:7800" --name "$HOST" "$@" ;;
clients) for n in $(seq "$1"); do start "clients$n" "$BIN/levada-lab" clients --observer "$OBSERVER:7800"; done ;;
writers) for n in $(seq $writers); do start "writers$n" "$BIN/levada-lab" writers --observer "$OBSERVER:7800"; done ;;
observe)
	start "$1" "$BIN/levada-lab" observe --workload $workload --scale "$SCALE" --bounds target --secret "$secret" \
		--load-processes "$LOAD_PROCESSES" --writers $writers --dir "$WORK/$1" --json "$REPORTS/$1.json" --nodes-ca "$KEYS/cert.pem" \
		--upstream "$(upstream postgres)" --standby "postgres://postgres@$STANDBY/app" \
		--addrs "$(addresses 0)" --admins "$(addresses 1)" "${@:2}"
	;;
report) await gone "$(cat "$WORK/$1.pid")" && tail -n 40 "$REPORTS/$1.log" ;;
check) # each run in turn, since a check takes the replay database to its run's end
	nice "$BIN/levada-lab" check --dir "$WORK/$1" --json "$REPORTS/$1.json" --replay "postgres://postgres@$OBSERVER/app" "${@:2}"
	;;
mark) "$BIN/levada-lab" mark --observer "$OBSERVER:7800" "$@" ;;
stop-primary) # prints the checker's slot, which promote reads
	pg pg_ctl stop -m immediate -D "$WORK/pg/data" >&2
	cd "$WORK/pg/data" && tar -c pg_replslot/lab_check_* pg_logical/snapshots
	;;
promote)
	tar -x -C "$WORK/standby"
	pg pg_ctl restart -t 600 -D "$WORK/standby" -l "$WORK/standby/log" </dev/null
	pg pg_ctl promote -t 600 -D "$WORK/standby"
	;;
*) echo "there is no step $step" >&2 && exit 2 ;;
esac
