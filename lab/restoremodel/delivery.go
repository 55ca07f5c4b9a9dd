package restoremodel

func (w *world) appEvents(es *events) {
	for slow, name := range [...]string{"app inserts", "app inserts, not yet visibly"} {
		es.when(w.left.inserts > 0 && w.db.limbo == 0 && w.hasRoom(), name, func(w *world) {
			w.left.inserts--
			if commit := w.commitOne(); slow == 1 {
				w.db.limbo = commit
			}
			w.db.add(w.commit)
		})
	}
	es.when(w.left.heartbeats > 0 && w.db.limbo == 0, "heartbeat", func(w *world) {
		w.left.heartbeats--
		w.db.version++
	})
	es.when(w.db.limbo != 0, "it becomes visible", func(w *world) { w.db.limbo = 0 })
}

func (w *world) tailerEvents(es *events) {
	for i, names := range [...][3]string{{"decode", "deliver", "line ends"}, {"second decodes", "second delivers", "second's line ends"}} {
		if i == 1 && !w.left.secondTailer {
			return
		}
		t := &w.tailers[i]
		news := t.line == 0 || !w.follows() || w.node.commits != w.db.commits ||
			w.left.quietLines && w.node.view.version != w.db.version
		es.often(news && !t.full && !w.db.broken && w.hasRoom(), names[0], func(w *world) { w.decode(&w.tailers[i]) })
		visible := t.batch.commits&w.db.limbo == 0 || w.flaw == fenceIgnoresVisibility
		es.often(t.full && visible, names[1], func(w *world) { w.deliver(i) })
		w.overlapEvents(es, i, t.full && visible)
		es.when(t.owed != 0, "late fence", func(w *world) {
			t := &w.tailers[i]
			w.db.fence[t.line], t.owed = t.owed, 0
		})
		es.when(t.line != 0 && t.owed == 0 && w.left.rotations > 0, names[2], func(w *world) {
			w.left.rotations--
			w.tailers[i] = tailer{}
		})
	}
}

// follows reports whether the node's copy is of a tailer that runs.
func (w *world) follows() bool {
	for _, t := range w.tailers {
		if t.line != 0 && t.line == w.node.line && t.owed == 0 {
			return true
		}
	}
	return false
}

func (w *world) decode(t *tailer) {
	if t.line == 0 {
		t.generation, t.line = w.db.generation, w.db.run
		if t.line == 0 {
			t.line = w.freshName()
		}
		if w.flaw == lineIsTheServersRun {
			w.db.run = t.line
		}
	}
	t.batch, t.full = w.db.view, true
}

// deliver makes a fence, waits for it, and gives the batch to the node. It overtakes any fences that are under way.
func (w *world) deliver(i int) {
	t := &w.tailers[i]
	if !w.mayMove(t) {
		*t = tailer{}
		return
	}
	w.await()
	covers := w.move(i)
	if w.flaw != standbyLacksFence {
		w.await()
	}
	t.passed = w.moves
	w.give(covers)
}

func (w *world) mayMove(t *tailer) bool {
	d := &w.db
	lostItsRow := t.fenced != 0 && d.fence[t.line] != t.fenced
	return (!d.broken && t.generation == d.generation || w.flaw == fenceIgnoresSeal) && !lostItsRow
}

// move replaces the row of a tailer's line, and returns the batch under the name that it is to go by.
func (w *world) move(i int) replica {
	t := &w.tailers[i]
	if w.flaw == fenceAfterDelivery {
		t.owed = t.batch.version + 1
	} else if i == 0 || w.flaw != secondTailerDoesNotFence {
		w.db.fence[t.line], t.fenced = t.batch.version+1, t.batch.version+1
	}
	covers := replica{t.batch, basis{generation: t.generation, line: t.line, version: t.batch.version}}
	if t.lastChange.line != 0 && t.changes == t.batch.commits {
		covers.lastChange = t.lastChange
	} else if w.left.quietLines {
		t.lastChange, t.changes = change{t.line, t.batch.version}, t.batch.commits
	}
	t.batch, t.full = view{}, false
	return covers
}

// give has the node repair a copy that Postgres vouches for, and otherwise take a new one.
func (w *world) give(next replica) {
	goesOn := w.db.has(w.node.basis) || w.node.line == next.line
	if w.flaw == nodeTrustsItsCopy {
		goesOn = w.node.basis.version <= w.db.version
	}
	if goesOn {
		next.commits |= w.node.commits
	}
	if !goesOn || next.view.version >= w.node.view.version { // or else the other tailer was quicker
		w.node = next
	}
}

// await returns once the standby has every commit.
func (w *world) await() { w.standby, w.awaited = w.db, w.moves }

// restart is a new run of Postgres, or only of the tailers.
func (w *world) restart(ofPostgres bool) {
	if w.tailers = [2]tailer{}; ofPostgres {
		w.db.run, w.db.limbo = 0, 0
	}
}
