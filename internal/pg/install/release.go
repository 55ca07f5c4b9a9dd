package install

import (
	"context"
	"encoding/json"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
)

// Applied is what a configuration has changed.
type Applied struct {
	Tables []string // the names of the app's for which anything did
	declare.Changes
	Unanswered schema.Questions // the names that still wait for the operator's word
	// Schema has the tables with their former names, as kept queries will find them. It is nil if none is kept.
	Schema *row.Schema
}

// Reassign is the operator's word that every app and every queued write which uses a name may reach the name's new owner.
// It covers what has passed on by now, and nothing later.
type Reassign struct {
	Names []string // as in schema.Questions
	All   bool     // for a database that no older app uses, such as a developer's
}

// answers returns it as levada.want takes it.
func (r Reassign) answers() []byte {
	if r.All {
		return []byte("true")
	}
	text, _ := json.Marshal(append([]string{}, r.Names...)) // cannot fail
	return text
}

// ReassignAll applies the stored configuration again if a name waits for that, and says yes to every question.
func ReassignAll(ctx context.Context, db *pg.DB) error {
	return pg.WithConn(ctx, db, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, `select levada.want(tables, null, 'true') from (
			select jsonb_agg(note->'wanted') from levada.synced where note->'wanted' <> 'null' having bool_or(`+unsettledSQL+`)) t(tables)`)
		return err
	})
}

const unsettledSQL = "note->'names' ? 'rival' or levada.unsettled_names(note->'names') <> '[]'"

// Unanswered returns the names that wait for the operator's word.
func Unanswered(ctx context.Context, conn *pgx.Conn) (schema.Questions, error) {
	rows, _ := conn.Query(ctx, `select note #- '{shape,leaves}' from levada.synced
		where note->'wanted' <> 'null' and (`+unsettledSQL+")")
	notes, err := pgx.CollectRows(rows, pgx.RowTo[schema.Note])
	return schema.QuestionsIn(notes...), err
}

// planRelease fails if the file would withdraw a declared query that the release says nothing of. Postgres spells both sides' JSON.
func planRelease(ctx context.Context, conn *pgx.Conn, file []pg.WantedTable, release declare.Release) (declare.Changes, error) {
	var inForce, next map[string]json.RawMessage
	var kept []declare.Kept
	var now time.Time
	err := conn.QueryRow(ctx, `select
		(select jsonb_object_agg(key, value) from levada.synced, jsonb_each(note->'wanted'->'queries')),
		(select levada.unexpired(note->'kept') from levada.synced where name = $2),
		(select jsonb_object_agg(key, value) from jsonb_array_elements($1) t(wanted), jsonb_each(wanted->'queries')), clock_timestamp()`,
		file, row.Ledger().Name).Scan(&inForce, &kept, &next, &now)
	if err != nil {
		return declare.Changes{}, err
	}
	return release.Plan(inForce, kept, next, now)
}

// StoreTables stores a file's tables, and the declared queries that are kept beside them. It needs a transaction.
func StoreTables(
	ctx context.Context, conn *pgx.Conn, file []pg.WantedTable, release declare.Release, reassign Reassign,
) (a Applied, _ error) {
	if _, err := conn.Exec(ctx, "select from levada.meta for no key update"); err != nil { // as levada.want does
		return a, err
	}
	tables, err := schema.WithKeptOrder(ctx, conn, file)
	if err == nil {
		a.Changes, err = planRelease(ctx, conn, file, release)
	}
	if err != nil {
		return a, err
	}
	var batch pgx.Batch
	batch.Queue("select array(select name from levada.want($1, null, $3) name where name <> $2)",
		tables, row.Ledger().Name, reassign.answers()).
		QueryRow(func(r pgx.Row) error { return r.Scan(&a.Tables) })
	batch.Queue("select levada.keep($1)", append([]declare.Kept{}, a.Kept...))
	batch.Queue(outdateStartsSQL)
	if err = conn.SendBatch(ctx, &batch).Close(); err == nil {
		a.Unanswered, err = Unanswered(ctx, conn)
	}
	if err == nil && len(a.Kept) > 0 {
		var notes []schema.Note
		if notes, err = schema.ReadNotes(ctx, conn); err == nil {
			a.Schema = schema.FirstState(notes).Schema
		}
	}
	return a, err
}

// Unattended is the release of a caller that cannot ask: it keeps every declared query for the usual time, unless no app needs that.
func Unattended(needless bool) declare.Release {
	return declare.Release{KeepUntil: time.Now().Add(declare.UsualKeeping), WithdrawAll: needless}
}
