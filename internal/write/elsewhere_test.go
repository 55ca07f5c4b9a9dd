package write

import (
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/pg"
)

func TestAServerOfAnotherHistoryIsOfNoUseToAFreshNode(t *testing.T) {
	f := newFixture(t)
	var history atomic.Uint64
	history.Store(1)
	w := f.node(Config{History: history.Load})
	go w.Run(t.Context())
	f.until("a fresh node counts the server's answers for nothing, and one that has yet to follow it does not", func() bool {
		trouble := w.Trouble()
		return trouble.Unwritable(0) > trouble.PostgresLost+time.Second && trouble.Unwritable(time.Hour) == trouble.PostgresLost
	})
	present, _ := strconv.ParseUint(f.value("SELECT "+pg.HistorySQL), 10, 64)
	history.Store(present)
	f.until("the node has followed it", func() bool { return w.Trouble().Elsewhere == 0 })
}
