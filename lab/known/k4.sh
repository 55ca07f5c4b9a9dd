# One client in a hundred attacks the node, and another lurks. No honest client should wait for over a second, or be refused.
. lab/known/labrun.sh
on_cores 12 16
run_lab --workload examples/tallyboard/workload --scale 0.025 --clients 3300 --node-cores 1 --tls \
	--scenario hostile,lurking,strangers --seconds 15 --warmup 0 --states 10 --spot-checks 10 --full-clients 5
longest=$(report 'Math.max(r.commit_ms.max, r.open_ms.max, r.first_load_ms.max)')
refused=$(report 'r.misses_by_kind?.["refused query"] ?? 0')
echo "under attack, honest clients waited up to $longest ms, and $refused of their queries were refused"
$(report "$longest <= 1000 && $refused === 0")
