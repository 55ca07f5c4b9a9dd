package e2e

import (
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// queueAcrossRestore queues a write while book 1 exists, and restores files that lack it. It returns the write's outcome.
func queueAcrossRestore(t *testing.T, queue func(*user) *client.Write, beforeTheNode func(*world)) error {
	w, _ := startLibrary(t)
	restore := w.snapshotDisks()
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	shown := u.complete(books, nil)
	w.exec(addToLibrary("lost"))
	u.agree(shown, "SELECT * FROM book")
	online.Store(false)
	w.Nodes[0].Kill()
	write := queue(u)
	restore()
	w.exec(addToLibrary("new"))
	beforeTheNode(w)
	w.restart(w.Nodes[0])
	online.Store(true)
	return write.Wait(w.ctx())
}

func TestAQueuedWriteReachesNoRowOfARunThatNoNodeSaw(t *testing.T) {
	t.Parallel()
	remove := func(u *user) *client.Write { return u.write(client.Delete("book", client.Values{"id": 1})) }
	restart := func(w *world) {
		w.Postgres.Shutdown()
		w.must(w.Postgres.Restart(w.ctx()))
	}
	if err := queueAcrossRestore(t, remove, restart); codeOf(err) != protocol.MissingID {
		t.Errorf("the delete of a lost row ended with %v", err)
	}
}

func TestResumeAfterARestoreOfFilesKeepsLostIDsInDoubt(t *testing.T) {
	t.Parallel()
	remove := func(u *user) *client.Write { return u.write(client.Delete("book", client.Values{"id": 1})) }
	if err := queueAcrossRestore(t, remove, func(w *world) { w.resume("--wait=0") }); codeOf(err) != protocol.MissingID {
		t.Errorf("the delete of a lost row ended with %v", err)
	}
}

func TestAQueuedMutatorStoresNoLostIDWithoutAForeignKey(t *testing.T) {
	t.Parallel()
	wish := func(u *user) *client.Write { return u.runSQL("INSERT INTO loan (wish) VALUES ($1)", 1) }
	if err := queueAcrossRestore(t, wish, func(*world) {}); codeOf(err) != protocol.MissingID {
		t.Errorf("a reference to a lost row ended with %v", err)
	}
}

func TestANodeWithItsFolderJoinsThoseThatStartedEmptyAfterARestore(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{LogServers: 1, Nodes: 2})
	w.must(w.Nodes[1].Stop())
	w.must(w.Nodes[0].Wipe())
	w.must(w.Logs[0].Wipe())
	w.restore(dropLevada)
	w.resume("--wait=0")
	for _, p := range []*devcluster.Process{w.Logs[0], w.Nodes[0], w.Nodes[1]} {
		w.restart(p)
	}
}
