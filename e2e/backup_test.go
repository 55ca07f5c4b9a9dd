package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// A node issues the client's id, so a state from before the first connection gets another each time that it is restored.
func TestABackupFromBeforeTheFirstConnectionRepeatsNoWrite(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	file := filepath.Join(t.TempDir(), "state")
	queue := func(n int) {
		u := w.connect(1, client.Options{Storage: client.File(file), Addrs: []string{"127.0.0.1:1"}})
		u.write(client.Upsert("tally", client.Values{"person": 1, "n": n}))
		u.Close()
	}
	queue(7)
	backup, err := os.ReadFile(file)
	w.must(err)
	for life := range 3 {
		w.must(os.WriteFile(file, backup, 0o600))
		queue(8 + life) // it has the same place in each life, but is another write
		var outcomes []error
		settled := func(o client.Outcome) { outcomes = append(outcomes, o.Err) }
		u := w.connect(1, client.Options{Storage: client.File(file), Observer: client.Observer{Settled: settled}})
		u.await("its writes are settled", func(s *client.Snapshot) bool { return s.Live && s.Pending == 0 })
		u.untilVisible()
		u.Close()
		want := []error{client.ErrUnknown, nil}
		if life == 0 {
			want[0] = nil
		}
		if !slices.EqualFunc(outcomes[:2], want, errors.Is) {
			t.Errorf("life %d: the outcomes are %v, want %v", life, outcomes, want)
		}
		w.exec("DELETE FROM levada.ledger") // as if collected
	}
	if got := w.value("SELECT string_agg(n::text, ' ' ORDER BY n) FROM audit WHERE person = 1 AND n >= 7"); got != "7 8 9 10" {
		t.Errorf("these were applied: %s", got)
	}
}

func TestABackupWhoseIDHasExpiredRepeatsNoWrite(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	file := filepath.Join(t.TempDir(), "state")
	drain := func() {
		u := w.connect(1, client.Options{Storage: client.File(file)})
		u.await("its writes are settled", func(s *client.Snapshot) bool { return s.Live && s.Pending == 0 })
		u.untilVisible()
		u.Close()
	}
	drain()
	u := w.connect(1, client.Options{Storage: client.File(file), Addrs: []string{"127.0.0.1:1"}})
	u.write(client.Upsert("tally", client.Values{"person": 1, "n": 7}))
	u.Close()
	backup, err := os.ReadFile(file)
	w.must(err)
	drain()
	w.exec("UPDATE levada.horizon SET at = now(); DELETE FROM levada.ledger")
	w.until("a new id is after the horizon", func() bool {
		return w.value("SELECT date_trunc('second', now()) > at FROM levada.horizon") == "true"
	})
	w.must(os.WriteFile(file, backup, 0o600))
	drain()
	if got := w.value("SELECT count(*) FROM audit WHERE person = 1 AND n = 7"); got != "1" {
		t.Errorf("the write was applied %s times", got)
	}
}

func TestTwoCopiesOfAStateThatWriteAtOnceSaveEachWriteOnce(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	file := filepath.Join(t.TempDir(), "state")
	drain := func(file string) func() {
		u := w.connect(1, client.Options{Storage: client.File(file)})
		return func() {
			for done := false; !done; u.Resume() { // copies replace each other's sockets while they share an id
				u.await("its writes are settled", func(s *client.Snapshot) bool {
					done = s.Live && s.Pending == 0
					return done || s.Stopped != nil
				})
			}
			u.Close()
		}
	}
	drain(file)()
	backup, err := os.ReadFile(file)
	w.must(err)
	w.must(os.WriteFile(file+"2", backup, 0o600))
	for i, name := range []string{file, file + "2"} {
		u := w.connect(1, client.Options{Storage: client.File(name), Addrs: []string{"127.0.0.1:1"}})
		for n := range 3 + i {
			u.write(client.Upsert("tally", client.Values{"person": 1, "n": 10*(i+1) + n}))
		}
		u.Close()
	}
	first, second := drain(file), drain(file+"2")
	first()
	second()
	w.exec("DO 'BEGIN LOCK levada.ledger IN SHARE MODE; END'") // until queries see the last write
	if got := w.value("SELECT string_agg(n::text, ' ' ORDER BY n) FROM audit WHERE person = 1 AND n >= 10"); got != "10 11 12 20 21 22 23" {
		t.Errorf("these were applied: %s", got)
	}
}
