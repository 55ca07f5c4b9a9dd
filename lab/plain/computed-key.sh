#!/bin/sh
set -eu
sql() { psql -qAt -v ON_ERROR_STOP=1 "$APP" -c "$1"; }

sql "CREATE SEQUENCE s; CREATE TABLE invoice (id text PRIMARY KEY DEFAULT 'INV-' || 10000 + nextval('s'), customer text)"
pg_dump -Fc -f dump "$APP"
link=$(sql "INSERT INTO invoice (customer) VALUES ('Ann') RETURNING id")
pg_restore --clean -d "$APP" dump
sql "INSERT INTO invoice (customer) VALUES ('Bob')"
test "$(sql "SELECT customer FROM invoice WHERE id = '$link'")" = Bob
