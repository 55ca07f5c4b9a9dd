package e2e

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// Together these writes are more than a node queues for one socket.
func TestWritesOfAMebibyteOfBytesAreSaved(t *testing.T) {
	t.Parallel()
	const count = 9
	w := start(t, openTables("CREATE TABLE photo (id int PRIMARY KEY, data bytea)", "photo"), devcluster.Options{})
	u := w.connect(1, client.Options{})
	insert := func(id, size int) client.Op {
		return client.Insert("photo", client.Values{"id": id, "data": bytes.Repeat([]byte{byte(0x11 * id)}, size)})
	}
	var writes []*client.Write
	for id := range count {
		writes = append(writes, u.write(insert(id, 1<<20)))
	}
	for _, write := range writes {
		w.must(write.Wait(w.ctx()))
	}
	if _, err := u.Write(insert(count, 3<<20)); !strings.Contains(fmt.Sprint(err), "too_large") {
		t.Errorf("3 MiB got %v", err)
	}
	w.until("Postgres has all the bytes", func() bool {
		var whole int
		w.must(w.db.QueryRow(w.ctx(), "SELECT count(*) FROM photo WHERE length(data) = 1 << 20").Scan(&whole))
		return whole == count
	})
}
