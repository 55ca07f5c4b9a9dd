package check

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/lab/check/capture"
	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/replica"
	"github.com/levada-sync/levada/lab/check/translate"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/protocol"
)

// effect is what one op of a recorded write should do to one row, with values as Postgres would store and print them.
type effect struct {
	write  *write
	verb   string
	table  *pgdata.Table
	key    []string
	values map[int]*string // by column, but for the key's

	// unique says that nobody else would write these values: they have a new id, or the time of the write. Where such
	// values appear, this write was applied, whatever the ledger says.
	unique  bool
	present bool // in the row as the history last had it
}

type rowName struct {
	table int
	key   string
}

func nameRow(t *pgdata.Table, key []string) rowName {
	return rowName{t.Index, strings.Join(key, "\x00")}
}

// effects compares recorded writes with the commits in Postgres's history.
type effects struct {
	*checker
	byRow    map[rowName][]*effect
	byCommit map[uint64][]*write
	ofWrite  map[*write][]*effect
}

func (k *checker) planEffects(ctx context.Context, conn *pgx.Conn, writes []*write) (*effects, error) {
	e := &effects{k, map[rowName][]*effect{}, map[uint64][]*write{}, map[*write][]*effect{}}
	for _, w := range writes {
		if w.applied() {
			e.byCommit[w.version] = append(e.byCommit[w.version], w)
		}
		for _, op := range w.ops {
			planned, err := k.planEffect(ctx, conn, w, op)
			if err != nil && (ctx.Err() != nil || conn.IsClosed()) {
				return nil, err
			}
			if err != nil && w.applied() {
				k.findings.Add(verdict.Violation{Promise: verdict.WriteRulesHold, Client: w.client, Version: w.version, Row: w.firstRow(),
					Detail: fmt.Sprintf("write %d was applied, though it is not well formed: %v", w.number, err)})
			}
			if err == nil && planned.key != nil {
				name := nameRow(planned.table, planned.key)
				e.byRow[name], e.ofWrite[w] = append(e.byRow[name], planned), append(e.ofWrite[w], planned)
			}
		}
	}
	return e, nil
}

func (w *write) applied() bool { return w.version != 0 && !w.rejected }

// planEffect leaves the key nil for an insert that lets Postgres choose it.
func (k *checker) planEffect(ctx context.Context, conn *pgx.Conn, w *write, op protocol.Op) (*effect, error) {
	verb, name := replica.OpTarget(op)
	t, err := k.eraAt(w.version).catalog.Table(name)
	if err != nil {
		return nil, err
	}
	e := &effect{write: w, verb: verb, table: t, values: map[int]*string{}}
	names := slices.Sorted(maps.Keys(op.Row))
	var casts []string
	for _, name := range names {
		c, err := t.ColumnCalled(name)
		if err != nil {
			return nil, err
		}
		text, err := c.Type.LiteralText(op.Row[name])
		if err != nil {
			return nil, err
		}
		casts = append(casts, new(translate.Translation).Arguments.Bind(text, "", c.Declared))
		value, _ := c.Type.Literal(op.Row[name])
		isKey := slices.Contains(t.Key, t.Called(name))
		e.unique = e.unique || !isKey && !t.Rewrites && isTimeOf(w, c.Type, value) ||
			isKey && len(t.Key) == 1 && verb == "insert" && isNewID(c.Type, value)
	}
	results, err := conn.PgConn().Exec(ctx, "SELECT "+strings.Join(casts, ", ")).ReadAll()
	if err != nil {
		return nil, err
	}
	for i, stored := range results[0].Rows[0] {
		e.values[t.Called(names[i])] = nil
		if stored != nil {
			e.values[t.Called(names[i])] = new(string(stored))
		}
	}
	for _, position := range t.Key {
		if e.values[position] == nil {
			return &effect{}, nil
		}
		e.key = append(e.key, *e.values[position])
		delete(e.values, position)
	}
	return e, nil
}

func isTimeOf(w *write, t *pgdata.Type, value pgdata.Cell) bool {
	micros, err := value.Int()
	distance := time.Duration(micros+pgdata.SecondsBefore2000*1e6-w.micros) * time.Microsecond
	return t.Kind == "timestamp" && err == nil && micros%1e6 != 0 && distance.Abs() < time.Minute
}

func isNewID(t *pgdata.Type, value pgdata.Cell) bool {
	id, err := value.Int()
	return t.Kind == "uuid" && len(value) == 16 && binary.BigEndian.Uint64(value) != 0 ||
		t.Kind == "int" && err == nil && id >= 1<<40
}

// shownBy says whether a change leaves the row as the effect would.
func (e *effect) shownBy(c *capture.Change, t *pgdata.Table) bool {
	if e.verb == "delete" || c.Op == capture.OpDelete {
		return e.verb == "delete" && c.Op == capture.OpDelete
	}
	for position, want := range e.values {
		if position >= len(c.Marks) || t.Columns[position].Name == "" { // the column is yet to be added, or is gone
			return false
		}
		switch mark := c.Marks[position]; {
		case mark == capture.MarkUnchanged || e.table.Rewrites:
		case (want == nil) != (mark == capture.MarkNull),
			want != nil && !e.table.Columns[position].Type.SameText(*want, c.Values[position]):
			return false
		}
	}
	return e.verb != "insert" || c.Op == capture.OpInsert
}

