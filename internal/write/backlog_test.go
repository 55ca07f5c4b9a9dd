package write

import (
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/query"
)

// atSemaphores counts the goroutines that wait for one, which its channel does not tell.
func atSemaphores() (count int) {
	stacks := make([]byte, 8<<20)
	for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
		if strings.Contains(stack, " [select") && strings.Contains(stack, "write.semaphore.acquire(") {
			count++
		}
	}
	return count
}

// The scheduler shuffles writes that go on in the same millisecond. So the test has places of its own in their line,
// and at each it looks at what has been saved.
func TestWritesFromAnOutageAreSavedInLargeTransactionsAndTheOldestFirst(t *testing.T) {
	const clients, stride = 10 * mostSharers, 2 * mostSharers
	f := newLoneFixture(t)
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
	turns := make(chan error, clients/stride)
	for n := 1; n <= clients; n++ {
		if write(n); n%stride == 0 {
			behindTheFirst := n - 1 + (n-1)/stride
			f.until("they are in line", func() bool { return atSemaphores() == behindTheFirst })
			go func() { turns <- w.backlog.acquire(t.Context()) }()
			f.until("the test is behind them", func() bool { return atSemaphores() == behindTheFirst+1 })
		}
	}
	leaving := write(-1)
	f.until("all wait", func() bool { return waiting() == clients+1 && w.Trouble().LastError != "" })
	leaving.Close()
	f.until("one has left", func() bool { return waiting() == clients })

	present, _ := strconv.ParseUint(f.value("SELECT "+pg.HistorySQL), 10, 64)
	history.Store(present)
	for n := stride; n <= clients; n += stride {
		f.until("the older ones are saved", func() bool {
			return len(turns) > 0 && f.value(fmt.Sprint("SELECT count(*) >= ", n, " FROM event")) == "true"
		})
		f.want("SELECT concat_ws(' ', count(*), min(id), max(id)) FROM event", fmt.Sprint(n, 1, n))
		<-turns
		w.backlog.release()
	}
	f.want(fmt.Sprint("SELECT count(DISTINCT xmin::text) <= ", clients/4, " FROM event"), "true")
}
