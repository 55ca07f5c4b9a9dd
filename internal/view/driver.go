package view

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// A driver is the selective side of an exists, such as "my watcher rows" in "issues that I watch". Its window holds
// those rows, and the driven window is registered under each parent that they name, and reads nothing else.

// Making all the routes again for each change of a long driver would cost as much as opening the view. So new ones are
// added, and those of lost rows stay for a while: a route too many only brings rows that fail. Once the drivers have
// drifted by a part of the view's routes, they are made afresh.
const (
	driftShare = 4
	leastDrift = 4
)

// updateDrivers takes a window's drivers through the tick. If their bindings changed, it returns for each path the
// entries that its driver gained, and whether the window may have lost routes.
func (r *run) updateDrivers(w windowID, op *query.Operator) (gained [][]entryID, rerouted bool) {
	drift := 0
	for i, p := range op.Paths {
		if p.Driver == nil || !r.driverTouched(p.Driver) {
			continue
		}
		if gained == nil {
			gained = make([][]entryID, len(op.Paths))
		}
		lost := 0
		if driver := r.child(0, p.Driver); p.Driver.Driven() {
			gained[i], lost = r.updateDrivenDriver(driver)
		} else {
			gained[i], lost = r.updateDriver(driver)
		}
		drift += len(gained[i]) + lost
	}
	if drift == 0 {
		return nil, false
	}
	crowding := op == r.root && r.futile == crowded
	if crowding {
		r.set.router.leaveCrowds(r.View)
		r.futile = 0
	}
	if crowding || r.set.router.drift(r.View, w)+drift >= cmp.Or(r.budget.Drift, leastDrift)+int(r.routes)/driftShare {
		r.register(w)
		return gained, true
	}
	r.extendRoutes(w, gained, drift)
	return gained, false
}

// bindsAlike reports whether a driver's row has changed only in ways that are nothing to the driven window.
func bindsAlike(driver *query.Operator, old, changed row.Row) bool {
	return !slices.ContainsFunc(driver.Binds, func(column int) bool {
		a, b := old.Cell(column), changed.Cell(column)
		return !bytes.Equal(a, b) || (a == nil) != (b == nil)
	})
}

// updateDriver keeps no order, so that a new row costs the same however many there are.
func (r *run) updateDriver(w windowID) (gained []entryID, lost int) {
	d := edit{list: list{window: w, op: r.operator(w)}, filter: r.filter(w)}
	listed, arrivals := len(r.listed), len(r.arrivals)
	r.sortHits(&d)
	if len(r.left) > 0 {
		e := r.windows[w].first
		for r.windows[w].first, r.windows[w].last = 0, 0; e != 0; r.visited++ {
			next := r.entries[e].next
			if _, left := slices.BinarySearch(r.left, r.entries[e].row); left {
				r.entries[e].flags |= bound
				r.listed = append(r.listed, e)
			} else {
				r.push(&d.list, e)
			}
			e = next
		}
	}
	r.setGone(&d, listed)
	lost = len(d.gone)
	for _, a := range d.distinctArrivals() {
		if r.err != nil {
			break
		}
		e := r.enter(&d, a)
		r.push(&d.list, e)
		if r.entries[e].flags.has(bound) {
			lost--
		} else {
			gained = append(gained, e)
		}
	}
	for _, e := range d.gone {
		r.dropEntry(e)
	}
	r.windows[w].flags &^= touched
	r.listed, r.arrivals = r.listed[:listed], r.arrivals[:arrivals]
	return gained, lost
}

// updateDrivenDriver needs the order, by which a window knows the rows that its own driver brings again.
func (r *run) updateDrivenDriver(w windowID) (gained []entryID, lost int) {
	for e := r.windows[w].first; e != 0; e = r.entries[e].next {
		r.entries[e].flags |= bound
		lost++
	}
	r.update(w)
	for e := r.windows[w].first; e != 0; e = r.entries[e].next {
		if r.entries[e].flags.has(bound) {
			lost--
		} else {
			gained = append(gained, e)
		}
	}
	return gained, lost
}

func (r *run) extendRoutes(w windowID, gained [][]entryID, drift int) {
	r.hashes = r.hashes[:0]
	for i, entries := range gained {
		if entries != nil {
			r.addHashes(w, r.operator(w).Paths[i], entries)
		}
	}
	if hashes := r.sortedHashes(); r.err == nil {
		// With a list, one row makes many routes, and these must not outgrow the drift.
		r.set.router.extend(r.View, w, hashes, max(drift, len(hashes)))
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
		d.arrivals = append(d.arrivals, arrival{Stored: found})
		if n >= r.room(d.op) && d.op.Ranking == nil {
			// There may be many more. Pull the edge in, and leave the rest to a refill.
			d.edge = found.Row
			d.flags &^= complete
			break
		}
	}
	r.closeSource(s)

	d.arrivals = slices.DeleteFunc(d.arrivals, func(a arrival) bool { return d.beyondEdge(a.Row) || r.onShelf(d, a.Row) })
	d.kept = slices.DeleteFunc(d.kept, func(e entryID) bool {
		if (!d.rerouted || r.reaches(&d.filter, r.row(e))) && !d.beyondEdge(r.row(e)) {
			return false
		}
		r.dropEntry(e)
		return true
	})
}
