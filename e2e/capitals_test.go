package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
)

// This Postgres has Unicode 16 of its own, and an ICU that is older than Georgian's capitals.
func TestIlikeKnowsTheCapitalsThatItsDatabaseKnows(t *testing.T) {
	w := startInDatabase(t, openTables(`CREATE TABLE word (id int PRIMARY KEY, older text, newer text COLLATE pg_c_utf8);
		INSERT INTO word VALUES (1, U&'\1C90', U&'\A7CB')`, "word"), postgresOfVersion(t, "18-npm"), "", true)
	u := w.connect(1, client.Options{})
	for column, small := range map[string]string{"older": "\u10d0", "newer": "\u0264"} {
		got := len(u.complete(`{"from": "word", "where": ["`+column+`", "ilike", "`+small+`"]}`, nil).Result().Rows) > 0
		if want := w.value("SELECT "+column+" ILIKE $1 FROM word", small) == "true"; got != want {
			t.Errorf("%s: Levada finds the capital: %v; Postgres does: %v", column, got, want)
		}
	}
}
