package check

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/lab/check/capture"
	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/replica"
	"github.com/levada-sync/levada/protocol"
)

// isRehearsed says that a rejection is judged by running the write, and not by asking its rule.
func isRehearsed(code protocol.Code) bool {
	return code == protocol.BadWrite || code == protocol.Constraint
}

// rehearse runs an appeal's write on the replayed database, and rolls it back. Nothing else may be writing there.
func (a *appeal) rehearse(ctx context.Context, conn *pgx.Conn, e *era) error {
	var statements, doubts, tables []string
	for _, op := range a.write.ops {
		r, err := e.readOp(op, a.write.sent.schema)
		if err != nil {
			a.dismiss(a.write.code != protocol.BadWrite)
			return nil
		}
		statements, doubts = append(statements, r.statement()), append(doubts, r.doubt(a.write.code, e))
		tables = append(tables, r.table.SQL)
	}
	_, failure := conn.Exec(ctx, "BEGIN; "+strings.Join(statements, "; ")+"; SET CONSTRAINTS ALL IMMEDIATE")
	if _, err := conn.Exec(ctx, "ROLLBACK"); err != nil {
		return errors.Join(failure, err)
	}
	if failure != nil {
		unfit := strings.HasPrefix(capture.SqlState(failure), dataException)
		a.dismiss(unfit != (a.write.code == protocol.BadWrite))
		return nil
	}
	var doubted bool
	var reached []string
	err := conn.QueryRow(ctx, fmt.Sprintf(reachSQL, strings.Join(doubts, " OR ")), tables).Scan(&doubted, &reached)
	if a.write.code == protocol.Constraint {
		a.tables = reached
	}
	if doubted {
		a.dismiss(true)
	}
	return err
}

// reachSQL finds the tables whose rows can make a write fail: its own, those that a cascade reaches, and those that
// they refer to. A trigger or a check that reads the clock may have decided otherwise when the write was made.
const reachSQL = `
WITH RECURSIVE below (parent, child) AS (
	SELECT inhparent, inhrelid FROM pg_inherits UNION ALL SELECT confrelid, conrelid FROM pg_constraint),
changed (id) AS (SELECT unnest($1::text[])::regclass::oid UNION SELECT child FROM below JOIN changed ON id = parent)
SELECT %s OR EXISTS (SELECT FROM pg_trigger JOIN changed ON id = tgrelid WHERE NOT tgisinternal)
	OR EXISTS (SELECT FROM pg_constraint JOIN changed ON id = conrelid WHERE conbin::text ~ 'SQLVALUEFUNCTION'
		OR EXISTS (SELECT FROM regexp_matches(conbin::text, ':funcid (\d+)', 'g') m
			JOIN pg_proc p ON p.oid = m[1]::oid WHERE provolatile <> 'i')),
	ARRAY(SELECT CASE WHEN nspname = 'public' THEN '' ELSE nspname || '.' END || relname
		FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
		WHERE c.oid IN (SELECT id FROM changed UNION SELECT parent FROM below JOIN changed ON id = child))`

// rowOp is an op that names only what was synced, with its values as SQL that takes the type of its column.
type rowOp struct {
	verb   string
	table  *pgdata.Table
	row    map[string]json.RawMessage
	values map[string]string
}

// readOp takes the schema that the client had, which shows what was synced until the configuration is stored anew.
func (e *era) readOp(op protocol.Op, told *description) (*rowOp, error) {
	verb, name := replica.OpTarget(op)
	t, err := e.catalog.Table(name)
	if err != nil {
		return nil, err
	}
	r := &rowOp{verb, t, op.Row, map[string]string{}}
	for name, literal := range op.Row {
		c, err := t.Column(name)
		if err != nil {
			return nil, err
		}
		if w, stored := e.wanted[t.Name]; c.Generated || stored && !w.lists(name) ||
			!stored && !told.has(pgdata.ColumnName{Table: t.Name, Name: name}) {
			return nil, fmt.Errorf("%s is not synced", name)
		}
		text, err := c.Type.LiteralText(literal)
		r.values[name] = "NULL"
		if err != nil {
			return nil, err
		} else if text != nil {
			r.values[name] = pgdata.Quote(*text)
		}
	}
	for _, position := range t.Key {
		if c := t.Columns[position]; verb != "insert" && pgdata.IsNull(op.Row[c.Name]) {
			return nil, fmt.Errorf("it lacks %s", c.Name)
		}
	}
	return r, nil
}

