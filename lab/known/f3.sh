# Two nodes of one core each, with 4,400 clients a core as in the target, lose their epoch. The bug shows if the new copy takes
# far longer than the first, which had no clients beside it, while each client is refused again and again.
. lab/known/labrun.sh
on_cores 10 15
run_lab --workload examples/tallyboard/workload --scale 0.05 --clients 8800 --commits 150 --nodes 2 --node-cores 1 --tls \
	--fault lose-slot --seconds 10 --warmup 3 --states 10 --spot-checks 10 --full-clients 5 --load-processes 2
set -- $(node_logs | sort | sed -n 's/.*copied from Postgres.* took=//p' |
	awk '/ms$/ { print $0 / 1000; next } /m/ { split($0, t, "m"); print 60 * t[1] + t[2]; next } { print $0 + 0 }')
[ $# -ge 2 ] || invalid "it did not get as far as a second copy"
refused=$(report 'r.events["a try to connect failed: unavailable"] ?? 0')
echo "the first copy took $1 s, and the one after the new epoch $2 s, while 8800 clients were refused $refused times"
if awk "BEGIN { exit !($2 > 1.6 * $1 && $refused > 2.5 * 8800) }"; then
	echo "the new copy was starved: $2 s against $1 s"
	exit 1
fi
