package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// Each user may read the 20 accounts of its own team, and a query may have 30 rows. One commit takes the user out of 40 other
// teams, which had no accounts, and gives one of those 20. So the answer has the same 20 rows before and after.
func TestHiddenRowsRefuseNoQuery(t *testing.T) {
	t.Parallel()
	const tries, all = 20, `{"from": "account"}`
	w := start(t, bank.with("budget", `{"query_rows": 30}`), devcluster.Options{})
	refused := map[int]int{}
	for try := range 2 * tries {
		person, team, hidden := 1+try, 100*(1+try), try%2*20 // with no hidden rows, it is the control
		w.exec(fmt.Sprintf("INSERT INTO member SELECT %d + n, %d FROM generate_series(0, 39) n", team, person))
		u := w.connect(person, client.Options{})
		w.must(u.CatchUp(w.ctx()))
		var others []client.Spec // so that the commit gives the node more work than one worker takes at once
		for n := range 100 {
			others = append(others, client.Spec{Query: `{"from": "tally", "where": ["n", ">", {"param": "n"}]}`, Params: client.Values{"n": -n}})
		}
		_, err := u.OpenAll(others)
		w.must(err)
		q := u.complete(all, nil)
		time.Sleep(50 * time.Millisecond)
		w.exec(fmt.Sprintf(`DELETE FROM member WHERE team >= %d;
			INSERT INTO account SELECT 1000 * %[1]d + n, %[1]d FROM generate_series(1, %d) n;
			INSERT INTO tally VALUES (%d, 1)`, team, hidden, person))
		w.must(u.CatchUp(w.ctx()))
		if result := q.Result(); result.State == client.Refused {
			refused[hidden]++
		} else if len(result.Rows) != 20 {
			t.Fatalf("it has %d rows", len(result.Rows))
		}
		u.Close()
	}
	if refused[0]+refused[20] > 0 {
		t.Errorf("a query of 20 rows was refused as over its budget of 30: %d of %d times with hidden rows, and %d without",
			refused[20], tries, refused[0])
	}
}
