package e2e

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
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

// To measure, run: go test ./e2e -run TestCountsOfManyRows -v -count-rows 1000000
var countRows = flag.Int("count-rows", 10_000, "the rows that are counted")

// It checks each answer, and only reports how long they took.
func TestCountsOfManyRows(t *testing.T) {
	t.Parallel()
	t.Run("serial keys", func(t *testing.T) { countMany(t, "int", "%s") })
	t.Run("random keys", func(t *testing.T) { countMany(t, "uuid", "md5(%s::text)::uuid") })
}

// countMany takes the type of the keys, and the SQL that makes a key of a number.
func countMany(t *testing.T, keyType, keyOf string) {
	w := start(t, app{
		ddl: fmt.Sprintf(`CREATE TABLE issue (id %[2]s PRIMARY KEY, title text NOT NULL);
			CREATE TABLE comment (id int PRIMARY KEY, issue_id %[2]s NOT NULL, likes int NOT NULL);
			INSERT INTO issue SELECT %[3]s, md5(n::text) FROM generate_series(1, %[1]d) n;
			INSERT INTO comment SELECT n, %[4]s, n %% 50 FROM generate_series(1, %[1]d / 4) n;
			CREATE INDEX ON comment (issue_id)`,
			*countRows, keyType, fmt.Sprintf(keyOf, "n"), fmt.Sprintf(keyOf, fmt.Sprintf("(random() ^ 3 * %d)::int", *countRows))),
		config: `{"tables": {"issue": {}, "comment": {}}, "rules": {"issue": {"read": true}, "comment": {"read": true}}, "grace_s": 0}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	const sql = "SELECT count(*) FROM issue WHERE %s (SELECT FROM comment WHERE issue_id = issue.id AND likes >= %d)"
	for _, test := range []string{"not exists", "exists"} {
		for likes := range 5 { // each is another query, so none is answered by the view of the one before
			where := fmt.Sprintf(`{"exists": {"from": "comment", "on": {"issue_id": "id"}, "where": ["likes", ">=", %d]}}`, likes)
			if test != "exists" {
				where = `{"not": ` + where + `}`
			}
			began := time.Now()
			q := u.complete(`{"from": "issue", "aggregate": ["count"], "where": `+where+`}`, nil)
			t.Log(test, "took", time.Since(began).Round(time.Millisecond))
			if got, want := fmt.Sprint(q.Result().Rows[0].Get("count")), w.value(fmt.Sprintf(sql, test, likes)); got != want {
				t.Errorf("%s counts %s rows, want %s", where, got, want)
			}
			q.Close()
		}
	}
}
