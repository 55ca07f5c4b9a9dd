#!/bin/sh
# Stands in for bin/levada in a test rig whose tables have no lists of columns, and which passes no environment on.
LEVADA_ALL_COLUMNS=true exec "$(dirname "$0")/../bin/levada" "$@"
