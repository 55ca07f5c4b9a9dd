package gateway

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/internal/net/egress/patchtest"
	"github.com/levada-sync/levada/protocol"
)

func putsOf(t *testing.T, frame []byte) protocol.Items {
	var p protocol.Patch
	must(t, p.Decode(frame))
	return p.Puts
}

// A link has a round trip and a rate, and all that it has not carried waits in a proxy.
func TestAWindowFillsItsLinkAndQueuesLittleMore(t *testing.T) {
	const frame = 16 << 10
	for _, link := range []struct {
		trip      time.Duration
		perSecond int
	}{{time.Millisecond, 20 << 20}, {50 * time.Millisecond, 125_000}, {600 * time.Millisecond, 1 << 20}, {2 * time.Second, 50_000}} {
		var w window
		var now, free time.Duration
		var answers []time.Duration
		carry := frame * time.Second / time.Duration(link.perSecond)
		for sent, got := uint64(0), uint64(0); now < 2*time.Minute; got++ {
			for w.bytes < w.limit() {
				sent, free = sent+1, max(free, now)+carry
				w.send(sent, frame, now)
				answers = append(answers, free+link.trip)
			}
			if queued := free - now; queued > link.trip+time.Second+2*carry {
				t.Fatalf("on %+v, a patch would wait for %v", link, queued)
			}
			now = answers[got]
			w.answer(got+1, now)
		}
		if share := float64(w.answered) / now.Seconds() / float64(link.perSecond); share < 0.95 {
			t.Errorf("on %+v, it used %.2f of the link", link, share)
		}
	}
}

func TestALoadWaitsForAnswersWhilePatchesPassIt(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		p, g := r.connect(helloInParts())
		small, large, sent := patchtest.Of(0, 0, 1), patchtest.Of(1, 1, 30_000), new(atomic.Bool)
		joiner, waiting := new(protocol.Joiner), new(protocol.Waiting)
		g.Loader.Keep(true)
		g.Socket.SendPatch(small, false)
		g.Loader.Load(&patch.Load{Sent: func() { sent.Store(true) }}, putsOf(t, large))
		g.Socket.SendPatch(small, false)
		patchtest.WantSame(t, p.patch(joiner, waiting), small)
		patchtest.WantSame(t, p.patch(joiner, waiting), small)
		if waiting.Bytes == 0 || waiting.Bytes > 3*leastWindow || waiting.Bytes+waiting.Left != len(putsOf(t, large)) {
			t.Fatalf("%d bytes came before the patch, and %d are left", waiting.Bytes, waiting.Left)
		}
		for waiting.Left > 0 {
			p.send(&protocol.Got{Rows: waiting.Frames})
			if synctest.Wait(); g.Socket.Busy() {
				t.Fatal("a load has made the socket busy")
			}
			frame, _ := p.whole(joiner)
			_, err := waiting.Add(frame)
			must(t, err)
		}
		frames := waiting.Frames
		g.Loader.Keep(false)
		g.Socket.SendPatch(large, false)
		wantSameInAnyOrder(t, p.patch(joiner, waiting), large)
		if synctest.Wait(); !sent.Load() || waiting.Frames != frames || waiting.Bytes != 0 || r.outbox.Unsent() != 0 {
			t.Errorf("sent: %v, with %d further frames; %d bytes are still charged", sent.Load(), waiting.Frames-frames, r.outbox.Unsent())
		}
	})
}

func TestALoadSendsNoRowThatHasBeenWithdrawn(t *testing.T) {
	for _, every := range []int{2, 1000} { // which go from the load at once, and as it is sent
		simulated(t, func(t *testing.T, r *rig) {
			p, g := r.connect(helloInParts())
			all, load := putsOf(t, patchtest.Of(1, 1, 30_000)), &patch.Load{Sent: func() {}}
			g.Loader.Keep(true)
			g.Loader.Load(load, all) // it waits for a first patch
			var gone protocol.Items
			i := 0
			for item := range all.Each() {
				if i++; i%every == 0 {
					gone = append(gone, item...)
				}
			}
			g.Loader.Withdraw(load, gone)
			g.Socket.SendPatch(patchtest.Of(0, 0, 1), false)
			joiner, waiting := new(protocol.Joiner), new(protocol.Waiting)
			for p.patch(joiner, waiting); waiting.Frames == 0 || waiting.Left > 0; p.send(&protocol.Got{Rows: waiting.Frames}) {
				frame, _ := p.whole(joiner)
				_, err := waiting.Add(frame)
				must(t, err)
			}
			if waiting.Bytes != len(all)-len(gone) {
				t.Errorf("%d bytes came of %d, of which %d were withdrawn", waiting.Bytes, len(all), len(gone))
			}
		})
	}
}

func TestALoadThatIsNeverReadIsChargedUntilItsSocketEnds(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		p, g := r.connect(helloInParts())
		rows := putsOf(t, patchtest.Of(0, 0, 30_000))
		g.Loader.Load(new(patch.Load), rows)
		if charged := r.outbox.Unsent(); charged != int64(len(rows)) {
			t.Errorf("%d of %d bytes are charged", charged, len(rows))
		}
		p.Close()
		receive(t, g.left)
		g.Loader.Load(new(patch.Load), rows)
		if synctest.Wait(); r.outbox.Unsent() != 0 {
			t.Errorf("%d bytes are still charged", r.outbox.Unsent())
		}
	})
}

func TestAMalformedDescriptionOfRowsAheadAsksForAResync(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		hello := helloInParts()
		hello.Ahead = protocol.Content{200, 1, 2}
		r.greet(hello).expectError(protocol.BadResume)
	})
}

// The rows may leave the user's budget meanwhile, so nothing else bounds what such sockets hold.
func TestALoadThatStopsNearItsEndIsChargedForAllThatItHolds(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		const count = 30_000
		p, g := r.connect(helloInParts())
		rows := putsOf(t, patchtest.Of(1, 1, count))
		joiner, waiting := new(protocol.Joiner), new(protocol.Waiting)
		g.Loader.Keep(true)
		g.Socket.SendPatch(patchtest.Of(0, 0, 1), false)
		p.patch(joiner, waiting)
		g.Loader.Load(&patch.Load{Sent: func() { t.Error("all of the load was sent") }}, rows)
		for waiting.Bytes < len(rows)*3/4 {
			frame, _ := p.whole(joiner)
			_, err := waiting.Add(frame)
			must(t, err)
			time.Sleep(100 * time.Millisecond) // which keeps the window small
			p.send(&protocol.Got{Rows: waiting.Frames})
		}
		synctest.Wait()
		if charged, least := r.outbox.Unsent(), len(rows)+len(waiting.Rows())*placeBytes; charged < int64(least) {
			t.Errorf("%d bytes are charged, and the rows and their places take at least %d", charged, least)
		}
	})
}
