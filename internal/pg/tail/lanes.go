package tail

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/pg"
)

// loginPause follows a lane that could not be added, so that a Postgres in trouble gets hardly any logins for them.
const loginPause = time.Minute

// lanes decides when the next fence begins, and on which connection. There is one at first. Another is added when a
// fence is due while all are waiting, provided that most fences are so slow that it would be used. Each stays until the
// Tail ends.
//
// One goroutine calls take, and any may call the other methods.
type lanes struct {
	gap    time.Duration // the least time between two fences
	paced  atomic.Int64  // a longer one, as in Tail.Pace
	most   int
	free   chan *lane    // they take turns, so none lies idle for a firewall to forget
	wanted chan struct{} // another would have been used
	ended  chan struct{} // a fence has

	mu    sync.Mutex
	all   []*lane
	waits [15]time.Duration // of the latest fences, the newest first
}

func newLanes(first *lane, gap time.Duration, most int) *lanes {
	ls := &lanes{gap: gap, most: most, free: make(chan *lane, most)}
	ls.wanted, ls.ended = make(chan struct{}, 1), make(chan struct{}, 1)
	ls.add(first)
	return ls
}

func (ls *lanes) add(l *lane) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.all = append(ls.all, l)
	ls.free <- l
}

// list begins with the first.
func (ls *lanes) list() []*lane {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return slices.Clone(ls.all)
}

func (ls *lanes) pids() (pids []uint32) {
	for _, l := range ls.list() {
		pids = append(pids, l.pid)
	}
	return pids
}

// plan returns how long after the last fence the next is due, and whether it could use one more lane.
//
// Fences that overlap are spread over the usual wait, or they would all be spent on one burst. That is a median, since
// a single stall says nothing of the next fence.
func (ls *lanes) plan() (gap time.Duration, wantsLane bool) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	waits, count := ls.waits, len(ls.all)
	slices.Sort(waits[:])
	usual, gap := waits[len(waits)/2], max(ls.gap, time.Duration(ls.paced.Load()))
	if len(ls.free) < count {
		gap = max(gap, usual/time.Duration(max(ls.most, 2)))
	}
	return gap, len(ls.free) == 0 && count < ls.most && usual >= time.Duration(count+1)*ls.gap
}

// take returns a lane for the fence after one that began at some time. It plans again whenever a fence ends. So
// whatever the waits have been, none begins later than it would if fences did not overlap.
func (ls *lanes) take(ctx context.Context, last time.Time) (*lane, error) {
	gap, wantsLane := ls.plan()
	for ; time.Since(last) < gap && ctx.Err() == nil; gap, wantsLane = ls.plan() {
		select {
		case <-time.After(gap - time.Since(last)):
		case <-ls.ended:
		case <-ctx.Done():
		}
	}
	if wantsLane {
		signal(ls.wanted)
	}
	select {
	case l := <-ls.free:
		return l, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (ls *lanes) giveBack(l *lane, waited time.Duration) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	copy(ls.waits[1:], ls.waits[:])
	ls.waits[0] = waited
	ls.free <- l
	signal(ls.ended)
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// addLanes makes one login at a time, until there is room for no more or the context ends.
func (f *fence) addLanes(ctx context.Context) {
	for ls := f.lanes; len(ls.list()) < ls.most; {
		select {
		case <-ls.wanted:
		case <-ctx.Done():
			return
		}
		if err := f.addLane(ctx); err != nil && ctx.Err() == nil {
			f.db.Log.Info("commits arrive a little later, for want of a connection to Postgres", "error", err)
			pg.Pause(ctx, loginPause)
		}
		select {
		case <-ls.wanted: // it was said before this one came
		default:
		}
	}
}

var errAnotherServer = errors.New("a new connection has reached another server than the tailer's")

// addLane trusts a login only once it shows a row that the older lanes have written since. The address may by now lead
// to a promoted standby, or to a snapshot of this very machine, in which a new line would vouch for commits that are
// lost.
func (f *fence) addLane(ctx context.Context) error {
	l, err := openLane(ctx, f.db)
	if err != nil {
		return err
	}
	f.await(ctx, f.lastAdded()+1)
	var same bool
	since := f.passage()
	err = l.Conn.QueryRow(ctx, "select levada.has($1, $2) and "+pg.HistorySQL+" = $3",
		since.line, since.version, f.epoch.History).Scan(&same)
	if err == nil && !same {
		err = errAnotherServer
	}
	if err != nil {
		pg.HangUp(l.Conn)
		return err
	}
	f.lanes.add(l)
	return nil
}
