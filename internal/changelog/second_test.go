package changelog

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

func TestSecondSpeaksOnlyForAFirstThatIsLate(t *testing.T) {
	now, w := time.Now(), newSendBuffer()
	w.add(pack(1, 1, []row.Transaction{commit(10, 1)}, never)[0], now.Add(-2*takeoverAfter))
	w.add(pack(1, 10, []row.Transaction{commit(20, 1)}, never)[0], now)
	a, long := &broadcaster{publisher: &publisher{buffer: w}}, now.Add(-2*takeoverAfter)
	for name, c := range map[string]struct {
		version           uint64
		sentAt, delivered time.Time
		late              bool
	}{
		"idle":                         {20, now, long, false},
		"about to send":                {10, now, long, false},
		"dead":                         {20, long, long, true},
		"cut off from Postgres":        {1, now, long, true},
		"heard through a crowded link": {1, now, now, false},
	} {
		var h tailerStatus
		h.first.version, h.first.sentAt, h.first.delivered = c.version, c.sentAt, c.delivered
		if late := a.firstIsLate(&h, now); late != c.late {
			t.Errorf("a first that is %s: late is %v", name, late)
		}
	}
}

func TestSecondCarriesOnAndTheNextFirstRepeatsNothing(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		var repeated atomic.Int64
		defer l.failover.listen(func(b *live) {
			if strings.HasPrefix(b.address, firstPrefix) && !b.keepalive() && b.after < 30 && b.last > 10 {
				repeated.Add(1)
			}
		})()
		var first tailerMonitor
		defer l.failover.listen(first.hear)()
		r, one := newReader(t, l, 1), startScript(t, l, "e", 1, 0)
		await(t, "a keepalive", func() bool { return first.get().first.tenure != 0 })
		two := startScript(t, l, "e", 1, 0, func(r *tenure) { r.second, r.covers = true, first.get().first.tenure })
		history := append([]row.Transaction{commit(10, 1), commit(20, 1)}, pieces(30, 3, maxBody)...)
		one.send(history[0])
		wantRead(t, r, history[0])
		one.send(pieces(20, 5, maxBody)[:4]...) // it dies inside a commit
		one.stop()
		two.send(history...)
		wantRead(t, r, history[1:]...)
		if head, _ := l.stream.head(t.Context(), "e"); head.last > 10 {
			t.Errorf("the second stored through %d", head.last)
		}
		await(t, "the second to confirm its slot", func() bool { return two.confirmed.Load() == 30 })
		two.stop()

		next := startScript(t, l, "e", 1, 0, func(r *tenure) { r.seen = 30 })
		next.send(history...)
		next.send(commit(40, 1))
		wantRead(t, r, commit(40, 1))
		if repeated.Load() > 0 {
			t.Errorf("%d batches were sent again", repeated.Load())
		}
		awaitStored(t, l, 40)
		next.stop()
		wantRead(t, newReader(t, l, 1), append(history, commit(40, 1))...)
	})
}

func TestReaderTakesAllPartsFromOneTailer(t *testing.T) {
	r := &Reader{epoch: "e", chain: chain{dir: t.TempDir(), version: 1}}
	defer r.chain.dropSpool()
	show := func(tenure uint64, address string) {
		r.receive(&live{batch: *keepalive("e", tenure, 20), address: address})
	}
	show(1, "one")
	if _, err := r.join(pack(1, 1, pieces(20, 3, maxBody), never)[0].encoded); err != nil {
		t.Fatal(err)
	}
	show(2, "two")
	if r.address != "one" {
		t.Errorf("it holds parts from one, and asks %q", r.address)
	}
	show(1, "one, by another server")
	if r.address == "one" {
		t.Error("it asks by the server that its tailer has left")
	}
}

func TestSecondSpeaksForAFirstThatSteadilyFallsBehind(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		var heard tailerMonitor
		defer l.failover.listen(heard.hear)()
		one := startScript(t, l, "e", 1, 0)
		await(t, "a keepalive", func() bool { return heard.get().first.tenure != 0 })
		two := startScript(t, l, "e", 1, 0, func(r *tenure) { r.second, r.covers = true, heard.get().first.tenure })
		const last = 100
		for version := uint64(2); version <= last; version++ {
			if two.send(commit(version, 1)); version%2 == 0 {
				one.send(commit(1+version/2, 1))
			}
			time.Sleep(50 * time.Millisecond)
		}
		if reached := heard.get().version; reached < last-20 {
			t.Errorf("the nodes have %d of %d commits", reached, last)
		}
	})
}
