package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
)

func TestARestoreChangesNoDecisionToKeepOrWithdrawAQuery(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		files, newFolder   bool
		flags              []string
		says               string
		withdrawn, present bool // whether the query that was withdrawn, and the one that was kept, are served
	}{
		"a dump":                {flags: []string{"--whole"}, says: "Withdrew notes", present: true},
		"files":                 {files: true, says: "until 2099-01-01", present: true},
		"with no folder left":   {files: true, newFolder: true, says: "Withdrew notes"},
		"told to withdraw all":  {flags: []string{"--whole", "--withdraw-all"}, says: "Withdrew notes"},
		"told to keep the rest": {flags: []string{"--whole", "--keep-until", "2098-01-01"}, says: "until 2098-01-01", withdrawn: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bin := postgresWithPgDump(t)
			w := start(t, declaringNotes(bank, teamNotes), devcluster.Options{Postgres: localpg.Options{Bin: bin}})
			run := w.mustRunPrograms(bin)
			w.untilMarked()
			restore := func() { w.pause(); run(inPlace) }
			if c.files {
				restore = w.snapshotDisks()
			} else {
				run(dumpWith)
			}
			w.release(declaringNotes(bank, teamAccounts), "--withdraw-all").want(0)
			w.release(declaringNotes(bank, myTally), "--keep-until", "2099-01-01").want(0)
			w.settled()
			if c.newFolder {
				w.wipeLevada()
			}
			restore()
			w.levada(append([]string{"resume", "--upstream", w.Upstream}, c.flags...)...).want(0, c.says)
			if c.newFolder {
				w.startLevada()
			}
			w.settled()

			u := w.connect(1, client.Options{})
			u.agree(u.open(myTally, nil), "TABLE tally")
			for query, served := range map[string]bool{teamNotes: c.withdrawn, teamAccounts: c.present} {
				if _, err := u.open(query, u.team()).Complete(w.ctx()); (err == nil) != served {
					t.Errorf("%s gives %v", query, err)
				}
			}
		})
	}
}

// The backup keeps a query, and only that is withdrawn afterwards, so the two have the same tables and rules.
func TestRestoredFilesServeNoKeptQueryThatWasWithdrawnSince(t *testing.T) {
	t.Parallel()
	w := start(t, declaringNotes(bank, teamNotes), devcluster.Options{})
	w.release(declaringNotes(bank, myTally), "--keep-until", "2099-01-01").want(0)
	restore := w.snapshotDisks()
	w.release(declaringNotes(bank, myTally), "--withdraw-all").want(0)
	w.settled()
	for _, step := range []func(){restore, func() { w.resume() }} {
		step()
		w.settled()
		u := w.connect(1, client.Options{})
		if _, err := u.open(teamNotes, u.team()).Complete(w.ctx()); err == nil {
			t.Fatal("a withdrawn query is served again")
		}
	}
}

func TestAKeptQueryOutlastsASecondResumeBeforeAnyNodeIsBack(t *testing.T) {
	t.Parallel()
	bin := postgresWithPgDump(t)
	w := start(t, declaringNotes(bank, teamNotes), devcluster.Options{Postgres: localpg.Options{Bin: bin}})
	run := w.mustRunPrograms(bin)
	w.release(declaringNotes(bank, myTally), "--keep-until", "2099-01-01").want(0)
	w.untilMarked()
	run(dumpWith)
	w.must(w.Nodes[0].Stop())
	w.pause()
	run(inPlace)
	w.resume("--whole")
	w.resume("--whole")
	w.startLevada()
	w.settled()

	u := w.connect(1, client.Options{})
	u.agree(u.open(myTally, nil), "TABLE tally")
	if _, err := u.open(teamNotes, u.team()).Complete(w.ctx()); err != nil {
		t.Errorf("the kept query gives %v", err)
	}
}
