package ivm

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/ivm/byrow"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/invariants"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// Most updates alter no column that a plan tests, sorts or joins by: a title, a counter, a price. Such an update moves no row
// of any view of that plan. All that a view must do is to swap the row for its new version, if it has that row at all. A Frozen
// names its rows by their places, which stay the same, so it does that without a thaw and without its operators.

// swapping is what a plan knows of one table for that.
type swapping struct {
	table *row.Table
	moves store.Columns // on which it depends which rows a view has, and where
}

func (p *Plan) swappingOf(t *row.Table) *swapping {
	for i := range p.swappings {
		if p.swappings[i].table == t {
			return &p.swappings[i]
		}
	}
	return nil
}

func (p *Plan) planSwaps(n *Node) {
	q := n.Query
	if p.swappingOf(q.Table) == nil {
		p.swappings = append(p.swappings, swapping{table: q.Table})
	}
	s := p.swappingOf(q.Table)
	s.moves = s.moves.Union(n.reads).WithOrder(n.order).WithOrder(q.Order).With(slices.Concat(q.Exports...)...)
	for _, child := range n.Related {
		for _, j := range child.Query.On {
			s.moves = s.moves.With(j.Parent)
		}
	}
	for _, families := range slices.AppendSeq([]row.Families{q.Families}, q.Families.Each()) { // an entry, and evidence
		if !n.Hidden && !slices.ContainsFunc(p.Pieces, func(k byrow.Piece) bool { return k.Table == q.Table && k.Families == families }) {
			p.Pieces = append(p.Pieces, byrow.Piece{Table: q.Table, Families: families, Columns: columnsIn(q.Table, families)})
		}
	}
}

// MovesRows reports whether a change may alter which rows some view of the plan has, or their order.
func (p *Plan) MovesRows(c *store.Change) bool {
	s := p.swappingOf(c.Table)
	return s != nil && c.Alters(s.moves)
}

// movesBetween is MovesRows for two versions of a row, or of a piece, that a view keeps.
func (p *Plan) movesBetween(old, now rows.Row) bool {
	c := store.Change{Old: store.Stored{Row: old.Cells()}, New: store.Stored{Row: now.Cells()}}
	return slices.ContainsFunc(p.swappings, func(s swapping) bool {
		c.Table = s.table
		return s.table.ID == old.Table() && c.Alters(s.moves)
	})
}

var (
	swapped   = threshold.NewPath("swaps in a frozen view")
	keptOlder = threshold.NewPath("swaps refused for a row that has moved")
)

// Swap is View.Repair for changes of which none MovesRows, given the view's last Result. The routes stay as they are. It also
// returns by how much the view's Size has grown. It does nothing, and reports false, if it might take over a slice or go over
// the budget, if the view is to count the changes as in vain, or if it keeps a changed row as that was before it moved.
func (f *Frozen) Swap(env *Env, plan *Plan, last Result, changes []*store.Change) (out Output, grown int, ok bool) {
	most := 0
	for _, c := range changes {
		for i := range plan.Pieces {
			if plan.Pieces[i].Table == c.Table {
				most += len(c.New.Row)
			}
		}
	}
	if f.bundle == (rows.Bundle{}) || len(changes)+most/bytesPerWork > sliceWork || last.Rows.Bytes()+most > env.MaxBytes {
		return out, 0, false
	}
	var room [8]rows.Row
	fresh, work := f.newVersions(room[:0], env.Rows, plan, changes)
	if len(fresh) == 0 && plan.MayNarrow() {
		return out, 0, false
	}
	defer env.Rows.Release(fresh...)

	sets, unsent, _ := f.bundle.Contents()
	// A window's parent, or an outdated entry (common.go), may be an older version that has to keep its join value or its place.
	if slices.ContainsFunc(unsent, func(old rows.Row) bool {
		at, found := slices.BinarySearchFunc(fresh, old, byKey)
		return found && plan.movesBetween(old, fresh[at])
	}) {
		keptOlder.Take()
		return out, 0, false
	}
	swapped.Take()
	for i, old := range unsent {
		if at, found := slices.BinarySearchFunc(fresh, old, byKey); found {
			unsent[i], grown = fresh[at].Retain(), grown+len(fresh[at].Cells())-len(old.Cells())
			env.Rows.Release(old)
		}
	}
	f.addRetainedBytes(grown)
	deltas := make([]rows.Member, 0, 2*len(room))
	for i, now := range fresh {
		if old, sent := last.Rows.Has(now.Key); sent && (i == 0 || !now.SameKey(fresh[i-1])) {
			deltas = append(deltas, rows.Member{Row: old, Count: -1}, rows.Member{Row: now, Count: 1})
		}
	}
	out = Output{Result: last, Work: work + len(deltas)/2}
	out.Rows, out.RowsChanged = env.Rows.Apply(last.Rows, deltas)
	sets[0], grown = out.Rows, grown+out.Rows.Bytes()-last.Rows.Bytes()
	if last.Rows.Release(); invariants.Enabled {
		thawed := &pass{View: &View{plan: plan}, env: env}
		f.read(thawed.View, out.Result)
		thawed.check()
	}
	return out, grown, true
}

// Kept is valid until the view's next pass.
func (v *View) Kept() byrow.Kept {
	if v.lists == nil {
		return byrow.Kept{}
	}
	return byrow.Kept{Table: v.retained.table, Sent: v.result.Rows, Unsent: v.retained.rows}
}

// Kept is View.Kept, without a thaw.
func (f *Frozen) Kept() byrow.Kept {
	if f.bundle == (rows.Bundle{}) {
		return byrow.Kept{}
	}
	sets, unsent, _ := f.bundle.Contents()
	return byrow.Kept{Table: f.bundle.Table(), Sent: sets[0], Unsent: unsent}
}

func byKey(a, b rows.Row) int { return cmp.Compare(a.Key, b.Key) }

// newVersions makes what the changes put in the place of the view's rows. They are sorted by key, and then the latest first.
func (f *Frozen) newVersions(fresh []rows.Row, table *rows.Table, plan *Plan, changes []*store.Change) (_ []rows.Row, work int) {
	kept, scratch := f.Kept(), freezers.Get().(*freezer)
	defer freezers.Put(scratch)
	for _, c := range slices.Backward(changes) {
		work++
		for i := range plan.Pieces {
			piece, of, cells := &plan.Pieces[i], c.Table, c.New.Row
			if !kept.HasOutdated(piece, c) {
				continue
			} else if piece.Families != 0 {
				cells = of.AppendPiece(scratch.out[:0], cells, piece.Families)
				of, scratch.out = of.Sent(), cells
			}
			fresh, work = append(fresh, table.Intern(of, cells, c.New.Version)), work+len(cells)/bytesPerWork
		}
	}
	slices.SortStableFunc(fresh, byKey)
	return fresh, work
}
