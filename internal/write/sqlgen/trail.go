package sqlgen

import (
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// A device shows its pending writes, but not what triggers will make of them. So each of its writes to a table that is not
// inert leaves a trail of what the triggers changed, along which a later condition is led from the value that the device
// showed to the stored one. Rows are told apart by their stored keys, however a write spells those. See levada.trail.

// Beyond these bounds, what a trigger makes of a column that is in no condition of the write counts as a change.
const (
	MostSteps     = 100 // in a row, on the trail of one cell
	mostTraced    = 100 // operations of a write
	longestTraced = 256 // bytes of a text
)

// maker is the device's write of which an operation is part.
type maker struct {
	owner, name string
	seen        uint64 // the version of its basis
}

// trace is what one operation or condition adds to its row's trail.
type trace struct {
	*operation // has the values that the device shows after it, if it gives them
	maker
	after   []string // as in a condition
	watched []int    // the columns
	setting string   // that has the hashes which it found in those, if it looks
	asFound bool     // its values are what its write has found, and not what that gives
	atStart string   // likewise for what its write found, if that has looked
}

// makerOf returns false for a write that no device shows as pending.
func makerOf(w Write) (maker, bool) {
	m := maker{owner: w.Owner, name: w.Name()}
	if m.name == "" && w.Key == "" && w.Basis != "" {
		m.name = strings.ReplaceAll(w.Client, ".", "_") + ".0" // an earlier release's client without storage is one run
	}
	_, version, _ := protocol.SplitBasis(w.Basis)
	m.seen = min(version, 1<<62)
	return m, m.name != ""
}

// lookAhead notes how a write finds the rows that its later operations update, since the triggers of an earlier one may
// change those. It returns the settings that have the notes, by the places of their operations.
func (t *transaction) lookAhead(w Write) (settings map[int]string) {
	if _, named := makerOf(w); !named || t.grants.Hopeful || len(w.Ops) < 2 {
		return nil
	}
	var size expansion
	types, settings := protocol.ValueTypes{}, map[int]string{}
	for place, op := range w.Ops[:min(len(w.Ops), mostTraced)] {
		if op = types.Next(op); place == 0 || op.Update+op.Upsert == "" {
			continue
		}
		o, rejection := t.parseCondition(op, w.Claims, &size)
		if rejection != nil || slices.ContainsFunc(o.spelledRow(), protocol.IsTemporaryID) {
			continue
		}
		tr := trace{operation: o, watched: scalarsOf(o.table), setting: "'levada.first_" + strconv.Itoa(place) + "'"}
		if len(tr.watched) > 0 {
			t.enter(o)
			t.statements, t.last, settings[place] = append(t.statements, o.statement(tr.noteAtStart)), o, tr.setting
		}
	}
	return settings
}

// follow has an operation leave a trail. It takes the setting that lookAhead has for it, if any.
func (t *transaction) follow(o *operation, w Write, atStart string) {
	m, named := makerOf(w)
	unknown := func(column int) bool { return o.lacks(column) && (!o.generates(column) || o.mute()) }
	maySkip := t.grants.Compares && o.verb != update // and leave another's row under its key
	if !named || o.verb == remove || t.followed == mostTraced || maySkip || slices.ContainsFunc(o.table.Key, unknown) {
		return
	}
	given := *o
	tr := &trace{operation: &given, maker: m, atStart: atStart, watched: scalarsOf(o.table)}
	if o.verb == insert {
		given.giveDefaults()
		tr.watched = slices.DeleteFunc(tr.watched, given.lacks)
	} else {
		tr.setting, o.trace = "'levada.found_"+strconv.Itoa(t.followed)+"'", tr
	}
	if len(tr.watched) == 0 {
		o.trace = nil
		return
	}
	t.traces, t.followed = append(t.traces, tr), t.followed+1
}

// scalarsOf leaves out the key.
func scalarsOf(t *row.Table) (columns []int) {
	for column, c := range t.Columns {
		if c.Name != "" && !slices.Contains(t.Key, column) && isScalar(&c.Type) {
			columns = append(columns, column)
		}
	}
	return columns
}

func isScalar(t *row.Type) bool {
	return !slices.Contains([]row.Kind{row.JSON, row.Bytes, row.Array, row.Other}, t.Kind)
}

// giveDefaults adds the constant defaults that an insert has left out.
func (o *operation) giveDefaults() {
	o.columns, o.values = slices.Clone(o.columns), slices.Clone(o.values)
	for column, c := range o.table.Columns {
		var constant struct{ Value json.RawMessage }
		if !o.lacks(column) || !isScalar(&c.Type) || json.Unmarshal(c.Default, &constant) != nil || constant.Value == nil {
			continue
		}
		if cell, err := c.Type.ParseJSON(constant.Value); err == nil {
			o.columns, o.values = append(o.columns, column), append(o.values, cellText(&c.Type, cell))
		}
	}
}

// hash returns the SQL of the hash of a column's value.
func (b *rowBuilder) hash(column int, value string) string {
	if t := b.table.Type(column); isScalar(t) && t.Kind != row.Float && t.Kind != row.Enum {
		return "levada.value_hash(" + value + "::text)"
	}
	return "levada.value_hash(" + textOf(value) + ")"
}

const hashOfNull = "levada.value_hash(NULL)"

func (b *rowBuilder) hashOfGiven(column int) string {
	if b.values[slices.Index(b.columns, column)] == nil { // which the column's domain may refuse
		return hashOfNull
	}
	return b.hash(column, b.value(column))
}

// rowName returns the SQL of a name for the row r. It begins with the table's OID, and so outlasts a rename.
func (b *rowBuilder) rowName() string {
	parts := []string{classOf(b.table) + "::pg_catalog.oid::text"}
	for _, key := range b.table.Key {
		parts = append(parts, textOf(b.row.column(key)))
	}
	return "ARRAY[" + strings.Join(parts, ", ") + "]::text"
}

func (b *sqlBuilder) texts(list []string) string {
	cells := make([]row.Cell, len(list))
	for i, text := range list {
		cells[i] = row.Cell(text)
	}
	return b.arg(arrayText(&row.Type{Kind: row.Text}, cells)) + "::text[]"
}

// addStored adds the hashes of the row r. A long text has none unless it is in a condition, since it would have to be read whole.
func (tr *trace) addStored(b *changeBuilder) {
	b.add("ARRAY[")
	b.list(tr.watched, ", ", func(column int) string {
		stored := b.row.column(column)
		if b.table.Type(column).Kind != row.Text || tr.asked.Expect != "" {
			return b.hash(column, stored)
		}
		return "CASE WHEN pg_catalog.octet_length(" + stored + "::text)" + builtin(">") + strconv.Itoa(longestTraced) +
			" THEN NULL ELSE " + b.hash(column, stored) + " END"
	})
	b.add("]::int8[]")
}

// noteFound follows the operation's check, which has locked the row.
func (tr *trace) noteFound(b *changeBuilder) {
	b.partial = true
	b.add("SELECT NULL, pg_catalog.set_config(", tr.setting, ", coalesce(")
	if tr.atStart != "" {
		noted := "pg_catalog.current_setting(" + tr.atStart + ")"
		b.add("CASE WHEN ", noted, builtin("<>"), "'' THEN ", noted, "::int8[] END, ")
	}
	b.add("(SELECT ")
	tr.addStored(b)
	b.fromRow()
	b.add("), '{}')::text, true)")
}

// noteAtStart locks the row, so that only the write can change it from here on. As for a condition, the user must be able to read it.
func (tr *trace) noteAtStart(b *changeBuilder) {
	b.add("SELECT NULL, pg_catalog.set_config(", tr.setting, ", coalesce((SELECT ")
	tr.addStored(b)
	b.fromRow()
	b.add(" AND ")
	b.cond(b.read, b.row)
	b.add(" FOR NO KEY UPDATE)::text, ''), true)")
}

// given returns the hash of what the device shows in a column after the operation, if that gave it.
func (tr *trace) given(b *changeBuilder, column int) string {
	at := slices.Index(b.columns, column)
	repeated := slices.Contains(b.fixed, column) || slices.Contains(b.asked.Same, b.table.Columns[column].Name)
	switch long := at >= 0 && len(b.values[at]) > longestTraced && tr.asked.Expect == ""; {
	case at < 0, long && repeated:
		return "NULL"
	case long: // it would be sent again for nothing
		return "0"
	case repeated: // so it vouches for nothing, but the app may have guessed it without seeing it
		given, stored := b.hashOfGiven(column), b.hash(column, b.row.column(column))
		return "CASE WHEN " + given + builtin("<>") + stored + " THEN " + given + " END"
	}
	return b.hashOfGiven(column)
}

// leave follows the write's deferred triggers.
func (tr *trace) leave(b *changeBuilder) {
	b.inline = b.relies.AtCommit
	names := make([]string, len(tr.watched))
	for i, column := range tr.watched {
		names[i] = b.table.Columns[column].Name
	}
	b.add("SELECT NULL, levada.leave_trail(", b.rowName(), ", ", b.arg([]byte(tr.owner)), ", ", b.arg([]byte(tr.name)), ", ",
		b.texts(tr.after), ", ", b.arg(strconv.AppendUint(nil, tr.seen, 10)), ", ",
		strconv.FormatBool(tr.asked.Expect != ""), ", ", b.texts(names), ", ")
	if tr.asFound {
		b.add("NULL, ")
	}
	b.add("ARRAY[")
	b.list(tr.watched, ", ", func(column int) string { return tr.given(b, column) })
	if b.add("]::int8[], "); tr.setting != "" {
		b.add("pg_catalog.current_setting(", tr.setting, ")::int8[], ")
	} else if !tr.asFound {
		b.add("NULL, ")
	}
	tr.addStored(b)
	b.add(")")
	b.fromRow()
}

// trails returns the statements that leave the transaction's trails.
func (t *transaction) trails() (statements []Statement) {
	for _, tr := range t.traces {
		statements = append(statements, tr.statement(tr.leave))
	}
	return statements
}
