//go:build knownbugs

package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

func TestCitextWithASigmaBesideARareCharacterJoinsItsLowerCase(t *testing.T) {
	const text = "AΣ\u0897b"
	url := pgtest.Database(t, "create extension citext; create table t (name citext primary key)")
	var lowered string
	if err := pgtest.Connect(t, url).QueryRow(t.Context(), "select lower($1::text)", text).Scan(&lowered); err != nil {
		t.Fatal(err)
	}
	if !describeTable(t, url).Type(0).Equal(row.Cell(text), row.Cell(lowered)) {
		t.Errorf("Postgres joins %+q to %+q, and Levada does not", text, lowered)
	}
}
