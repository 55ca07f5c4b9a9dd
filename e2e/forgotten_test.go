package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// Nothing is left that knows the later rules.
func TestARestoreOfTheFoldersTooBringsBackTheBackupsRulesUntilAnApply(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{LogServers: 1, Nodes: 1})
	restore := w.snapshotDisks(w.Logs[0], w.Nodes[0])
	w.apply(tightBank)
	w.settled()
	u := w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	u.agree(notes, tightNotes)

	restore()
	w.restart(w.Logs[0])
	w.restart(w.Nodes[0])
	u = w.connect(1, client.Options{})
	notes = u.complete(teamNotes, u.team())
	u.agree(notes, notesOfTeam, 1)
	w.apply(tightBank)
	u.agree(notes, tightNotes)
}

const tightNotes = "SELECT * FROM note WHERE team = 1 AND id < 10 ORDER BY id"

// A release has deleted the notes that nobody might read, and then loosened the rule. The backup has them, and no rules.
func TestABackupWithoutRulesIsServedOnlyUnderThoseThatResumeIsGiven(t *testing.T) {
	t.Parallel()
	w := start(t, tightBank, devcluster.Options{})
	w.exec("CREATE TABLE backup AS SELECT * FROM note WHERE id >= 10; DELETE FROM note WHERE id >= 10")
	w.apply(bank)
	w.settled()
	u := w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	before, _ := u.received()
	w.restore(dropLevada + "INSERT INTO note TABLE backup; DELETE FROM note WHERE id = 1")
	w.untilResumeIsAskedFor()
	w.writeFile(tightBank)
	w.resume()
	u.agree(notes, tightNotes)
	if puts, _ := u.received(); puts > 2*before {
		t.Errorf("it was sent %d rows, where the rules let it read %d", puts, before)
	}
	w.writeFile(bank)
	w.resume()
	u.agree(notes, notesOfTeam, 1)
}
