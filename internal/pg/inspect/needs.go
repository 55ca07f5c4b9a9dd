package inspect

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/failover"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/planless"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/pg/tail"
	"github.com/levada-sync/levada/internal/row"
)

// needFinders has one entry for each kind of Need. A finder asks only Postgres, so every process gets the same answer.
// It runs every few seconds, and only in a database that has this release's installation.
var needFinders = []struct {
	kind string
	find func(context.Context, *pgx.Conn) ([]pg.Need, error)
}{
	{"columns", waitingColumnsNeed},
	{epochs.StandbysNeedKind, standbysNeed},
	{"rules", closedTablesNeed},
	{"names", passedNamesNeed},
	{"function", planlessNeed},
	{"resume", brokenSealNeed},
	{"fence", tail.FenceNeed},
	{"slot", tail.LeftSlotNeed},
}

// NeedKinds lists every Kind that a Need can have.
func NeedKinds() (kinds []string) {
	for _, finder := range needFinders {
		kinds = append(kinds, finder.kind)
	}
	return kinds
}

// Needs returns all that Levada is waiting to be told. With an error, it returns what it found all the same.
func Needs(ctx context.Context, in *install.Installation) ([]pg.Need, error) {
	return pg.Ask(ctx, in.DB, func(conn *pgx.Conn) ([]pg.Need, error) { return needsOn(ctx, in, conn) })
}

func needsOn(ctx context.Context, in *install.Installation, conn *pgx.Conn) ([]pg.Need, error) {
	if s, err := seal.Read(ctx, conn); err == nil && (s.Foreign() || !s.Installed && errors.Is(in.CheckMayInstall(ctx, conn), seal.ErrBroken)) {
		return sealNeed(s), nil
	}
	if version, err := pg.InstalledVersion(ctx, conn); err != nil || version != pg.InstallVersion {
		return nil, err
	}
	needs, err := epochs.DoubtPrimary(ctx, in.DB, conn)
	failures := []error{err}
	for _, finder := range needFinders {
		if finder.kind == epochs.StandbysNeedKind && in.DB.FailoverMayLoseWrites { // that setting is the word on every replica
			continue
		}
		found, err := finder.find(ctx, conn)
		for _, need := range found {
			need.Kind = finder.kind
			needs = append(needs, need)
		}
		failures = append(failures, err)
	}
	return needs, errors.Join(failures...)
}

func waitingColumnsNeed(ctx context.Context, conn *pgx.Conn) (needs []pg.Need, _ error) {
	rows, _ := conn.Query(ctx, `select note #- '{shape,leaves}' from levada.synced
		where note->'guarded' = 'true' and note->'wanted' <> 'null' and name <> $1 order by name`, row.Ledger().Name)
	notes, err := pgx.CollectRows(rows, pgx.RowTo[schema.Note])
	for _, n := range notes {
		if t := n.Columns(); t.Waiting != nil {
			need := t.Need("")
			need.Command += ", and then levada apply"
			if slices.ContainsFunc(n.Shape.Key, n.Waits) {
				need.Warning, need.Why = false, need.Why+". The table's key is among them, so its queries and writes wait too"
			}
			needs = append(needs, need)
		}
	}
	return needs, err
}

// MissingGrants returns a warning for each role that could be a mutator backend's, since it may log in and write a synced
// table, but could run no mutator. Postgres cannot say which role the backend uses. Before the first start there are none.
func MissingGrants(ctx context.Context, db *pg.DB) ([]pg.Need, error) {
	conn, err := db.Connect(ctx, "control", nil)
	if err != nil {
		return nil, err
	}
	defer pg.HangUp(conn)
	rows, _ := conn.Query(ctx, `select quote_ident(rolname) from pg_roles r
		where rolcanlogin and not (has_schema_privilege(r.oid, to_regnamespace('levada'), 'usage')
				and has_function_privilege(r.oid, to_regprocedure('levada.claim(text)'), 'execute')
				and has_function_privilege(r.oid, to_regprocedure('levada.report(text, text)'), 'execute'))
			and exists (
				select from pg_publication_rel join pg_publication p on p.oid = prpubid
				where pubname = 'levada' and (has_any_column_privilege(r.oid, prrelid, 'insert, update')
					or has_table_privilege(r.oid, prrelid, 'delete')))
		order by 1`)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (pg.Need, error) {
		var role string
		err := row.Scan(&role)
		return pg.Need{
			Warning: true,
			Why:     fmt.Sprintf("if your backend connects as %s, every mutator waits, because that role lacks its grants", role),
			Command: fmt.Sprintf("GRANT USAGE ON SCHEMA levada TO %s; "+
				"GRANT EXECUTE ON FUNCTION levada.claim(text), levada.report(text, text) TO %[1]s", role),
		}, err
	})
}

func blindTablesNeed(ctx context.Context, conn *pgx.Conn) ([]pg.Need, error) {
	var names string
	err := conn.QueryRow(ctx, "select coalesce(string_agg(name, ', ' order by name), '') from levada.synced where "+install.BlindSQL).Scan(&names)
	if names == "" {
		return nil, err
	}
	return []pg.Need{{Command: "levada apply", Why: "These restored tables are closed, since the backup may have columns that were never synced: " +
		names + `. Start a node that has its data folder, or give each table a list of "columns"`}}, nil
}

