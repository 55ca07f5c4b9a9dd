package replica

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// After a migration, a program may know a column by another type than the replica does. It is given the values that its
// own type holds exactly. When it writes one back, the write has the replica's value and type, so that nothing changes.

// knownType returns the widest type that a program reads as it does the one with a label.
func knownType(label string) *row.Type {
	if element, isArray := strings.CutSuffix(label, "[]"); isArray {
		return &row.Type{Kind: row.Array, Elem: knownType(element)}
	}
	switch kind, isBase := row.BaseKinds[label]; {
	case !isBase || isText(kind):
		return &row.Type{Kind: row.Text, Name: "text"}
	case kind == row.Int:
		return &row.Type{Kind: kind, Name: "int8"}
	case kind == row.Float:
		return &row.Type{Kind: kind, Name: "float8"}
	default:
		return &row.Type{Kind: kind, Name: label}
	}
}

func isText(kind row.Kind) bool {
	return kind == row.Text || kind == row.UUID || kind == row.Enum || kind == row.Other
}

func isMoment(kind row.Kind) bool { return kind == row.Date || kind == row.Timestamp }

// readAs returns the type to which a column's values must be converted for a program, or nil.
func readAs(label string, held *row.Type) *row.Type {
	if known := knownType(label); label != "" && label != held.Label() && !readAlike(known, held) {
		return known
	}
	return nil
}

func readAlike(a, b *row.Type) bool {
	return a.Kind == b.Kind && (a.Kind != row.Array || readAlike(a.Elem, b.Elem)) || isText(a.Kind) && isText(b.Kind)
}

// convert returns a value in another type, and whether it is the same value there.
func convert(from, to *row.Type, c row.Cell) (converted row.Cell, exact bool) {
	if c == nil {
		return nil, true
	} else if from.Kind == row.Array && to.Kind == row.Array {
		dims, rest := c.Array()
		var elements row.Row
		for len(rest) > 0 {
			c, rest = rest.Next()
			if c, exact = convert(from.Elem, to.Elem, c); !exact {
				return nil, false
			}
			elements = elements.Append(c)
		}
		return row.AppendArray(nil, dims, elements), true
	}
	if converted = reread(from, to, c); converted == nil {
		return nil, false
	} else if isText(from.Kind) && spells(c, to, converted) {
		return converted, true
	}
	back := reread(to, from, converted)
	return converted, back.Same(c) || back != nil && from.Ordered() && from.Equal(back, c)
}

// spells reports whether a text says no more than a value that was parsed from it, for the types that Postgres and
// clients spell in several ways. A leading zero, a further digit or an offset that the type ignores would be lost.
func spells(text row.Cell, t *row.Type, value row.Cell) bool {
	switch t.Kind {
	case row.Float, row.Numeric:
		decimal := &row.Type{Kind: row.Numeric, Name: "numeric"}
		written, _ := decimal.ParseJSON(text)
		read, _ := decimal.ParseJSON(t.AppendJSON(nil, value))
		isPlain := json.Valid(text) && len(bytes.TrimSpace(text)) == len(text)
		return isPlain && written != nil && read != nil && decimal.Equal(written, read)
	case row.Timestamp:
		instant := reread(&row.Type{Kind: row.Text, Name: "text"}, &row.Type{Kind: t.Kind, Name: "timestamptz"}, text)
		return instant.Same(value) && !beyondMicroseconds.Match(text)
	}
	return t.Kind == row.JSON || t.Kind == row.Time && !beyondMicroseconds.Match(text)
}

var beyondMicroseconds = regexp.MustCompile(`\.\d{7}`)

// reread parses a value's literal as another type's, and returns nil if that fails. Times without a zone are in UTC.
func reread(from, to *row.Type, c row.Cell) row.Cell {
	literal, label := from.AppendJSON(nil, c), from.Label()
	if isMoment(from.Kind) && isMoment(to.Kind) {
		label = ""
	} else if from.Kind == row.Bool && to.Kind == row.Int {
		literal = []byte{'0' + c[0]}
	} else if whole, fraction, _ := bytes.Cut(c, []byte(".")); from.Kind == row.Numeric && to.Kind == row.Int &&
		len(bytes.Trim(fraction, "0")) == 0 {
		literal = whole
	}
	literal, err := to.WrittenFor(label, literal)
	if err != nil {
		return nil
	}
	if c, err = to.ParseJSON(literal); errors.Is(err, row.ErrNoOffset) {
		return inUTC(to, literal)
	}
	return c
}

