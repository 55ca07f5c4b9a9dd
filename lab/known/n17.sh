# shellcheck shell=bash
# The death of a node, whose clients are without updates until another has taken them in.
. lab/known/labrun.sh
run_lab --workload examples/tallyboard/workload --scale 0.025 --nodes 2 --clients 3000 --node-cores 1 --fault kill-node \
	--seconds 30 --warmup 3 --states 10 --spot-checks 10 --full-clients 5
echo "a dead node's clients were current after $(report r.recovery.seconds) s"
holds 'r.recovery.seconds <= 1'
