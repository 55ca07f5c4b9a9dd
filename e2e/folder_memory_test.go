package e2e

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	storedrun "github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/protocol"
)

const (
	copyFolder   = "copy/copy"
	copyManifest = copyFolder + "/manifest"
	schemaNote   = "copy.schema" // which earlier releases did not write
)

// lose removes files from the first node's folder.
func (w *world) lose(patterns ...string) {
	for _, pattern := range patterns {
		paths, err := filepath.Glob(filepath.Join(w.Nodes[0].Data, pattern))
		w.must(err)
		for _, path := range paths {
			w.must(os.RemoveAll(path))
		}
	}
}

func (w *world) backdateCopy() {
	path := filepath.Join(w.Nodes[0].Data, copyManifest)
	content, err := os.ReadFile(path)
	w.must(err)
	content = append([]byte("levada copy 9"), content[bytes.IndexByte(content, '\n'):len(content)-4]...)
	w.must(os.WriteFile(path, binary.LittleEndian.AppendUint32(content, storedrun.Checksum(0, content)), 0o600))
	w.lose(schemaNote)
}

func TestAFolderRemembersItsRulesWithoutItsCopy(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		logServers int
		spoil      func(*world)
	}{
		"wiped for a new copy":              {1, func(w *world) { w.lose(copyFolder) }},
		"without its manifest":              {0, func(w *world) { w.lose(copyManifest) }},
		"with a changed file":               {0, func(w *world) { w.lose(copyFolder); w.writeFile(bank.but(bankColumns, `"exclude": ["pin"]`)) }},
		"of an earlier format":              {1, (*world).backdateCopy},
		"an earlier release's without runs": {0, func(w *world) { w.lose(copyFolder+"/*.run", schemaNote) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, bank, devcluster.Options{LogServers: c.logServers, Nodes: 1})
			restore := w.snapshotDisks()
			u := w.connect(1, client.Options{})
			notes := u.complete(teamNotes, u.team())
			w.apply(tightBank)
			u.agree(notes, tightNotes)
			w.Nodes[0].Kill()
			restore()
			w.writeFile(bank)
			c.spoil(w)
			w.restart(w.Nodes[0])
			if w.value("SELECT note->'wanted' ? 'closed' FROM levada.synced WHERE name = 'note'") != "true" {
				t.Fatal("the node is ready, and the table is open")
			}
			u.refused(notes, protocol.Migrating, goneBack)
			w.apply(tightBank)
			u.agree(notes, tightNotes)
		})
	}
}

func TestAFolderWithoutItsCopyClosesNothingInOrdinaryUse(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*world){
		"an apply":       func(w *world) { w.apply(bank) },
		"a resume":       func(w *world) { w.resume() },
		"a changed file": func(*world) {},
		"an uninstall": func(w *world) {
			w.levada("uninstall", "--upstream", w.Upstream).want(0)
			w.lose("upstream", "log")
		},
		"a restore without the schema": func(w *world) { w.restore(dropLevada); w.resume() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, tightBank, devcluster.Options{})
			w.must(w.Nodes[0].Stop())
			w.lose(copyFolder)
			w.writeFile(bank)
			meanwhile(w)
			w.restart(w.Nodes[0])
			u := w.connect(1, client.Options{})
			u.agree(u.open(teamNotes, u.team()), notesOfTeam, 1)
		})
	}
}