// Converted has the labels of the types to which a program's values have been converted, by table and column.
type Converted map[[2]string]string

// Note adds those of a Reading.
func (labels Converted) Note(r *Reading) {
	if r == nil {
		return
	}
	for _, c := range r.suspect {
		if c.as != nil {
			labels[[2]string{r.table.Name, c.Name}] = c.Type
		}
	}
	for _, related := range r.related {
		labels.Note(related)
	}
}

// Restore gives the replica's own literal and type to each value that a program has read in another type, and writes as
// it was read. It changes the operations' rows. A value from another row counts only if a node could not convert it.
func (r *Replica) Restore(ops []protocol.Op, converted Converted) {
	given, sent := protocol.ValueTypes{}, protocol.ValueTypes{}
	held := heldValues{}
	for i, op := range ops {
		t := r.whole.TableCalled(op.Table())
		if t == nil {
			continue
		}
		labels, earlier := given.Next(op).Types, sent.Next(op).Types
		labelOf := func(name string) string { return cmp.Or(labels[name], converted[[2]string{t.Name, name}]) }
		shown := sync.OnceValue(func() row.Row { return r.shownBy(t, op, labelOf) })
		restored := Values{}
		for name, literal := range op.Row {
			label := labelOf(name)
			if column := t.ColumnCalled(name); column >= 0 && label != "" && label != t.Type(column).Label() {
				if cell := r.asRead(shown, retyped{t, column, label}, literal, held); cell != nil {
					restored[name], label = t.Type(column).AppendWritable(nil, cell), t.Type(column).Label()
				}
			}
			if label != earlier[name] {
				ops[i].Types = maps.Collect(maps.All(ops[i].Types))
				ops[i].Types[name] = label
				ops[i].Seen = without(ops[i].Seen, name)
			}
		}
		maps.Copy(op.Row, restored)
		sent.Next(ops[i])
	}
}

// shownBy returns the row that an operation names, or nil. Its key too may have been made for another type.
func (r *Replica) shownBy(t *row.Table, op protocol.Op, labelOf func(name string) string) row.Row {
	op.Row = maps.Clone(op.Row)
	for name, literal := range op.Row {
		if column := t.ColumnCalled(name); slices.Contains(t.Key, column) {
			op.Row[name], _ = t.Type(column).WrittenFor(labelOf(name), literal) // without its key, it names none
		}
	}
	if _, key := r.keyOf(op); key != nil {
		return r.find(t, key)
	}
	return nil
}

func without(labels map[string]string, name string) map[string]string {
	labels = maps.Clone(labels)
	delete(labels, name)
	return labels
}

// retyped is a column, and the label of the type by which a program knows it.
type retyped struct {
	table  *row.Table
	column int
	label  string
}

// seen returns what the program reads in a row, or nil.
func (c retyped) seen(data row.Row) row.Cell {
	held, known := c.table.Type(c.column), knownType(c.label)
	if readAlike(known, held) {
		return data.Cell(c.column)
	} else if cell, exact := convert(held, known, data.Cell(c.column)); exact {
		return cell
	}
	return nil
}

// heldValues has the cells of some columns, by what the program reads for them.
type heldValues map[retyped]map[string]row.Cell

// asRead returns the replica's cell that a literal stands for, or nil if the literal is to be sent as it is.
func (r *Replica) asRead(shown func() row.Row, c retyped, literal json.RawMessage, held heldValues) row.Cell {
	t, known := c.table, knownType(c.label)
	_, refusal := t.Type(c.column).WrittenFor(c.label, literal)
	if refusal == nil && readAlike(known, t.Type(c.column)) {
		return nil
	}
	written, _ := known.ParseJSON(known.Written(literal))
	if written == nil {
		return nil
	}
	if data := shown(); data != nil && !r.absent.isUnknown(t, data, c.column) && c.seen(data).Same(written) {
		return data.Cell(c.column)
	}
	if refusal != nil && held[c] == nil {
		held[c] = map[string]row.Cell{}
		for _, data := range r.tables[t.ID].visible(t) {
			if seen := c.seen(data); seen != nil && !r.absent.isUnknown(t, data, c.column) {
				held[c][string(seen)] = data.Cell(c.column)
			}
		}
	}
	return held[c][string(written)]
}
