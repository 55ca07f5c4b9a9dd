#!/bin/sh
set -eu
sql() { psql -qAt -v ON_ERROR_STOP=1 "$APP" -c "$1"; }

sql "CREATE TABLE folder (id serial PRIMARY KEY, name text); CREATE TABLE sheet (folder int)"
pg_dump -Fc -t 'folder*' -f dump "$APP"
seen=$(sql "INSERT INTO folder (name) VALUES ('lost') RETURNING id")
pg_restore --clean -d "$APP" dump
sql "INSERT INTO folder (name) VALUES ('new')"
sql "INSERT INTO sheet VALUES ($seen)"
test "$(sql "SELECT name FROM sheet JOIN folder ON id = folder")" = new
