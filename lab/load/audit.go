package load

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/lab/check"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/part"
)

// columns are those of a table in one schema.
type columns struct {
	names []string // empty for a cell that means nothing
	ids   []uint32
	fits  map[int32]*fit // by layout; belongs to the timeline's goroutine
	// unsummed are the names of further columns, which a row has but its content does not cover.
	unsummed []string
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
	return c
}

func (c *columns) equal(other *columns) bool { return slices.Equal(c.names, other.names) }

// since returns the columns as they apply to a row whose content was summed under older ones. A row that is kept by
// content can gain a name for a cell that had none, or another one. Only a spot check can tell whether that cell is right.
func (c *columns) since(old *columns) *columns {
	common := &columns{names: slices.Clone(c.names), ids: c.ids, fits: map[int32]*fit{}}
	for i, name := range c.names {
		if name != "" && !slices.Contains(old.names, name) {
			common.names[i], common.unsummed = "", append(common.unsummed, name)
		}
	}
	if common.unsummed == nil {
		return c
	}
	return common
}

// content takes a row that has a cell for each column.
func (c *columns) content(data row.Row) (sum part.Content) {
	for i, id := range c.ids {
		_, rest := data.Next()
		if c.names[i] != "" {
			sum += part.CellContent(id, data[:len(data)-len(rest)])
		}
		data = rest
	}
	return sum
}

func (t *timeline) fit(c *columns, layout int32) *fit {
	if f := c.fits[layout]; f != nil {
		return f
	}
	lacks := func(name string) bool { return !slices.Contains(c.names, name) && !slices.Contains(c.unsummed, name) }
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
		h := ref.row()
		id := h.id
		last := t.last(id)
		if last < 0 {
			continue
		}
		columns, has := r.schema.columns[h.table], content{sum: h.content}
		if old, lost := r.older[id]; lost {
			// A sum cannot be taken apart. Once it is found right, Postgres's cells can stand in for the client's.
			columns = columns.since(old.columns)
			at, after := t.around(id, old.version)
			switch {
			case t.differs(at, old.columns, has, false):
				commits = append(commits, t.commits[t.touches[at].commit])
				continue
			case at >= 0:
				has = t.content(at, columns)
			case t.touches[after].op == part.Migrate:
				has = t.content(after, columns)
			default:
				has.unknown = true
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

// auditReplaced looks at each row that a patch replaced or deleted, and checks that the client had it as Postgres did at the
// version that the patch starts from. So a row that was stale for a moment is found on any client, and audit finds one
// that is still stale at the end.
func (t *timeline) auditReplaced(d delivery) {
	for _, c := range d.changes {
		if !d.continues || c.columns == nil || c.older {
			continue
		}
		if at, _ := t.around(c.row, d.from); t.differs(at, c.columns, content{sum: c.was}, false) {
			t.violations.add(t.tally, check.OneVersion, "a row was stale until a later patch", "client", d.client,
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
	for known := stayed; ; measure.Sleep(c.ctx, 100*time.Millisecond) {
		t.call(c.ctx, func() {
			known = known || len(t.commits) == 0 || t.reached(u.replica.position.Version)
			missed, lacked = t.stale(&u.replica, until, stayed), t.wronglyLacked(u.terms)
		})
		if known || len(missed)+len(lacked) == 0 || c.ctx.Err() != nil {
			break
		}
	}
	for _, column := range lacked {
		c.violation(u, check.OneVersion, "a schema lacked a column that no migration was hiding", column)
	}
	t.auditLastSchema(u, until)
	for _, m := range missed {
		detail := fmt.Sprintf("it was changed at version %d, and the replica is at %+v", m.version, u.replica.position)
		if m.version <= u.replica.position.Version {
			c.violation(u, check.OneVersion, "a row is not as Postgres has it", detail)
		} else if stayed {
			c.violation(u, check.Converges, "a row's last change never arrived", detail)
		}
		c.miss(measure.NeverArrived, m.time, "before the client stopped")
	}
}

// auditLastSchema finds a column that never came back, also of a table of which the user holds no row.
func (t *timeline) auditLastSchema(u *user, until measure.Time) {
	if len(u.terms) == 0 {
		return
	}
	var all []*schema
	for _, s := range u.crowd.schemas.Range {
		all = append(all, s.(*schema))
	}
	t.call(u.crowd.ctx, func() {
		if owed := t.overdueColumn(u.terms[len(u.terms)-1], all, until); owed != nil {
			u.crowd.miss(measure.NeverArrived, owed.time, "a column that other clients had")
		}
	})
}
