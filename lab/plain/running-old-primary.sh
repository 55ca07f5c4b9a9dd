#!/bin/sh
set -eu
sql() { psql -qAt -v ON_ERROR_STOP=1 "$1" -c "$2"; }
await() { until [ "$(sql "$1" "$2")" = t ]; do sleep 0.1; done; }

# Postgres does not run as root. The standbys listen only on sockets in this folder.
standbys=$(mktemp -d)
as_owner() { if [ "$(id -u)" = 0 ]; then (cd / && setpriv --reuid nobody "$@"); else "$@"; fi; }
trap 'for name in a b; do as_owner pg_ctl -D "$standbys/$name" -m immediate stop; done; rm -rf "$standbys"' EXIT
[ "$(id -u)" != 0 ] || chown nobody "$standbys"

sql "$APP" "CREATE TABLE book (title text)"
for name in a b; do
	as_owner pg_basebackup -d "$APP" -D "$standbys/$name" -R -c fast
	echo "local all all trust" >>"$standbys/$name/pg_hba.conf"
	as_owner mkdir "$standbys/$name.socket"
	as_owner pg_ctl -D "$standbys/$name" -l "$standbys/$name.log" -w start \
		-o "-p 5432 -c cluster_name=$name -c listen_addresses= -k $standbys/$name.socket"
done
sql "$APP" "ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (a, b)'"
sql "$APP" "SELECT pg_reload_conf()"
await "$APP" "SELECT count(*) = 2 FROM pg_stat_replication WHERE sync_state = 'quorum'"

as_owner pg_ctl -D "$standbys/a" -w promote
new="host=$standbys/a.socket port=5432 dbname=postgres user=$(sql "$APP" "SELECT current_user")"
await "$APP" "SELECT count(*) = 1 FROM pg_stat_replication"
sql "$APP" "INSERT INTO book VALUES ('confirmed by the old primary and its quorum')"
test "$(sql "$APP" "SELECT pg_is_in_recovery(), count(*) FROM book")" = "f|1"
test "$(sql "$new" "SELECT pg_is_in_recovery(), count(*) FROM book")" = "f|0"
