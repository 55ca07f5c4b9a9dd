// Package pager keeps mapped files within a budget of memory, and has their readers wait for the disk in a system call.
//
// Left to the kernel, a missing page is a fault. That stops one of Go's processors for as long as the disk takes, reads one
// page at a time, and treats a merge like a commit. So each File has a bit for each page that says "in memory". A reader
// tests the bits before it touches the bytes, and reads what is missing in its Turn. A clock takes out the pages that
// nobody has used for a whole round (clock.go). While all files fit and are in memory, readers test only one flag.
//
// No answer depends on the bits: a page that is touched while it is missing comes by a fault. Any goroutine may use a
// Pager or a File.
package pager

import (
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

// LeastBudget is what the default never falls below. With less, a tick would evict the pages that it has just asked for.
const LeastBudget = 64 << 20

var pageSize = uint64(os.Getpagesize())

// Pager is a budget, and the files that share it.
type Pager struct {
	fixed        int64 // or 0 if the budget follows the machine
	budget       atomic.Int64
	size         atomic.Int64 // of all files, with those that are being written
	resident     atomic.Int64 // how much of that is in memory
	paging       atomic.Bool  // some file is Paged
	outputs      atomic.Int64 // files that are being written
	reads, bytes atomic.Int64 // what readers have asked of the disk
	disk         disk
	clock        clock

	mu    sync.Mutex
	files []*File // never changed, only replaced
}

// New returns a pager with a budget. With 0, that is nearly all that the machine, or its container, has to spare.
func New(budget int64) *Pager {
	p := &Pager{fixed: budget, disk: newDisk()}
	p.Review()
	return p
}

// Review suits the budget to the machine, and returns once it is kept. It should be called about once a second.
func (p *Pager) Review() {
	budget := p.fixed
	if budget == 0 && !mapped.KnowsMemory() {
		budget = math.MaxInt64
	} else if budget == 0 {
		budget = max(mapped.Room()/8*7, LeastBudget) // the rest is for the heap to grow into until the next review
	}
	p.budget.Store(budget)
	p.change(func() {})
	p.clock.Lock()
	defer p.clock.Unlock()
	p.evict()
}

// Fits reports whether the budget has room for all files.
func (p *Pager) Fits() bool { return p.size.Load() <= p.budget.Load() }

// Room returns how much of the budget is unused.
func (p *Pager) Room() int64 { return p.budget.Load() - p.resident.Load() }

// change calls f under the lock, and then decides anew which files are Paged.
func (p *Pager) change(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
	fits, paging := p.Fits(), false
	for _, file := range p.files {
		paged := !fits || file.Missing() > 0
		if paging = paging || paged; file.paged.Load() != paged { // a store would take the cache line from every reader
			file.paged.Store(paged)
		}
	}
	p.paging.Store(paging)
}

func (p *Pager) add(f *File) {
	p.change(func() {
		p.files = append(slices.Clip(p.files), f)
		p.size.Add(f.size())
	})
	p.keepBudget()
}

func (p *Pager) remove(f *File) {
	p.change(func() {
		p.files = slices.DeleteFunc(slices.Clone(p.files), func(other *File) bool { return other == f })
		p.size.Add(-f.size())
	})
}

// Stats is a pager's state, in bytes, and what readers have so far asked of the disk.
type Stats struct {
	Budget, Resident, Missing int64
	Reads, ReadBytes          int64
	LogWaited                 time.Duration // by the class Log
}

// Stats returns them.
func (p *Pager) Stats() Stats {
	resident := p.resident.Load()
	return Stats{
		Budget: p.budget.Load(), Resident: resident, Missing: max(p.size.Load()-resident, 0),
		Reads: p.reads.Load(), ReadBytes: p.bytes.Load(), LogWaited: time.Duration(p.disk.logWaited.Load()),
	}
}
