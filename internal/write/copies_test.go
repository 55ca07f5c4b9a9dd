package write

import (
	"fmt"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

func TestAWriteDoesNotFollowThatOfAnotherCopy(t *testing.T) {
	f := newFixture(t)
	w := f.node(Config{})
	failed := make(chan *protocol.Error, 1)
	send := func(run string, ids ...uint64) {
		q := w.Open(Socket{Client: "c", User: "1", Issued: time.Now(), Schema: ruled, Fail: func(e *protocol.Error) { failed <- e }})
		f.Cleanup(q.Close)
		for _, id := range ids {
			write := event(1)
			write.ID, write.Run = id, run
			q.Submit(write, personOne)
		}
	}
	const runs = "SELECT rejected->0->>'message' FROM levada.ledger"
	send("", 1)
	f.untilLast("c", "1")
	send("tablet", 2)
	f.untilLast("c", "2")
	f.want(runs, "tablet -:1")

	send("phone", 2, 3)
	if e := <-failed; e.Code != protocol.WriteGap {
		t.Error(e)
	}
	third := ticket{Client: "c", Issued: time.Now(), ID: 3, Owner: "1", Launch: "phone", LaunchBefore: "phone"}
	f.want(fmt.Sprintf("SELECT levada.claim('%s')", third), "false")
	f.want("SELECT levada.advance_all('{c}', '{3}', '{3}', '{0}', '{phone.phone}')", "write_gap")
	f.want("SELECT count(*) FROM event", "2")

	third.LaunchBefore = "tablet"
	f.want(fmt.Sprintf("SELECT levada.claim('%s')", third), "true")
	f.want("SELECT levada.advance_all('{c}', '{4}', '{4}', '{0}', '{phone.tablet}')", "ok")
	f.want(runs, "tablet phone:3 -:1")
	for id := uint64(5); id < 12; id++ {
		send(fmt.Sprint("r", id), id)
		f.untilLast("c", fmt.Sprint(id))
	}
	f.want(runs, "r11 r10:10 r9:9 r8:8 r7:7 r6:6 r5:5 tablet:4")
}
