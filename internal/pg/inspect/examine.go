package inspect

import (
	"context"
	"errors"
	"time"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/room"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/tail"
	"github.com/levada-sync/levada/internal/row"
)

// Slot is a replication slot, as an operator needs to know it.
type Slot struct {
	Name        string `json:"name"`
	Ours        bool   `json:"ours"`
	Second      string `json:"second,omitempty"`  // the address of the second tailer, if the slot has one
	Owner       string `json:"holder"`            // the address of whoever reads it; empty if nobody does
	Lost        bool   `json:"lost"`              // Postgres has removed WAL that it needs
	Kept        int64  `json:"kept_bytes"`        // of WAL that Postgres cannot remove because of it
	Unconfirmed int64  `json:"unconfirmed_bytes"` // of that, what its reader has not confirmed
	Limit       int64  `json:"limit_bytes"`       // max_slot_wal_keep_size; negative for none
}

// Slots returns every slot of the server.
func Slots(ctx context.Context, db *pg.DB) (slots []Slot, err error) {
	conn, err := db.Connect(ctx, "control", nil)
	if err != nil {
		return nil, err
	}
	defer pg.HangUp(conn)
	err = conn.QueryRow(ctx, `select jsonb_agg(s order by name) from (
		select slot_name as name, slot_name = `+pg.SlotNameSQL+` as ours, wal_status = 'lost' as lost,
			case when active then coalesce(host(client_addr), 'an unknown address') end as holder,
			(select coalesce(host(client_addr), 'an unknown address') from pg_replication_slots other
				join pg_stat_activity on pid = other.active_pid
				where other.slot_name = slot.slot_name || '_second') as second,
			pg_current_wal_lsn() - restart_lsn as kept_bytes,
			greatest(0, pg_current_wal_lsn() - confirmed_flush_lsn) as unconfirmed_bytes,
			pg_size_bytes(current_setting('max_slot_wal_keep_size')) as limit_bytes
		from pg_replication_slots slot left join pg_stat_activity on pid = active_pid) s`).Scan(&slots)
	return slots, err
}

// CheckTables fails with pg.ErrSetup if a table of the stored configuration cannot be synced, or could not in a new epoch.
// It leaves out those that Closed names.
func CheckTables(ctx context.Context, db *pg.DB) error {
	conn, err := db.Connect(ctx, "control", nil)
	if err != nil {
		return err
	}
	defer pg.HangUp(conn)
	notes, err := schema.ReadNotes(ctx, conn)
	if err != nil {
		return err
	}
	var fatal pg.Problems
	var shapes []schema.TableShape
	for _, n := range notes {
		if !n.Wanted.Closed && !n.Suspended {
			fatal, shapes = append(fatal, n.Reading(nil).Fatal...), append(shapes, n.Shape)
		}
	}
	return errors.Join(pg.SetupError(fatal...), schema.CheckRelations(ctx, conn, shapes...))
}

// Examination is what Examine found.
type Examination struct {
	Version  string
	Database string // as in Identity; empty if nothing is installed
	Schema   *row.Schema
	Bytes    int64 // of the synced tables, with their indexes
	// TriggerAdvice says what to do about the event triggers, if anything.
	TriggerAdvice string
	// Cascades has, by the id of a synced table, the tables whose rows Postgres deletes along with its own.
	Cascades map[uint32][]string
	// RowSecurity names the synced tables that have row-level security, which Levada bypasses.
	RowSecurity []string
	// PublicIsOpen says that every role may create objects in the schema public.
	PublicIsOpen bool
	// Planless has what is wrong with each table of which Postgres can plan no query for Levada.
	Planless []pg.Need
	// Refused has a warning for each function that the server refuses, and without which Levada still syncs.
	Refused []string

	Allowed                    room.Allowed
	DecodingMemory             tail.DecodingMemory
	WALBounded                 bool
	FreeSlots, FreeConnections int
	OldestWrite                time.Duration // how long the oldest transaction that has written has been open
}

