package restoremodel

func (w *world) operatorEvents(es *events) {
	d := &w.db
	for k, name := range [...]string{files: "back up the files", dump: "dump", machine: "snapshot the machine"} {
		es.when(k > 0 && w.left.images > 0 && (!d.broken || imageKind(k) == dump), name, func(w *world) { w.backUp(imageKind(k)) })
	}
	es.when(w.left.pauses > 0 && !d.paused && !d.broken, "levada pause", func(w *world) {
		w.left.pauses--
		if w.db.paused, w.lossy = true, true; w.flaw != pauseNotAwaited {
			w.await()
		}
	})
	es.when((d.broken || d.paused) && w.hasRoom(), "levada resume", (*world).endRestore)
	es.when(!d.broken && !d.paused && w.left.idleEnds > 0 && w.hasRoom(), "levada resume, with no need", func(w *world) {
		w.left.idleEnds--
		w.endRestore()
	})
}

func (w *world) backUp(k imageKind) {
	w.left.images--
	m := image{kind: k, db: w.db}
	if k == machine {
		m.tailers, m.node = w.tailers, w.node
	} else if k == dump && m.db.limbo != 0 { // its snapshot lacks that commit
		m.db.commits &^= m.db.limbo
		m.db.version--
		m.db.rows[m.db.nextID()-1], m.db.limbo = 0, 0
	}
	if m.db.broken { // the dump keeps no OIDs, but says that it was made from a restore
		m.db.broken, m.db.mixed = false, w.flaw != dumpOfARestoreIsWhole
	}
	w.images[w.left.images] = m
}

// endRestore starts a generation if the ledger and the tables may be from different moments. Nothing shows a restore of rows, so that
// is so after any pause, even one that a dump has brought.
func (w *world) endRestore() {
	d := &w.db
	afterPause := d.paused && w.flaw != pauseStartsNoGeneration && !(d.broken && w.flaw == dumpOfAPauseIsWhole)
	if d.mixed && w.flaw != noGeneration || afterPause || w.flaw == everyEndStartsAGeneration {
		if d.generation = w.freshName() + 1; w.flaw != clientIDsOutliveGeneration {
			d.ledger = [mostWrites]entry{}
		}
	}
	if d.broken, d.mixed, d.paused, d.run = false, false, false, 0; w.flaw != endNotAwaited {
		w.await()
	}
	w.restart(false)
}

// wholeDump is the only fault that can follow a restore before levada resume.
const wholeDump = "restore the whole dump"

func (w *world) faults(es *events) {
	if w.left.faults == 0 || !w.hasRoom() {
		return
	}
	fault := func(can, lossy bool, name string, change func(*world)) {
		es.when(can && (!w.db.broken || name == wholeDump), name, func(w *world) {
			w.left.faults--
			w.lossy = w.lossy || lossy
			change(w)
		})
	}
	fault(true, false, "crash", func(w *world) { w.restart(true) })
	fault(w.moves > w.awaited, false, "crash before the flush", func(w *world) {
		w.db.fence = w.standby.fence
		w.restart(true)
	})
	fault(true, false, "fail over to the awaited standby", func(w *world) {
		w.db = w.standby
		w.db.broken, w.db.mixed = false, false // as after a restore of only rows, which leaves the seal whole
		w.restart(true)
	})
	for k := range w.images {
		m := &w.images[k]
		restore := func(can bool, name string, change func(*world)) {
			fault(can, true, name, func(w *world) { change(w); w.await() })
		}
		swap := func(w *world) { w.db, w.images[k] = m.db, image{kind: files, db: w.db} } // so that it can be undone
		takeRows := func(d *database) {
			d.commits, d.rows, d.inTable, d.inAudit, d.limbo = m.db.commits, m.db.rows, m.db.inTable, m.db.inAudit, 0
		}
		restore(m.kind == files, "swap in the files", func(w *world) { swap(w); w.restart(true) })
		restore(m.kind == machine, "resume Postgres's machine", func(w *world) {
			if swap(w); w.flaw != laterLoginIsTrusted { // the tailers' connections are dead, and no new one is let in
				w.restart(false)
			}
		})
		restore(m.kind == machine, "resume the whole machine", func(w *world) {
			w.tailers, w.node = m.tailers, m.node
			if swap(w); w.flaw != clockGoesBackToo { // the clock shows that the lines are too old
				w.restart(false)
			}
		})
		restore(m.kind == dump, wholeDump, func(w *world) { swap(w); w.db.broken = true })
		restore(m.kind == dump, "restore the dump, and a table stays", func(w *world) {
			audit := w.db.inAudit
			w.db = m.db
			w.db.inAudit, w.db.broken, w.db.mixed = audit, true, true
		})
		restore(m.kind == dump, "restore the tables, and the ledger stays", func(w *world) {
			takeRows(&w.db)
			w.db.broken, w.db.mixed = true, true
		})
		restore(m.kind == dump, "restore a dump without the schema", func(w *world) {
			w.db = database{generation: 1, broken: true, mixed: true}
			takeRows(&w.db)
		})
		// The operator has seen levada pause end, whatever the database has kept of that.
		restore(m.kind == dump && (w.db.paused || w.flaw == pauseNotAwaited && w.left.pauses == 0), "restore only rows", func(w *world) { takeRows(&w.db) })
	}
}
