# shellcheck shell=bash
# The hot row, with the target's 5,000 clients for each core of a node. The miss was measured with 150,000 clients on five
# busy machines. This run has never shown it, so its passing does not close the bug: only a run at full size can. On one machine
# the row took at most 106 ms to reach 3,746 clients of one core, and 221 ms to reach 15,002 of four. Beside the rest of CI it took 378 ms.
. lab/known/labrun.sh
on_cores 17 21
run_lab --workload examples/tallyboard/workload --scale 0.025 --clients 5000 --node-cores 1 --tls \
	--seconds 30 --warmup 3 --states 10 --spot-checks 10 --full-clients 5
holds 'r.generators.load_lag_ms.p99 < 250' || invalid "the lab itself was short of cores"
echo "the hot row took up to $(report r.hot_row_ms.max) ms to reach $(report r.hot_row_clients) clients"
holds 'r.hot_row_ms.max <= 1000'