// Examine fails where Install would, but changes nothing: what it must install to look, it rolls back.
func Examine(ctx context.Context, in *install.Installation) (*Examination, error) {
	if err := in.CheckPath(ctx); err != nil {
		return nil, err
	}
	conn, err := in.DB.Connect(ctx, "control", pg.Settings{"lock_timeout": "2s"})
	if err != nil {
		return nil, pg.ExplainConnect(err)
	}
	defer pg.HangUp(conn) // which rolls back
	if err := install.CheckServerOn(ctx, in.DB, conn); err != nil {
		return nil, err
	}
	e := new(Examination)
	if e.Allowed, err = room.Ask(ctx, conn.PgConn()); err != nil {
		return nil, err
	}
	if e.DecodingMemory, err = tail.ReadDecodingMemory(ctx, conn); err != nil {
		return nil, err
	}
	if e.Refused, err = install.RefusedFunctions(ctx, conn, false); err != nil {
		return nil, err
	}
	version, err := pg.InstalledVersion(ctx, conn)
	if err == nil && version > 0 {
		err = conn.QueryRow(ctx, "select database from levada.meta").Scan(&e.Database)
	} else if err == nil {
		err = install.CheckSchemaIsFree(ctx, conn)
	}
	if err != nil {
		return nil, pg.ExplainOwnership(err)
	}
	described, err := install.DescribeUninstalled(ctx, in.DB, conn)
	if err != nil {
		return nil, err
	}
	if version == 0 && !in.PollForMigrations {
		if err := install.RequireTriggers(ctx, conn); err != nil {
			return nil, err
		}
	}
	if e.TriggerAdvice, err = install.AdviseOnTriggers(ctx, conn, in.PollForMigrations); err != nil {
		return nil, err
	}
	e.Schema = described.Schema
	outside, err := in.DB.Connect(ctx, "control", nil) // of the transaction, which a failure to plan would end
	if err != nil {
		return nil, err
	}
	defer pg.HangUp(outside)
	if e.Planless, err = examinePlanless(ctx, outside, e.Schema, described.Tables); err != nil {
		return nil, err
	}
	var roots, leaves []uint32
	for _, t := range described.Tables {
		roots = append(roots, t.OID)
		for _, leaf := range t.Leaves {
			leaves = append(leaves, leaf.OID)
		}
	}
	err = conn.QueryRow(ctx, `select jsonb_object_agg(place - 1, array(
			select distinct concat_ws('.', nullif(nspname, 'public'), relname)
			from pg_constraint join pg_class c on c.oid = conrelid join pg_namespace n on n.oid = relnamespace
			where confrelid = root and confdeltype = 'c' and not relispartition))
		from unnest($1::oid[]) with ordinality t(root, place)`, roots).Scan(&e.Cascades)
	if err != nil {
		return nil, err
	}
	err = conn.QueryRow(ctx, `select array(select concat_ws('.', nullif(nspname, 'public'), relname)
		from pg_class c join pg_namespace n on n.oid = relnamespace where c.oid = any ($1) and relrowsecurity order by 1)`, roots).Scan(&e.RowSecurity)
	if err != nil {
		return nil, err
	}
	return e, conn.QueryRow(ctx, `select split_part(current_setting('server_version'), ' ', 1),
		(select sum(pg_total_relation_size(leaf))::int8 from unnest($1::oid[]) leaf),
		current_setting('max_slot_wal_keep_size') <> '-1',
		current_setting('max_replication_slots')::int - (select count(*) from pg_replication_slots),
		current_setting('max_connections')::int - (select count(*) from pg_stat_activity where datid is not null),
		(select coalesce(clock_timestamp() - min(xact_start), '0')
			from pg_stat_activity where backend_xid is not null),
		coalesce(has_schema_privilege('public', to_regnamespace('public'), 'CREATE'), false)`,
		leaves).Scan(&e.Version, &e.Bytes, &e.WALBounded, &e.FreeSlots, &e.FreeConnections, &e.OldestWrite, &e.PublicIsOpen)
}
