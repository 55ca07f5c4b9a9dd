package project

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestAPrivateDatabaseSortsTextInHumanOrder(t *testing.T) {
	private, err := StartDatabase(t.Context(), "", 0)
	if err != nil {
		t.Fatal(err)
	}
	defer private.Stop()
	conn, sorted := pgtest.Connect(t, private.URL), ""
	err = conn.QueryRow(t.Context(), "SELECT string_agg(t, ' ' ORDER BY t) FROM unnest('{Banana,Zebra,apple,Éclair}'::text[]) t").Scan(&sorted)
	if err != nil || sorted != "apple Banana Éclair Zebra" {
		t.Errorf("it sorts as %q (%v)", sorted, err)
	}
}
