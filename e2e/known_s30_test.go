//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

// A comparison of rows finds all its operators by one name, and a guest's fits an enum better than the built-in one.
func TestAGuestsOperatorForAnEnumStopsNoBackfill(t *testing.T) {
	before := app{
		ddl: `
CREATE EXTENSION citext; CREATE TABLE other (id int PRIMARY KEY); CREATE TYPE realm AS ENUM ('staff');
CREATE TABLE login (realm realm, address citext, PRIMARY KEY (realm, address)); INSERT INTO login VALUES ('staff', 'a')`,
		config: `{"tables": {"other": {}}, "rules": {"other": {"read": true}}}`,
	}
	w := start(t, before, devcluster.Options{})
	w.asGuest(trapFunctions("trap(realm, realm) RETURNS bool") +
		"CREATE OPERATOR public.> (FUNCTION = public.trap, LEFTARG = realm, RIGHTARG = realm)")
	after := before
	after.config = `{"tables": {"other": {}, "login": {}}, "rules": {"other": {"read": true}, "login": {"read": true}}}`
	w.apply(after)
	w.settled()
	u := w.connect(1, client.Options{})
	logins := u.open(`{"from": "login"}`, nil)
	w.until("the backfill has ended", func() bool {
		w.wantNoTrapSprung()
		return u.Snapshot().Results[logins.ID()].State == client.Complete
	})
}
