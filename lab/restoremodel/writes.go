package restoremodel

import "slices"

const ownThing = 100 // what the first write inserts

func (w *world) deviceEvents(es *events) {
	v := &w.device
	es.often(v.replica != w.node, "patch", (*world).patch)
	es.when(w.left.secondTab && v.secondTab != v.replica, "second tab catches up", func(w *world) { w.device.secondTab = w.device.replica })
	for i := range uint8(mostWrites) {
		w.tabEvents(es, i, "", v.replica)
		if w.left.secondTab && v.secondTab != v.replica {
			w.tabEvents(es, i, ", in the second tab", v.secondTab)
		}
		if w.maySend(i) {
			*es = append(*es, event{[...]string{"run write 0", "run write 1", "run write 2"}[i], false, func(w *world) string { return w.run(i) }})
		}
	}
	es.when(w.left.deviceCopies > 0 && !w.hasDeviceBackup && v.writes[0].state != 0, "back up the device", func(w *world) {
		w.left.deviceCopies--
		w.backup, w.hasDeviceBackup = w.device, true
	})
	es.when(w.hasDeviceBackup && w.backup != *v, "restore the device", func(w *world) {
		w.device, w.backup, w.hasDeviceBackup = w.backup, w.device, false
	})
}

// tabEvents adds what a person can do with the ith write, in a tab that shows some replica.
func (w *world) tabEvents(es *events, i uint8, where string, shown replica) {
	v, x := &w.device, w.device.writes[i]
	made := shown.basis
	if w.flaw == basisIsTheStoredOne {
		made = v.basis
	}
	if x.state == 0 && w.left.writes > 0 && (i == 0 || v.writes[i-1].state != 0) && w.backup.writes[i].state == 0 {
		queue := func(can bool, name string, k kind, id, thing uint8) {
			es.when(can, name+where, func(w *world) {
				w.left.writes--
				w.device.writes[i] = write{kind: k, state: queued, id: id, thing: thing, firstMadeIn: made.generation, basis: made, seen: shown.commits}
			})
		}
		queue(i == 0, "queue an insert", insertSerial, 0, 0)
		queue(true, "queue an insert of a uuid", insertUUID, 0, 0)
		queue(v.writes[0].kind == insertSerial, "queue an edit by temporary id", editOwn, 0, ownThing)
		for id, thing := range shown.rows {
			queue(thing != 0, "queue an edit of a seen row", editSeen, uint8(id), thing)
		}
	}
	// A person retries against today's rows, so an edit of a seen row now means the row that has that id. One by a temporary id does not.
	es.often(x.state == kept && w.left.retries > 0 && (x.kind != editSeen || shown.rows[x.id] != 0), [...]string{"retry 0", "retry 1", "retry 2"}[i]+where, func(w *world) {
		w.left.retries--
		x := &w.device.writes[i]
		if w.flaw != warningIsStale {
			x.warned = x.warned || x.firstMadeIn != shown.generation
		}
		x.state, x.try, x.basis, x.seen, x.overruled = queued, 100-w.left.retries, made, shown.commits, x.overruled || x.warned
		if x.kind == editSeen {
			x.thing = shown.rows[x.id]
		}
	})
}

// maySend says that writes go in order, and that a node takes them only in the history that it follows, while the seal holds.
func (w *world) maySend(i uint8) bool {
	v, d, x := &w.device, &w.db, w.device.writes[i]
	open := w.follows() && v.line == w.node.line && !d.broken && !d.paused && d.limbo == 0 && w.hasRoom()
	turn := x.try > 0 || i == 0 || v.writes[i-1].state != queued || d.ledger[i-1].outcome != 0
	hasItsID := x.kind != editOwn || v.writes[0].state != queued
	return x.state == queued && open && turn && hasItsID && (d.ledger[i].outcome == 0 || d.ledger[i].try != x.try)
}

// patch gives the device the node's rows, and settles its writes.
func (w *world) patch() {
	v := &w.device
	v.replica = w.node
	if v.realID != 0 && v.generation == v.idBasis.generation {
		v.idLost = v.ledger[0].outcome == 0 || v.idLost && w.flaw == lostIDStaysLost
	}
	for i := range v.writes {
		x, e := &v.writes[i], v.ledger[i]
		if x.state != queued || e.outcome == 0 || e.try != x.try {
			continue
		}
		switch x.state = over; {
		case e.outcome == held, e.outcome == heldMaybeSaved:
			x.state, x.warned = kept, x.warned && w.flaw != warningIsStale || e.outcome == heldMaybeSaved
		case e.outcome == saved && x.kind == insertSerial:
			v.realID, v.idBasis, v.idLost = e.id, v.basis, false
		}
	}
}

// judge reports whether Postgres has all of a write's bases, and whether those are of its generation.
func (w *world) judge(x *write) (sound, sameGeneration bool) {
	bases := []basis{x.basis}
	if x.kind == editOwn && x.id != 0 && w.flaw != realIDHasNoBasis && (x.try == 0 || w.flaw != retryDropsTheIDsBasis) {
		bases = append(bases, x.idBasis)
	}
	first := w.db.generation == 1 || w.flaw == emptyBasisPasses
	isEmpty := func(b basis) bool { return b == basis{} } // it was made before the first patch
	sameGeneration = !slices.ContainsFunc(bases, func(b basis) bool { return b.generation != w.db.generation && !(isEmpty(b) && first) })
	isLost := func(b basis) bool { return !isEmpty(b) && !w.db.hasChanges(b) }
	return sameGeneration && !slices.ContainsFunc(bases, isLost), sameGeneration
}

// run is a write's transaction. It returns the promise that it broke, if any.
func (w *world) run(i uint8) string {
	d, x := &w.db, &w.device.writes[i]
	if x.kind == editOwn {
		x.id, x.idBasis = w.device.realID, w.device.idBasis
	}
	bit, wasSettled := uint8(1)<<i, i < d.origin
	isRepeat, heldAgain := wasSettled && d.held&bit == 0, wasSettled && x.try == 0
	if w.flaw == retryIsANewWrite && x.try > 0 {
		isRepeat = d.ledger[i].try >= x.try
	}
	sound, sameGeneration := w.judge(x)
	safe := x.kind == insertUUID && (sameGeneration || w.flaw == policyIgnoresGeneration)
	lacksID, had := x.kind == editOwn && x.id == 0, d.commits
	w.commitOne()
	d.origin = max(d.origin, i+1)
	e := &d.ledger[i]
	switch *e = (entry{try: x.try, outcome: saved}); {
	case isRepeat && sameGeneration:
		e.outcome = repeated
		return ""
	case !sound && !safe || lacksID || heldAgain && sameGeneration:
		if d.held, e.outcome = d.held|bit, held; !sameGeneration {
			e.outcome = heldMaybeSaved
		}
		if !w.lossy && !lacksID && !heldAgain {
			return "a write was held though nothing was lost"
		}
		return ""
	case !safe && x.seen&^had != 0:
		return "a write ran though Postgres lacks what its tab had shown"
	case x.kind == editOwn && w.device.idLost && d.has(x.idBasis):
		return "a write was refused though Postgres has its row"
	case x.kind == insertSerial:
		e.id = d.add(ownThing)
	case x.kind != insertUUID && d.rows[x.id] != x.thing:
		return "a write reached another row"
	}
	d.held &^= bit
	d.inTable[i]++
	if d.inAudit[i]++; max(d.inTable[i], d.inAudit[i]) > 1 && !x.overruled && !w.backup.writes[i].overruled {
		return "a write was applied twice"
	}
	return ""
}
