package write

import (
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/write/sqlgen"
)

// A Postgres that is short of cores must get fewer and larger transactions. Here its backends are mostly stopped.
func TestASlowPostgresIsNotGivenMoreAndSmallerTransactions(t *testing.T) {
	const clients = 1000
	const backends = "SELECT string_agg(pid::text, ' ') FROM pg_stat_activity WHERE datname = current_database() " +
		"AND application_name = '" + sqlgen.ApplicationName + "'"
	f := newFixture(t)
	w := f.node(Config{})
	w.config.sharedFor = 0
	go w.Run(t.Context())
	submit := func(n int) {
		q, _ := f.open(w, fmt.Sprint("c", n))
		insert := fmt.Sprintf(`{"insert": "event", "row": {"id": %d}}`, n)
		q.Submit(ops(1, insert), query.Values{"sub": []byte(strconv.Itoa(n))})
	}
	signal := func(pids string, s syscall.Signal) {
		for pid := range strings.FieldsSeq(pids) {
			if pid, err := strconv.Atoi(pid); err == nil {
				_ = syscall.Kill(pid, s) // it may have ended
			}
		}
	}
	submit(1)
	f.until("a connection is open", func() bool { return w.saved.Load() == 1 })
	submitted := 1
	f.until("all are saved", func() bool {
		pids := f.value(backends)
		signal(pids, syscall.SIGSTOP)
		for end := min(submitted+100, clients); submitted < end; submitted++ {
			submit(1 + submitted)
		}
		time.Sleep(2 * batchTime)
		signal(pids, syscall.SIGCONT)
		return f.value("SELECT count(*) FROM event") == fmt.Sprint(clients)
	})
	transactions, _ := strconv.Atoi(f.value("SELECT count(DISTINCT xmin::text) FROM event"))
	if connections := len(strings.Fields(f.value(backends))); transactions > clients/10 || connections > 8 {
		t.Errorf("%d writes took %d transactions, on %d connections", clients, transactions, connections)
	}
}

func TestGroupsThatFailTogetherHalveTheNextOnesOnce(t *testing.T) {
	var s sharing
	form := func() *group {
		g, _ := s.join(member{batch: &batch{}}, nil)
		g.close()
		return g
	}
	for want := mostSharers / 2; want >= 1; want /= 2 {
		for _, g := range []*group{form(), form(), form(), form()} {
			s.learn(g, false, false)
		}
		if size := mostSharers - s.cut; size != want {
			t.Fatalf("groups now have %d members, not %d", size, want)
		}
	}
}
