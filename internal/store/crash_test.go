package store

import (
	"bufio"
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

var (
	kills    = flag.Int("kills", 40, "how many times to kill a process that is writing a copy")
	childDir = flag.String("child-dir", "", "set for the process that a test starts: the folder of its copy")
	seed     = flag.Uint64("child-seed", 0, "set for the process that a test starts: its world")
)

func child(t *testing.T, dir string, seed uint64) *exec.Cmd {
	return exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$",
		"-child-dir", dir, "-child-seed", fmt.Sprint(seed))
}

const crashRows = 400

// worldAt returns a world as it is at a version.
func worldAt(t *testing.T, seed, version uint64) *world {
	w := newWorld(seed)
	openLoaded(t, w, testTuning(), crashRows)
	for w.version < version {
		w.transaction()
	}
	return w
}

// writeUntilKilled prints a line for each step, with the version that the copy must now never go back from.
func writeUntilKilled(t *testing.T) {
	s, err := open(*childDir, newWorld(rand.Uint64()).tuning())
	must(t, err)
	w := newWorld(*seed)
	fmt.Println(0)
	if s.State() == Empty {
		w.load(t, s, crashRows)
	} else {
		w = worldAt(t, *seed, s.Version())
	}
	other := newWorld(rand.Uint64()) // so that the history stays that of the seed
	s.Want(other.localSpecs())
	for promised := s.Version(); ; {
		for pieces := w.transaction(); len(pieces) > 0; pieces = pieces[1:] {
			tick, err := s.Apply(pieces[:1])
			must(t, err)
			tick.Snapshot.Release()
			fmt.Println(promised)
		}
		switch rand.IntN(60) {
		case 0, 1:
			must(t, s.Sync())
			promised = w.version
		case 3, 4:
			s.Want(other.localSpecs())
		case 2:
			var checkpoint bytes.Buffer
			must(t, s.Checkpoint(t.Context(), &checkpoint))
			fmt.Println(0)
			must(t, s.Restore(&checkpoint, acceptAny))
			promised = w.version
		}
	}
}

// killAfter returns the child's last promise.
func killAfter(t *testing.T, cmd *exec.Cmd, lines int) (promised uint64) {
	out, err := cmd.StdoutPipe()
	must(t, err)
	cmd.Stderr = os.Stderr
	must(t, cmd.Start())
	for scanner := bufio.NewScanner(out); scanner.Scan(); lines-- {
		if _, err := fmt.Sscan(scanner.Text(), &promised); err != nil {
			t.Errorf("the child says: %s", scanner.Text())
		}
		if lines == 0 {
			must(t, cmd.Process.Kill())
		}
	}
	cmd.Wait()
	if cmd.ProcessState.Exited() {
		t.Fatal("the child ended by itself")
	}
	return promised
}

func TestAKillLeavesAWholeVersion(t *testing.T) {
	if *childDir != "" {
		writeUntilKilled(t)
	}
	const killsInARow = 5
	var dir string
	for kill := range *kills {
		if kill%killsInARow == 0 {
			dir = t.TempDir()
		}
		seed := uint64(kill / killsInARow)
		promised := killAfter(t, child(t, dir, seed), rand.IntN(1<<rand.IntN(9)))
		s := reopened(t, dir)
		if s.State() != Empty || promised > 0 {
			s.Want(newWorld(uint64(kill)).localSpecs()) // which finds side files that are whole, cut short or missing
			awaitIndexes(t, s)
			worldAt(t, seed, max(s.Version(), promised)).checkStore(t, s)
		}
		must(t, s.Close())
	}
}

// A limit on the size of files stands for a full disk. It holds for a whole process, so this runs in one of its own.
func TestAFullDiskIsAnErrorAndLosesNothingSaved(t *testing.T) {
	if *childDir == "" {
		if out, err := child(t, t.TempDir(), 0).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	w, tune := newWorld(2), testTuning()
	tune.flushBytes = 32 << 10
	s, _ := openLoaded(t, w, tune, crashRows)
	var usual unix.Rlimit
	must(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &usual))
	must(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 1 << 10, Max: usual.Max}))
	for {
		tick, err := s.Apply(w.transaction())
		if err == nil {
			tick.Snapshot.Release()
		} else if errors.Is(err, unix.EFBIG) && s.State() == Whole {
			break
		} else {
			t.Fatalf("got %v and a %v copy", err, s.State())
		}
	}
	must(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &usual))
	must(t, s.Rollback())
	w = worldAt(t, 2, s.Version())
	w.advance(t, s, 10)
	must(t, s.Sync())
	w.checkStore(t, s)
}
