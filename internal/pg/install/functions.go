package install

import (
	"cmp"
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
)

// hostFunction is a function of Postgres's that reaches its files, its WAL or other sessions. A managed host may have
// revoked or replaced any of those, and only calling one tells.
type hostFunction struct {
	name      string
	arguments string // with which it does nothing, or fails for a reason other than a refusal
	// without says what Levada cannot do without it. If that is empty, it cannot sync at all.
	without string
}

var hostFunctions = []hostFunction{
	{name: "pg_control_system"},
	{name: "pg_postmaster_start_time"},
	{name: "pg_is_in_recovery"},
	{name: "pg_current_wal_lsn"},
	{name: "pg_current_wal_insert_lsn"},
	{name: "pg_current_wal_flush_lsn"},
	{name: "pg_walfile_name", arguments: "'1/1'"},
	{name: "pg_logical_emit_message", arguments: "true, '" + pg.BarrierPrefix + "', ''::text"},
	{name: "pg_create_logical_replication_slot", arguments: "'', 'pgoutput'"},
	{name: "pg_drop_replication_slot", arguments: "''"},
	{name: "pg_xact_status", arguments: "'0'"},
	{name: "pg_relation_filenode", arguments: "0"},
	{name: "pg_stat_get_activity", arguments: "0"},
	{name: "pg_stat_get_backend_idset"},
	{name: "pg_stat_get_backend_pid", arguments: "0"},
	{name: "pg_stat_get_backend_wait_event_type", arguments: "0"},
	{name: "pg_blocking_pids", arguments: "0"},
	{"pg_terminate_backend", "0, 0", "end a session of its own that hangs"},
	{"pg_cancel_backend", "0", "have a slow write give way to your app"},
	{"pg_get_multixact_members", "'0'", "tell who has changed a row that several transactions lock"},
	{"pg_copy_logical_replication_slot", "'', '', true", "run a second tailer"},
	{"pg_create_physical_replication_slot", "''", "tell a full disk from a commit that cannot be decoded"},
	{"pg_logical_slot_peek_binary_changes", "'', '0/1', 0", "clear what a failed stream has left on the disk"},
}

// RefusedFunctions tries those that sync needs, or else the others, and returns a problem for each that the server refuses.
// The role must be allowed to replicate, and wal_level must be logical, or Postgres refuses some for that reason.
func RefusedFunctions(ctx context.Context, conn *pgx.Conn, needed bool) (refused pg.Problems, _ error) {
	// Each call is rolled back. Catching its failure keeps that out of Postgres's log.
	const try = `begin
			perform %s(%s);
			raise division_by_zero;
		exception when feature_not_supported or insufficient_privilege or undefined_function or object_not_in_prerequisite_state then
			refusals := refusals || jsonb_build_object('%[1]s', array[sqlerrm, (
				select string_agg(oid::regprocedure::text, ', ') from pg_proc
				where proname = '%[1]s' and pronamespace = 'pg_catalog'::regnamespace and not has_function_privilege(oid, 'execute'))]);
		when others then
			null;
		end;`
	var tries string
	for _, f := range hostFunctions {
		if needed == (f.without == "") {
			tries += fmt.Sprintf(try, f.name, f.arguments)
		}
	}
	_, err := conn.Exec(ctx, `do $$ declare refusals jsonb := '{}'; begin
		set local client_min_messages = error;
		set local synchronous_commit = off; -- the standbys may be away
		`+tries+`
		perform set_config('levada.refusals', refusals::text, false); end $$`)
	var role string
	var refusals map[string][2]string // the error, and the signatures that this role may not execute
	if err == nil {
		err = conn.QueryRow(ctx, "select current_setting('levada.refusals')::jsonb, quote_ident(current_user)").Scan(&refusals, &role)
	}
	for _, f := range hostFunctions {
		refusal, found := refusals[f.name]
		if !found {
			continue
		}
		fix := "ask your provider to allow it"
		if refusal[1] != "" {
			fix = fmt.Sprintf("run GRANT EXECUTE ON FUNCTION %s TO %s, or ask your provider to", refusal[1], role)
		}
		refused.Add("this server refuses %s (%s), without which Levada cannot %s: %s", f.name, refusal[0], cmp.Or(f.without, "sync"), fix)
	}
	return refused, err
}
