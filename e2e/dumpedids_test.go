package e2e

import (
	"errors"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
)

func TestTemporaryIDsOutliveTheRestoreOfAWholeDump(t *testing.T) {
	t.Parallel()
	bin := postgresWithPgDump(t)
	w := start(t, forum, devcluster.Options{Postgres: localpg.Options{Bin: bin}})
	run := w.postgresPrograms(bin)
	unharmed, harmed := w.connect(1, client.Options{}), w.connect(2, client.Options{})
	insert := func(u *user) client.TemporaryID {
		op, id := client.InsertNew("thread", "id", client.Values{"title": "first"})
		w.must(u.write(op).Wait(w.ctx()))
		return id
	}
	ids := []client.TemporaryID{insert(unharmed), insert(harmed)}
	if !run(`pg_dump -Fc -f dump "$APP"`) {
		t.FailNow()
	}
	ids = append(ids, insert(harmed))

	w.until("the restore is through", func() bool { // it may deadlock with the tailer
		return run(inPlace)
	})
	w.db.Reset()
	var edits []*client.Write
	for i, u := range []*user{unharmed, harmed, harmed} {
		edits = append(edits, u.write(client.Update("thread", client.Values{"id": ids[i], "title": "changed"})))
	}
	w.resume()
	for i, want := range []error{nil, nil, client.ErrMissingID} {
		if err := edits[i].Wait(w.ctx()); !errors.Is(err, want) {
			t.Errorf("the change of thread %d gave %v, want %v", i, err, want)
		}
	}
	if got := w.value("SELECT string_agg(title, ' ') FROM thread"); got != "changed changed" {
		t.Errorf("the titles are %s", got)
	}
}
