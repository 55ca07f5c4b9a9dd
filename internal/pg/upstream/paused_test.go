package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

const (
	dumpedIndex   = "CREATE INDEX item_n ON public.item USING btree (n)"
	dropTriggers  = "drop event trigger if exists levada_ddl, levada_start, levada_drop, levada_rewrite"
	replaceLedger = "alter table levada.ledger rename to lost; create table levada.ledger (like levada.lost including all)"
)

func TestARestoreByAnotherProgramMayPause(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ before, last string }{
		"the event trigger sees it": {"select", dumpedIndex},
		"it drops the event trigger": {dropTriggers,
			"--\n-- Name: item item_n; Type: CONSTRAINT\n--\n\nALTER TABLE ONLY public.item\n    ADD CONSTRAINT item_n UNIQUE (n);"},
	} {
		t.Run(name, func(t *testing.T) {
			f := followRestorable(t)
			f.tail.Close()
			f.exec(c.before, "drop publication levada; drop table item cascade")
			restorer := f.restoreItem("a-driver", dumpHeader)
			f.goOn(restorer, c.last)
			f.wantError(f.db.CheckInstalled(f.ctx), errRestoring, "a-driver is connected")
			f.exec("create publication levada")
			f.must(f.db.CheckInstalled(f.ctx))
		})
	}
}

func TestAPoolThatIsIdleAfterAMigrationIsNoPausedRestore(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]string{
		"the publication was dropped": "drop publication levada",
		"it has a dump's settings":    dumpHeader,
	} {
		t.Run(name, func(t *testing.T) {
			f := followRestorable(t)
			f.tail.Close()
			f.goOn(f.restoreItem("an-app", before, "drop table item cascade"), dumpedIndex)
			f.wantNewEpoch(TailOptions{})
		})
	}
}

// A dump need not have the publication, and an operator's psql may stay open for ever.
func TestAPsqlWhoseStatementsAreHiddenIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	server := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, server.URL("postgres"), "create database app")
	f := followAs(t, server.URL("app"), false, restoreDDL, tables("item"))
	f.tail.Close()
	restorer := pgtest.Connect(t, server.URL("app")+"&application_name=psql")
	f.goOn(restorer, "drop publication levada; drop table item cascade; create table item (id int primary key, n int)")
	f.must(f.db.CheckInstalled(f.ctx))
	f.exec(replaceLedger)
	f.must(f.db.CheckInstalled(f.ctx))
}
