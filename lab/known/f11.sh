# Three busy nodes of one core each. One is replaced by an empty one, so its 5,000 clients go to the other two, which never lose
# the log. Those two must keep their own clients while they load that crowd. The bug showed in two runs of four.
. lab/known/labrun.sh
on_cores 0 9
run_lab --workload examples/tallyboard/workload --scale 0.05 --clients 15000 --commits 1200 --nodes 3 --node-cores 1 --tls \
	--fault wipe-node --seconds 50 --warmup 3 --states 10 --spot-checks 10 --full-clients 5 --load-processes 3
! grep -q 'generator fell short' "$scratch/out" || invalid "the lab itself was short of cores"
sent=$(node_logs | grep -c 'asks its clients to move.*behind')
echo "$sent times a node that was behind with its own work asked its clients to move; recovery took $(report r.recovery.seconds) s"
[ "$sent" -eq 0 ]
