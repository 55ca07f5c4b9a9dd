package load

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/part"
)

// columns are those of a table in one schema.
type columns struct {
	names []string // empty for a cell that means nothing
	ids   []uint32
	fits  map[int32]*fit // by layout; belongs to the timeline's goroutine

	pieces map[row.Families]*columns // of each piece, if the table has column families
	whole  *columns                  // of a piece: its table's
}

// fit is how a client's columns lie in a layout of Postgres's.
type fit struct {
	places []int
	extra  bool // the client has a column that the layout has not
	short  bool // it lacks one that is synced
}

func columnsOf(t *row.Table) *columns {
	c := &columns{fits: map[int32]*fit{}}
	for _, column := range t.Columns {
		c.names, c.ids = append(c.names, column.Name), append(c.ids, part.ColumnID(column.Name))
	}
	if t.Families() != 0 {
		c.pieces = map[row.Families]*columns{}
	}
	for family := range t.Families().Each() {
		c.pieces[family] = c.only(func(place int) bool { return t.FamilyOf(place) == family || slices.Contains(t.Key, place) })
		c.pieces[family].whole = c
	}
	return c
}

func (c *columns) equal(other *columns) bool { return slices.Equal(c.names, other.names) }

// only returns the columns with no names but those at the places that keep accepts.
func (c *columns) only(keep func(place int) bool) *columns {
	some := &columns{names: slices.Clone(c.names), ids: c.ids, fits: map[int32]*fit{}}
	for i := range some.names {
		if !keep(i) {
			some.names[i] = ""
		}
	}
	return some
}

// namesMoreThan reports whether a cell has a name that it did not have under older columns of the same row.
func (c *columns) namesMoreThan(old *columns, place int) bool {
	return c.names[place] != "" && (place >= len(old.names) || c.names[place] != old.names[place])
}

// content takes a row that has a cell for each column. It sums the named cells by their names, and all by their places.
func (c *columns) content(data row.Row) (byName, byPlace part.Content) {
	for i, id := range c.ids {
		_, rest := data.Next()
		cell := part.CellContent(id, data[:len(data)-len(rest)])
		if c.names[i] != "" {
			byName += cell
		}
		byPlace, data = byPlace+c.atPlace(cell, i), rest
	}
	return byName, byPlace
}

// atPlace turns the content of a column's cell into one that depends on the column's place, and not on its name.
func (c *columns) atPlace(cell part.Content, place int) part.Content {
	return part.Content(rehash(uint32(cell), c.ids[place], uint32(place)))
}

func (t *timeline) fit(c *columns, layout int32) *fit {
	if f := c.fits[layout]; f != nil {
		return f
	}
	lacks := func(name string) bool { return !slices.Contains(cmp.Or(c.whole, c).names, name) }
	f := &fit{short: slices.ContainsFunc(t.layouts[layout].Synced, lacks)}
	for _, name := range c.names {
		if place := slices.Index(t.layouts[layout].Columns, name); place >= 0 {
			f.places = append(f.places, place)
		} else if name != "" {
			f.extra = true
		}
	}
	c.fits[layout] = f
	return f
}

// content is what a touch left of some columns of a row.
type content struct {
	sum              part.Content
	deleted, unknown bool
}

func (t *timeline) content(i int32, c *columns) (left content) {
	touched := t.touches[i]
	if touched.cells < 0 {
		return content{deleted: touched.op == part.Delete, unknown: touched.op != part.Delete}
	}
	for _, place := range t.fit(c, touched.layout).places {
		left.sum += t.cells[touched.cells+place]
	}
	return left
}

// differs says that a touch certainly left a row otherwise than a client has it. A client that must be current may
// lack no column; what another may lack is for wronglyLacked to say.
func (t *timeline) differs(i int32, c *columns, has content, current bool) bool {
	if i < 0 {
		return false
	}
	if touched := t.touches[i]; touched.cells >= 0 {
		if f := t.fit(c, touched.layout); f.extra || f.short && current {
			return true
		}
	}
	left := t.content(i, c)
	return left.deleted || !left.unknown && !has.unknown && left != has
}

