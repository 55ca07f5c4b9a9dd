#!/usr/bin/env bash
# Fails Postgres over under 5,000 clients for each core of a node, with an RSA certificate. All must be current within
# the 30 s of spec/node.md. It is judged by the clock, and needs eight idle cores, 8 GB and two minutes. Run `make build` first.
# Arguments go to the run.
. lab/known/labrun.sh
run_lab --workload examples/tallyboard/workload --scale 0.05 --clients 15000 --commits 150 --nodes 3 --node-cores 1 --tls --rsa \
	--fault failover-postgres --seconds 10 --warmup 3 --states 10 --spot-checks 10 --full-clients 5 --load-processes 5 "$@"
node_logs | grep -E 'copied from Postgres|took a checkpoint' | sort
holds r.passed
