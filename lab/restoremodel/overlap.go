package restoremodel

// overlapEvents takes a fence apart. A tailer's moves follow one another, and are not flushed. The waits for the disk
// and the standby then end or fail in any order, with anything in between.
func (w *world) overlapEvents(es *events, i int, mayBegin bool) {
	t, who := &w.tailers[i], [...]string{"", "second's "}[i]
	for k, lane := range [...]string{"fence a", "fence b"} {
		waits := t.underWay[k].number != 0
		if !waits && mayBegin && w.left.overlaps > 0 && (k == 0 || t.underWay[0].number != 0) {
			es.often(true, who+lane+" moves", func(w *world) { w.beginFence(i, k) })
		} else if waits {
			es.when(true, who+lane+" is awaited", func(w *world) { w.endFence(i, k) })
			es.when(true, who+lane+" fails", func(w *world) { w.failFence(i, k) })
		}
	}
	if t.underWay != [2]move{} && t.fenced != 0 && w.left.rotations > 0 && w.hasRoom() {
		es.when(true, who+"line ends behind a fence", func(w *world) {
			w.left.rotations--
			w.tailers[i].line, w.tailers[i].fenced = w.freshName(), 0
		})
	}
}

func (w *world) beginFence(i, k int) {
	t := &w.tailers[i]
	if w.left.overlaps--; !w.mayMove(t) {
		t.batch, t.full = view{}, false // the fences under way may still end before the tailer does
		return
	}
	covers := w.move(i)
	w.moves++
	t.underWay[k] = move{w.moves, w.db, covers}
	if w.flaw == moveIsEnough {
		w.give(covers)
	}
}

// endFence gives the standby the least that a wait proves: the WAL up to its own move, and so every earlier move.
func (w *world) endFence(i, k int) {
	t := &w.tailers[i]
	m, other := t.underWay[k], t.underWay[1-k]
	if t.underWay[k] = (move{}); m.number > w.awaited {
		w.standby, w.awaited = m.wal, m.number
	}
	if w.flaw == anyWaitCoversAllMoves && other.number > m.number {
		m = other
	}
	if m.number > t.passed {
		t.passed = m.number
		w.give(m.covers)
	} else if w.flaw == lateWaitRenames {
		w.node.line, w.node.lastChange = m.covers.line, m.covers.lastChange
	}
}

// failFence leaves the tailer running, since its other fences may end before it learns of the failure.
func (w *world) failFence(i, k int) {
	if w.flaw == failedWaitPasses {
		w.give(w.tailers[i].underWay[k].covers)
	}
	w.tailers[i].underWay[k] = move{}
}
