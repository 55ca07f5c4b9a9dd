package upstream

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

func TestATextThatCannotBeConvertedHidesOnlyItsColumnUntilItIsMended(t *testing.T) {
	t.Parallel()
	for encoding, value := range map[string]string{"SQL_ASCII": "left('é', 1)", "WIN1252": "chr(129)"} {
		t.Run(encoding, func(t *testing.T) {
			t.Parallel()
			server := pgtest.Server(t, localpg.Options{})
			pgtest.Exec(t, server.URL("postgres"),
				"create database app template template0 locale_provider libc locale 'C' encoding "+encoding)
			f := followAs(t, server.URL("app"), true, "create table t (id int primary key, n int, v text)", tables("t"))
			f.exec("insert into t values (7, 1, " + value + ")")
			var err error
			if encoding != "SQL_ASCII" { // which needs no conversion, so its stream goes on
				for err == nil {
					_, err = f.next()
				}
				f.wantError(err, ErrRestart, "UTF-8")
				epoch := f.tail.Epoch().ID
				if f.retail(TailOptions{}); f.tail.Epoch().ID != epoch || f.tail.Start() <= f.version {
					t.Fatal("the epoch did not go on after a gap")
				}
				f.await("a copy succeeds", func() bool {
					f.copy, f.schema, f.version, err = f.snapshot()
					return err == nil
				})
			}
			var obstacles []Obstacle
			f.await("the backfill has met the row", func() bool {
				f.catchUp()
				obstacles, err = f.db.Obstacles(f.ctx)
				f.must(err)
				return len(obstacles) > 0
			})
			if said, served := obstacles[0].String(), columnsOf(f.schema.Table("t")); served != "id n" ||
				!strings.Contains(said, "t.v") || !strings.Contains(said, "(7)") || !strings.Contains(said, "UTF-8") {
				t.Fatalf("%q are served, and the status says: %s", served, said)
			}
			f.exec("update t set v = 'mended'")
			f.verify()
		})
	}
}

// followEncoded follows a table whose column u is not synced, in a database of some encoding.
func followEncoded(t *testing.T, encoding, columns string) *fixture {
	server := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, server.URL("postgres"), "create database app template template0 locale_provider libc locale 'C' encoding "+encoding)
	synced := tables("t")
	synced[0].Exclude = []string{"u"}
	return followAs(t, server.URL("app"), true, "create table t (id text primary key, u text"+columns+")", synced)
}

func TestBytesThatAreNoUTF8DoNotEndTheStreamOfADatabaseWithoutAnEncoding(t *testing.T) {
	t.Parallel()
	for form, more := range map[string]string{"binary": "", "text": ", p point"} {
		t.Run(form, func(t *testing.T) {
			t.Parallel()
			f := followEncoded(t, "SQL_ASCII", ", v varchar, a text[], j jsonb, b bytea, g text generated always as (case when b is null then u end) stored"+more)
			f.exec(`insert into t values ('é', left('é', 1), 'é', '{é,null}', '"é"', '\xff')`)
			f.verify()
			for column, change := range map[string]string{"v": "v = u", "a": "a = array['x', u]", "j": "j = to_jsonb(u)", "id": "id = u", "g": "b = null"} {
				f.exec("update t set " + change)
				if f.catchUp(); f.schema.Table("t") != nil && strings.Contains(columnsOf(f.schema.Table("t")), column) {
					t.Fatalf("%s is served with half a character", column)
				}
				f.exec("update t set id = 'é', v = null, a = null, j = null, b = ''")
				f.verify()
			}
		})
	}
}

// Each stream begins with the commits that were never confirmed. They are no sign that the silence after them has ended.
func TestPatienceKeepsGrowingWhileStreamsFallSilentAtOnePlace(t *testing.T) {
	t.Parallel()
	f := followOwnServer(t, true, simpleTable, tables("t"))
	f.catchUp()
	f.tail.Close()
	f.awaitSQL("not exists (select from pg_stat_activity where application_name like 'levada-%')")
	last := f.heartbeat()
	f.db.silence = time.Second
	for silences := range 6 {
		tail := &Tail{db: f.db, epoch: f.tail.epoch, running: f.ctx}
		f.await("the slot is free", func() bool {
			var err error
			tail.stream, err = tail.openStream(f.ctx, ask[string](f, "select "+slotNameSQL), false)
			return err == nil
		})
		if want := time.Second << silences; tail.stream.Silence != want {
			t.Fatalf("after %d silences the patience is %v; want %v", silences, tail.stream.Silence, want)
		}
		// No tailer commits anything, so after the first stream there is nothing new.
		var err error
		tail.stream.Silence = patience
		for message := []byte{0}; err == nil && (message[0] != 'C' || f.db.past.furthest.Load() < last); {
			message, err = tail.receive(false)
		}
		for tail.stream.Silence = -time.Second; err == nil; {
			_, err = tail.receive(false)
		}
		_ = tail.stream.Socket.Close()
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal(err)
		}
	}
}

