package e2e

import (
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// The write is made before the device's first sync. Postgres saves it, and the link fails before the device hears that.
func TestAWriteIsNotAppliedAgainAfterANewInstallation(t *testing.T) {
	t.Parallel()
	w := start(t, serialLines, devcluster.Options{})
	file := filepath.Join(t.TempDir(), "state")
	launch := func(addr string) *user {
		return w.connect(1, client.Options{Storage: client.File(file), Addrs: []string{addr}})
	}
	u := launch("127.0.0.1:1")
	insert, _ := client.InsertNew("line", "id", client.Values{"n": 1})
	u.write(insert)
	u.Close()

	const count = "SELECT count(*) FROM line"
	unlock, link := w.begin("LOCK line IN SHARE MODE"), newValve(t, w.Nodes[0].Addr)
	u = launch(link.Addr().String())
	w.until("the write has arrived", func() bool {
		return w.value("SELECT count(*) FROM pg_locks WHERE relation = 'line'::regclass AND NOT granted") != "0"
	})
	link.shut.Lock()
	unlock()
	w.until("it is saved", func() bool { return w.value(count) == "1" })
	u.Close()
	link.shut.Unlock()

	w.wipeLevada()
	w.until("Levada is uninstalled", func() bool { return w.levada("uninstall", "--upstream", w.Upstream).status == 0 })
	w.startLevada()
	u = launch(w.Nodes[0].Addr)
	u.await("the write is settled", func(s *client.Snapshot) bool { return s.Live && s.Pending == 0 })
	if u.untilVisible(); w.value(count) != "1" {
		t.Errorf("the write was applied %s times", w.value(count))
	}
}
