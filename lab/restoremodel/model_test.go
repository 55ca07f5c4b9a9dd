package restoremodel

import (
	"flag"
	"slices"
	"strings"
	"testing"
)

var (
	seed      = flag.Uint64("seed", 1, "of the random histories")
	histories = flag.Int("histories", 30_000, "how many random histories to try on the design")
	wide      = flag.Bool("wide", false, "search with one more insert, which takes minutes and gigabytes")
)

var large = budget{
	inserts: 2, writes: 3, images: 2, faults: 4, retries: 3, rotations: 1, deviceCopies: 1, pauses: 1, idleEnds: 1,
	overlaps: 4, heartbeats: 2, secondTailer: true, secondTab: true, quietLines: true,
}

func TestNoShortHistoryBreaksAPromise(t *testing.T) {
	for name, b := range map[string]budget{
		"one tailer and tab":  {inserts: 1, retries: 1},
		"two tailers":         {secondTailer: true},
		"two tabs":            {inserts: 1, secondTab: true},
		"fences that overlap": {overlaps: 2},
		"a pause":             {pauses: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if b.writes, b.images, b.faults = 1, 1, 1; *wide {
				b.inserts++
			}
			hole, states := search(newWorld(none, b))
			if t.Log(states, "states"); hole != "" {
				t.Error(hole)
			}
		})
	}
}

func TestNoLongHistoryBreaksAPromise(t *testing.T) {
	t.Parallel()
	if hole := walk(newWorld(none, large), *seed, *histories); hole != "" {
		t.Error(hole)
	}
}

