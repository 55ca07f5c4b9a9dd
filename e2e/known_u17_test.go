//go:build knownbugs

package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
)

// Ordinary queries make the node index the column's contents. One client then saves a value of under 1 MiB.
func TestIndexingAJSONValueWithALongKeyIsQuick(t *testing.T) {
	list := "[" + strings.Repeat("1,", 240_000) + "1]"
	long := strings.Repeat("k", 500_000)
	for _, c := range [][2]string{{"control", `{"k": ` + list + `, "l": "` + long + `"}`}, {"a long key", `{"` + long + `": ` + list + `}`}} {
		t.Run(c[0], func(t *testing.T) {
			w := startInDatabase(t, openTables(`CREATE TABLE t (id int PRIMARY KEY, meta jsonb);
				INSERT INTO t SELECT i, jsonb_build_object('ref', i) FROM generate_series(1, 50000) i`, "t"), "", "", true)
			v, n := w.holdTable(`{"from": "t", "where": ["id", "=", -1]}`), 0
			w.until("the node has built an index", func() bool {
				n++
				v.complete(fmt.Sprintf(`{"from": "t", "where": [["meta", "ref"], "=", %d]}`, n), nil).Close()
				return w.stat("copy_index_bytes") > 0
			})
			write := w.connect(2, client.Options{}).write(client.Update("t", client.Values{"id": 40_000, "meta": json.RawMessage(c[1])}))
			w.until("Postgres has dealt with the write", func() bool { return w.value("SELECT count(*) FROM levada.ledger WHERE last > 0") == "1" })
			began := time.Now()
			v.commitMark(80 * time.Second)
			took := time.Since(began)
			t.Logf("the next commit took %v; the write ended with %v", took, write.Wait(w.ctx()))
			if took > 3*time.Second {
				t.Errorf("after one write of under 1 MiB, another user's commit of another table took %v", took.Round(100*time.Millisecond))
			}
			w.Nodes[0].Kill() // saving its copy would take as long again
		})
	}
}
