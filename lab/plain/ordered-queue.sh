#!/bin/sh
set -eu
sql() { psql -qAt -v ON_ERROR_STOP=1 "$APP" "$@"; }

# Each of 200 requests waits 5 ms, as for another service, and may begin only once the one before it has committed.
sql -c "CREATE TABLE done (at timestamptz DEFAULT clock_timestamp())"
seq 200 | sed 's/.*/BEGIN; SELECT pg_sleep(0.005); INSERT INTO done DEFAULT VALUES; COMMIT;/' | sql >/dev/null
test "$(sql -c "SELECT max(at) - min(at) >= 199 * interval '5 ms' FROM done")" = t