// play runs a history, for as long as it is possible, and returns the promise that it has broken, or else where it has stopped.
func play(f flaw, history string) (broken, impossible string) {
	w := newWorld(f, large)
	for name := range strings.SplitSeq(strings.ReplaceAll(history, "sync", "decode; deliver; patch"), "; ") {
		before := w
		es := before.next(nil)
		i := slices.IndexFunc(es, func(e event) bool { return e.name == name })
		if i < 0 {
			return "", name
		} else if broken = es[i].change(&w); broken != "" {
			return broken, ""
		}
	}
	return "", ""
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, c := range []struct {
		rule    string
		flaw    flaw
		history string
	}{
		{"the fence comes before the delivery", fenceAfterDelivery,
			"sync; queue an insert; crash; sync; late fence; run write 0"},
		{"the standby has the fence", standbyLacksFence,
			"sync; queue an insert; fail over to the awaited standby; sync; run write 0"},
		{"each tailer draws its line", lineIsTheServersRun,
			"sync; snapshot the machine; app inserts; sync; queue an edit of a seen row; " +
				"resume Postgres's machine; app inserts; sync; run write 0"},
		{"the fence waits for visible commits", fenceIgnoresVisibility,
			"app inserts, not yet visibly; sync; queue an insert; dump; restore the whole dump; levada resume; app inserts; sync; run write 0"},
		{"the fence checks the seal", fenceIgnoresSeal,
			"dump; app inserts; decode; restore the whole dump; deliver; patch; queue an insert; levada resume; app inserts; sync; run write 0"},
		{"the second tailer fences too", secondTailerDoesNotFence,
			"second decodes; second delivers; patch; queue an insert; run write 0"},
		{"a move is awaited", moveIsEnough,
			"decode; fence a moves; patch; queue an insert; crash before the flush; sync; run write 0"},
		{"a wait covers no later move", anyWaitCoversAllMoves,
			"decode; fence a moves; app inserts; decode; fence b moves; fence a is awaited; patch; queue an insert; " +
				"fail over to the awaited standby; sync; run write 0"},
		{"a wait that fails covers nothing", failedWaitPasses,
			"decode; fence a moves; fence a fails; patch; queue an insert; " +
				"fail over to the awaited standby; sync; run write 0"},
		{"a fence that was overtaken names nothing", lateWaitRenames,
			"sync; back up the files; heartbeat; decode; fence a moves; app inserts; decode; fence b moves; " +
				"fence b is awaited; fence a is awaited; patch; queue an insert; swap in the files; sync; run write 0"},
		{"a later login must prove its server", laterLoginIsTrusted,
			"snapshot the machine; decode; fence a moves; app inserts; decode; line ends behind a fence; " +
				"resume Postgres's machine; deliver; patch; queue an insert; run write 0"},
		{"a node tests its copy", nodeTrustsItsCopy,
			"back up the files; app inserts; sync; swap in the files; app inserts; sync; queue an insert; run write 0"},
		{"a mixed restore starts a generation", noGeneration,
			"dump; app inserts; sync; queue an insert; restore the tables, and the ledger stays; levada resume; sync; run write 0"},
		{"resume awaits the standby", endNotAwaited,
			"dump; app inserts; sync; queue an insert; restore the tables, and the ledger stays; " +
				"levada resume; fail over to the awaited standby; sync; run write 0"},
		{"pause awaits the standby", pauseNotAwaited,
			"dump; app inserts; sync; queue an insert; levada pause; fail over to the awaited standby; " +
				"restore only rows; sync; run write 0"},
		{"a pause starts a generation", pauseStartsNoGeneration,
			"dump; app inserts; sync; queue an insert; levada pause; restore only rows; levada resume; sync; run write 0"},
		{"so does a pause that a dump has brought", dumpOfAPauseIsWhole,
			"dump; app inserts; sync; queue an insert; levada pause; restore only rows; " +
				"dump; restore the whole dump; levada resume; sync; run write 0"},
		{"and a dump of an unresumed restore", dumpOfARestoreIsWhole,
			"sync; queue an insert; dump; run write 0; restore the dump, and a table stays; " +
				"dump; restore the whole dump; levada resume; sync; run write 0"},
		{"no other resume does", everyEndStartsAGeneration,
			"sync; queue an insert; levada resume, with no need; sync; run write 0"},
		{"a generation expires client ids", clientIDsOutliveGeneration,
			"queue an insert; sync; dump; run write 0; restore the tables, and the ledger stays; " +
				"levada resume; sync; queue an edit by temporary id; run write 1"},
		{"apply_after_restore heeds the generation", policyIgnoresGeneration,
			"sync; queue an insert of a uuid; dump; run write 0; restore the dump, and a table stays; " +
				"levada resume; sync; run write 0"},
		{"a real id has a basis", realIDHasNoBasis,
			"sync; back up the files; queue an insert; run write 0; sync; swap in the files; " +
				"app inserts; sync; queue an edit by temporary id; run write 1"},
		{"a retry keeps that basis", retryDropsTheIDsBasis,
			"sync; back up the files; queue an insert; run write 0; sync; swap in the files; " +
				"app inserts; sync; queue an edit by temporary id; run write 1; sync; retry 1; run write 1"},
		{"a lost id is good again once the ledger has its insert", lostIDStaysLost,
			"sync; back up the files; queue an insert; run write 0; sync; swap in the files; sync; " +
				"swap in the files; sync; queue an edit by temporary id; run write 1"},
		{"a write's basis is what its tab shows", basisIsTheStoredOne,
			"back up the files; app inserts; sync; second tab catches up; swap in the files; " +
				"sync; queue an insert, in the second tab; run write 0"},
		{"a retry has its original origin", retryIsANewWrite,
			"dump; sync; queue an insert; restore the whole dump; levada resume; sync; run write 0; sync; back up the device; " +
				"retry 0; run write 0; sync; restore the device; patch; retry 0; run write 0"},
		{"maybeSaved follows the generation", warningIsStale,
			"dump; sync; queue an insert; restore the whole dump; levada resume; sync; run write 0; sync; dump; back up the device; retry 0; " +
				"run write 0; restore the dump, and a table stays; levada resume; restore the device; sync; retry 0; run write 0"},
		{"an empty basis needs the first generation", emptyBasisPasses,
			"queue an insert; sync; dump; run write 0; restore the dump, and a table stays; levada resume; sync; run write 0"},
		{"a clock that goes back too leaves a hole", clockGoesBackToo,
			"sync; snapshot the machine; app inserts; sync; queue an insert; " +
				"resume the whole machine; app inserts; sync; run write 0"},
	} {
		if broken, impossible := play(c.flaw, c.history); broken == "" {
			t.Errorf("%s: without this rule no promise is broken; the history stops at %q", c.rule, impossible)
		}
		if broken, _ := play(none, c.history); broken != "" {
			t.Errorf("%s: even with this rule, %s", c.rule, broken)
		}
	}
}
