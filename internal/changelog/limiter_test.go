package changelog

import (
	"slices"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// A thousand readers each lack 8 MiB. The rate holds throughout, and the first are done long before the last.
func TestTurnsBoundAllReadersAndLetThoseWhoBeganFinish(t *testing.T) {
	type reader struct {
		at    time.Time
		left  int
		begun bool
	}
	const lack = 16
	start, fetchLimiter := time.Now(), fetchLimiter{rate: storedRate}
	readers := slices.Repeat([]reader{{at: start, left: lack}}, 1000)
	var bytes, requests int
	var done []time.Duration
	for len(readers) > 0 {
		i := 0
		for j := range readers {
			if readers[j].at.Before(readers[i].at) {
				i = j
			}
		}
		r, elapsed := &readers[i], readers[i].at.Sub(start)
		granted, wait := fetchLimiter.take(streamGrant, r.begun, r.at)
		r.at, r.begun, requests = r.at.Add(wait+time.Millisecond), granted, requests+1
		if !granted {
			continue
		}
		if bytes += streamGrant; float64(bytes) > storedRate*(elapsed.Seconds()+0.1) {
			t.Fatalf("%d bytes in %v", bytes, elapsed)
		}
		r.left--
		if r.left == 0 {
			readers, done = slices.Delete(readers, i, i+1), append(done, elapsed)
		}
	}
	least := time.Duration(bytes/storedRate) * time.Second
	if done[0] > 2*time.Second || done[999] > least*11/10 || requests > 1000*int(least.Seconds()) {
		t.Errorf("done after %v to %v, with %d requests; the rate allows %v", done[0], done[999], requests, least)
	}
}

func TestBatchesGrowOnlyForALargeAudience(t *testing.T) {
	gaps := map[int64]time.Duration{100: defaultBatchGap, 1000: 50 * time.Millisecond, 1e5: mostBatchGap}
	for size, want := range gaps {
		var a subscribers
		a.answers.Store(size / 4)
		a.estimate(countGap)
		if a.gap() != want {
			t.Errorf("%d listeners: %v", size, a.gap())
		}
	}
}

func TestTailerCountsThoseWhoListen(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		startScript(t, l, "e", 1, 0)
		for range 40 {
			newReader(t, connect(t, l.config), 1)
		}
		var a subscribers
		go a.count(t.Context(), l)
		await(t, "the count", func() bool { return a.size.Load() >= 30 })
	})
}

func TestReaderFetchesOnlyItsGap(t *testing.T) {
	r, w := &Reader{epoch: "e", chain: chain{version: 1}}, newSendBuffer()
	var history []row.Transaction
	for version := uint64(2); version < 10; version++ {
		history = append(history, commit(version, 1))
		b := pack(1, version-1, history[len(history)-1:], never)[0]
		w.add(b, time.Now())
		if version != 3 && version != 4 {
			r.receive(&live{batch: b})
		}
	}
	bundle, _, _, err := w.bundle(r.chain.position(), r.ahead[0].after)
	if _, joinErr := r.join(slices.Concat(bundle...)); err != nil || joinErr != nil || len(bundle) != 2 {
		t.Fatalf("fetched %d batches: %v, %v", len(bundle), err, joinErr)
	}
	wantRead(t, r, history...)
}
