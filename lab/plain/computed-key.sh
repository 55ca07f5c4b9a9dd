#!/bin/sh
set -eu
sql() { psql -qAt -v ON_ERROR_STOP=1 "$APP" -c "$1"; }

sql "CREATE SEQUENCE s;
  CREATE FUNCTION next_key() RETURNS text LANGUAGE sql AS \$\$SELECT 'INV-' || nextval('s')\$\$;
  CREATE FUNCTION set_key() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id := next_key(); RETURN NEW; END';
  CREATE TABLE by_sum (id int PRIMARY KEY DEFAULT 10000 + nextval('s'), customer text);
  CREATE TABLE by_function (id text PRIMARY KEY DEFAULT next_key(), customer text);
  CREATE TABLE by_trigger (id text PRIMARY KEY, customer text);
  CREATE TRIGGER set_key BEFORE INSERT ON by_trigger FOR EACH ROW EXECUTE FUNCTION set_key()"
for table in by_sum by_function by_trigger; do
	pg_dump -Fc -f dump "$APP"
	link=$(sql "INSERT INTO $table (customer) VALUES ('Ann') RETURNING id")
	pg_restore --clean -d "$APP" dump
	sql "INSERT INTO $table (customer) VALUES ('Bob')"
	test "$(sql "SELECT customer FROM $table WHERE id = '$link'")" = Bob
done
