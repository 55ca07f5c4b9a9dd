package sqlgen

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// A write has the names that its app knows, which may be months old. A name that only one column has ever had stands for that
// column. A name that has passed to another stands for today's only if the device had seen that happen. Otherwise the write may
// come from an app of before the change, or from a later app that has yet to sync, so it is held. See journal/2981.

// withPresentNames returns an operation as today's app would have made it.
func withPresentNames(t *row.Table, op protocol.Op) (protocol.Op, error) {
	present := func(name string) string {
		if column := t.ColumnCalled(name); column >= 0 {
			return t.Columns[column].Name
		}
		return name
	}
	values, given := make(map[string]json.RawMessage, len(op.Row)), op
	op.Row, op.Types, op.Seen, op.Keep, op.Serial = values, map[string]string{}, map[string]string{}, nil, present(op.Serial)
	for name, value := range given.Row {
		column := present(name)
		if other, twice := values[column]; twice && string(other) != string(value) {
			return op, errors.New("it gives two values to the column " + quote(column) + ", one by a former name")
		}
		values[column], op.Types[column], op.Seen[column] = value, given.Types[name], given.Seen[name]
		if slices.Contains(given.Keep, name) {
			op.Keep = append(op.Keep, column)
		}
	}
	return op, nil
}

// reuse is a name that has passed from one table or column to another.
type reuse struct {
	name     string
	position uint64 // as in row.Table.Reused
	rivalled bool   // one that had it before is still synced
	vacant   bool   // none has it now
}

func (p *Policy) reusesIn(ops []protocol.Op) (all []reuse) {
	for i := 0; i < len(ops) && p.Schema.HasFormerNames(); i++ {
		name := ops[i].Table()
		t := p.Schema.TableCalled(name)
		if position, ceded := p.Schema.Ceded(name); ceded {
			all = append(all, reuse{name, position, true, t == nil})
		}
		if t == nil || len(t.Reused) == 0 {
			continue
		}
		for _, column := range slices.Sorted(maps.Keys(ops[i].Row)) {
			if position, reused := t.Reused[column]; reused {
				rivalled := slices.ContainsFunc(t.Columns, func(c row.Column) bool { return slices.Contains(c.Formerly, column) })
				all = append(all, reuse{name + "." + column, position, rivalled, t.Column(column) < 0})
			}
		}
	}
	return all
}

// UsesReusedName reports whether a write's meaning depends on its basis.
func (p *Policy) UsesReusedName(ops []protocol.Op) bool { return p.reusesIn(ops) != nil }

func (p *Policy) awaitsPosition(ops []protocol.Op) error {
	for _, r := range p.reusesIn(ops) {
		if r.position == row.Unplaced {
			return errors.New("the name " + r.name + " has just passed on, and the tailer has yet to note when")
		}
	}
	return nil
}

// checkNames returns why a write is held, if it cannot be known what it means by a name. A request of the HTTP API, which has a key,
// was not queued. Any other write without a basis, as from an earlier Go client, may be of any age.
func (p *Policy) checkNames(w *protocol.Write) *protocol.Error {
	for _, r := range p.reusesIn(w.Ops) {
		_, version, hasBasis := protocol.SplitBasis(w.Basis)
		if r.vacant && r.rivalled || hasBasis && version < r.position || !hasBasis && w.Key == "" {
			return protocol.Errorf(protocol.WriteHeld,
				"a migration has given the name %s to something else, so it is not known which the write meant", r.name)
		}
	}
	return nil
}

// expectNumbers returns SQL that ends the transaction unless each of the table's names is that of the column which the node knows.
func expectNumbers(t *row.Table) string {
	numbers := map[string]int{}
	for _, c := range t.Columns {
		if c.Attnum != 0 {
			numbers[c.Name] = c.Attnum
		}
	}
	text, _ := json.Marshal(numbers) // cannot fail
	return "levada.numbers_once(" + classOf(t) + ", " + literal(text) + ")"
}
