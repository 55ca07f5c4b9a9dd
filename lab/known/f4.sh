# A node of one core has 4,400 clients, as in the target, and uses a third of that core. Another node dies, and its 2,200 clients
# come over TLS. The first node's own clients must still get their commits within a second.
. lab/known/labrun.sh
on_cores 16 20
run_lab --workload examples/tallyboard/workload --scale 0.025 --clients 6600 --nodes 2 --node-cores 1 --first-share 0.33 --tls \
	--fault kill-node --seconds 20 --warmup 3 --states 10 --spot-checks 10 --full-clients 5
$(report 'r.passed && r.generators.load_lag_ms.p99 < 250') || invalid "it failed, or the lab itself was short of cores"
echo "p99 was $(report r.failure.others_commit_ms.p99) ms while the crowd arrived, and $(report r.commit_ms.p99) ms otherwise"
if $(report 'r.failure.others_commit_ms.p99 > 1000'); then
	echo "the crowd held up the survivor's own clients"
	exit 1
fi
