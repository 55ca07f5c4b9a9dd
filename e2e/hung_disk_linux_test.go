package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// hangDisks returns once a write of each process's log server hangs. Opening a file waits 45 s for another's lease on it, so
// leases on the next files stand in for a disk that hangs. The function that it returns ends the hang.
func (w *world) hangDisks(processes ...*devcluster.Process) (release func()) {
	leased := map[*devcluster.Process][]*os.File{}
	for _, p := range processes {
		w.must(filepath.WalkDir(p.Data, func(folder string, entry fs.DirEntry, err error) error {
			if err != nil || entry.Name() != "msgs" {
				return nil
			}
			had, _ := filepath.Glob(filepath.Join(folder, "*.blk"))
			last := 0
			for _, file := range had {
				number, _ := strconv.Atoi(strings.TrimSuffix(filepath.Base(file), ".blk"))
				last = max(last, number)
			}
			next, err := os.Create(filepath.Join(folder, strconv.Itoa(last+1)+".blk"))
			if err == nil {
				leased[p] = append(leased[p], next)
				_, err = unix.FcntlInt(next.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
			}
			return err
		}))
	}
	release = func() {
		for _, files := range leased {
			for _, file := range files {
				file.Close()
			}
		}
	}
	w.Cleanup(release)
	isAwaited := func(f *os.File) bool {
		lease, _ := unix.FcntlInt(f.Fd(), unix.F_GETLEASE, 0)
		return lease != unix.F_WRLCK
	}
	w.until("each server needs such a file", func() bool {
		w.exec("UPDATE note SET body = (SELECT string_agg(gen_random_uuid()::text, '') FROM generate_series(1, 5000)) WHERE id = 1")
		return !slices.ContainsFunc(processes, func(p *devcluster.Process) bool { return !slices.ContainsFunc(leased[p], isAwaited) })
	})
	return release
}

func TestTheLogStoresWithoutALeaderWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{LogServers: 3})
	w.untilConfirmed()
	log, err := changelog.Connect(changelog.Config{URLs: w.Logs[0].Addr, Secret: w.Secret})
	w.must(err)
	defer log.Close()
	leader := -1
	w.until("the stream has a leader", func() bool {
		stream, _ := log.Stream(w.ctx())
		leader = slices.IndexFunc(w.Logs, func(p *devcluster.Process) bool { return stream != nil && p.Name == stream.Leader })
		return leader >= 0
	})
	hung := w.Logs[leader]
	release := w.hangDisks(hung)
	w.until("that server has ended", func() bool { return !hung.Running() }) // which it would not do once the lease had lapsed
	if said := hung.Output(); !strings.Contains(said, "has hung") {
		t.Errorf("it said:\n%s", said)
	}
	w.untilConfirmed()
	release()
	w.restart(hung)
	w.untilStatus(w.Nodes[0], "All is well")
	w.gather(4, nil).finish(0)
}
