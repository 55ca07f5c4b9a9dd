package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// One user opens 300 ranges of a paged list, each of 40,000 short rows, and reads nothing from its socket.
func TestUnansweredQueriesAreChargedToTheirUser(t *testing.T) { openWideRanges(t, 2) }

func TestAUserTakesNoMoreMemoryOnManyCores(t *testing.T) { openWideRanges(t, 32) }

func openWideRanges(t *testing.T, cores int) {
	const queries, mostMiB = 300, 4 * 128 // four times the default of budget.user_mib
	const feed = `{"from": "post", "order": [["id", "asc"]], "limit": 50, "paged": true}`
	w := start(t, app{
		ddl: `CREATE TABLE post (id int PRIMARY KEY, body text);
			INSERT INTO post SELECT n, repeat('x', 200) FROM generate_series(1, 200000) n`,
		config: `{"tables": {"post": {}}, "rules": {"post": {"read": true}}, "queries": {"feed": ` + feed + `}}`,
	}, devcluster.Options{Tune: func(p *devcluster.Process) { p.Env = append(p.Env, fmt.Sprint("GOMAXPROCS=", cores)) }})
	var all []string
	for i := range queries { // as the earlier pages of usePages are written
		all = append(all, fmt.Sprintf(`{"id": %d, "query": {"from": "post", "order": [["id", "asc"]],
			"after": {"id": %d}, "where": ["id", "<=", %d]}}`, i, i*500, i*500+40_000))
	}
	before, peak := w.nodeStatusMiB("RssAnon"), 0
	w.dial().send(hello(attackerID, `, "queries": [`+strings.Join(all, ",")+`]`))
	for answered := int64(-1); w.stat("patches") == 0 && peak-before <= mostMiB; {
		w.until("the node has read more of the ranges", func() bool {
			peak = max(peak, w.nodeStatusMiB("RssAnon"))
			return w.stat("hydrations")+w.stat("patches") > answered
		})
		answered = w.stat("hydrations")
	}
	t.Logf("the node had %d MiB before, and %d at most", before, peak)
	if peak-before > mostMiB {
		t.Errorf("one hello of one user took %d MiB of the node's memory, where a user may have 128", peak-before)
	}
}
