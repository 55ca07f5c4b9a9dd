//go:build knownbugs && linux

package changelog

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Opening a file waits 45 s for another's lease on it. So a lease on the stream's next file stands in for a disk that hangs.
func TestTheLogStoresWithoutALeaderWhoseDiskHangs(t *testing.T) {
	servers, urls := startCluster(t, nil)
	l, slot := connect(t, Config{URLs: strings.Join(urls, ",")}), &endless{began: time.Now()}
	defer slot.tail(t, l)()
	awaitStored(t, l, 50)
	leader := -1
	await(t, "a leader", func() bool {
		leader = slices.IndexFunc(servers, func(s *Server) bool { return s.nats.Load().JetStreamIsStreamLeader("$G", streamName) })
		return leader >= 0
	})
	folders, _ := filepath.Glob(filepath.Join(servers[leader].config.Dir, "jetstream/*/*/*/msgs"))
	var leased []*os.File
	for _, folder := range folders {
		had, _ := filepath.Glob(filepath.Join(folder, "*.blk"))
		last, _ := strconv.Atoi(strings.TrimSuffix(filepath.Base(slices.Max(had)), ".blk"))
		next, err := os.Create(filepath.Join(folder, strconv.Itoa(last+1)+".blk"))
		if err == nil {
			defer next.Close()
			_, err = unix.FcntlInt(next.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		}
		if leased = append(leased, next); err != nil {
			t.Fatal(err)
		}
	}
	filler := make([]byte, 512<<10)
	rand.Read(filler)
	await(t, "the leader to need such a file", func() bool {
		head, _ := l.stream.head(t.Context(), "filler")
		_, _ = l.stream.store(t.Context(), "filler", head.sequence, 1, filler)
		return slices.ContainsFunc(leased, func(f *os.File) bool {
			lease, _ := unix.FcntlInt(f.Fd(), unix.F_GETLEASE, 0)
			return lease != unix.F_WRLCK
		})
	})
	for hung, end := slot.version(), time.Now().Add(35*time.Second); slot.confirmed.Load() <= hung; time.Sleep(retryPause) {
		if time.Now().After(end) {
			t.Fatal("two servers are well, and the slot is not confirmed")
		}
	}
}
