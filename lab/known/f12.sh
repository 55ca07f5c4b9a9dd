# Quaydesk on one core, with twice the clients and two thirds more commits than docs/faults.md says that it bears.
# The node may be late, but the run must have no violation.
. lab/known/labrun.sh
on_cores 7 11
run_lab --workload examples/quaydesk/workload --scale 0.025 --node-cores 1 --seconds 30 --warmup 5 --clients 6000 --commits 2000 \
	--states 5 --spot-checks 5 --full-clients 5
! grep -q 'generator fell short' "$scratch/out" || invalid "the lab itself was short of cores"
report '`${r.violations} violations, by promise ${JSON.stringify(r.check.by_promise ?? {})}; p99 was ${r.commit_ms.p99} ms`'
$(report 'r.violations === 0')
