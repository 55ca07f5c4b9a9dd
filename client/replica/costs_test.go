package replica

import (
	"testing"

	"github.com/levada-sync/levada/protocol"
)

// stepsOf counts what some work reads.
func stepsOf(r *Replica, work func()) (sum int) {
	r.payToll()
	r.Toll = func(steps, _ int) { sum += steps }
	work()
	r.payToll()
	return sum
}

// No task of any project has that rank.
func TestAnExistsIsWorkedOutOnceForAllRowsThatJoinAlike(t *testing.T) {
	const rows = 5000
	r := tasks(t, rows)
	q := compile(t, r, `"limit": 20,
		"where": {"exists": {"from": "task", "on": {"project": "project"}, "where": ["rank", "=", -1]}}`)
	if steps := stepsOf(r, func() { r.Answer(q, nil) }); steps > 10*rows {
		t.Errorf("a list with an exists took %d steps for %d rows", steps, rows)
	}
}

// The client asks this at each of the app's calls, for each open query.
func TestAListsDoubtIsNotWorkedOutAgainWhileNothingChanges(t *testing.T) {
	const rows = 5000
	r := tasks(t, rows)
	q := compile(t, r, `"related": {"ranked": {"from": "task", "on": {"rank": "id"}, "aggregate": ["count"]}},
		"order": [["ranked.count", "desc"]], "limit": 20, "assert": true`)
	writeTask(t, r, protocol.Op{Insert: "task"}, rows, 1, 1)
	shown := r.Answer(q, nil)
	r.InDoubt(q, shown)
	r.Forget()
	if steps := stepsOf(r, func() { r.InDoubt(q, shown) }); steps > rows/10 {
		t.Errorf("with nothing changed, a list's doubt took %d steps for %d rows", steps, rows)
	}
}
