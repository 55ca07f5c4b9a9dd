package follow

import (
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

func TestTheSchemaOfAnUnfinishedCopyIsRememberedForItsDatabaseAlone(t *testing.T) {
	dir := t.TempDir()
	copy, err := store.Open(dir)
	must(t, err)
	schema := row.NewSchema([]*row.Table{row.Ledger()})
	loader, err := copy.Load(store.Origin{Database: "ours", Epoch: row.Epoch{ID: "e", Schema: schema}}, 1)
	must(t, err)
	loader.Suspend()
	must(t, copy.Close())
	for _, state := range []string{"unfinished", "wiped"} {
		f, err := Open(Config{Dir: dir})
		must(t, err)
		if f.Schema("ours") == nil || f.Schema("another") != nil {
			t.Errorf("%s: it has %v for its database, and %v for another", state, f.Schema("ours"), f.Schema("another"))
		}
		must(t, f.copy.Wipe())
		must(t, f.Close())
	}
}
