#!/bin/sh
# Says that a stage cannot run on this machine. With CI=true it fails, since a pass would vouch for what was not tested.
if [ "${CI:-}" = true ]; then
	echo "cannot test $*" >&2
	exit 1
fi
echo "NOT TESTED: $*"
