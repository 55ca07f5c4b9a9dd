package e2e

import (
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// The crash comes as soon as the client has a commit, which neither the log nor the copy need have stored.
func TestACrashThatLosesNothingPutsNoIDInDoubt(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]devcluster.Options{"with the node": {}, "with the tailer": {LogServers: 1, Tailers: 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			editAcrossACrash(t, options, func(*world) {})
		})
	}
}

func editAcrossACrash(t *testing.T, options devcluster.Options, afterCrash func(*world)) {
	w := start(t, lending, options)
	w.must(w.Nodes[0].Stop()) // which saves its copy
	w.restart(w.Nodes[0])
	victim := w.Nodes[0]
	if options.Tailers > 0 {
		victim = w.Tailers[0]
	}
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	shown := u.complete(books, nil)
	for rows := 1; rows <= 50; rows++ { // the log stores a lone commit at once
		w.exec("INSERT INTO book DEFAULT VALUES")
		u.await("it has the row", func(s *client.Snapshot) bool { return len(s.Results[shown.ID()].Rows) == rows })
	}
	online.Store(false)
	victim.Kill()
	w.exec("DELETE FROM levada.mark WHERE age(xmin) < (SELECT min(age(xmin)) FROM book)") // as if it had died at once
	w.Postgres.Kill()
	afterCrash(w)
	// Row 90 is made after the crash, so only a write that is not doubted at all can reach it.
	edit := func(id int) *client.Write {
		return u.write(client.Update("book", client.Values{"id": id, "title": "edited"}))
	}
	latest, later := edit(50), edit(90)

	w.must(w.Postgres.Restart(w.ctx()))
	w.db.Reset()
	w.exec("INSERT INTO book (title) SELECT '' FROM generate_series(1, 50)") // the recovery has skipped up to 32 ids
	w.restart(victim)
	online.Store(true)
	w.must(latest.Wait(w.ctx()))
	w.must(later.Wait(w.ctx()))
}
