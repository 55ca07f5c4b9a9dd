package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

// The node's index of an array's contents is searched once for each value, so it gives a row that has both values twice.
func TestARowThatOverlapsAListTwiceIsCountedOnce(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: `CREATE TABLE film (id int PRIMARY KEY, clubs int[] NOT NULL);
			INSERT INTO film SELECT n, ARRAY[n % 1000, (n + 1) % 1000] FROM generate_series(1, 30000) n`,
		config: `{"tables": {"film": {}}, "rules": {"film": {"read": true}}, "grace_s": 0}`,
	}, devcluster.Options{})
	const sql = "SELECT count(*) FROM film WHERE clubs && ARRAY[$1::int, $1 + 1]"
	count := func(club int) string {
		return fmt.Sprintf(`{"from": "film", "where": ["clubs", "overlaps", [%d, %d]], "aggregate": ["count"]}`, club, club+1)
	}
	u, club := w.connect(1, client.Options{}), 0
	countNext := func() {
		club = club%900 + 1
		q := u.complete(count(club), nil)
		defer q.Close()
		if got, want := fmt.Sprint(q.Result().Rows[0].Get("count")), w.value(sql, club); got != want {
			t.Fatalf("clubs %d and %d have %s films, want %s", club, club+1, got, want)
		}
	}
	w.until("the node's index is used", func() bool {
		countNext()
		return strings.Contains(w.explained(count(club)), "trigram index")
	})
	countNext()
}
