package schema

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// Most tables are synced as they are. Two kinds need a change first: one whose only key is a unique index, and one with a
// generated column.

// LacksIdentity reports whether the stream would have no key at all for the leaf, only because nobody has named one.
func (l *LeafShape) LacksIdentity() bool { return l.Default && len(l.Identity) == 0 }

// Prepared returns the note as it will be once the table has been prepared.
func (n *Note) Prepared() *Note {
	later := *n
	later.Shape.Leaves = slices.Clone(n.Shape.Leaves)
	for i := range later.Shape.Leaves {
		leaf := &later.Shape.Leaves[i]
		if leaf.LacksIdentity() {
			leaf.Identity = n.Shape.Key
		}
		leaf.Emitted = &emitted{Arguments: []byte(strings.Join(n.TriggerColumns(), "\x00") + "\x00")}
	}
	return &later
}

// SetIdentities gives a replica identity to the tables that have a key but none. It is done when an epoch begins, when a
// configuration is applied, and some seconds after a migration.
func SetIdentities(ctx context.Context, conn *pgx.Conn, notes []Note) error {
	for _, n := range notes {
		for _, leaf := range n.Shape.Leaves {
			if !leaf.LacksIdentity() || n.Prepared().Check(ctx, conn) != nil {
				continue
			}
			if _, err := conn.Exec(ctx, "select levada.set_identity($1, $2)", leaf.OID, n.Shape.Key); err != nil {
				return fmt.Errorf("setting the replica identity of %s: %w", leaf.Name, err)
			}
		}
	}
	return nil
}

// tableChange is SQL that takes a strong lock, and the SQL that must come before it; see levada.outwait.
type tableChange struct{ Outwait, SQL string }

func OutwaitSQL(table uint32, readers bool) string {
	return fmt.Sprintf("select levada.outwait(%d, %t); ", table, readers)
}

// TriggerChanges returns the statements that give the trigger for generated columns to the tables that need it, each naming
// the right columns. If the notes are all that there are, it is also taken from any other table.
func TriggerChanges(ctx context.Context, conn *pgx.Conn, notes []Note, all bool) ([]tableChange, error) {
	var changes []tableChange
	needed := []uint32{}
	for _, n := range notes {
		columns := n.TriggerColumns()
		if columns == nil || len(n.Prepared().Reading(nil).Fatal) > 0 {
			continue
		}
		needed = append(needed, n.Shape.OID)
		if slices.ContainsFunc(n.Shape.Leaves, func(l LeafShape) bool { return !slices.Equal(l.Emitted.Columns(), columns) }) {
			for i, name := range columns {
				columns[i] = pgx.Identifier{name}.Sanitize() // a trigger's arguments may be written as names
			}
			sql := fmt.Sprintf(`create or replace trigger levada_generated after insert or update on %s
				for each row execute function levada.emit_generated(%s);
				alter table %[1]s enable always trigger levada_generated;
				select levada.grant_emitter()`, n.Wanted.Quoted(), strings.Join(columns, ", "))
			changes = append(changes, tableChange{OutwaitSQL(n.Shape.OID, false), sql})
		}
	}
	rows, _ := conn.Query(ctx, `select format('select levada.outwait(%s, true); ', tgrelid),
			format('drop trigger %I on %s', tgname, tgrelid::regclass) from pg_trigger
		where tgfoid = 'levada.emit_generated'::regproc and tgparentid = 0 and tgrelid <> all ($1) and $2`, needed, all)
	first, err := pgx.CollectRows(rows, pgx.RowToStructByPos[tableChange])
	return append(first, changes...), err
}

// Prepare makes both kinds of change, in a transaction of a mint. A table whose trigger this role may not
// create is left to the reconciler, which tells the operator. It waits for all the tables before it locks any, since it keeps
// each lock until the commit.
func Prepare(ctx context.Context, conn *pgx.Conn, notes []Note, all bool) error {
	var allowed []Note
	var outwait, sql string
	for _, n := range notes {
		keyless := slices.ContainsFunc(n.Shape.Leaves, func(l LeafShape) bool { return l.LacksIdentity() })
		if !keyless && n.TriggerColumns() == nil || n.Prepared().Check(ctx, conn) != nil {
			continue
		}
		if allowed = append(allowed, n); keyless {
			outwait += OutwaitSQL(n.Shape.OID, true)
		}
	}
	changes, err := TriggerChanges(ctx, conn, allowed, all)
	if err != nil {
		return err
	}
	for _, change := range changes {
		outwait, sql = outwait+change.Outwait, sql+change.SQL+"; "
	}
	if _, err = conn.Exec(ctx, outwait); err == nil {
		err = SetIdentities(ctx, conn, allowed)
	}
	if err == nil && sql != "" {
		_, err = conn.Exec(ctx, fmt.Sprintf("set local lock_timeout = '%s'; %s set local lock_timeout = 0", TablePatience, sql))
	}
	return err
}

// Waiting to publish a table, we hold up its writers. It takes a second for an autovacuum to give way.
const TablePatience = "1500ms"
