package tallyboard_test

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"

	"github.com/levada-sync/levada/examples/tallyboard"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/dev/workload"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

// What is a visitor's, or belongs to the demo's people. The visitor writes to two issues in three.
const protected = `SELECT concat_ws(E'\n',
	(SELECT string_agg(i::text, ' ' ORDER BY id) FROM issue i WHERE id % 3 > 0 AND id <= issues()),
	(SELECT string_agg(l::text, ' ' ORDER BY l) FROM issue_label l WHERE issue_id % 3 > 0 AND issue_id <= issues()),
	(SELECT string_agg(c::text, ' ' ORDER BY id) FROM comment c WHERE issue_id % 3 > 0 AND issue_id <= issues()),
	(SELECT string_agg(p::text, ' ' ORDER BY id) FROM person p JOIN demo_person USING (id)),
	(SELECT string_agg(m::text, ' ' ORDER BY m) FROM member m JOIN demo_person ON id = person_id),
	(SELECT count(*) FROM notification JOIN demo_person p ON p.id = person_id WHERE read),
	(SELECT count(*) FROM comment JOIN demo_person p ON p.id = author_id WHERE comment.id > issues() * 2),
	(SELECT count(*) FROM issue JOIN demo_person p ON p.id = creator_id WHERE issue.id > issues()),
	(SELECT headline FROM project WHERE id = 1))`

func TestTheTrafficLeavesVisitorsAndTheDemosPeopleAlone(t *testing.T) {
	w, err := workload.Load(tallyboard.Demo())
	if err != nil {
		t.Fatal(err)
	}
	url := pgtest.Database(t)
	if err := w.Seed(t.Context(), url, workload.Data{Scale: 0.0003, Seed: 1}, slog.New(slog.DiscardHandler)); err != nil {
		t.Fatal(err)
	}
	pgtest.Exec(t, url, tallyboard.TrafficGuard(),
		"UPDATE issue SET title = 'Mine' WHERE id % 3 = 1",
		"INSERT INTO issue_label SELECT id, 0 FROM issue WHERE id % 3 = 2",
		"UPDATE project SET headline = 'Hello' WHERE id = 1")
	conn := pgtest.Connect(t, url)
	read := func() (parts []string) {
		var text string
		if err := conn.QueryRow(t.Context(), protected).Scan(&text); err != nil {
			t.Fatal(err)
		}
		return strings.Split(text, "\n")
	}
	before := read()

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var mu sync.Mutex
	traffic := workload.Traffic{PerS: map[string]float64{}, Connections: 4}
	awaited := map[string]int{} // by script, the writes that have yet to succeed
	for _, d := range w.DirectWrites {
		traffic.PerS[d.Script], awaited[d.Script] = 100, 50
	}
	traffic.Done = func(o workload.Outcome) {
		mu.Lock()
		defer mu.Unlock()
		if o.Err != nil && !strings.Contains(o.Err.Error(), "leaves this") {
			t.Error(o.Err)
			stop()
		} else if o.Err == nil && awaited[o.Write.Script] > 1 {
			awaited[o.Write.Script]--
		} else if o.Err == nil {
			delete(awaited, o.Write.Script)
		}
		if len(awaited) == 0 {
			stop()
		}
	}
	w.RunDirect(ctx, tallyboard.AsTraffic(url), traffic)

	for i, after := range read() {
		if after != before[i] {
			t.Errorf("the traffic has changed part %d of what it must leave alone", i+1)
		}
	}
}
