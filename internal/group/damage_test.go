package group

import (
	"errors"
	"os"
	"path/filepath"
	"runtime/debug"
	"testing"

	"github.com/levada-sync/levada/internal/mapped"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/view"
)

// cutShort is a copy whose rows, once they have been checked and lent, turn out to lie past the end of their file.
type cutShort struct {
	store.Snapshot
	lost row.Row
}

type cutReader struct {
	store.Reader
	lost row.Row
}

func (c cutShort) Reader() store.Reader { return cutReader{c.Snapshot.Reader(), c.lost} }

func (c cutReader) Get(t *row.Table, _ []byte) (store.Stored, bool) {
	return store.Stored{Row: c.lost}, t.ID != row.LedgerTable
}

func TestARowWhoseFileIsCutShortIsDamage(t *testing.T) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	n := newNode(t)
	file, err := os.Create(filepath.Join(t.TempDir(), "empty"))
	n.must(err)
	defer file.Close()
	lost, err := mapped.File(file, 4096)
	n.must(err)
	n.Shutdown(nil)
	n.Hub = NewHub(n.config, store.Tick{Version: 1, Snapshot: cutShort{n.store.Snapshot(), lost}})
	n.connect(1).open(notice, 1)
	o := n.NextOpening(Quick)
	n.opener.Open(o)
	if err := n.Opened([]*view.Opening{o}); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("the opening gave %v, and its view %v", err, o.Err)
	}
}
