package e2e

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// retryHeld demands that these writes, and no others, are held. It retries them in order, and returns the retries.
func (u *user) retryHeld(writes ...*client.Write) (retries []*client.Write) {
	u.world.Helper()
	for i, write := range writes {
		if err := write.Wait(u.world.ctx()); !errors.Is(err, client.ErrHeld) {
			u.world.Fatalf("write %d was not held, and its outcome is %v", i, err)
		}
	}
	u.await("the list has just those", func(s *client.Snapshot) bool { return s.Live && len(s.KeptWrites()) == len(writes) })
	for _, kept := range u.KeptWrites() {
		retry, err := kept.Retry()
		u.world.must(err)
		retries = append(retries, retry)
	}
	return retries
}

// saveHeld is retryHeld for writes that must then be saved.
func (u *user) saveHeld(writes ...*client.Write) {
	u.world.Helper()
	for _, retry := range u.retryHeld(writes...) {
		u.world.must(retry.Wait(u.world.ctx()))
	}
	u.untilVisible()
}

func TestWritesOutwaitAPauseWhileClientsConnectAndGetUpdates(t *testing.T) {
	t.Parallel()
	w, _ := startLibrary(t)
	writer, caller := w.connect(1, client.Options{}), w.connect(2, client.Options{})
	writer.save(client.Insert("book", nil))
	caller.complete(books, nil)
	w.pause()
	waiting := []*client.Write{
		writer.write(client.Insert("loan", nil)), caller.runSQL("INSERT INTO loan DEFAULT VALUES", 0),
	}
	w.untilTried(waiting...)
	w.must(w.Nodes[0].Stop())
	w.restart(w.Nodes[0])
	w.levada("status", "--admin", w.Nodes[0].Admin).want(1, "levada pause was run", "levada resume")
	w.exec("INSERT INTO book DEFAULT VALUES")
	for _, u := range []*user{writer, w.connect(3, client.Options{})} {
		u.agree(u.complete(books, nil), "SELECT * FROM book ORDER BY id")
	}
	w.untilTried(waiting...)
	w.resume("--whole")
	for _, write := range waiting {
		w.must(write.Wait(w.ctx()))
	}
}

func TestResumeCanBeKilledAtEachOfItsWaits(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	u := w.connect(1, client.Options{})
	u.save(client.Insert("note", note(1001, 1, "before")))
	w.pause()
	waiting := u.write(client.Insert("note", note(1002, 1, "it waits")))
	const generation = "SELECT generation FROM levada.seal"
	before := w.value(generation)
	for _, lock := range []string{
		"SELECT FROM levada.meta FOR UPDATE", "LOCK levada.ledger IN ROW EXCLUSIVE MODE", "SELECT FROM levada.seal FOR SHARE",
		"SELECT FROM levada.sealed FOR SHARE",
	} {
		job, err := w.db.Begin(w.ctx())
		w.must(err)
		_, err = job.Exec(w.ctx(), lock)
		w.must(err)
		running, kill := context.WithCancel(w.ctx())
		ended := make(chan error, 1)
		go func() { ended <- w.Resume(running) }()
		w.until("it waits behind "+lock, func() bool {
			return w.value(`SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = x'64610010'::int::oid
				AND $1 = ANY (pg_blocking_pids(pid))`, job.Conn().PgConn().PID()) == "1"
		})
		kill()
		<-ended
		w.must(job.Rollback(w.ctx()))
		if w.untilTried(waiting); w.value(generation) != before {
			t.Fatalf("behind %q, it has started a generation", lock)
		}
	}
	w.resume()
	u.saveHeld(waiting)
	w.until("the status counts it", func() bool {
		return strings.Contains(w.levada("status", "--admin", w.Nodes[0].Admin).text, "held  writes since the nodes started: 1;")
	})
}
