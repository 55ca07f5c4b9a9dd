//go:build knownbugs

package e2e

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestANodeThatMissedARestartFetchesACopyBesideALockedSequence(t *testing.T) {
	w := start(t, numberedBank(), devcluster.Options{LogServers: 1, Nodes: 2})
	away := w.Nodes[1]
	w.exec("INSERT INTO note (team, body) VALUES (1, 'first')")
	w.restart(away) // so that it has sampled that id
	w.must(away.Stop())
	w.must(os.RemoveAll(filepath.Join(away.Data, "copy")))
	w.must(w.Postgres.Restart(w.ctx()))
	w.db.Reset()
	w.restart(w.Nodes[0])
	tx, err := w.db.Begin(w.ctx())
	w.must(err)
	defer func() { _ = tx.Rollback(w.ctx()) }()
	_, err = tx.Exec(w.ctx(), "ALTER SEQUENCE note_id_seq CACHE 1")
	w.must(err)

	w.must(away.Start())
	ctx, cancel := context.WithTimeout(w.ctx(), 30*time.Second)
	defer cancel()
	if away.WaitReady(ctx) != nil && w.value("SELECT count(*) FROM pg_locks WHERE relation = 'note_id_seq'::regclass AND NOT granted") != "0" {
		t.Error("the node waits for the sequence, though another has a copy")
	}
}
