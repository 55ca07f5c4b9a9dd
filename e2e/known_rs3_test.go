//go:build knownbugs

package e2e

import (
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

func TestAQueuedMutatorReachesNoNewRowByAKeyOfSeveralNumbers(t *testing.T) {
	w, run := startLibrary(t)
	const add = "INSERT INTO bill DEFAULT VALUES; "
	w.exec(`CREATE SEQUENCE bills; CREATE TABLE bill (number text PRIMARY KEY DEFAULT 'B-9-' || nextval('bills'), place text);
		ALTER TABLE loan ADD bill text REFERENCES bill; SELECT setval('bills', 6); ` + add + add + "INSERT INTO loan DEFAULT VALUES")
	w.untilKeyed("B-9-8")
	run(`pg_dump -Fc -f dump "$APP"`)
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	u.complete(books, nil)
	online.Store(false)
	w.Nodes[0].Kill()
	lost := u.runSQL("UPDATE bill SET place = 'paid' WHERE number = 'B-9-$1'", 9)
	run(inPlace)
	w.exec(add)
	w.resume("--wait=0")
	w.restart(w.Nodes[0])
	if online.Store(true); codeOf(lost.Wait(w.ctx())) != protocol.MissingID {
		t.Errorf("the payment of a lost bill ended with %v", lost.Wait(w.ctx()))
	}
}
