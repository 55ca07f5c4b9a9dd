//go:build knownbugs

package e2e

import (
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
	"testing"
	"time"
)

// The rows take 1,000 MiB in the node's copy, which is mapped from files. An update that leaves their bodies alone is 30 KB in the log.
func TestATickOfManyLargeRowsTakesBoundedMemory(t *testing.T) {
	for _, c := range [][2]string{{"control, the bodies change", "UPDATE t SET body = repeat('y', 1 << 20)"}, {"a flag changes", "UPDATE t SET archived = true"}} {
		t.Run(c[0], func(t *testing.T) {
			w := startInDatabase(t, openTables(`CREATE TABLE t (id int PRIMARY KEY, archived bool, body text);
				INSERT INTO t SELECT i, false, repeat('x', 1 << 20) FROM generate_series(1, 1000) i`, "t"), "", "", true)
			v := w.holdTable(`{"from": "t", "where": ["id", "=", -1]}`)
			var peak atomic.Int64
			go func() {
				for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
					status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", w.Nodes[0].PID()))
					for _, kib := range find(string(status), `RssAnon:\s+(\d+)`) {
						n, _ := strconv.ParseInt(kib, 10, 64)
						peak.Store(max(peak.Load(), n>>10))
					}
				}
			}()
			w.exec(c[1])
			v.commitMark(80 * time.Second)
			if t.Logf("%d MiB", peak.Load()); peak.Load() > 1500 {
				t.Errorf("%q took the node to %d MiB of its own memory, beside a copy of 1,000 MiB", c[1], peak.Load())
			}
		})
	}
}
