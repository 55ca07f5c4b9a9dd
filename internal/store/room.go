package store

// A merge needs room before it frees any, so a disk that has filled with dead rows would stay full. Therefore, once the disk is
// short, ticks wait while the large merges free what they can. Inside a transaction nothing can be freed, and nothing waits.

// reviewRoom is called at the start, after each flush and as the memtables grow, without the engine's lock.
func (c *compactor) reviewRoom() {
	e := c.engine
	free, err := e.folder.Free()
	e.mu.Lock()
	defer e.mu.Unlock()
	limit := e.runLimit(e.current.layout.liveBytes())
	if free -= int64(e.current.layout.memtableBytes()); err != nil || free >= limit+2*e.folder.Reserve(limit) {
		c.roomLeft.Store(0)
		return
	}
	c.roomLeft.Store(max(free, 1))
	e.changed.Broadcast()
	select {
	case c.short <- struct{}{}:
	default:
	}
}

// expect comes before a tick adds some bytes to the memtables. It is called with the lock, and may let go of it.
func (c *compactor) expect(bytes int) {
	const reviewEvery = 4 << 20
	if c.unreviewed += bytes; c.unreviewed >= reviewEvery {
		c.unreviewed = 0
		c.engine.mu.Unlock()
		defer c.engine.mu.Lock()
		c.reviewRoom()
	}
}

// delaysTicks needs the engine's lock.
func (c *compactor) delaysTicks() bool { return c.roomLeft.Load() > 0 && !c.engine.midTransaction }

// frees returns how much of the disk a merge would free, or 0 if that is little or the merge does not fit.
func (c *compactor) frees(inputs ...*runFile) (dead int64) {
	var live int64
	for _, r := range inputs {
		dead, live = dead+r.DeadBytes(), live+liveBytes(r)
	}
	if 7*dead < live || live+c.engine.folder.Reserve(live) > c.roomLeft.Load() {
		return 0
	}
	return dead
}

// pickForRoom returns the inputs of the merge that is due if that frees some room, and otherwise the one run that frees most.
func (c *compactor) pickForRoom(l *layout, due []*runFile) (picked []*runFile) {
	if c.frees(due...) > 0 {
		return due
	}
	for i := range l.tables {
		for _, r := range l.upToDate(l.tables[i].runs) {
			if c.engine.beingCopied[r.Run] == nil && c.frees(r) > c.frees(picked...) {
				picked = []*runFile{r}
			}
		}
	}
	return picked
}
