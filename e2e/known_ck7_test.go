//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
)

func TestARowOperationsTriggerDoesNotWriteAgainToATableThatTheDumpLacks(t *testing.T) {
	t.Parallel()
	restoreWithoutATableOf(t, "audit", inPlace, func(u *user) *client.Write {
		op, _ := client.InsertNew("book", "id", nil)
		return u.write(op)
	}, `CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit DEFAULT VALUES; RETURN NULL; END';
		CREATE TRIGGER audit AFTER INSERT ON book FOR EACH ROW EXECUTE FUNCTION audit()`)
}
