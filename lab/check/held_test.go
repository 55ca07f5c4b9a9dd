package check

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/history"
	"github.com/levada-sync/levada/protocol"
)

func TestAHoldIsNeedlessInAHistoryThatLostNothing(t *testing.T) {
	t.Parallel()
	for name, sent := range map[string]protocol.Write{
		"by Postgres":   {Ops: []protocol.Op{{Delete: "item"}}},
		"by its client": {Hold: "for no cause"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newForger(t, pgtest.Database(t, ledgerSQL, shopSQL), shopRules)
			f.connect(`{}`)
			f.commit(`UPDATE item SET made = NULL`)
			f.patch(protocol.Patch{}, nil)
			f.last, f.code, sent.ID = 1, protocol.WriteHeld, 1
			f.recorder.Wrote(1, "", []protocol.Op{{Delete: "item"}}, false)
			f.send(&sent)
			f.commit(f.claim(true))
			f.patch(protocol.Patch{Ledger: &protocol.Ledger{Last: 1, Rejected: []protocol.Rejection{{ID: 1, Code: f.code}}}}, nil)
			f.recorder.Reported(1, history.Unknown, f.code, nil)
			if r := f.finish(); r.ViolationCount != 1 || r.ByPromise[verdict.NoNeedlessNo] != 1 {
				t.Error(r)
			}
		})
	}
}
