package write

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

func TestANewClientWritesThoughAClockHasPutTheHorizonInTheFuture(t *testing.T) {
	f := newFixture(t)
	f.exec("UPDATE levada.horizon SET at = now() + interval '200 days'")
	w := f.node(Config{})
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { w.Run(ctx) })
	if code := f.settle(w, "new", w.IssueTime(ctx), event(1)); code != "" {
		t.Errorf("a new client was answered %q", code)
	}

	f.exec("UPDATE levada.horizon SET at = at + interval '200 days'") // as another node may
	if code := f.settle(w, "collected", time.Now(), event(1)); code != protocol.ClientExpired {
		t.Errorf("a client whose row may have been collected was answered %q", code)
	}
	f.until("the node has heard", func() bool { return time.Until(w.IssueTime(ctx)) > 399*24*time.Hour })
	f.settle(w, "newer", w.IssueTime(ctx), event(1))
	f.want(events, "1 1")
}
