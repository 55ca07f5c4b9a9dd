# shellcheck shell=bash
# A new epoch with 15 million rows, on nodes of one core. No client can be current before its node has a new copy, and that
# alone takes longer than the 30 s of docs/faults.md. The clients are few, so that the lab itself is not short of cores.
# scripts/crowd.sh with --nodes 4 --clients 22000 misses them too, with a sixth of the rows.
. lab/known/labrun.sh
on_cores 0 3
run_lab --workload examples/tallyboard/workload --scale 0.3 --clients 300 --commits 50 --nodes 2 --node-cores 1 \
	--fault lose-slot --seconds 10 --warmup 3 --states 5 --spot-checks 5 --full-clients 5
node_logs | grep -E 'copied from Postgres|took a checkpoint' | sort
if grep -E 'recovery from .* and may take 30s' "$scratch/out"; then
	echo "the clients were not all served again for $(report r.recovery.seconds) s"
	exit 1
fi
holds r.passed || invalid "it failed otherwise"
