//go:build knownbugs

package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

// A node issues the client's id, so a state from before the first connection has none by which its writes could be known.
func TestAStateFromBeforeTheFirstConnectionRepeatsNoWrite(t *testing.T) {
	w := start(t, bank, devcluster.Options{})
	file := filepath.Join(t.TempDir(), "state")
	u := w.connect(1, client.Options{Storage: client.File(file), Addrs: []string{"127.0.0.1:1"}})
	u.write(client.Upsert("tally", client.Values{"person": 1, "n": 7}))
	u.Close()
	backup, err := os.ReadFile(file)
	w.must(err)
	for range 2 {
		w.must(os.WriteFile(file, backup, 0o600))
		u := w.connect(1, client.Options{Storage: client.File(file)})
		u.await("its writes are settled", func(s *client.Snapshot) bool { return s.Live && s.Pending == 0 })
		u.untilVisible()
		u.Close()
	}
	if got := w.value("SELECT count(*) FROM audit WHERE person = 1 AND n = 7"); got != "1" {
		t.Errorf("the write was applied %s times", got)
	}
}
