package install

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
)

// A node with its own log applies its file when it starts, and must not undo a levada apply by that. So it needs to know
// what the file was at the last start. Both Postgres and the node's folder keep a note of that, since either can go back.

// NoteStart makes this process's tables LastStart, for the caller to keep. With AppliesFile, Postgres gets the same note.
// Otherwise it loses the one that it has, since the files of a cluster's processes may differ.
func (in *Installation) NoteStart(ctx context.Context) error {
	conn, err := in.DB.Connect(ctx, "control", pg.Settings{"synchronous_commit": "local"})
	if err != nil {
		return err
	}
	defer pg.HangUp(conn)
	return conn.QueryRow(ctx, `
		with start(note) as (select jsonb_build_object('at', extract(epoch from clock_timestamp()), 'tables', $1::jsonb,
			'reassign', $3::text[])),
		kept as (update levada.applied set started_with = case when $2 then note end from start where $2 or started_with ? 'tables')
		table start`, in.DB.Wanted, in.AppliesFile, in.StartReassigns).Scan(&in.LastStart)
}

// TakeStartReassigns makes StartReassigns the answers of Apply, but for those that the last start had too. Such a flag may have been
// left in a script, and its author has not judged a later migration.
func (in *Installation) TakeStartReassigns(ctx context.Context) error {
	if len(in.StartReassigns) == 0 {
		return nil
	}
	return pg.WithConn(ctx, in.DB, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, `select array(select name from unnest($1::text[]) name where (
			select note->'reassign' ? name from levada.applied, unnest(array[started_with, $2]) note
			where note ? 'tables' order by note->'at' desc limit 1) is not true)`, in.StartReassigns, in.LastStart).Scan(&in.Reassign.Names)
	})
}

// outdateStartsSQL follows levada.want in an apply. If that has changed anything, it leaves a note without tables, which is
// later than every start's.
const outdateStartsSQL = `update levada.applied set started_with = jsonb_build_object('at', extract(epoch from clock_timestamp()))
	from levada.synced where name = 'levada.ledger' and (note->>'appliedAt')::int8 = at`

// fileIsNewer reports whether this process's tables are known to come after the stored ones: the last start had other
// tables, and those have been in force ever since.
func (in *Installation) fileIsNewer(ctx context.Context, conn *pgx.Conn) (bool, error) {
	var started []pg.WantedTable
	err := conn.QueryRow(ctx, `select nullif(note->'tables', $1) from levada.applied, unnest(array[started_with, $2]) note
		order by note->'at' desc nulls last limit 1`, in.DB.Wanted, in.LastStart).Scan(&started)
	if err != nil || started == nil {
		return false, err
	}
	_, differs, err := compareStored(ctx, conn, started)
	return !differs, err
}
