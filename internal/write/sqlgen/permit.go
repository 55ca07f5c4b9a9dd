package sqlgen

import (
	"slices"
	"strconv"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/protocol"
)

// LeastClientID is the smallest number that a client may give a column that has a sequence. A smaller one would make
// the app's own insert fail on the day that the sequence reaches it.
const LeastClientID = 1 << 40

// nobody is the condition of a verb that an operation does not use.
var nobody = &query.Cond{Op: query.False}

// permit gives an operation its rules and sorts its columns. It rejects what is forbidden whatever the database holds.
func (p *Policy) permit(o *operation, claims query.Values) *protocol.Error {
	o.stored, o.fresh = permit.Permission{Before: nobody, After: nobody}, nobody
	if o.verb == remove {
		o.stored = p.rules.Writes.Permission(o.table, permit.Delete, claims)
	}
	if o.verb == insert || o.verb == upsert {
		o.fresh = p.rules.Writes.Permission(o.table, permit.Insert, claims).After
		o.unwanted = p.checkInsert(o)
	}
	if o.verb == update || o.verb == upsert {
		o.stored = p.rules.Writes.Permission(o.table, permit.Update, claims)
		for _, column := range o.columns {
			if p.rules.Writes.Writable(o.table, permit.Update, column) {
				o.changed = append(o.changed, column)
			} else if !o.isKey(column) {
				o.fixed = append(o.fixed, column)
			}
		}
	}
	if o.stored.Before.Op == query.False && o.fresh.Op == query.False {
		return RejectOp(o.number, protocol.Forbidden, "no write rule of %s allows it", o.table.Name)
	}
	if o.verb == insert {
		if o.makesPlainID() {
			o.read = p.rules.Read(o.table, claims)
		}
		return o.unwanted
	}
	o.read = p.rules.Read(o.table, claims)
	if o.verb == remove {
		return p.boundDelete(o)
	}
	if len(o.fixed) > 0 {
		o.readFixed = p.rules.ReadColumns(o.table, o.fixed, claims)
	}
	for _, column := range o.listed {
		if slices.Contains(o.changed, column) {
			o.unsure = append(o.unsure, unsureArray{column, p.rules.ReadColumns(o.table, []int{column}, claims)})
		}
	}
	return nil
}

// checkInsert returns why a new row may not be given the operation's columns, or nil.
func (p *Policy) checkInsert(o *operation) *protocol.Error {
	refused := func(column int) bool { return !p.rules.Writes.Writable(o.table, permit.Insert, column) }
	if i := slices.IndexFunc(o.columns, refused); i >= 0 {
		return o.unwritable(permit.Insert, o.columns[i])
	}
	for i, column := range o.columns {
		c := &o.table.Columns[column]
		if !c.Serial || p.rules.Writes.Lists(o.table, permit.Insert, column) {
			continue
		} else if o.blank {
			o.sequenced = append(o.sequenced, column)
			continue
		}
		id, err := strconv.ParseInt(string(o.values[i]), 10, 64)
		if err != nil || id > 0 && id < LeastClientID || slices.Contains(o.references, column) {
			return o.inSequence(column)
		}
	}
	return nil
}

func (o *operation) inSequence(column int) *protocol.Error {
	return RejectOp(o.number, protocol.Forbidden,
		"column %q has a sequence: leave it out, give 2^40 or more, or list it in rules.%s.insert.columns",
		o.table.Columns[column].Name, o.table.Name)
}

func (o *operation) unwritable(verb permit.Verb, column int) *protocol.Error {
	if c := o.table.Columns[column]; c.ReadOnly() {
		return RejectOp(o.number, protocol.BadWrite, "column %q is generated, so it cannot be written", c.Name)
	}
	return RejectOp(o.number, protocol.Forbidden, "clients may not write column %q unless rules.%s.%s.columns lists it",
		o.table.Columns[column].Name, o.table.Name, verb)
}
