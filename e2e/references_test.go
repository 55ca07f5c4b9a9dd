package e2e

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestANewRowsRelationsAreKnownOnlyIfItsIDIsTemporary(t *testing.T) {
	t.Parallel()
	const ddl = "CREATE TABLE shop (id serial PRIMARY KEY); CREATE TABLE sale (id int PRIMARY KEY, shop int REFERENCES shop)"
	w := start(t, openTables(ddl, "shop", "sale"), devcluster.Options{})
	for i, form := range []string{
		`"related": {"more": {%s}}`, `"related": {"more": {%s, "aggregate": ["count"]}}`,
		`"where": {"exists": {%s}}`, `"where": {"not": {"exists": {%s}}}`,
	} {
		u := w.connect(1, client.Options{})
		q := u.complete(fmt.Sprintf(`{"from": "shop", `+form+`}`, `"from": "sale", "on": {"shop": "id"}`), nil)
		temporary, _ := client.InsertNew("shop", "id", client.Values{})
		for want, insert := range map[client.State]client.Op{
			client.Complete: temporary, client.Partial: client.Insert("shop", client.Values{"id": -1 - i}),
		} {
			u.whilePending([]string{"shop"}, []client.Op{insert}, func() {
				if got := q.Result().State; got != want {
					t.Errorf("%s is %s, want %s", form, got, want)
				}
			})
		}
		u.Close()
	}
}
