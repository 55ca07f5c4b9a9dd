package doctor

import (
	"context"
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
	ctx, cancel := context.WithTimeout(ctx, shortRequest)
	defer cancel()
	stream, err := log.Stream(ctx)
	var echo time.Duration
	if err == nil {
		echo, err = log.Echo(ctx)
	}
	if err != nil {
		d.logIsAway(err)
		return
	}
	d.ok("JetStream answers; a message goes there and back in %v", echo.Round(10*time.Microsecond))

	if stream != nil {
		d.judgeStream(stream)
	} else if room, err := log.Room(ctx); err == nil && room >= 0 && room < d.Log.MaxBytes {
		d.fail("the account has room for %s, and the stream asks for %s: lower --log-mib, or raise the account's limit",
			admin.Bytes(room), admin.Bytes(d.Log.MaxBytes))
	} else {
		d.ok("there is no stream yet; the first tailer makes it")
	}
	if !log.Private() {
		d.warn("rows and credentials reach the log in the clear: give --tls-ca, or keep the network private")
	}
}

func (d *doctor) logIsAway(err error) {
	if d.CarriesLog {
		d.warn("the nodes carry the log, so it answers only once they run; check again then (%v)", err)
	} else {
		d.fail("%v", err)
	}
}

func (d *doctor) judgeStream(s *changelog.Stream) {
	switch {
	case d.postgres != nil && s.Database != d.postgres.Database:
		d.fail("%v", changelog.ErrWrongLog)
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
