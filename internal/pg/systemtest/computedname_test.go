package systemtest

import (
	"testing"

	"github.com/levada-sync/levada/internal/pg/tail"
)

func TestATableIsSyncedBesideAComputedKeyWhoseNameIsNoUTF8(t *testing.T) {
	f, migrate := followNames(t, "")
	f.Exec("create sequence s")
	migrate("alter table t add % text unique default 'n' || nextval('s')")
	f.Retail(tail.Options{})
	f.Verify()
}
