//go:build knownbugs

package e2e

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

// anonymousNodeMiB returns the node's memory that is no file's, and that the kernel thus cannot take back.
func anonymousNodeMiB(w *world) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", w.Nodes[0].PID()))
	w.must(err)
	kib, _ := strconv.Atoi(string(regexp.MustCompile(`RssAnon:\s*(\d+)`).FindSubmatch(status)[1]))
	return kib >> 10
}

// The app's backend makes 100 tiny updates, as a user's mutator would, each of which touches 12 rows of 800 KB. A client's
// own row operations would be paced, but these are not.
func TestChangesKeptForASlowViewAreBounded(t *testing.T) {
	const writes, rows, mostMiB = 100, 12, 1500
	for name, slow := range map[string]bool{"control: no view is slow": false, "one view of that user is slow": true} {
		t.Run(name, func(t *testing.T) {
			counted := bank.with("budget", `{"node_mib": 256}`)
			counted.ddl += "ALTER TABLE note ADD n int8;"
			w := start(t, counted, devcluster.Options{})
			u := w.connect(1, client.Options{})
			for id := 1000; id < 1000+rows; id++ {
				u.save(client.Insert("note", client.Values{"id": id, "team": 1, "body": strings.Repeat("b", 800_000)}))
			}
			if slow {
				var tests []string
				for i := range 200 {
					tests = append(tests, fmt.Sprintf(`["body", "ilike", "%%%s_b%d%%"]`, strings.Repeat("a_", 120), i))
				}
				w.connect(1, client.Options{}).complete(
					`{"from": "note", "where": {"and": [["id", "=", 1], {"or": [`+strings.Join(tests, ", ")+`]}]}}`, nil)
				u.save(client.Update("note", client.Values{"id": 1, "body": strings.Repeat("a", 900_000)}))
			}
			began, before, peak := time.Now(), anonymousNodeMiB(w), 0
			for n := range writes {
				w.exec(fmt.Sprintf("UPDATE note SET n = %d WHERE id >= 1000", n))
				w.must(u.CatchUp(w.ctx()))
				peak = max(peak, anonymousNodeMiB(w)-before)
			}
			t.Logf("the node grew by %d MiB in %v, and counts %d MiB for views",
				peak, time.Since(began).Round(time.Second), w.stat("view_bytes")>>20)
			if peak > mostMiB {
				t.Errorf("one user made a node with a node_mib of 256 grow by %d MiB", peak)
			}
		})
	}
}
