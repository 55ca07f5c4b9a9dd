package gateway

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPatchCountsAgainstItsUserUntilItIsWrittenOrGivenUp(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		const size = 4 << 20
		reader, first := r.connect(helloOf(1))
		quitter, second := r.connect(helloOf(1))
		_, stranger := r.connect(helloOf(2))
		expectUnsent := func(when string, want int64) {
			t.Helper()
			synctest.Wait()
			if got := first.Unsent.Load(); got != want || stranger.Unsent.Load() != 0 {
				t.Errorf("%s, the user has %d bytes unsent, want %d; another has %d", when, got, want, stranger.Unsent.Load())
			}
		}
		first.Socket.SendPatch(make([]byte, size), false)
		second.Socket.SendPatch(make([]byte, size), false)
		synctest.Wait()
		second.Socket.SendPatch(make([]byte, size), false)
		expectUnsent("while nobody reads", 3*size)
		for len(reader.frame().Payload) < size {
		}
		expectUnsent("once one socket has been read", 2*size)
		quitter.Close()
		expectUnsent("once the other has closed", 0)
	})
}

// Each account stays within its own budget, and never reads. A client with a larger patch comes last, and does read.
func TestManyAccountsCannotFillTheNodeWithUnreadPatches(t *testing.T) {
	const size, most = 1 << 20, 10 << 20
	simulated(t, func(t *testing.T, r *rig) {
		var all []*joined
		for user := range 40 {
			_, j := r.connect(helloOf(1 + user))
			j.Socket.SendPatch(make([]byte, size), false)
			time.Sleep(50 * time.Millisecond)
			held := int64(0)
			for all = append(all, j); len(all) > 0 && all[0].Unsent.Load() == 0; all = all[1:] {
			}
			for _, j := range all {
				held += j.Unsent.Load()
			}
			if held > most {
				t.Fatalf("with %d accounts, %d bytes wait", 1+user, held)
			}
		}
		reader, j := r.connect(helloOf(100))
		j.Socket.SendPatch(make([]byte, 5*size), false)
		time.Sleep(50 * time.Millisecond)
		for len(reader.frame().Payload) < 5*size {
		}
	}, func(cfg *Config) { cfg.MostUnsent, cfg.Beat = most, 3*time.Second })
}

// download is a client on a slow link, which is sent a patch whenever it connects.
type download struct {
	user, size int
	peer       *peer
	joined     *joined
	left       int // bytes of the patch
	pause      int // steps until it connects again
}

const downloadStep = 100 * time.Millisecond

// step reads so many bytes, and reports whether the patch has come. It connects again two seconds after it was closed.
func (d *download) step(r *rig, bytes int) bool {
	switch {
	case d.peer != nil && d.left == 0:
		return true
	case d.pause > 0:
		d.pause--
	case d.peer == nil:
		d.peer, d.joined = r.connect(helloOf(d.user))
		must(r.t, d.peer.SetDeadline(time.Time{}))
		d.joined.Socket.SendPatch(make([]byte, d.size), false)
		d.left = d.size
	default:
		n, err := io.CopyN(io.Discard, d.peer, int64(min(d.left, bytes)))
		if d.left -= int(n); err != nil {
			d.peer.Close()
			d.peer, d.pause = nil, int(2*time.Second/downloadStep)
		}
	}
	return false
}

// Each needs ten seconds, and there is room for a quarter of them. If the oldest were closed, none would ever finish.
func TestACrowdOnSlowLinksIsGotThroughThoughItsPatchesDoNotFit(t *testing.T) {
	const phones, size, most = 40, 1 << 20, 10 << 20
	simulated(t, func(t *testing.T, r *rig) {
		var all []*download
		for i := range phones {
			all = append(all, &download{user: 1 + i, size: size, pause: i})
		}
		for began, done := time.Now(), 0; done < phones; time.Sleep(downloadStep) {
			if time.Since(began) > 2*time.Minute {
				t.Fatalf("only %d of %d have their patch", done, phones)
			} else if held := r.outbox.Unsent(); held > most {
				t.Fatalf("%d bytes wait", held)
			}
			done = 0
			for _, d := range all {
				if d.step(r, size/100) {
					done++
				}
			}
		}
	}, func(cfg *Config) { cfg.MostUnsent, cfg.Beat = most, 3*time.Second })
}

// One user fills two thirds of the room, in patches that are smaller and newer than those of the others, and does read a little.
func TestOneUserCannotHaveOthersClosedForItsUnreadPatches(t *testing.T) {
	const most = 12 << 20
	simulated(t, func(t *testing.T, r *rig) {
		var honest, hostile []*download
		for i := range 4 {
			honest = append(honest, &download{user: 1 + i, size: 2 << 20})
		}
		for range 16 {
			hostile = append(hostile, &download{user: 100, size: 512 << 10, pause: 10})
		}
		for done := 0; done < len(honest); time.Sleep(downloadStep) {
			for _, d := range hostile {
				d.step(r, 1<<10)
			}
			done = 0
			for _, d := range honest {
				if d.step(r, 64<<10) {
					done++
				} else if d.peer == nil {
					t.Fatal("an honest client was closed")
				}
			}
		}
	}, func(cfg *Config) { cfg.MostUnsent, cfg.Beat = most, 3*time.Second })
}
