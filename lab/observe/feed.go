package observe

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/lab/check/capture"
	"github.com/levada-sync/levada/lab/load"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/part"
)

const (
	feedGap   = 20 * time.Millisecond
	fenceMark = "fence"
)

// committed takes a commit from the lab's slot.
func (o *observer) committed(c capture.Commit) {
	commit := part.Commit{
		Version: c.End, Time: measure.Time(c.Time.UnixMicro()), Hot: slices.Contains(c.Marks, load.HotMark),
	}
	for group, last := range c.Claims {
		commit.Claims = append(commit.Claims, part.Claim{Group: group, Last: last})
	}
	commit.Tables = o.layouts.tables(c)
	commit.Touches, commit.Layouts = o.layouts.touches(c)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.unsent = append(o.unsent, commit)
	o.seen.Tally.Waited(measure.SlotLag, commit.Time, o.clock.Now())
	if len(c.Rows)+len(c.Truncated) > 0 {
		o.seen.Tally.Add(measure.Commits, commit.Time, 1)
	}
	if slices.Contains(c.Marks, fenceMark) {
		select {
		case o.fenced <- c.End:
		default:
		}
	}
}

// feed passes the commits on to the load processes. One that stops reading is given up within a minute, which bounds
// what can wait here.
type feed struct {
	observer *observer
	stop     context.CancelFunc
	sending  sync.Mutex
}

func (o *observer) startFeed(ctx context.Context) *feed {
	ctx, stop := context.WithCancel(ctx)
	f := &feed{observer: o, stop: stop}
	go func() {
		for measure.Sleep(ctx, feedGap) {
			f.flush()
		}
	}()
	return f
}

func (f *feed) flush() {
	f.sending.Lock()
	defer f.sending.Unlock()
	o := f.observer
	o.mu.Lock()
	commits := o.unsent
	o.unsent = nil
	o.mu.Unlock()
	if len(commits) > 0 {
		o.tell(part.Clients, part.Order{Commits: commits})
	}
}

// fence returns a version after all that has committed so far, once the slot has reached it.
func (o *observer) fence(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, slotPatience,
		errors.New("the lab's slot never caught up with Postgres"))
	defer cancel()
	conn, err := pgx.Connect(ctx, o.Plan.Upstream)
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	if _, err := conn.Exec(ctx, load.MarkSQL(fenceMark)); err != nil {
		return 0, err
	}
	return part.Await(ctx, o.fenced)
}
