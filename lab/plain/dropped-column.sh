#!/bin/sh
set -eu
sql() { psql -qAt -v ON_ERROR_STOP=1 -v VERBOSITY=sqlstate "$APP" -c "$1"; }
request() { sql "BEGIN; INSERT INTO note VALUES ('$1'); SELECT legacy FROM account; COMMIT"; }

sql "CREATE TABLE note (body text); CREATE TABLE account (legacy text)"
request before
sql "ALTER TABLE account DROP legacy"
request after 2>&1 | grep 42703
test "$(sql "TABLE note")" = before
