# shellcheck shell=bash
# One of two nodes stands still for a second, which should cost no client its socket.
. lab/known/labrun.sh
(
	until grep -qs 'running second=[0-9]' "$scratch/out"; do sleep 0.2 && [ -d "$scratch" ] || exit; done
	node=$(pgrep -f -- "--data $scratch/levada-lab-[0-9]*/node0") && kill -STOP "$node" && sleep 1 && kill -CONT "$node"
	echo "$node" >"$scratch/stopped"
) &
run_lab --workload examples/tallyboard/workload --scale 0.002 --nodes 2 --seconds 15 --warmup 3 --states 10 --full-clients 5
[ "$(cat "$scratch/stopped")" ] || invalid "no node was stopped"
dropped=$(report 'r.misses_by_kind["dropped connection"] ?? 0')
echo "a standstill of one second cost $dropped clients their sockets"
[ "$dropped" = 0 ]
