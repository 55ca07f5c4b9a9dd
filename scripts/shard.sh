#!/bin/sh
# Runs the tests of one Go package in several processes at once, for a package with many tests that cannot share one.
#
#   scripts/shard.sh 4 go test ./internal/pg/tail
set -eu
shards=$1
shift

tests=$("$@" -list .) || { echo "$tests" && exit 1; }
echo "$tests" | awk -v shards="$shards" '
	/^(Test|Example|Fuzz)/ { names[NR % shards] = names[NR % shards] "|" $0 }
	END { for (shard in names) print "-run=^(" substr(names[shard], 2) ")$" }
' | xargs -n 1 -P "$shards" "$@"
