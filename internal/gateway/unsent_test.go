package gateway

import (
	"testing"
	"testing/synctest"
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
