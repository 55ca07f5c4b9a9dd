package harness

import (
	"context"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/restore"
)

const (
	SealedDDL = `create table item (id int primary key, n int, spare int); create index item_n on item (n);
		create table event (id int primary key) partition by list (id); create table event_1 partition of event for values in (1);
		create table rate (id int primary key); create schema report; create table report.item (id int primary key)`

	DumpHeader    = "set check_function_bodies = false; set xmloption = content; set row_security = off; "
	DropTriggers  = "drop event trigger if exists levada_ddl, levada_start, levada_drop, levada_rewrite"
	ReplaceLedger = "alter table levada.ledger rename to lost; create table levada.ledger (like levada.lost including all)"
	ReplaceItem   = "drop table item; create table item (id int primary key, n int)"
	ReplaceEvent  = "drop table event; create table event (id int primary key)"
	ReplaceRate   = "drop table rate; create table rate (id int primary key)"
	ReplaceAll    = "drop table report.item; " + ReplaceItem + "; " + ReplaceEvent + "; " + ReplaceRate + "; " + ReplaceLedger // its key comes last
	ReplaceFence  = "; alter table levada.fence rename to stayed; create table levada.fence (like levada.stayed including all)"
	SecretSQL     = "select secret::text from levada.meta"

	// BeginWrite is what a mutator's claim does, as far as the seal goes.
	BeginWrite = "select levada.expect_seal(), set_config('levada.mutating', 'on', true); insert into levada.ledger values (gen_random_uuid(), 1); "
)

func (f *Fixture) WritesWait() bool { return f.Waits(BeginWrite) }

func (f *Fixture) Waits(sql string) bool {
	f.Helper()
	_, err := pgtest.Connect(f, f.URL).Exec(f.Ctx, sql)
	if pg.SQLState(err) != pg.LockNotAvailable {
		f.Must(err)
	}
	return err != nil
}

func (f *Fixture) Resume(r restore.Ending) (expired bool, err error) {
	r.CheckRules, r.InstallLedger = AnySchema, func(context.Context) error { return nil }
	done, err := r.End(f.Ctx, f.DB)
	return done.NewGeneration != "", err
}

func (f *Fixture) WantResumed(r restore.Ending, wantExpired bool) {
	f.Helper()
	secret := Ask[string](f, SecretSQL)
	expired, err := f.Resume(r)
	f.Must(err)
	if changed := Ask[string](f, SecretSQL) != secret; expired != wantExpired || changed != wantExpired {
		f.Errorf("the ids are said to have expired: %t; the secret has changed: %t", expired, changed)
	}
	if f.WritesWait() {
		f.Fatal("writes still wait")
	}
}
