package write

import (
	"context"
	"slices"

	"github.com/levada-sync/levada/internal/write/sqlgen"
	"github.com/levada-sync/levada/protocol"
)

// tries counts, by operation, why a write has run again. An unchecked operation may be a stranger's, who must learn nothing
// from how often it runs or how long it waits.
type tries struct {
	collisions map[int]int
	misses     map[int]bool
}

func newTries() tries { return tries{map[int]int{}, map[int]bool{}} }

// revise judges an attempt's statements. If another manner would tell more, it gives the write that, and says to run it again.
func (w *Writer) revise(ctx context.Context, p *pending, statements []sqlgen.Statement, r result, tried tries) (o outcome, misfit, again bool) {
	if err := w.blamePartitionsRoot(ctx, r, attempt{patient: p.manner.Patient, user: p.user()}); err != nil {
		return outcome{retry: err}, false, false
	}
	o = judge(statements, r)
	if o.rejection != nil && (len(r.trespassed) > 0 || raisedVerdict(r.err) == sqlgen.VerdictRehearsed) {
		for _, i := range r.trespassed {
			p.manner.Omitted = append(p.manner.Omitted, statements[i].Op)
		}
		p.manner.Rehearsed = true
		return o, false, true
	}
	var failed sqlgen.Statement
	if o.rejection != nil && r.failed < len(statements) {
		failed = statements[r.failed]
	}
	if failed.Table != nil && refusesForm(r) && !slices.Contains(p.manner.Plain, failed.Table) {
		p.manner.Plain = append(p.manner.Plain, failed.Table)
		return o, false, true
	}
	if failed.Table != nil && refusesForm(r) && !slices.Contains(p.manner.Mute, failed.Table) {
		p.manner.Mute = append(p.manner.Mute, failed.Table)
		return o, false, true
	}
	if failed.Table != nil && usesOwnTable(r.err) && !slices.Contains(p.manner.Apart, failed.Table) {
		p.manner.Plain, p.manner.Apart = append(p.manner.Plain, failed.Table), append(p.manner.Apart, failed.Table)
		return o, false, true
	}
	if failed.Op > p.manner.DoubtedOp && !r.unchecked() && !raisedByApp(r.err) {
		doubted, err := w.mayOverwrite(ctx, failed, attempt{patient: p.manner.Patient, user: p.user()})
		if err != nil {
			return outcome{retry: err}, false, false
		}
		if doubted {
			p.manner.DoubtedOp, p.manner.Failure = failed.Op, repeatableState(r.err)
			return o, false, true
		}
	}
	refused := o.rejection != nil && o.rejection.Code == protocol.Forbidden
	switch {
	case o.retry == errLapsed && !p.manner.Firm:
		p.manner.Firm = true
	case o.retry == errLapsed && !p.manner.BansItself:
		p.manner.BansItself = true
	case o.rejection != nil && lacksPrivilege(r.err) && !p.manner.Denied:
		p.manner.Denied = true
	case failed.Upserts && !r.unchecked() && collides(r.err) && tried.collisions[failed.Op] < mostCollisions:
		tried.collisions[failed.Op]++
	case raisedVerdict(r.err) == sqlgen.VerdictUncompared && !p.manner.Compares:
		p.manner.Compares = true
	case failed.Early:
		p.manner.AtCommit = true
	case failed.Op > 0 && p.manner.FailedOp == 0 && (r.verdict == sqlgen.VerdictUnchecked || raisedVerdict(r.err) == sqlgen.VerdictBlind):
		p.manner.FailedOp = failed.Op
	case (failed.Op > 0 || failed.Table != nil) && !tried.misses[failed.Op] && mayMissPartition(failed, r):
		tried.misses[failed.Op] = true
	default:
		o.mayLackTable = o.rejection != nil && missesName(r.err)
		return o, refused && p.manner.FailedOp > 0 || o.rejection != nil && misfits(r.err), false
	}
	return o, false, true
}
