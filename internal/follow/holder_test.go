package follow

import (
	"testing"

	"github.com/levada-sync/levada/internal/pg/tail"
)

// To the rest of the cluster, this is how a tailer looks that is cut off together with one of the log's servers.
func TestAHolderThatIsNotHeardAndStoresNothingLosesTheSlot(t *testing.T) {
	w := newWorld(t, 1)
	n := w.current()
	w.tailers[0].kill()
	await(t, "the slot to be free", func() bool {
		tail, err := tail.NewSource(database(w.url)).Tail(t.Context(), tail.Options{})
		if err == nil {
			t.Cleanup(tail.Close)
		}
		return err == nil
	})
	w.addTailer()
	n.awaitCount(w.grow(10))
}
