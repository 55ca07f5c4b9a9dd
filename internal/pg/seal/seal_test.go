package seal_test

import (
	"reflect"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/row"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func TestEachStepOfARestoreIsReadAndOnlyRenewEndsIt(t *testing.T) {
	const item, renew = "create table item (id int primary key)", ""
	ctx, url := t.Context(), pgtest.Database(t, item)
	db, err := pg.New(url, []pg.Table{{Name: "item", Rules: []byte(`{"write": true}`)}}, nil)
	if err == nil {
		_, err = install.New(db).Apply(ctx, func(*row.Schema) error { return nil })
	}
	if err != nil {
		t.Fatal(err)
	}
	conn, items := pgtest.Connect(t, url), []string{"item"}
	for _, step := range []struct {
		sql     string
		want    seal.State
		stopped bool
	}{
		{"vacuum full", seal.State{Installed: true}, false},
		{"drop table item", seal.State{Installed: true, Gone: items}, false},
		{"create view item as select 1 id", seal.State{Installed: true, Gone: items}, false},
		{"drop view item; " + item, seal.State{Installed: true, Replaced: items}, true},
		{renew, seal.State{Installed: true}, false},
		{"update levada.seal set place = '1 1'", seal.State{Installed: true, Moved: true}, true},
		{renew, seal.State{Installed: true}, false},
		{"create table saved as table levada.seal; delete from levada.seal", seal.State{Installed: true, Unsealed: true}, true},
		{"insert into levada.seal table saved", seal.State{Installed: true, NewLedger: true, Emptied: true}, true},
		{renew, seal.State{Installed: true}, false},
		{"update levada.seal set paused = true", seal.State{Installed: true, Paused: true}, true},
		{renew, seal.State{Installed: true}, false},
		{"alter table levada.seal drop constraint seal_pkey", seal.State{Partial: true}, true},
		{"drop schema levada cascade", seal.State{}, true},
	} {
		if step.sql == renew {
			err = pgx.BeginFunc(ctx, conn, func(pgx.Tx) error { return seal.Renew(ctx, conn) })
		} else {
			_, err = conn.Exec(ctx, step.sql)
		}
		if err != nil {
			t.Fatal(step.sql, err)
		}
		if got, err := seal.Read(ctx, conn); err != nil || !reflect.DeepEqual(got, step.want) || got.Stopped() != step.stopped {
			t.Fatalf("after %q, the state is %+v, %v", step.sql, got, err)
		}
	}
}
