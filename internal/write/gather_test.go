package write

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

func newEvent(id int, more string) string {
	return fmt.Sprintf(`{"insert": "event", "row": {"id": %d%s}}`, id, more)
}

const eventTransactions = "SELECT count(DISTINCT xmin::text) FROM event"

func TestFirstWritesShareATransaction(t *testing.T) {
	for name, c := range map[string]struct{ before, events, transactions string }{
		"all are new":     {"SELECT", "{0,1,2}", "1"},
		"one is a repeat": {"INSERT INTO levada.ledger (client, last) VALUES ('1', 1)", "{0,2}", "2"},
		"their user has too many clients": {
			`INSERT INTO levada.ledger (client, last, owner, touched) SELECT 'old' || i, 1, encode(substr(sha256(''), 1, 12), 'hex'),
				now() - interval '1 day' FROM generate_series(1, ` + fmt.Sprint(leastUserRows) + ") i", "{0,1,2}", "1",
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.exec(c.before)
			f.groupOf(f.node(Config{Connections: 1}), testSchema, 1, newEvent(0, ""), newEvent(1, ""), newEvent(2, ""))
			f.want("SELECT array_agg(id ORDER BY id) FROM event", c.events)
			f.want(eventTransactions, c.transactions)
			f.want("SELECT array_agg(last) FROM levada.ledger WHERE client < '3'", "{1,1,1}")
			f.want(fmt.Sprint("SELECT count(*) <= ", leastUserRows, " FROM levada.ledger"), "true")
		})
	}
}

func TestADefaultThatIsNotUsedLetsWritesShare(t *testing.T) {
	schema := testSchema.Clone()
	events := schema.Table("event")
	events.Columns[events.Column("n")].Default = json.RawMessage(row.Unforeseen)
	for name, c := range map[string]struct{ ddl, given, transactions string }{
		"it is given":           {"SELECT", `, "n": 1`, "1"},
		"it is left out":        {"SELECT", "", "3"},
		"another is not synced": {"ALTER TABLE event ADD at timestamptz DEFAULT now()", `, "n": 1`, "3"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "ALTER TABLE event ALTER n SET DEFAULT txid_current()", c.ddl)
			w := f.node(Config{Connections: 1})
			f.inOneGroup(w, schema, newEvent(0, c.given), newEvent(1, c.given), newEvent(2, c.given))
			f.want(eventTransactions, c.transactions)

			// What the node has learned from those says nothing of writes that leave it out.
			f.runAll(w, "late", schema, numbered(1, newEvent(3, `, "n": 1`), newEvent(4, ""), newEvent(5, ""))...)
			f.want("SELECT count(DISTINCT n) FROM event WHERE id > 3", "2")
		})
	}
}

// gathered has clients write in turn, and returns how many transactions that took, how many ran at once, and the longest wait.
func gathered(t *testing.T, clients int, apart, commit time.Duration) (transactions, atOnce int, longest time.Duration) {
	const writes = 1000
	synctest.Test(t, func(t *testing.T) {
		var s sharing
		var mu sync.Mutex
		var running int
		run := func(ctx context.Context, g *group) bool {
			s.gather(ctx, g)
			s.begin(g)
			mu.Lock()
			running++
			transactions, atOnce = transactions+1, max(atOnce, running)
			mu.Unlock()
			time.Sleep(commit)
			mu.Lock()
			defer mu.Unlock()
			running, g.took = running-1, commit
			s.noteTime(commit)
			return true
		}
		s.usualTime = min(commit, longestGathering)
		var writing sync.WaitGroup
		for i := range writes {
			b := &batch{ticket: ticket{Client: fmt.Sprint(i % clients)}, writes: []pending{{write: new(protocol.Write)}}}
			writing.Go(func() {
				began := time.Now()
				s.share(member{batch: b, ctx: t.Context()}, nil, new(stride), run)
				mu.Lock()
				defer mu.Unlock()
				longest = max(longest, time.Since(began)-commit)
			})
			time.Sleep(apart)
		}
		writing.Wait()
	})
	return transactions, atOnce, longest
}

func TestASlowCommitGrowsTheGroupsAndNotThePool(t *testing.T) {
	transactions, atOnce, longest := gathered(t, 1000, 7*time.Millisecond, 130*time.Millisecond)
	if transactions > 75 || atOnce > 2 || longest > longestGathering {
		t.Errorf("%d transactions, %d at once, and a wait of %v", transactions, atOnce, longest)
	}
}

func TestNobodyWaitsForCompanyThatIsNotComing(t *testing.T) {
	if _, _, longest := gathered(t, 1000, 21*time.Millisecond, 5*time.Millisecond); longest > 0 {
		t.Errorf("on a quiet node a write waited for %v", longest)
	}
	if _, _, longest := gathered(t, 1, 6*time.Millisecond, 5*time.Millisecond); longest > 0 {
		t.Errorf("the only client waited for %v", longest)
	}
}