// around returns a row's last touch up to a version, and its first one after that. Either is -1 if there is none.
func (t *timeline) around(row part.RowID, version uint64) (at, after int32) {
	at, after = t.last(row), -1
	for at >= 0 && t.commits[t.touches[at].commit].version > version {
		at, after = t.touches[at].before, at
	}
	return at, after
}

// stale returns the commits that left a row otherwise than the replica has it: the last up to the replica's version,
// which makes the row wrong, or else the last of all, if that was by a time and so should have arrived.
func (t *timeline) stale(r *replica, until measure.Time, current bool) (commits []commit) {
	for ref := range r.rows.all() {
		h, named := ref.row(), r.schema.named(ref)
		id := named.row
		last := t.last(id)
		if last < 0 {
			continue
		}
		columns, has := named.columns, content{sum: h.content}
		if old, lost := r.older[h.id]; lost {
			var wrong int32
			if has, wrong = t.carried(h, id, old, columns); wrong >= 0 {
				commits = append(commits, t.commits[t.touches[wrong].commit])
				continue
			}
		}
		if at, _ := t.around(id, r.position.Version); t.differs(at, columns, has, false) {
			commits = append(commits, t.commits[t.touches[at].commit])
		} else if c := t.commits[t.touches[last].commit]; c.time <= until && t.differs(last, columns, has, current) {
			commits = append(commits, c)
		}
	}
	return commits
}

// carried returns the content that a row has under its present columns, although it was summed under older ones. A sum
// cannot be taken apart, but once it is found right, Postgres's cells can stand in for the client's. If it is not right,
// wrong is the touch that shows so, and otherwise -1.
func (t *timeline) carried(h *heldRow, id part.RowID, old older, now *columns) (has content, wrong int32) {
	at, after := t.around(id, old.version)
	if t.differs(at, old.columns, content{sum: h.content}, false) {
		return has, at
	}
	if old.keptAs != nil {
		// A resume by content gave names to cells that the sum does not cover. Those are taken from that version.
		kept, _ := t.around(id, old.keptAt)
		if t.differsByPlace(kept, old.keptAs, h.byPlace) {
			return has, kept
		} else if kept < 0 {
			return content{unknown: true}, -1
		}
		regained := func(i int) bool {
			return i < len(old.keptAs.names) && old.keptAs.namesMoreThan(old.columns, i)
		}
		has = t.renamedContent(kept, old.keptAs, now.only(regained))
		now = now.only(func(i int) bool { return !regained(i) })
	}
	was := old.columns
	if at < 0 {
		at, was = t.standIn(id, after, now), now
	}
	if at < 0 {
		return content{unknown: true}, -1
	}
	rest := t.renamedContent(at, was, now)
	return content{sum: has.sum + rest.sum, deleted: has.deleted || rest.deleted, unknown: has.unknown || rest.unknown}, -1
}

// renamedContent is content for columns that had other names at the touch, in the same places.
func (t *timeline) renamedContent(i int32, was, now *columns) content {
	renamed := func(place int) bool {
		return place < len(was.names) && was.names[place] != "" && now.namesMoreThan(was, place)
	}
	left := t.content(i, now.only(func(place int) bool { return !renamed(place) }))
	for place := range now.names {
		if renamed(place) {
			cell := t.content(i, was.only(func(other int) bool { return other == place })).sum
			left.sum += part.Content(rehash(uint32(cell), was.ids[place], now.ids[place]))
		}
	}
	return left
}