// RestoreMark is what the lab gives to MarkPrefix in a commit that puts back rows which it had deleted. A client's values
// appear again in that commit, although nobody has repeated the write.
const RestoreMark = "restore"

// audit checks one commit. It returns the effects that changed nothing, which is right if the row was as they leave it.
func (e *effects) audit(tx *capture.Transaction, spans map[*write]span, unplaced []*effect) (idle []*effect) {
	seen := map[*effect]int{}
	e.migrated(tx)
	restores := slices.Contains(tx.Marks, RestoreMark)
	for i := range tx.Changes {
		c := &tx.Changes[i]
		t := e.eraAt(tx.End).catalog[c.Table]
		for _, planned := range e.byRow[nameRow(t, c.Key)] {
			shown, w := planned.shownBy(c, t), planned.write
			if _, ok := seen[planned]; shown && !ok && w.version == tx.End {
				seen[planned] = i
			}
			if shown && !restores && !planned.present && planned.unique && !(w.applied() && w.version == tx.End) {
				e.appeared(planned, tx.End)
			}
			planned.present = shown
		}
	}
	for _, w := range e.byCommit[tx.End] {
		for i, planned := range e.ofWrite[w] {
			_, ok := seen[planned]
			overwritten := slices.ContainsFunc(e.ofWrite[w][i+1:], planned.sameRow)
			changed := false
			if s, shared := spans[w]; shared && planned.mayBeIdle() {
				ok, changed = e.holdsWithin(tx, planned, s)
			}
			switch {
			case ok && !slices.Contains(unplaced, planned) || overwritten:
			case planned.mayBeIdle() && !changed:
				idle = append(idle, planned)
			default:
				e.findings.Add(planned.lost())
			}
		}
	}
	return idle
}

// migrated takes note of what a migration left, since it may bring back a write's values without repeating it.
func (e *effects) migrated(tx *capture.Transaction) {
	for i := 0; tx.Migration != nil && i < len(tx.Migration.Rows); i++ {
		c := &tx.Migration.Rows[i]
		t := tx.Migration.Catalog[c.Table]
		for _, planned := range e.byRow[nameRow(t, c.Key)] {
			planned.present = planned.shownBy(c, t)
		}
	}
}

// sameRow goes by the tables' indexes, since each migration describes the tables anew.
func (e *effect) sameRow(other *effect) bool {
	return e.table != nil && other.table != nil && e.table.Index == other.table.Index && slices.Equal(e.key, other.key)
}

func (e *effect) lost() verdict.Violation {
	if e.write.usesIDs {
		return verdict.Violation{Promise: verdict.RealIDs, Client: e.write.client, Version: e.write.version,
			Row: e.table.Describe(e.key), Detail: fmt.Sprintf(
				"the ledger has write %d as saved, but that commit lacks its %s with the real ids", e.write.number, e.verb)}
	}
	return verdict.Violation{Promise: verdict.NoneLost, Client: e.write.client, Version: e.write.version, Row: e.table.Describe(e.key),
		Detail: fmt.Sprintf("the ledger has write %d as saved, but that commit lacks its %s", e.write.number, e.verb)}
}

// appeared blames an effect that came outside its write's commit, unless another write there may have done the same.
func (e *effects) appeared(planned *effect, version uint64) {
	if e.applied[version] > uint64(len(e.byCommit[version])) {
		return
	}
	for _, other := range e.byCommit[version] {
		if other.isOpaque() || slices.ContainsFunc(e.ofWrite[other], planned.sameRow) {
			return
		}
	}
	w := planned.write
	promise, detail := verdict.AtMostOnce, fmt.Sprintf("was applied here, but its id was claimed at version %d", w.version)
	if w.rejected {
		promise, detail = verdict.RejectedIsNothing, "was applied here, though it was rejected"
	}
	e.findings.Add(verdict.Violation{Promise: promise, Client: w.client, Version: version, Row: planned.table.Describe(planned.key),
		Detail: fmt.Sprintf("write %d %s", w.number, detail)})
}

// checkIdle asks a database at the write's version whether there was indeed nothing to do.
func (e *effect) checkIdle(ctx context.Context, conn *pgx.Conn) ([]verdict.Violation, error) {
	args := make([]any, len(e.key))
	for i, text := range e.key {
		args[i] = text
	}
	var exists bool
	sql := fmt.Sprintf("SELECT EXISTS (SELECT FROM %s WHERE %s)", e.table.SQL, capture.KeyEquals(e.table, 0))
	if err := conn.QueryRow(ctx, sql, args...).Scan(&exists); err != nil || exists != (e.verb == "delete") {
		return nil, err
	}
	return []verdict.Violation{e.lost()}, nil
}
