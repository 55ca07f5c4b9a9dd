//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestARenamedQueryKeepsItsURLUntilItsDate(t *testing.T) {
	w := start(t, bank.with("queries", `{"tally": `+myTally+`}`), devcluster.Options{})
	service := w.caller(1, 0)
	service.want(service.get("/query/tally"), 200, "")
	w.release(bank.with("queries", `{"mine": `+myTally+`}`), "--keep-until", "2099-01-01").want(0)
	w.until("the release is served", func() bool { return service.get("/query/mine").status == 200 })
	if r := service.get("/query/tally"); r.status != 200 {
		t.Errorf("the former URL answers %d", r.status)
	}
}

func TestAKeptQueryIsServedThoughAColumnHasTakenItsComputedName(t *testing.T) {
	const computing = `{"from": "line", "computed": {"twice": {"expr": ["+", ["col", "n"], ["col", "n"]]}}}`
	const reading = `{"from": "line", "order": [["twice", "desc"]]}`
	a := serialLines.syncingNewColumns("line")
	w := start(t, a.with("queries", `{"lines": `+computing+`}`), devcluster.Options{})
	w.connect(1, client.Options{}).complete(computing, nil)
	w.exec("ALTER TABLE line ADD twice int")
	w.release(a.with("queries", `{"lines": `+reading+`}`), "--keep-until", "2099-01-01").want(0, "Older apps may open")
	w.settled()
	if _, err := w.connect(2, client.Options{}).open(computing, nil).Complete(w.ctx()); err != nil {
		t.Errorf("the kept query is refused: %v", err)
	}
}