func TestAGeneratedColumnMayHaveAnyNameInAnyEncoding(t *testing.T) {
	t.Parallel()
	server := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, server.URL("postgres"),
		"create database app template template0 locale_provider libc locale 'C' encoding WIN1252")
	f := followAs(t, server.URL("app"), true,
		`create table t (id int primary key, U&"\20AC0p" int generated always as (2 * id) stored)`, tables("t"))
	if served := columnsOf(f.schema.Table("t")); served != "id €0p" {
		t.Fatalf("%q are served", served)
	}
	f.exec("insert into t values (1)")
	f.verify()
}

// eachIllegibleByte runs a test in each kind of database whose text may be no UTF-8. Its migrate puts such a byte for each %.
func eachIllegibleByte(t *testing.T, test func(f *fixture, migrate func(string))) {
	t.Parallel()
	for encoding, escape := range map[string]string{"SQL_ASCII": `\xc3`, "WIN1252": `\x81`} {
		t.Run(encoding, func(t *testing.T) {
			t.Parallel()
			f := followEncoded(t, encoding, ", v text) partition by list (id")
			f.exec("create table a partition of t for values in ('a')", "insert into t values ('a')")
			f.verify()
			test(f, func(sql string) {
				f.exec(strings.ReplaceAll(sql, "%", escape))
				f.catchUp()
				f.tail.Close()
				f.retail(TailOptions{})
			})
		})
	}
}

func TestADefaultThatIsNoUTF8IsNotServed(t *testing.T) {
	eachIllegibleByte(t, func(f *fixture, migrate func(string)) {
		migrate("alter table t alter v set default E'caf%'")
		if t := f.schema.Table("t"); string(t.Columns[t.Column("v")].Default) != row.Unforeseen {
			f.Errorf("clients are told the default %s", t.Columns[t.Column("v")].Default)
		}
		for _, added := range []string{"text default E'caf%'", "text[] default E'{caf%}'", `jsonb default E'"caf%"'`} {
			migrate("alter table t add w " + added)
			if served := columnsOf(f.schema.Table("t")); served != "id v" {
				f.Errorf("after a new column of %s, %q are served", added, served)
			}
			f.exec("update t set w = null")
			f.verify()
			f.exec("alter table t drop w")
		}
		migrate(`alter table t add w text default E'\xef\xbf\xbd'`)
		if columnsOf(f.schema.Table("t")) != "id v w" {
			f.Error("a true replacement character is not served at once")
		}
		f.verify()
	})
}

func TestALabelABoundOrAPredicateThatIsNoUTF8DisturbsNoRow(t *testing.T) {
	eachIllegibleByte(t, func(f *fixture, migrate func(string)) {
		for _, sql := range []string{
			"create type e as enum ('x', E'caf%'); alter table t add w e default 'x'",
			"create index on t (v) where v <> E'caf%'",
			`create table b partition of t for values in (E'\xef\xbf\xbd'); insert into t values (E'\xef\xbf\xbd')`,
			"create table c partition of t for values in (E'%')",
			"drop table c",
		} {
			migrate(sql)
			f.verify()
		}
	})
}

func TestARowWithALabelThatIsNoUTF8HidesItsColumnUntilTheLabelIsRenamed(t *testing.T) {
	t.Parallel()
	f := followEncoded(t, "SQL_ASCII", "")
	f.exec(`create type e as enum (E'caf\xc3'); alter table t add w e`, `insert into t (id, w) values ('a', E'caf\xc3')`)
	f.await("the backfill has met the row", func() bool {
		f.catchUp()
		obstacles, err := f.db.Obstacles(f.ctx)
		f.must(err)
		return len(obstacles) > 0
	})
	if served := columnsOf(f.schema.Table("t")); served != "id" {
		t.Errorf("%q are served", served)
	}
	f.exec(`alter type e rename value E'caf\xc3' to 'cafe'`)
	f.verify()
}
