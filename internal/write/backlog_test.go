package write

import (
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/write/sqlgen"
)

func TestWritesFromAnOutageGoOnOverFewConnectionsAndOnlyAsTheLogKeepsUp(t *testing.T) {
	const clients = 10 * backlogWindow
	f := newFixture(t)
	var history, lapsBegun atomic.Uint64
	history.Store(1)
	logKeepsUp := make(chan struct{})
	w := f.node(Config{History: history.Load, Behind: func() time.Duration { lapsBegun.Add(1); <-logKeepsUp; return 0 }})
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
	}
	leaving := write(-1)
	f.until("all wait", func() bool { return waiting() == clients+1 && w.Trouble().LastError != "" })
	leaving.Close()
	f.until("one has left", func() bool { return waiting() == clients })

	present, _ := strconv.ParseUint(f.value("SELECT "+pg.HistorySQL), 10, 64)
	history.Store(present)
	f.until("one window has gone on", func() bool { return lapsBegun.Load() >= backlogWindow })
	if still := waiting(); still < clients-backlogWindow {
		t.Errorf("only %d writes wait, though none has come back", still)
	}
	close(logKeepsUp)
	f.until("all are saved", func() bool { return f.value("SELECT count(*) FROM event WHERE id > 0") == fmt.Sprint(clients) })
	f.want("SELECT count(*) FROM event WHERE id <= 0", "0")
	f.want(fmt.Sprintf(`SELECT count(*) <= %d FROM pg_stat_activity
		WHERE datname = current_database() AND application_name = '%s'`, backlogAlone+1, sqlgen.ApplicationName), "true")
}
