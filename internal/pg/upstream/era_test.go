package upstream

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestAnEraOutlastsAnEpochButNotARestart(t *testing.T) {
	t.Parallel()
	f, server := followServer(t, localpg.Options{})
	era := func() Era {
		id, err := f.db.Installation.Identity(f.ctx)
		f.must(err)
		return id.Era
	}
	before, first := era(), f.tail.Epoch().ID
	f.exec("select levada.add_cut(null)", "insert into levada.ended (reason) values ('as by levada resume')")
	f.retail(TailOptions{})
	if now := era(); now.Cut != before.Cut || !now.Had(first) || !now.Had(f.tail.Epoch().ID) {
		t.Errorf("a new epoch has led from %v to %v", before, now)
	}
	f.tail.Close()
	f.must(server.Restart(f.ctx))
	f.retail(TailOptions{})
	if now := era(); now.Cut <= before.Cut || now.Had(first) || !now.Had(f.tail.Epoch().ID) {
		t.Errorf("a restart has led from %v to %v", before, now)
	}
}

func TestARenamedDatabaseDoesNotTakeOverAFolderThatFollowedAnotherSince(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	before, in := ask[time.Time](f, "select now()"), f.db.Installation
	f.exec("update levada.meta set copied = true", "update levada.seal set named = false")
	in.Remember("")
	_, err := in.Identity(f.ctx)
	f.must(err)
	if !in.Renamed(f.ctx, before) || in.Renamed(f.ctx, ask[time.Time](f, "select now()")) {
		t.Error("it should take over just the folders from before its new name")
	}
}
