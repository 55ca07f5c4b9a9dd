package doctor

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/ops/admin"
)

// shortLog is how far back a full log should at least go: a node that was away for longer needs a new copy.
const shortLog = 10 * time.Minute

func (d *doctor) checkLog(ctx context.Context) {
	if d.Log.URLs == "" {
		d.ok("embedded, which serves one node; for more, give --cluster")
		return
	}
	d.Log.Logger = silent
	log, err := changelog.Connect(d.Log)
	if err != nil {
		d.logIsAway(err)
		return
	}
	defer log.Close()
	var stream *changelog.Stream
	var echo time.Duration
	if err = log.Try(ctx); err == nil {
		brief, cancel := context.WithTimeout(ctx, shortRequest)
		defer cancel()
		if stream, err = log.Stream(brief); err == nil {
			echo, err = log.Echo(brief)
		}
	}
	if err != nil {
		d.logIsAway(err)
		return
	}
	d.ok("JetStream answers; a message goes there and back in %v", echo.Round(10*time.Microsecond))

	if stream != nil {
		d.judgeStream(stream)
	} else if err := log.TryStream(ctx); err != nil {
		d.logIsAway(err)
	} else {
		d.ok("there is no stream yet; one like it could be made, and the first tailer makes it")
	}
	if !log.Private() {
		d.warn("rows and credentials reach the log in the clear: give --tls-ca, or keep the network private")
	}
}

func (d *doctor) logIsAway(err error) {
	if d.CarriesLog && !errors.Is(err, changelog.ErrUnfit) {
		d.warn("the nodes carry the log, so it answers only once they run; check again then (%v)", err)
	} else {
		d.fail("%v", err)
	}
}

func (d *doctor) judgeStream(s *changelog.Stream) {
	switch {
	case d.postgres != nil && s.Database != d.postgres.Database:
		d.fail("%v", changelog.ErrWrongLog)
	case s.Stalled() && d.slotIsRead:
		d.fail("a tailer reads the slot, and the stream has stored nothing for %v, so WAL piles up: the tailer's output says why",
			s.Idle.Round(time.Second))
	case len(s.Lagging) > 0:
		d.warn("these servers are down or behind: %s; start them before another fails", strings.Join(s.Lagging, ", "))
	case s.Bytes > s.MaxBytes/10*9 && s.Span < shortLog:
		d.warn("the stream is full, with only the last %v; it must outlast a restart and a first copy: raise --log-mib",
			s.Span.Round(time.Second))
	default:
		d.ok("the stream has the last %v, in %s; copies: %d",
			s.Span.Round(time.Second), admin.Bytes(s.Bytes), s.Replicas)
	}
}
