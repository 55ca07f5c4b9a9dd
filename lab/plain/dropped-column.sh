#!/bin/sh
set -eu
sql() { psql -qAt -v ON_ERROR_STOP=1 -v VERBOSITY=sqlstate "$APP" -c "$1"; }
request() { sql "BEGIN; INSERT INTO note VALUES ('$1'); SELECT legacy, one() FROM account; COMMIT"; }

fails_after() {
	sql "DROP SCHEMA public CASCADE; CREATE SCHEMA public;
	  CREATE TABLE note (body text); CREATE TABLE account (legacy text); CREATE FUNCTION one() RETURNS int LANGUAGE sql RETURN 1"
	request before
	sql "$1"
	request after 2>&1 | grep "$2"
	test "$(sql "TABLE note")" = before
}
fails_after "ALTER TABLE account DROP legacy" 42703
fails_after "ALTER TABLE account RENAME legacy TO modern" 42703
fails_after "DROP TABLE account" 42P01
fails_after "ALTER TABLE account RENAME TO customer" 42P01
fails_after "DROP FUNCTION one" 42883
