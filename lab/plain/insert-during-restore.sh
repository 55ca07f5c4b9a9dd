#!/bin/sh
set -eu
sql() { psql -qAt -v ON_ERROR_STOP=1 "$APP" -c "$1"; }

sql "CREATE TABLE book (id serial PRIMARY KEY, title text)"
pg_dump -Fc -f dump "$APP"
seen=$(sql "INSERT INTO book (title) VALUES ('lost') RETURNING id")
sql "DROP TABLE book"
pg_restore --section pre-data --section data -d "$APP" dump
sql "INSERT INTO book (title) VALUES ('new')"
pg_restore --section post-data -d "$APP" dump
test "$(sql "DELETE FROM book WHERE id = $seen RETURNING title")" = new