func (r *rowOp) statement() string {
	var names, values, key, sameKey, set []string
	for position, c := range r.table.Columns {
		value, given := r.values[c.Name]
		if slices.Contains(r.table.Key, position) {
			key, sameKey = append(key, c.SQL()), append(sameKey, c.SQL()+" = "+value)
		} else if given {
			set = append(set, c.SQL()+" = "+value)
		}
		if given {
			names, values = append(names, c.SQL()), append(values, value)
		}
	}
	insert := fmt.Sprintf("INSERT INTO %s (%s) VALUES (%s)", r.table.SQL, strings.Join(names, ", "),
		strings.Join(values, ", "))
	where, action := " WHERE "+strings.Join(sameKey, " AND "), "UPDATE SET "+strings.Join(set, ", ")
	switch {
	case r.verb == "insert":
		return insert
	case r.verb == "delete":
		return "DELETE FROM " + r.table.SQL + where
	case r.verb == "update" && set == nil:
		return "SELECT FROM " + r.table.SQL + where
	case r.verb == "update":
		return "UPDATE " + r.table.SQL + " SET " + strings.Join(set, ", ") + where
	case set == nil:
		action = "NOTHING"
	}
	return insert + " ON CONFLICT (" + strings.Join(key, ", ") + ") DO " + action
}

// madeSQL says that a constraint reads a value that Postgres would make anew, of a column that is not in a list.
const madeSQL = `EXISTS (SELECT FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
	WHERE attrelid = %s::regclass AND attname <> ALL (ARRAY[%s]::text[])
	AND (attidentity <> '' OR attgenerated = '' AND NOT starts_with(adbin::text, '{CONST'))
	AND (EXISTS (SELECT FROM pg_constraint WHERE conrelid = attrelid AND attnum = ANY (conkey) AND contype <> 'n')
		OR EXISTS (SELECT FROM pg_index WHERE indrelid = attrelid AND indisunique
			AND (attnum = ANY (indkey) OR indexprs IS NOT NULL OR indpred IS NOT NULL))))`

// doubt is SQL that says whether the node may have had cause to reject an op that runs here.
func (r *rowOp) doubt(code protocol.Code, e *era) string {
	doubts := []string{"false"}
	if code == protocol.Constraint && (r.verb == "insert" || r.verb == "upsert") {
		var given []string
		for name := range maps.Keys(r.values) {
			given = append(given, pgdata.Quote(name))
		}
		doubts = append(doubts, fmt.Sprintf(madeSQL, pgdata.Quote(r.table.SQL), strings.Join(given, ", ")))
	}
	for position, c := range r.table.Columns {
		value, given := r.values[c.Name]
		switch isKey := slices.Contains(r.table.Key, position); {
		case code != protocol.BadWrite || c.Name == "":
		case e.rules[r.table.Name].Write == nil, given && !c.Type.IsPlain(r.row[c.Name]), isKey && !given,
			c.Generated, given && !isKey && r.verb == "delete":
			return "true"
		case given && c.Declared != c.Type.SQL && c.Type.Kind != "json": // it may have to be rounded
			doubts = append(doubts,
				fmt.Sprintf("%s::%s::%s IS DISTINCT FROM %[1]s::%[3]s", value, c.Declared, c.Type.SQL))
		}
	}
	return strings.Join(doubts, " OR ")
}