// standIn is for a row that no commit had touched. It returns the first of the migrations from a touch on under which the
// row has all these columns, or -1 if some other change comes before that.
func (t *timeline) standIn(id part.RowID, touch int32, c *columns) int32 {
	for touch >= 0 && t.touches[touch].op == part.Migrate {
		if t.touches[touch].cells < 0 || !t.fit(c, t.touches[touch].layout).extra {
			return touch
		}
		_, touch = t.around(id, t.commits[t.touches[touch].commit].version)
	}
	return -1
}

// differsByPlace says that a touch certainly left a row with other cells than a client has. That can be told only if
// every cell has a name, since Postgres has nothing to compare with one that has none.
func (t *timeline) differsByPlace(i int32, c *columns, byPlace part.Content) bool {
	if i < 0 || t.touches[i].cells < 0 {
		return false
	}
	touched := t.touches[i]
	places := t.fit(c, touched.layout).places
	for own, place := range places {
		byPlace -= c.atPlace(t.cells[touched.cells+place], own)
	}
	return len(places) == len(c.names) && byPlace != 0
}

// auditReplaced looks at each row that a patch replaced or deleted, and checks that the client had it as Postgres did at the
// version that the patch starts from. So a row that was stale for a moment is found on any client, and audit finds one
// that is still stale at the end.
func (t *timeline) auditReplaced(d delivery) {
	for _, c := range d.changes {
		if !d.continues || c.columns == nil || c.older {
			continue
		}
		if at, _ := t.around(c.row, d.from); t.differs(at, c.columns, content{sum: c.was}, false) {
			t.violations.add(t.tally, verdict.OneVersion, "a row was stale until a later patch", "client", d.client,
				"changed", t.commits[t.touches[at].commit].version, "held", d.from)
		}
	}
}

// isCurrent reports whether each row that the user holds is as the last commit left it.
func (t *timeline) isCurrent(ctx context.Context, u *user) (current bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	t.call(ctx, func() { current = len(t.stale(&u.replica, u.crowd.clock.Now(), true)) == 0 })
	return current
}

// audit finds the wrong rows of a user that has stopped, and the updates that never reached it. The caller holds its
// lock.
func (t *timeline) audit(u *user, stayed bool) {
	c := u.crowd
	until := c.clock.Now()
	if !stayed {
		until = until.Add(-overdue)
	}
	var missed []commit
	var lacked []string
	var owed *commit
	// What seems wrong may follow from a commit that the client has, and the lab's slot has yet to deliver.
	for known := stayed; ; measure.Sleep(c.ctx, 100*time.Millisecond) {
		t.call(c.ctx, func() {
			known = known || len(t.commits) == 0 || t.reached(u.replica.position.Version)
			missed, lacked, owed = t.stale(&u.replica, until, stayed), t.wronglyLacked(u.terms), t.owedColumn(u, until)
		})
		if known || len(missed)+len(lacked) == 0 && owed == nil || c.ctx.Err() != nil {
			break
		}
	}
	for _, column := range lacked {
		c.violation(u, verdict.OneVersion, "a schema lacked a column that no migration was hiding", column)
	}
	if owed != nil {
		c.miss(measure.NeverArrived, owed.time, "a column that other clients had")
	}
	for _, m := range missed {
		detail := fmt.Sprintf("it was changed at version %d, and the replica is at %+v", m.version, u.replica.position)
		if m.version <= u.replica.position.Version {
			c.violation(u, verdict.OneVersion, "a row is not as Postgres has it", detail)
		} else if stayed {
			c.violation(u, verdict.Converges, "a row's last change never arrived", detail)
		}
		c.miss(measure.NeverArrived, m.time, "before the client stopped")
	}
}

// owedColumn finds a column that never came back, also of a table of which the user holds no row.
func (t *timeline) owedColumn(u *user, until measure.Time) *commit {
	if len(u.terms) == 0 {
		return nil
	}
	var all []*schema
	for _, s := range u.crowd.schemas.Range {
		all = append(all, s.(*schema))
	}
	return t.overdueColumn(u.terms[len(u.terms)-1], all, until)
}
