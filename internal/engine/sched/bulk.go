package sched

import "time"

// A backlog is spread out by what its class's slices have lately cost, and over at most MostSpread. So one that is dearer or longer
// than that falls due faster than the cores do it, and all later work would wait for its end. Instead, bulk work that is due may take
// half of the cores, by the time that it really takes. The rest of it is spread out again, and so runs whenever a core is idle.

// bulkBurst is for how long bulk work that is due may take all the cores.
const bulkBurst = 4 * time.Millisecond

// EarlyBulk is for how long after bulk work has begun what is put off has only the idle cores. The commits that have waited behind
// a large one all come with it.
const EarlyBulk = 250 * time.Millisecond

// isBulk leaves out a burst's patches. Their price is known, and each client has only one.
func (t *Task) isBulk(class Class) bool {
	return class == Awaited || class == Rebinding || class == Bulk && !t.Last
}

// precedes reports whether a paused task goes on before a new one of the same client is begun.
func (t *Task) precedes(fresh *Task) bool {
	return t.fiber.class.KeepsUp() && t.due < fresh.due && (fresh.class == Bulk || fresh.isBulk(fresh.class))
}

// chargeBulk follows each slice.
func (q *Queue) chargeBulk(f *Fiber) {
	if !f.wasDue || !f.task.isBulk(f.class) {
		return
	}
	if q.Now-max(q.bulk.fullAt, q.bulkBegan+EarlyBulk) > EarlyBulk {
		q.bulkBegan = q.Now
	}
	took, b := max(f.cost, min(f.took, longestSlice))+TaskPrice, &q.classes[f.class].sizes[f.task.Size]
	b.took += (min(took, SliceTime) - b.took) / 16
	q.bulk.Borrow(q.Now, 2*took/time.Duration(max(q.Cores, 1)))
}

// putsOff reports whether a task that is due has been given a later time instead of its turn.
func (q *Queue) putsOff(t *Task) bool {
	if t.state != fresh || t.Follows || !t.isBulk(t.class) || q.bulk.Owed(q.Now) <= bulkBurst {
		return false
	}
	b := &q.classes[t.class].sizes[t.Size]
	b.putOff = min(max(b.putOff, q.bulk.fullAt, q.bulkBegan+EarlyBulk)+2*max(b.expected(t.Size), b.took), q.Now+MostSpread)
	q.unlist(t)
	t.due = b.putOff
	q.list(t)
	return true
}
