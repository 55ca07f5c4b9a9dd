#!/bin/sh
# Shows where the waits and the cores of a run of scripts/measure.sh went.
#
#   scripts/measure.sh slice --profile /var/tmp/levada-reports/slice && scripts/where.sh slice [LINES]
#
# A slow second in "direct_write_p99" is Postgres's; one in "open_p99" too is the node's, or the lab's if its lag is high.
set -u
out=${REPORTS:-/var/tmp/levada-reports}/${1:?name a run}
lines=${2:-25}

jq -r '
	.seconds as $seconds | [.timeline[] | select(.second >= 0 and .second < $seconds)] as $moments
	| ("without_hot_p99", "direct_write_p99", "open_p99") as $name
	| "\($name): \($moments | map(.[$name] | round) | join(" "))"' "$out.json"

for profile in "$out"/node*.cpu.pprof; do
	[ -s "$profile" ] || continue
	for order in -flat -cum; do
		printf '%s %s: ' "${profile##*/}" $order
		go tool pprof -top $order -nodecount "$lines" "$profile" 2>/dev/null |
			awk -v column="$([ $order = -flat ] && echo 2 || echo 5)" '
				listing { name = $6; sub(/.*\//, "", name); gsub(/[(*)]/, "", name); printf "%s %.1f, ", name, $column }
				$1 == "flat" { listing = 1 }'
		echo
	done
done
