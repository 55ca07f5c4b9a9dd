#!/bin/sh
set -eu
sql() { psql -qAt -v ON_ERROR_STOP=1 "$APP" -c "$1"; }

sql "CREATE TABLE book (id serial PRIMARY KEY, title text)"
pg_dump --data-only -f dump "$APP"
seen=$(sql "INSERT INTO book (title) VALUES ('lost') RETURNING id")
psql -q "$APP" -c "TRUNCATE book" -f dump
sql "INSERT INTO book (title) VALUES ('new')"
test "$(sql "DELETE FROM book WHERE id = $seen RETURNING title")" = new
