package sqlgen

import (
	"errors"
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

type verb uint8

// longestKey bounds each value of a new row's key, which the copy must sort whole. Postgres takes a longer one only if it
// compresses to a third of this.
const longestKey = 8 << 10

// operation is a row operation that names only what exists.
type operation struct {
	number  int
	verb    verb
	table   *row.Table
	columns []int       // those given, ascending
	values  [][]byte    // for each of columns
	asked   protocol.Op // with today's names of columns, and the write's own of the table
	listed  []int       // the given arrays of JSON that are plain lists, which say neither their dimensions nor their JSON nulls
	unsure  []unsureArray

	generated  *generatedID // of an insert; its column is not among columns, unless it is drawn
	drawn      []int        // those of columns whose values are their defaults; see drawn.go
	references []int        // the given columns whose values are temporary ids of earlier operations

	stored permit.Permission // for a row that exists: that of an update or of a delete
	fresh  *query.Cond       // for a new row
	read   *query.Cond
	bounds *deleteBounds // of a delete that has no rule of its own
	// readFixed is read, and that the user may read the fixed columns, which a rule of their own may hide.
	readFixed *query.Cond
	relies    *grants // of the whole write
	// givable says that the client could itself have given each column that it left out and that fresh reads.
	givable bool
	blank   bool // its values are holes; see guard.go
	// sequenced has the given columns of a blank one that may not have an id which their sequence could come to.
	sequenced []int
	inert     bool   // its table is taken to be; see inert.go
	trace     *trace // set if its trail needs the values that it finds

	changed  []int           // the given columns that an update sets
	fixed    []int           // those outside the key that it may not change, which must be given as they are
	unwanted *protocol.Error // why the given columns do not suit an insert, if they do not
}

// unsureArray is a listed column that an update sets, and whether the user may read it.
type unsureArray struct {
	column   int
	readable *query.Cond
}

// verbOf returns an operation's verb and its table's name, and whether it has exactly one. A condition finds its row as an update does.
func verbOf(op protocol.Op) (found verb, name string, ok bool) {
	verbs := 0
	for v, table := range [...]string{insert: op.Insert, update: op.Update, upsert: op.Upsert, remove: op.Delete} {
		if table != "" {
			found, name, verbs = verb(v), table, verbs+1
		}
	}
	if op.Expect != "" {
		return update, op.Expect, verbs == 0
	}
	return found, name, verbs == 1
}

func (p *Policy) parse(number int, op protocol.Op, size *expansion) (*operation, *protocol.Error) {
	bad := func(format string, args ...any) (*operation, *protocol.Error) {
		return nil, RejectOp(number, protocol.BadWrite, format, args...)
	}
	verb, name, ok := verbOf(op)
	if !ok {
		return bad("give exactly one of insert, update, upsert, delete and expect")
	}
	o := &operation{number: number, verb: verb}
	if o.table = p.Schema.TableCalled(name); o.table == nil {
		return bad("%v", p.Schema.Lacks[name].Explain(fmt.Errorf("no table %q is synced", name)))
	} else if p.Schema.HasFormerNames() {
		var err error
		if op, err = withPresentNames(o.table, op); err != nil {
			return bad("%v", err)
		}
	}
	o.asked = op
	for column := range op.Row {
		if o.table.Column(column) < 0 {
			return bad("%v", o.table.Lacks[column].Explain(fmt.Errorf("table %q has no synced column %q", name, column)))
		}
	}
	for i := range o.table.Columns {
		column := &o.table.Columns[i]
		raw, given := op.Row[column.Name]
		if !given || o.verb == remove && !o.isKey(i) {
			continue
		}
		label := op.Types[column.Name]
		if column.Name == op.Serial && column.Type.Kind == row.Text {
			label = "int8" // as every temporary id is
		}
		if err := column.Type.CheckSeen(op.Seen[column.Name], raw); err != nil && label == "" {
			return bad("column %q: %v", column.Name, err)
		}
		raw, err := column.Type.WrittenFor(label, raw)
		if err != nil {
			return bad("column %q: %v", column.Name, err)
		}
		cell, err := column.Type.ParseJSON(raw)
		if errors.Is(err, row.ErrNoOffset) { // which Postgres reads in the database's zone
			if text := asSpelled(&column.Type, raw); text != nil {
				o.columns, o.values = append(o.columns, i), append(o.values, text)
				continue
			}
		}
		if err != nil {
			return bad("column %q: %v", column.Name, err)
		} else if underflows(&column.Type, raw) {
			return bad("column %q: a number is too close to zero for its type", column.Name)
		}
		if t := &column.Type; t.Kind == row.Array && t.Elem.Kind == row.JSON {
			if _, _, spelled := row.SpelledArray(raw); !spelled {
				o.listed = append(o.listed, i)
			}
		}
		if verb != update && verb != remove && o.isKey(i) && len(cell) > longestKey {
			return bad("column %q: a new key may have %d bytes", column.Name, longestKey)
		}
		text := cellText(&column.Type, cell)
		size.add(&column.Type, unwrapped(&column.Type, raw, cell), text)
		o.columns, o.values = append(o.columns, i), append(o.values, text)
	}
	return o, size.check(number)
}

// checkKey rejects an operation that has to find its row, and does not say which that is.
func (o *operation) checkKey() *protocol.Error {
	if o.verb == insert && !o.readsOwnTable() {
		return nil
	}
	for _, column := range o.table.Key {
		if o.lacks(column) && !o.generates(column) {
			return RejectOp(o.number, protocol.BadWrite, "the row needs its key column %q", o.table.Columns[column].Name)
		}
	}
	return nil
}

func (o *operation) isKey(column int) bool { return slices.Contains(o.table.Key, column) }
func (o *operation) lacks(column int) bool { return !slices.Contains(o.columns, column) }
func (o *operation) changes() bool         { return len(o.changed) > 0 }

// regenerates reports whether a column is generated from one that the operation changes.
func (o *operation) regenerates(column int) bool {
	sources := o.table.Columns[column].Sources
	return slices.ContainsFunc(o.changed, func(c int) bool { return slices.Contains(sources, o.table.Columns[c].Name) })
}

func (o *operation) readsOwnTable() bool {
	return o.verb != remove && (reads(o.stored.After, o.table) || reads(o.fresh, o.table))
}

const (
	sqlOK        = "'" + VerdictOK + "'"
	sqlBlind     = "'" + VerdictBlind + "'"
	sqlForbidden = "'" + string(protocol.Forbidden) + "'"
	sqlNotFound  = "'" + string(protocol.NotFound) + "'"
)

// mayInsert reports whether an upsert could insert its row. If not, it passes its check only by a row that exists.
func (o *operation) mayInsert() bool { return o.unwanted == nil && o.fresh.Op != query.False }
