package e2e

import (
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// The horizon is an hour ahead of the nodes' time, as if devices with fast clocks had named its user's latest runs before they first connected.
func TestADeviceWithASlowClockMayQueueWrites(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	file := filepath.Join(t.TempDir(), "state")
	online := func(n int) {
		u := w.connect(1, client.Options{Storage: client.File(file)})
		u.await("it is connected", func(s *client.Snapshot) bool { return s.Live })
		u.write(client.Upsert("tally", client.Values{"person": 1, "n": n}))
		u.await("its writes are settled", func(s *client.Snapshot) bool { return s.Live && s.Pending == 0 })
		u.Close()
	}
	online(5)
	horizon := strconv.FormatInt(time.Now().Add(time.Hour).UnixMilli(), 36)
	w.exec("INSERT INTO levada.origin_horizon SELECT DISTINCT owner, '" + horizon + "' FROM levada.ledger")
	online(6) // so it has been connected since the horizon was set
	u := w.connect(1, client.Options{Storage: client.File(file), Addrs: []string{"127.0.0.1:1"}})
	u.write(client.Upsert("tally", client.Values{"person": 1, "n": 7}))
	u.Close()
	online(8)
	if got := w.value("SELECT string_agg(n::text, ' ' ORDER BY n) FROM audit WHERE person = 1 AND n >= 5"); got != "5 6 7 8" {
		t.Errorf("a device that was never away had only these applied: %s", got)
	}
}
