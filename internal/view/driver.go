package view

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/query"
)

// A driver is the selective side of an exists, such as "my watcher rows" in "issues that I watch". Its window holds
// those rows, and the driven window is registered under each parent that they name, and reads nothing else.

// Making all the routes again for each change of a long driver would cost as much as opening the view. So new ones are
// added, and those of lost rows stay for a while: a route too many only brings rows that fail. Once the drivers have
// drifted by a part of their length, the routes are made afresh.
const (
	driftShare = 4
	leastDrift = 4
	longDriver = longList / 8
)

// updateDrivers takes a window's drivers through the tick. If any changed, it returns for each path the entries that
// its driver gained, and whether the window may have lost routes.
func (r *run) updateDrivers(w windowID, op *query.Operator) (gained [][]entryID, rerouted bool) {
	length, drift := 0, 0
	for i, p := range op.Paths {
		if p.Driver == nil || !r.driverTouched(p.Driver) {
			continue
		}
		driver := r.child(0, p.Driver)
		for e := r.windows[driver].first; e != 0; e = r.entries[e].next {
			r.entries[e].flags &^= stale // nothing shows them, so only new ones will have it
			drift++
		}
		if r.update(driver); gained == nil {
			gained = make([][]entryID, len(op.Paths))
		}
		for e := r.windows[driver].first; e != 0; e = r.entries[e].next {
			if length++; r.entries[e].flags.has(stale) {
				gained[i], drift = append(gained[i], e), drift+1
			} else {
				drift--
			}
		}
	}
	if gained == nil {
		return nil, false
	}
	if length < cmp.Or(r.budget.LongList, longDriver) || r.set.router.drift(r.View, w)+drift > leastDrift+length/driftShare {
		r.register(w)
		return gained, true
	}
	r.extendRoutes(w, gained, drift)
	return gained, false
}

func (r *run) extendRoutes(w windowID, gained [][]entryID, drift int) {
	r.hashes = r.hashes[:0]
	for i, entries := range gained {
		if entries != nil {
			r.addHashes(w, r.operator(w).Paths[i], entries)
		}
	}
	if r.err == nil && drift > 0 {
		r.set.router.extend(r.View, w, r.sortedHashes(), drift)
		r.checkRoutes(int(r.routes))
	}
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
		if (!d.rerouted || r.reaches(&d.filter, r.row(e))) && !d.beyondEdge(r.row(e)) {
			return false
		}
		r.dropEntry(e)
		return true
	})
}
