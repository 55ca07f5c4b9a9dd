package measure

import (
	"fmt"
	"maps"
	"sync"
	"time"
)

// Wait is a kind of wait. Each is filed under the second in which it began.
type Wait string

// The kinds of wait. A delivery of a commit to a client is exactly one of the first four.
const (
	Commit       Wait = "commit"
	HotCommit    Wait = "hot commit"     // of a script with every_s
	ResumeCommit Wait = "resumed commit" // that a client got when it resumed
	OddCommit    Wait = "odd commit"     // to a client that a scenario made unhealthy

	StrictCommit Wait = "strict commit" // a further delivery, if every row that entered was owed since it last changed
	Smallest     Wait = "smallest"      // the last delivery of a commit with one of the smallest audiences
	Bystander    Wait = "bystander"     // for each large change, the longest wait of a client that it did not touch

	Action      Wait = "action" // from when a user's write was due until another user's replica had it
	Open        Wait = "open"
	Settle      Wait = "settle"
	FirstLoad   Wait = "first load"
	RampLoad    Wait = "ramp load" // the first load of a client that was there from the start
	LoadLag     Wait = "load lag"  // of a frame inside a load process
	SlotLag     Wait = "slot lag"  // of a commit, until Postgres gave it to the lab's own slot
	DirectWrite Wait = "direct write"
)

// Count is a kind of thing that is counted.
type Count string

// The things counted.
const (
	Commits      Count = "commits"
	Bytes        Count = "bytes"
	Patches      Count = "patches"
	Opens        Count = "opens"
	ClientWrites Count = "client writes"
	DirectWrites Count = "direct writes"
	Arrivals     Count = "arrivals"
)

// The misses.
const (
	NeverArrived Count = "update never arrived"
	Dropped      Count = "dropped connection"
	Resynced     Count = "full resync"
	Refused      Count = "refused query"
	NeverOpened  Count = "query never answered"
	NeverSettled Count = "write never settled"
	NeverLoaded  Count = "client never loaded"
)

// Misses gives each kind of miss the wait that it stands in for.
var Misses = map[Count]Wait{
	NeverArrived: Commit, Dropped: Commit, Resynced: Commit,
	Refused: Open, NeverOpened: Open, NeverSettled: Settle, NeverLoaded: FirstLoad,
}

// Outage is a time in which a healthy client had no node.
type Outage struct {
	Lost, Back     Time   // Back is 0 if it never came back
	Welcomed       Time   // when the node that took it back had read its hello
	Node           string // that node's address
	Left           string // the address that it lost
	ResumeBytes    int64  // received from Lost to Back
	HandshakeBytes int64  // the part of those that TLS's handshakes took
	FirstLoadBytes int64
	ResumeUpBytes  int64 // sent from Lost to Back, in all tries
	FirstUpBytes   int64 // sent for the first load
}

// Stall says that a client began a wait of over StallLength in a second. A client that replaces another takes its Seat.
type Stall struct {
	Seat   int32
	Second Second
}

// StallLength is the wait that a person notices.
const StallLength = time.Second

// Reach is how one commit got to its audience.
type Reach struct {
	Time    Time
	Clients int
	LastMS  float64
}

// HotAt is a hot commit, and the address of a node that delivered it.
type HotAt struct {
	Version uint64
	Node    string
}

const maxRemarks = 200

// Tally is all that one part of a run has measured, or several parts together.
type Tally struct {
	Waits     map[Wait]map[Second]*Histogram
	Counts    map[Count]map[Second]int64
	Outages   []Outage
	Stalls    map[Stall]bool
	Hot       map[uint64]Reach  // by version
	HotLastMS map[HotAt]float64 // each node's last delivery, but for those in doubt
	Doubts    []Doubt           // the longest first

	Events     map[string]int64 // how often each remarkable thing happened
	Violations map[string]int64 // how often each promise was seen broken

	mu     sync.Mutex
	recent Histogram // deliveries to healthy clients
}

// NewTally returns an empty Tally.
func NewTally() *Tally {
	return &Tally{
		Waits: map[Wait]map[Second]*Histogram{}, Counts: map[Count]map[Second]int64{}, Hot: map[uint64]Reach{},
		HotLastMS: map[HotAt]float64{},
		Stalls:    map[Stall]bool{}, Events: map[string]int64{}, Violations: map[string]int64{},
	}
}

