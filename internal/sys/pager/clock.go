package pager

import (
	"math/bits"
	"os"
	"slices"
	"sync"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

// clock goes round the pages of all files. It evicts those that have not been used since it last came by.
type clock struct {
	sync.Mutex        // owned while the hand moves
	file       *File  // that the hand is in
	place      int    // which that had among the pager's files
	offset     uint64 // of the hand in the file
}

// keepBudget starts the clock if the budget is exceeded. No reader waits for it.
func (p *Pager) keepBudget() {
	if p.Room() < 0 && p.clock.TryLock() {
		go func() {
			defer p.clock.Unlock()
			p.evict()
		}()
	}
}

// evict needs the clock's lock. It frees a little more than it must, so that not every read starts it again.
func (p *Pager) evict() {
	if p.Room() >= 0 {
		return
	}
	slack := p.budget.Load() / 128
	step := min(uint64(slack)/pageSize*pageSize+pageSize, 4<<20)
	var files []*File
	p.change(func() { files = p.files })
	c := &p.clock
	if i := slices.Index(files, c.file); i >= 0 {
		c.place = i
	} else {
		c.offset = 0
	}
	// After two rounds, what is left is being written or is used again at once.
	for ended := 0; len(files) > 0 && ended <= 2*len(files) && p.Room() < slack; {
		c.place %= len(files)
		c.file = files[c.place]
		if c.offset == 0 {
			c.file.dropStrays()
		}
		c.file.pagesOf(c.offset, c.offset+step).dropUnused(true)
		if c.offset += step; c.offset >= uint64(len(c.file.data)) {
			c.file, c.place, c.offset, ended = nil, c.place+1, 0, ended+1
		}
	}
}

// dropStrays evicts what the kernel has of the file although no reader asked for it, as from before a restart or from
// sending the file to another node. It also keeps faults from bringing more.
func (f *File) dropStrays() {
	f.whileMapped(func() { mapped.AdviseRandom(f.data, true) })
	if file, err := os.Open(f.path); err == nil { // it may have been deleted, and then its pages go with its last reader
		mapped.Uncache(file, 0, f.size())
		file.Close()
	}
}

// dropUnused evicts those of the pages that have not been used. With age, the others count as unused from now on.
func (s pages) dropUnused(age bool) {
	f, dropped := s.file, 0
	gap := pages{file: f} // has pages to evict, and none that stays, so one system call does for it
	flush := func() {
		if gap.to > gap.from {
			f.whileMapped(func() { mapped.PageOut(gap.bytes()) })
		}
		gap.from, gap.to = 0, 0
	}
	first := s.from / pagesInWord * pagesInWord
	for w, mask := range s.words {
		present, used := w.present.Load()&mask, w.used.Load()&mask
		if age && used != 0 {
			w.used.And(^used)
		}
		going := present &^ used
		if going != 0 {
			dropped += bits.OnesCount64(w.present.And(^going) & going)
		}
		for ; present != 0; present &= present - 1 {
			if page := first + uint64(bits.TrailingZeros64(present)); present&-present&going == 0 {
				flush()
			} else if gap.to == 0 {
				gap.from, gap.to = page, page+1
			} else {
				gap.to = page + 1
			}
		}
		first += pagesInWord
	}
	flush()
	f.count(-dropped)
}

// whileMapped calls advise unless the file is closed. The clock keeps no file open, and the addresses may by now be another's.
func (f *File) whileMapped(advise func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.closed {
		advise()
	}
}
