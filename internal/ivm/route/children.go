package route

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// Children gives a changed row one key for each row of another table that belongs to it. A view of "the issues of project
// 7 that have the label bug" then hears of a changed issue only if that has the label, although the view has registered no
// key for any single issue. The view hears of changed labels by a template that has a Parent.
//
// A row has only the key of its template's columns, which every view of the template registers too, if its children are
// many or are costly to find, or if the same batch has changed or deleted one of them.
type Children struct {
	// Template has the children's table and columns, and their join to the row as On. It is added to no Index.
	Template *Template
	source   *access.Source
}

// NewChildren describes the rows of a table that join to a parent and are NULL in some columns, by their values in other
// columns. Saying which are NULL lets a partial index find them, such as one "where deleted_at is null". No index is read for
// which secret reports true.
func NewChildren(t *row.Table, on []query.Join, nulls, columns []int, secret func(*row.Index) bool) *Children {
	where := &query.Cond{Op: query.And}
	for _, column := range nulls {
		where.Parts = append(where.Parts, &query.Cond{Op: query.IsNull, Column: column})
	}
	template := NewTemplate(Template{Table: t, On: on, Columns: columns})
	template.name += fmt.Sprint(nulls)
	return &Children{template, access.NewSource(t, on, where, nil, secret)}
}

// Children are read while all else waits. So one row may take mostChildWork, and a batch may take spareChildWork more than
// childWork for each of its changes so far.
const mostChildWork, childWork = 64, 32

var spareChildWork = threshold.New("reads of children in a batch", 4096, -2*childWork)

// childFinder finds the children of the rows of one batch.
type childFinder struct {
	reader access.Reader
	noArgs row.Split
	key    []byte

	// The latest answer. A change's old and new row nearly always have the same children, and so do several templates.
	name    string
	join    []byte
	rows    []row.Row
	unknown bool
}

// find returns the children of a row as they are both before and after the batch, or more. It reports false if it cannot.
func (f *childFinder) find(k *keyer, c *Children, parent row.Row) ([]row.Row, bool) {
	t := c.Template
	f.key = f.key[:0]
	for _, j := range t.On {
		f.key = t.Table.Type(j.Child).AppendJoinKey(f.key, parent.Cell(j.Parent))
	}
	if f.name == t.name && bytes.Equal(f.key, f.join) {
		return f.rows, !f.unknown
	}
	f.name, f.join, f.rows = t.name, append(f.join[:0], f.key...), f.rows[:0]
	f.unknown = spareChildWork.ExceededBy(f.reader.Work-childWork*k.changes) || k.batch.altered.under(t, k.batch.Changes)[string(f.join)]
	if !f.unknown {
		f.reader.Store, f.reader.Args, f.reader.PauseAt = k.store(), &f.noArgs, access.All
		request := access.Request{Source: c.source, Parent: parent, Want: access.All, Most: mostChildWork}
		f.unknown = access.GaveUp == f.reader.Each(request, func(found store.Stored) bool {
			f.rows = append(f.rows, found.Row)
			return true
		})
	}
	return f.rows, !f.unknown
}

// alteredJoins has the join values of the children that a batch has changed or deleted, by the name of their template.
type alteredJoins struct {
	mu     sync.Mutex
	byName map[string]map[string]bool
}

func (a *alteredJoins) under(t *Template, changes []store.Change) map[string]bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	joins, known := a.byName[t.name]
	if known {
		return joins
	}
	var key []byte
	for i := range changes {
		if old := changes[i].Old.Row; old != nil && changes[i].Table == t.Table {
			if joins == nil {
				joins = map[string]bool{}
			}
			key = key[:0]
			for _, j := range t.On {
				key = t.Table.Type(j.Child).AppendJoinKey(key, old.Cell(j.Child))
			}
			joins[string(key)] = true
		}
	}
	if a.byName == nil {
		a.byName = map[string]map[string]bool{}
	}
	a.byName[t.name] = joins
	return joins
}

// splitByChildren replaces the last of some keys, which is that of a row under a template's columns, by one key for each
// of the row's children. That is not worth a read unless some view has the key.
func (k *keyer) splitByChildren(keys []changeKey, c *Children, r row.Row) []changeKey {
	last := len(keys) - 1
	whole := keys[last]
	if k.isRegistered == nil || !k.isRegistered(whole.key) {
		return keys
	}
	if k.children == nil {
		k.children = new(childFinder)
	}
	children, ok := k.children.find(k, c, r)
	if !ok {
		return keys
	}
	keys = keys[:last]
	for _, child := range children {
		k.buffer = c.Template.AppendValues(k.buffer[:0], child)
		next := whole
		if next.key = c.Template.Key(k.batch.Hasher, k.buffer, whole.key); len(keys) == last || keys[len(keys)-1] != next {
			keys = append(keys, next)
		}
	}
	return keys
}