func (t *Tally) histogram(wait Wait, second Second) *Histogram {
	if t.Waits[wait] == nil {
		t.Waits[wait] = map[Second]*Histogram{}
	}
	h := t.Waits[wait][second]
	if h == nil {
		h = new(Histogram)
		t.Waits[wait][second] = h
	}
	return h
}

// Waited records a wait.
func (t *Tally) Waited(wait Wait, from, until Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.histogram(wait, from.Second()).Add(until.MS(from), 1)
	if wait == Commit || wait == HotCommit || wait == ResumeCommit {
		t.recent.Add(until.MS(from), 1)
	}
}

// HotDelivered records which node made a delivery that Waited has had.
func (t *Tally) HotDelivered(at HotAt, ms float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.HotLastMS[at] = max(t.HotLastMS[at], ms)
}

// NoteStall takes any wait of a healthy client, and records it if it is a Stall.
func (t *Tally) NoteStall(seat int32, from, until Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.noteStall(seat, from, until)
}

func (t *Tally) noteStall(seat int32, from, until Time) {
	if until > from.Add(StallLength) {
		t.Stalls[Stall{seat, from.Second()}] = true
	}
}

// TakeRecent returns the deliveries that were recorded since the last call, however long ago they began.
func (t *Tally) TakeRecent() *Histogram {
	t.mu.Lock()
	defer t.mu.Unlock()
	recent := t.recent
	t.recent = Histogram{}
	return &recent
}

// Add counts n things.
func (t *Tally) Add(count Count, at Time, n int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.add(count, at.Second(), n)
}

func (t *Tally) add(count Count, second Second, n int64) {
	if t.Counts[count] == nil {
		t.Counts[count] = map[Second]int64{}
	}
	t.Counts[count][second] += n
}

// Outage records one.
func (t *Tally) Outage(o Outage) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.Outages = append(t.Outages, o)
}

// Event counts something that the report should mention. Equal texts are counted together.
func (t *Tally) Event(format string, args ...any) { t.remark(t.Events, fmt.Sprintf(format, args...)) }

// Violation counts a broken promise. Equal texts are counted together.
func (t *Tally) Violation(format string, args ...any) {
	t.remark(t.Violations, fmt.Sprintf(format, args...))
}

func (t *Tally) remark(into map[string]int64, text string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(into) >= maxRemarks && into[text] == 0 {
		text = "others"
	}
	into[text]++
}

// Sum merges the waits of some kinds in the seconds that are wanted.
func (t *Tally) Sum(wanted func(Second) bool, waits ...Wait) *Histogram {
	t.mu.Lock()
	defer t.mu.Unlock()
	sum := new(Histogram)
	for _, wait := range waits {
		for second, h := range t.Waits[wait] {
			if wanted(second) {
				sum.Merge(h)
			}
		}
	}
	return sum
}

// Total adds up a count over the seconds that are wanted.
func (t *Tally) Total(wanted func(Second) bool, count Count) (total int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for second, n := range t.Counts[count] {
		if wanted(second) {
			total += n
		}
	}
	return total
}

// Merge adds another Tally, which nothing else may be using.
func (t *Tally) Merge(other *Tally) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for wait, seconds := range other.Waits {
		for second, h := range seconds {
			t.histogram(wait, second).Merge(h)
		}
	}
	for count, seconds := range other.Counts {
		for second, n := range seconds {
			t.add(count, second, n)
		}
	}
	for version, reach := range other.Hot {
		had := t.Hot[version]
		t.Hot[version] = Reach{reach.Time, had.Clients + reach.Clients, max(had.LastMS, reach.LastMS)}
	}
	for at, ms := range other.HotLastMS {
		t.HotLastMS[at] = max(t.HotLastMS[at], ms)
	}
	for text, n := range other.Events {
		t.Events[text] += n
	}
	for text, n := range other.Violations {
		t.Violations[text] += n
	}
	for _, d := range other.Doubts {
		t.doubt(d)
	}
	t.Outages = append(t.Outages, other.Outages...)
	maps.Copy(t.Stalls, other.Stalls)
}

// Snapshot returns a copy that no other goroutine uses.
func (t *Tally) Snapshot() *Tally {
	t.mu.Lock()
	defer t.mu.Unlock()
	snapshot := NewTally()
	snapshot.Merge(t)
	return snapshot
}
