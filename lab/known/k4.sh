# shellcheck shell=bash
# One client in a hundred attacks the node, and another lurks. No honest client should wait for over a second, or be refused.
# A client that the workload has signed in to an attacker's account is not judged, since a node can only limit accounts.
. lab/known/labrun.sh
on_cores 12 16
run_lab --workload examples/tallyboard/workload --scale 0.025 --clients 3300 --node-cores 1 --tls \
	--scenario hostile,lurking,strangers --seconds 15 --warmup 0 --states 10 --spot-checks 10 --full-clients 5
events() { report "r.events?.[\"a healthy client on $1\"] ?? 0"; }
longest=$(report 'Math.max(r.commit_ms.max, r.open_ms.max, r.first_load_ms.max)')
long=$(events 'another account waited for over a second')
excused=$(events "an attacker's account waited for over a second")
refused=$(($(report 'r.misses_by_kind?.["refused query"] ?? 0') - $(events "an attacker's account had a query refused")))
echo "under attack, honest clients waited up to $longest ms, and $refused of their queries were refused; $long waits were over a second"
holds "$long === 0 && ($longest <= 1000 || $excused > 0) && $refused === 0"
