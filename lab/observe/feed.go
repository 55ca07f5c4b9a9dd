package observe

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/lab/check"
	"github.com/levada-sync/levada/lab/load"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/part"
)

const (
	feedGap   = 20 * time.Millisecond
	fenceMark = "fence"
)

// committed takes a commit from the lab's slot.
func (o *observer) committed(c check.Commit) {
	commit := part.Commit{
		Version: c.End, Time: measure.Time(c.Time.UnixMicro()), Hot: slices.Contains(c.Marks, load.HotMark),
	}
	commit.Touches, commit.Layouts = o.layouts.touches(c)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.unsent = append(o.unsent, commit)
	if len(c.Rows)+len(c.Truncated) > 0 {
		o.seen.Tally.Add(measure.Commits, commit.Time, 1)
	}
	if slices.Contains(c.Marks, fenceMark) {
		select {
		case o.fenced <- struct{}{}:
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

// fence returns when the slot has passed all that has committed so far.
func (o *observer) fence(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, slotPatience,
		errors.New("the lab's slot never caught up with Postgres"))
	defer cancel()
	conn, err := pgx.Connect(ctx, o.Plan.Upstream)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if _, err := conn.Exec(ctx, load.MarkSQL(fenceMark)); err != nil {
		return err
	}
	_, err = part.Await(ctx, o.fenced)
	return err
}