// planlessNeed finds the tables that must be read with a plan, and cannot be.
func planlessNeed(ctx context.Context, conn *pgx.Conn) (needs []pg.Need, _ error) {
	var leaves []uint32
	var unfinished []string
	err := conn.QueryRow(ctx, `select
		array(with recursive tree(relid) as (
				select prrelid from pg_publication_rel join pg_publication p on p.oid = prpubid where pubname = 'levada'
				union all select inhrelid from tree join pg_inherits on inhparent = relid)
			table tree),
		array(select name from levada.fill f join levada.epoch e on e.id = f.epoch where not f.ended)`).Scan(&leaves, &unfinished)
	if err != nil {
		return nil, err
	}
	found, err := planless.Hopeless(ctx, conn, leaves)
	if err != nil || len(found) == 0 {
		return nil, err
	}
	notes, err := schema.ReadNotes(ctx, conn)
	for _, n := range notes {
		i := slices.IndexFunc(found, func(r planless.Relation) bool { return n.Shape.Leaf(r.OID) != nil })
		switch {
		case i < 0:
		case n.Shape.SyncsGenerated(n.Reading(nil).Table):
			needs = append(needs, snapshot.CannotCopy(found[i]))
		case slices.Contains(unfinished, n.Wanted.Name):
			needs = append(needs, snapshot.CannotBackfill(found[i]))
		}
	}
	return needs, err
}

// examinePlanless says, of each table that has no plan, what Levada cannot do or could not later. It needs no installation.
func examinePlanless(ctx context.Context, conn *pgx.Conn, schema *row.Schema, shapes []schema.TableShape) (needs []pg.Need, _ error) {
	for i, shape := range shapes {
		switch found, err := planless.Hopeless(ctx, conn, shape.LeafOIDs()); {
		case err != nil:
			return nil, err
		case len(found) == 0:
		case shape.SyncsGenerated(schema.Tables[i]):
			needs = append(needs, snapshot.CannotCopy(found[0]))
		default:
			needs = append(needs, pg.Need{Warning: true, Command: found[0].Remedy, Why: fmt.Sprintf(
				"%s, so the table is copied more slowly, and cannot be backfilled once it has over %d MiB", found[0].Why, snapshot.MaxPlanlessTable>>20)})
		}
	}
	return needs, nil
}

func closedTablesNeed(ctx context.Context, conn *pgx.Conn) ([]pg.Need, error) {
	closed, err := install.ClosedTables(ctx, conn)
	if len(closed) == 0 {
		return nil, err
	}
	return []pg.Need{{Command: "levada apply # with the file that is right for the data as it now is",
		Why: "Postgres has gone back to an earlier state, as after a restore, so these " +
			"tables are closed: " + strings.Join(closed, ", ")}}, nil
}

func passedNamesNeed(ctx context.Context, conn *pgx.Conn) ([]pg.Need, error) {
	questions, err := install.Unanswered(ctx, conn)
	if err != nil {
		return nil, err
	} else if len(questions) > 0 {
		return []pg.Need{questions.Need()}, nil
	}
	var usurped []string
	err = conn.QueryRow(ctx, `select array(select name from levada.synced
		where note->'wanted' <> 'null' and note->'names' ? 'usurped' order by name)`).Scan(&usurped)
	if len(usurped) == 0 {
		return nil, err
	}
	return []pg.Need{{Command: "levada apply # with the rules that are right for them",
		Why: "Other synced tables have taken the place of these, so they are closed: " + strings.Join(usurped, ", ")}}, nil
}

func sealNeed(s seal.State) []pg.Need {
	if !s.Broken() {
		return nil
	}
	which := "Writes"
	if !s.Stopped() {
		which = "Writes that need a missing table"
	}
	why, when, command := s.Explain()
	return []pg.Need{{Kind: "resume", Why: which + " wait, because " + why + ". " + when, Command: command}}
}

func brokenSealNeed(ctx context.Context, conn *pgx.Conn) ([]pg.Need, error) {
	s, err := seal.Read(ctx, conn)
	if err != nil {
		return nil, err
	}
	if s.Broken() {
		return sealNeed(s), nil
	}
	return blindTablesNeed(ctx, conn)
}

func standbysNeed(ctx context.Context, conn *pgx.Conn) ([]pg.Need, error) {
	standbys, err := failover.Read(ctx, conn, false)
	if err != nil {
		return nil, err
	}
	return NeedsOf(standbys), nil
}

// NeedsOf returns what the operator has yet to say or do about the replicas.
func NeedsOf(standbys *failover.Standbys) (needs []pg.Need) {
	if why, command, urgent := standbys.Grant(); why != "" {
		needs = append(needs, pg.Need{Why: why, Command: command, Warning: !urgent})
	}
	if why, command := standbys.Question(); why != "" {
		needs = append(needs, pg.Need{Why: why, Command: command})
	}
	return needs
}
