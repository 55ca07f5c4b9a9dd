//go:build knownbugs

package e2e

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/devcluster"
	"github.com/levada-sync/levada/internal/query"
)

func peakNodeMiB(w *world) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", w.Nodes[0].PID()))
	w.must(err)
	kib, _ := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	return kib >> 10
}

// One user asks for the same 20 MiB on each of 100 sockets, and reads none of it. All settings are the defaults, so the
// user may hold 128 MiB. With all 256 sockets and queries of 64 MiB, the same takes 16 GiB.
func TestPatchesThatWaitForASocketCountAgainstTheirUser(t *testing.T) {
	const sockets, mostMiB = 100, 5 * 128
	open := func(team int) string {
		return fmt.Sprintf(`"queries": [{"id": 1, "query": %s, "params": {"team": %d}}]`, teamNotes, team)
	}
	greet := func(w *world) rawSocket { s, _ := w.greeted(1); return s }
	// settled waits until the node has sent another patch, or has plainly decided not to.
	settled := func(w *world, f func()) {
		before := w.stat("patches")
		f()
		for end := time.Now().Add(300 * time.Millisecond); w.stat("patches") == before && time.Now().Before(end); {
			time.Sleep(5 * time.Millisecond)
		}
	}
	for name, attack := range map[string]func(w *world){
		"control: the queries stay open": func(w *world) {
			for range sockets {
				s := greet(w)
				settled(w, func() { s.send(`{"type": "open", ` + open(1) + `}`) })
			}
		},
		"each query is closed once it has been answered": func(w *world) {
			for range sockets {
				s := greet(w)
				settled(w, func() { s.send(`{"type": "open", ` + open(1) + `}`) })
				s.send(`{"type": "close", "ids": [1]}`)
			}
		},
		"the queries are empty until a fresh token grants their rows": func(w *world) {
			var all []rawSocket
			for range sockets {
				s := w.dial()
				s.send(hello(2, ", "+open(1)))
				s.next()
				s.next()
				all = append(all, s)
			}
			guest := sign(2, time.Hour, query.Values{"guest": []byte("[1]")})
			for _, s := range all {
				settled(w, func() { s.send(fmt.Sprintf(`{"type": "token", "token": %q}`, guest)) })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			large := bank
			large.ddl += "INSERT INTO note SELECT 1000 + n, 1, repeat(md5(n::text), 64) FROM generate_series(1, 10000) n;"
			w := start(t, large, devcluster.Options{})
			before := peakNodeMiB(w)
			attack(w)
			time.Sleep(time.Second)
			grown := peakNodeMiB(w) - before
			t.Logf("the node grew by %d MiB, made %d MiB of patches, and refused %d queries",
				grown, w.stat("patch_bytes")>>20, w.stat("refusals"))
			if grown > mostMiB {
				t.Errorf("one user with a budget of 128 MiB made the node grow by %d MiB", grown)
			}
		})
	}
}
