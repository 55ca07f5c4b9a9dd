# A failover of Postgres, with the target's 4,400 clients for each core of a node. At full size, most clients were still
# not served after six minutes. One machine can show only that the 30 s of docs/faults.md are missed.
. lab/known/labrun.sh
on_cores 0 6
run_lab --workload examples/tallyboard/workload --scale 0.05 --clients 8800 --commits 150 --nodes 2 --node-cores 1 --tls \
	--fault failover-postgres --seconds 10 --warmup 3 --states 10 --spot-checks 10 --full-clients 5 --load-processes 2
if $(report 'r.recovery.seconds > 30'); then
	echo "the clients were not all served again for $(report r.recovery.seconds) s"
	exit 1
fi
$(report r.passed) || invalid "it failed otherwise"
