package gateway

import (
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
