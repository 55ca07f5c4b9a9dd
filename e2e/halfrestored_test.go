package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/protocol"
)

var slugged = app{
	ddl: `
CREATE TABLE post (id int PRIMARY KEY, slug text NOT NULL) PARTITION BY RANGE (id);
CREATE TABLE post_1 PARTITION OF post FOR VALUES FROM (0) TO (100);
CREATE FUNCTION slug() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.slug := NEW.id; RETURN NEW; END';
CREATE TRIGGER slug BEFORE INSERT ON post FOR EACH ROW EXECUTE FUNCTION slug();
CREATE TABLE indexed (n int); CREATE INDEX ON indexed (n);
CREATE TABLE bare (n int);`,
	config: `{"tables": {"post": {"columns": ["id", "slug"]}}, "queries": {"posts": {"from": "post"}}, "rules": {"post": ` + anybody + `}}`,
}

const inPlaceByPsql = `pg_restore --clean --if-exists -f - dump | psql "$APP"`

// stoppedRestore is one that a reader of another table stops while every synced table still has its key.
type stoppedRestore struct {
	dump, restore, read string
	triggered, paused   bool
	post                client.Values // which a client inserts meanwhile
}

func (c stoppedRestore) wantSavedAfterwards(t *testing.T) {
	bin := postgresWithPgDump(t)
	w := startInDatabase(t, slugged, bin, "", c.triggered)
	run, u := w.postgresPrograms(bin), w.connect(1, client.Options{})
	u.save(client.Insert("post", client.Values{"id": 1}))
	if !run(`pg_dump -Fc -f dump "$APP" ` + c.dump) {
		t.FailNow()
	}
	if c.paused {
		w.pause()
	}
	reader := pgtest.Connect(t, w.Upstream)
	_, err := reader.Exec(w.ctx(), "BEGIN; TABLE "+c.read)
	w.must(err)
	ended := make(chan bool, 1)
	go func() { ended <- run(c.restore) }() // it reports that it cannot drop a partition's key
	w.until("the restore waits for the reader", func() bool {
		return w.value("SELECT count(*) FROM pg_stat_activity WHERE $1 = ANY (pg_blocking_pids(pid))", reader.PgConn().PID()) != "0"
	})
	write := u.write(client.Insert("post", c.post))
	w.untilTried(write)
	w.must(reader.Close(w.ctx()))
	<-ended
	w.resume(wordOn(c.dump)...)
	// Without event triggers, it can be committed between a partition's return and the tailer's next look.
	if c.triggered || c.read != "bare" || w.value("SELECT count(*) FROM post WHERE id = 2") == "0" {
		u.saveHeld(write)
	} else if err := write.Wait(w.ctx()); !isHeld(err) {
		w.must(err)
	}
	if slug := w.value("SELECT slug FROM post WHERE id = 2"); slug != "2" {
		t.Errorf("the slug is %q", slug)
	}
}

func TestWritesWaitFromTheFirstStepOfARestore(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]stoppedRestore{
		"that needs a trigger":              {"-n public", inPlace, "indexed", true, false, client.Values{"id": 2}},
		"that needs a trigger, polled":      {"-n public", inPlace, "indexed", false, false, client.Values{"id": 2}},
		"that needs its partition":          {"-t post_1 -t bare", inPlace, "bare", true, false, client.Values{"id": 2}},
		"that needs its partition, polled":  {"-t post_1 -t bare", inPlace, "bare", false, false, client.Values{"id": 2}},
		"that psql would have had rejected": {"-n public", inPlaceByPsql, "indexed", true, true, client.Values{"id": 2}},
		"that would have evaded a trigger":  {"-n public", inPlace, "indexed", true, true, client.Values{"id": 2, "slug": "own"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.wantSavedAfterwards(t)
		})
	}
}

func TestAMigrationThatLooksLikeADumpHoldsUpNoWrite(t *testing.T) {
	t.Parallel()
	w := start(t, slugged, devcluster.Options{})
	u := w.connect(1, client.Options{})
	_, err := pgtest.Connect(t, w.Upstream).Exec(w.ctx(), "SET check_function_bodies = false; SET row_security = off; DROP TRIGGER slug ON post")
	w.must(err)
	u.save(client.Insert("post", client.Values{"id": 1, "slug": "own"}))
	if err := u.write(client.Insert("post", client.Values{"id": 2})).Wait(w.ctx()); codeOf(err) != protocol.Constraint {
		t.Errorf("a post without a slug has the outcome %v", err)
	}
}

func TestAnInvalidWriteIsRejectedOncePgRestoreHasLeft(t *testing.T) {
	t.Parallel()
	w := start(t, slugged, devcluster.Options{})
	restorer := pgtest.Connect(t, w.Upstream+"&application_name=pg_restore")
	homeless := w.connect(1, client.Options{}).write(client.Insert("post", client.Values{"id": 100}))
	w.untilTried(homeless)
	w.must(restorer.Close(w.ctx()))
	if err := homeless.Wait(w.ctx()); codeOf(err) != protocol.Constraint {
		t.Errorf("a post that fits no partition has the outcome %v", err)
	}
}
