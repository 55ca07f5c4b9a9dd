package write

import (
	"fmt"
	"runtime"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/query"
)

func TestWritesFromAnOutageAreSavedInLargeTransactionsAndTheOldestFirst(t *testing.T) {
	const clients = 10 * mostSharers
	f := newFixture(t)
	var history atomic.Uint64
	history.Store(1)
	w := f.node(Config{History: history.Load, Connections: 1})
	write := func(n int) *Queue {
		q, _ := f.open(w, fmt.Sprint("c", n))
		q.Submit(ops(1, fmt.Sprintf(`{"insert": "event", "row": {"id": %d}}`, n)), query.Values{"sub": []byte(strconv.Itoa(n))})
		return q
	}
	waiting := func() int {
		w.pool.watchdog.mu.Lock()
		defer w.pool.watchdog.mu.Unlock()
		return len(w.pool.watchdog.waiting)
	}
	first := write(0)
	f.until("a write has found the outage", func() bool { return w.pool.outage.Load() != nil })
	first.Close()
	f.until("it has left", func() bool { return waiting() == 0 })
	for n := 1; n <= clients; n++ {
		write(n)
		for waiting() < n {
			runtime.Gosched()
		}
	}
	leaving := write(-1)
	f.until("all wait", func() bool { return waiting() == clients+1 && w.Trouble().LastError != "" })
	leaving.Close()
	f.until("one has left", func() bool { return waiting() == clients })

	present, _ := strconv.ParseUint(f.value("SELECT "+pg.HistorySQL), 10, 64)
	history.Store(present)
	f.until("all are saved", func() bool { return f.value("SELECT count(*) FROM event WHERE id > 0") == fmt.Sprint(clients) })
	f.want("SELECT count(*) FROM event WHERE id <= 0", "0")
	f.want(fmt.Sprint("SELECT count(DISTINCT xmin::text) <= ", clients/4, " FROM event"), "true")
	f.want("SELECT corr(id, xmin::text::int8) > 0.5 FROM event", "true")
}
