#!/usr/bin/env bash
# One machine's part in a run of a copy that does not fit its node's memory: 7.5 GB, 2,000 clients, 300 commits a second.
#
#   scripts/large-copy.sh db|node|load DB_HOST NODE_HOST WORK REPORTS [further flags of levada-lab observe]
#
# Start the three parts at once, each on its machine, with the same 64 hex digits in SECRET. Each waits for what it needs, and
# "load" ends with the report. Stop the others yourself. The network must be trusted. SCALE, PORT and LISTEN may be set too.
set -euo pipefail
cd "$(dirname "$0")/.."
part=$1 db=$2 node=$3 work=$4 reports=$5
: "${SECRET:?}" "${SCALE:=1.4}" "${PORT:=7700}" "${LISTEN:=0.0.0.0}"
mkdir -p "$work" "$reports"
workload=(--workload examples/tallyboard/workload)
export LEVADA_ADMIN_TOKEN=admin$SECRET
trap 'jobs -p | xargs -r kill 2>/dev/null || true' EXIT

upstream() { echo "postgres://$1@$db:$((PORT + 2))/app"; }
await() { until "$@" >/dev/null 2>&1; do sleep 0.5; done; }
configure() { bin/levada-lab config "${workload[@]}" --secret "$SECRET" --upstream "$(upstream postgres)" >"$work/levada.json"; }
listens() { : <"/dev/tcp/127.0.0.1/$1"; }

case $part in
db) exec bin/levada-lab postgres "${workload[@]}" --scale "$SCALE" --dir "$work/pg" --listen "$LISTEN" --port $((PORT + 2)) ;;
node)
	await configure
	exec bin/levada serve --config "$work/levada.json" --upstream "$(upstream levada_engine)" --data "$work/node" \
		--listen "$LISTEN:$PORT" --admin "$LISTEN:$((PORT + 1))"
	;;
load)
	bin/levada-lab postgres "${workload[@]}" --scale "$SCALE" --dir "$work/replay" --port $((PORT + 3)) --disposable \
		>"$reports/replay.log" 2>&1 &
	await grep -w ready "$reports/replay.log"
	await curl -fs "http://$node:$PORT/ready"
	for role in clients writers; do
		(await listens $((PORT + 4)) && exec bin/levada-lab $role --observer "127.0.0.1:$((PORT + 4))") >"$reports/$role.log" 2>&1 &
	done
	bin/levada-lab observe "${workload[@]}" --scale "$SCALE" --secret "$SECRET" --listen "127.0.0.1:$((PORT + 4))" \
		--upstream "$(upstream postgres)" --replay "postgres://postgres@127.0.0.1:$((PORT + 3))/app" \
		--addrs "$node:$PORT" --admins "$node:$((PORT + 1))" --dir "$work/run" --json "$reports/large-copy.json" \
		--clients 2000 --commits 300 --seconds 120 --warmup 60 --states 50 --spot-checks 50 "${@:6}"
	;;
*) echo "there is no part $part" >&2 && exit 2 ;;
esac
