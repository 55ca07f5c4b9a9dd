package e2e

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
)

// Promise 73: no value that a client writes stops sync. Postgres tells each pair apart. The ICU of the Postgres 17 on
// npm is older than Unicode 11, which gave Georgian its capitals, and its small letters a case.
func TestCitextKeysThatOnlyPostgresToldApartAreAllSynced(t *testing.T) {
	t.Parallel()
	a := openTables("CREATE EXTENSION citext; CREATE TABLE tag (name citext PRIMARY KEY, n int)", "tag")
	w := startInDatabase(t, a, postgresOfVersion(t, "17-npm"), "LOCALE_PROVIDER icu ICU_LOCALE 'und'", true)
	v := w.holdTable(`{"from": "tag", "order": [["n", "asc"]]}`)
	for n, name := range []string{"İΣ", "İσ", "ʰΣ", "ʰς", "\u10d0", "\u1c90", "\u10d0Σ", "\u10d0ς"} {
		if w.value("SELECT count(*) FROM tag WHERE name = $1::text::citext", name) == "0" { // as it is with that ICU
			v.save(client.Insert("tag", client.Values{"name": name, "n": n}))
		}
	}
	v.wantRowsWithin(30*time.Second, "SELECT * FROM tag ORDER BY n")
	if copies := w.stat("postgres_copies"); copies != 1 {
		t.Errorf("the node copied Postgres %d times", copies)
	}
}

// A Postgres has one ICU, so the test stands in for another by replacing its answers. In Unicode 15 a Σ is final after
// a Georgian letter, and in this ICU it is not.
func TestCitextFollowsICUWhenThatChangesWhichSigmaIsFinal(t *testing.T) {
	t.Parallel()
	a := openTables("CREATE EXTENSION citext; CREATE TABLE tag (name citext PRIMARY KEY); INSERT INTO tag VALUES ('აΣ')", "tag")
	w := startInDatabase(t, a, postgresOfVersion(t, "17-npm"), "LOCALE_PROVIDER icu ICU_LOCALE 'und'", false)
	finds := func(name string) {
		q := w.connect(1, client.Options{}).open(`{"from": "tag", "where": ["name", "=", "`+name+`"]}`, nil)
		w.until(name+" is found", func() bool { return len(q.Result().Rows) == 1 })
	}
	finds("აσ")
	w.exec("UPDATE levada.letters SET unusual = NULL")
	finds("აς")
	w.Nodes[0].Interrupt()
	w.exec("UPDATE levada.letters SET library = 'another'")
	w.must(w.Nodes[0].Start())
	finds("აσ")
}
