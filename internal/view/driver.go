package view

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
)

// A driver is the selective side of an exists, such as "my watcher rows" in "issues that I watch". Its window holds
// those rows, and the driven window is registered under each parent that they name, and reads nothing else.

// updateDrivers takes a window's drivers through the tick. If any changed, it returns for each path the entries that
// its driver gained.
func (r *run) updateDrivers(w windowID, op *query.Operator) (gained [][]entryID) {
	for i, p := range op.Paths {
		if p.Driver == nil || !r.driverTouched(p.Driver) {
			continue
		}
		driver := r.child(0, p.Driver)
		var had []RowID
		for e := r.windows[driver].first; e != 0; e = r.entries[e].next {
			had = append(had, r.entries[e].row)
		}
		slices.Sort(had)
		if r.update(driver); gained == nil {
			gained = make([][]entryID, len(op.Paths))
		}
		for e := r.windows[driver].first; e != 0; e = r.entries[e].next {
			if _, ok := slices.BinarySearch(had, r.entries[e].row); !ok {
				gained[i] = append(gained[i], e)
			}
		}
	}
	if gained != nil {
		r.register(w)
	}
	return gained
}

func (r *run) driverTouched(op *query.Operator) bool {
	return r.windows[r.child(0, op)].flags.has(touched) ||
		slices.ContainsFunc(op.Paths, func(p *query.Path) bool { return p.Driver != nil && r.driverTouched(p.Driver) })
}

// followDrivers adds the parents of the drivers' new rows to the arrivals, and drops entries that lost their route.
func (r *run) followDrivers(d *edit, gained [][]entryID) {
	d.arrivals = slices.Clip(d.arrivals) // what lies past them belongs to nested windows
	s := r.openSource(d.filter, nil)
	for i, entries := range gained {
		if entries != nil {
			r.addScans(s, d.window, d.op.Paths[i], entries)
		}
	}
	for n := 1; ; n++ {
		found, ok := r.next(s)
		if !ok || d.beyondEdge(found.Row) {
			break
		}
		if d.arrivals = append(d.arrivals, arrival{Stored: found}); n >= r.room(d.op) {
			// There may be many more. Pull the edge in, and leave the rest to a refill.
			d.edge = found.Row
			d.flags &^= complete
			break
		}
	}
	r.closeSource(s)

	d.arrivals = slices.DeleteFunc(d.arrivals, func(a arrival) bool { return d.beyondEdge(a.Row) })
	d.kept = slices.DeleteFunc(d.kept, func(e entryID) bool {
		if r.reaches(&d.filter, r.row(e)) && !d.beyondEdge(r.row(e)) {
			return false
		}
		r.dropEntry(e)
		return true
	})
}
