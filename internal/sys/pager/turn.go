package pager

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

// Class says whose reads they are. The disk serves requests in order, so a class gets ahead only because the others may
// have few in its queue.
type Class uint8

// The classes.
const (
	Log        Class = iota // a tick, for which everybody waits; it is never throttled
	Repair                  // of a view that clients have
	Query                   // that is being opened
	Background              // reads once and in order, gives way to the others, and leaves nothing in memory
	classes
)

// Worker is a task on one of a few goroutines that many tasks share.
type Worker interface {
	// StepAside is called before a wait for the disk. It returns once the other tasks can go on without this one.
	StepAside()
}

// Turn is one goroutine's way to the disk. It collects what is wanted, so that the waits for that overlap.
// A nil Turn reads only what is needed, in the class Log.
type Turn struct {
	Class  Class
	Worker Worker // or nil

	wanted []pages
	behind []pages // what a Background turn has read and not yet dropped, oldest first
	bytes  int64   // their bytes
}

// NewTurn returns a turn without a worker.
func NewTurn(class Class) *Turn { return &Turn{Class: class} }

// Turn returns one of the class Log, or nil while no file is Paged.
func (p *Pager) Turn() *Turn {
	if !p.paging.Load() {
		return nil
	}
	return new(Turn)
}

const (
	// request is as many bytes as cost a cloud's basic disk no more than one page does.
	request = 32 << 10
	// queueDepth is how many requests a class may have in the disk's queue: 8 ms of such a disk.
	queueDepth = 24
)

// Need returns once some bytes of the file are in memory.
func (f *File) Need(t *Turn, from, to uint64) {
	if f.paged.Load() {
		f.need(t, from, to, false)
	}
}

// NeedNear is Need for a place whose neighbours are as likely to be needed, such as one in a directory.
func (f *File) NeedNear(t *Turn, s mapped.Span) {
	if f.paged.Load() {
		f.needNear(t, s)
	}
}

func (f *File) needNear(t *Turn, s mapped.Span) {
	from, to := s.In(f.data)
	f.need(t, from, to, true)
}

// Want has the turn's next Read bring in some bytes of the file. The file must stay open until then. It reports
// whether there is anything to read.
func (f *File) Want(t *Turn, from, to uint64) (missing bool) {
	if missing = t != nil && f.Paged() && !f.pagesOf(from, to).use(false); missing {
		t.add(f, from, to, false)
	}
	return missing
}

// WantNear is to Want as NeedNear is to Need.
func (f *File) WantNear(t *Turn, s mapped.Span) {
	if from, to := s.In(f.data); t != nil && f.Paged() && !f.pagesOf(from, to).use(false) {
		t.add(f, from, to, true)
	}
}

func (f *File) need(t *Turn, from, to uint64, near bool) {
	if f.pagesOf(from, to).use(t == nil || t.Class != Background) {
		return
	}
	if t == nil {
		t = new(Turn)
	}
	t.add(f, from, to, near)
	t.Read()
}

// add takes a whole request's worth where that is likely to be used, or evicts nothing.
func (t *Turn) add(f *File, from, to uint64, near bool) {
	if p := f.pager; near || t.Class == Background || p.Room() > p.budget.Load()/4 {
		from, to = from/request*request, (to+request-1)/request*request
	}
	s := f.pagesOf(from, to)
	if n := len(t.wanted) - 1; n >= 0 && t.wanted[n].file == f && s.from <= t.wanted[n].to && t.wanted[n].from <= s.to {
		s.from, s.to, t.wanted = min(s.from, t.wanted[n].from), max(s.to, t.wanted[n].to), t.wanted[:n]
	}
	t.wanted = append(t.wanted, s)
}

// Read returns once all that was wanted is in memory. A page that cannot be read faults when it is touched.
func (t *Turn) Read() {
	if t != nil && len(t.wanted) > 0 {
		t.read(t.wanted[0].file.pager)
	}
}

func (t *Turn) read(p *Pager) {
	if t.Worker != nil {
		t.Worker.StepAside()
	}
	for rest := t.wanted; len(rest) > 0; {
		rest = rest[p.disk.read(t.Class, rest):]
	}
	for _, s := range t.wanted {
		p.reads.Add(1)
		if p.bytes.Add(s.size()); t.Class == Background {
			t.behind, t.bytes = append(t.behind, s), t.bytes+s.size()
		}
	}
	clear(t.wanted)
	t.wanted = t.wanted[:0]
	// Left to the clock, a merge's gigabytes would send it round so fast that it took the pages that are in use too.
	const mostBehind = 16 << 20
	for ; t.bytes > mostBehind; t.behind = t.behind[1:] {
		if t.bytes -= t.behind[0].size(); !p.Fits() {
			t.behind[0].dropUnused(false)
		}
	}
	p.keepBudget()
}

// disk shares the disk's queue between the classes.
type disk struct {
	places    [classes]*semaphore.Weighted
	waiting   atomic.Int64 // readers, but for those in the background
	logWaited atomic.Int64
}

func newDisk() disk {
	var places [classes]*semaphore.Weighted
	for class := Log + 1; class < classes; class++ {
		places[class] = semaphore.NewWeighted(queueDepth)
	}
	return disk{places: places}
}

// read reads as many of some ranges as their class may ask for at once, and returns how many those were.
func (d *disk) read(class Class, all []pages) (n int) {
	if class == Background {
		d.giveWay()
	} else {
		d.waiting.Add(1)
		defer d.waiting.Add(-1)
	}
	var requests int64
	for ; n < len(all) && (class == Log || requests < queueDepth/2); n++ {
		requests += (all[n].size() + request - 1) / request
	}
	if places := d.places[class]; places != nil {
		requests = min(requests, queueDepth)
		_ = places.Acquire(context.Background(), requests) // fails only with its context
		defer places.Release(requests)
	} else {
		defer func(began time.Time) { d.logWaited.Add(int64(time.Since(began))) }(time.Now())
	}
	parts := make([][]byte, n)
	for i, s := range all[:n] {
		parts[i] = s.bytes()
		mapped.ReadAhead(parts[i])
	}
	mapped.Await(parts...)
	for _, s := range all[:n] {
		s.setPresent()
	}
	return n
}

// giveWay waits for a moment at which nobody else needs the disk. It does not wait for long, since a copy that is never
// flushed or merged would stop the ticks too.
func (d *disk) giveWay() {
	const mostWaits = 10
	for i := 0; i < mostWaits && d.waiting.Load() > 0; i++ {
		time.Sleep(time.Millisecond)
	}
}
