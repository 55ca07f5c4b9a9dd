#!/bin/sh
set -eu
sql() { psql -qAt -v ON_ERROR_STOP=1 "$APP" -c "$1"; }

sql "CREATE TABLE post (id int PRIMARY KEY, slug text NOT NULL);
  CREATE FUNCTION slug() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.slug := NEW.id; RETURN NEW; END';
  CREATE TRIGGER slug BEFORE INSERT ON post FOR EACH ROW EXECUTE FUNCTION slug()"
pg_dump --clean -f dump "$APP"
sed '/^DROP TRIGGER/q' dump | psql -q "$APP" # the restore, as far as its first step
sql "INSERT INTO post (id) VALUES (1)" 2>&1 | grep 'not-null'
test "$(sql "INSERT INTO post VALUES (2, 'own') RETURNING slug")" = own
sed '/^DROP TRIGGER/d' dump | psql -q -v ON_ERROR_STOP=1 "$APP"
test "$(sql "SELECT count(*) FROM post")" = 0
