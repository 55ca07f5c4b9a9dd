package tail_test

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/pg/tail"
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
			f := harness.FollowAs(t, server.URL("app"), true, "create table t (id int primary key, n int, v text)", harness.Tables("t"))
			first := f.Tail
			f.Exec("insert into t values (7, 1, " + value + ")")
			var err error
			var obstacles []snapshot.Obstacle
			f.Await("the backfill has met the row", func() bool {
				f.CatchUp()
				obstacles, err = snapshot.Obstacles(f.Ctx, f.DB)
				f.Must(err)
				return len(obstacles) > 0
			})
			if said, served := obstacles[0].String(), harness.ColumnsOf(f.Schema.Table("t")); served != "id n" ||
				!strings.Contains(said, "t.v") || !strings.Contains(said, "(7)") || !strings.Contains(said, "UTF-8") {
				t.Fatalf("%q are served, and the status says: %s", served, said)
			}
			f.Exec("update t set v = 'mended'")
			if f.Verify(); f.Tail != first {
				t.Error("the stream has ended")
			}
		})
	}
}

func TestBytesThatAreNoUTF8DoNotEndTheStreamOfADatabaseWithoutAnEncoding(t *testing.T) {
	t.Parallel()
	for form, more := range map[string]string{"binary": "", "text": ", p point"} {
		t.Run(form, func(t *testing.T) {
			t.Parallel()
			f := harness.FollowEncoded(t, "SQL_ASCII", ", v varchar, a text[], j jsonb, b bytea, g text generated always as (case when b is null then u end) stored"+more)
			f.Exec(`insert into t values ('é', left('é', 1), 'é', '{é,null}', '"é"', '\xff')`)
			f.Verify()
			for column, change := range map[string]string{"v": "v = u", "a": "a = array['x', u]", "j": "j = to_jsonb(u)", "id": "id = u", "g": "b = null"} {
				f.Exec("update t set " + change)
				if f.CatchUp(); f.Schema.Table("t") != nil && strings.Contains(harness.ColumnsOf(f.Schema.Table("t")), column) {
					t.Fatalf("%s is served with half a character", column)
				}
				f.Exec("update t set id = 'é', v = null, a = null, j = null, b = ''")
				f.Verify()
			}
		})
	}
}

// Each stream begins with the commits that were never confirmed. They are no sign that the silence after them has ended.
func TestPatienceKeepsGrowingWhileStreamsFallSilentAtOnePlace(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, true, harness.SimpleTable, harness.Tables("t"))
	f.CatchUp()
	f.Tail.Close()
	f.AwaitSQL("not exists (select from pg_stat_activity where application_name like 'levada-%')")
	last := f.Heartbeat()
	f.Source.SetSilence(time.Second)
	for silences := range 6 {
		opened := f.Tail.Sibling(f.Ctx, f.Source, false)
		f.Await("the slot is free", func() bool {
			err := opened.OpenStream(f.Ctx, harness.Ask[string](f, "select "+pg.SlotNameSQL))
			return err == nil
		})
		if want := time.Second << silences; opened.Stream().Silence != want {
			t.Fatalf("after %d silences the patience is %v; want %v", silences, opened.Stream().Silence, want)
		}
		// No tailer commits anything, so after the first stream there is nothing new.
		var err error
		opened.Stream().Silence = harness.Patience
		for message := []byte{0}; err == nil && (message[0] != 'C' || f.Source.Furthest().Load() < last); {
			message, err = tail.TailReceive(opened)
		}
		for opened.Stream().Silence = -time.Second; err == nil; {
			_, err = tail.TailReceive(opened)
		}
		_ = opened.Stream().Socket.Close()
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
	f := harness.FollowAs(t, server.URL("app"), true,
		`create table t (id int primary key, U&"\20AC0p" int generated always as (2 * id) stored)`, harness.Tables("t"))
	if served := harness.ColumnsOf(f.Schema.Table("t")); served != "id €0p" {
		t.Fatalf("%q are served", served)
	}
	f.Exec("insert into t values (1)")
	f.Verify()
}

// eachIllegibleByte runs a test in each kind of database whose text may be no UTF-8. Its migrate puts such a byte for each %.
func eachIllegibleByte(t *testing.T, test func(f *harness.Fixture, migrate func(string))) {
	t.Parallel()
	for encoding, escape := range map[string]string{"SQL_ASCII": `\xc3`, "WIN1252": `\x81`} {
		t.Run(encoding, func(t *testing.T) {
			t.Parallel()
			f := harness.FollowEncoded(t, encoding, ", v text) partition by list (id")
			f.Exec("create table a partition of t for values in ('a')", "insert into t values ('a')")
			f.Verify()
			test(f, func(sql string) {
				f.Exec(strings.ReplaceAll(sql, "%", escape))
				f.CatchUp()
				f.Tail.Close()
				f.Retail(tail.Options{})
			})
		})
	}
}

func TestADefaultThatIsNoUTF8IsNotServed(t *testing.T) {
	eachIllegibleByte(t, func(f *harness.Fixture, migrate func(string)) {
		migrate("alter table t alter v set default E'caf%'")
		if t := f.Schema.Table("t"); string(t.Columns[t.Column("v")].Default) != row.Unforeseen {
			f.Errorf("clients are told the default %s", t.Columns[t.Column("v")].Default)
		}
		for _, added := range []string{"text default E'caf%'", "text[] default E'{caf%}'", `jsonb default E'"caf%"'`} {
			migrate("alter table t add w " + added)
			if served := harness.ColumnsOf(f.Schema.Table("t")); served != "id v" {
				f.Errorf("after a new column of %s, %q are served", added, served)
			}
			f.Exec("update t set w = null")
			f.Verify()
			f.Exec("alter table t drop w")
		}
		migrate(`alter table t add w text default E'\xef\xbf\xbd'`)
		if harness.ColumnsOf(f.Schema.Table("t")) != "id v w" {
			f.Error("a true replacement character is not served at once")
		}
		f.Verify()
	})
}

func TestALabelABoundOrAPredicateThatIsNoUTF8DisturbsNoRow(t *testing.T) {
	eachIllegibleByte(t, func(f *harness.Fixture, migrate func(string)) {
		for _, sql := range []string{
			"create type e as enum ('x', E'caf%'); alter table t add w e default 'x'",
			"create index on t (v) where v <> E'caf%'",
			`create table b partition of t for values in (E'\xef\xbf\xbd'); insert into t values (E'\xef\xbf\xbd')`,
			"create table c partition of t for values in (E'%')",
			"drop table c",
		} {
			migrate(sql)
			f.Verify()
		}
	})
}

func TestARowWithALabelThatIsNoUTF8HidesItsColumnUntilTheLabelIsRenamed(t *testing.T) {
	t.Parallel()
	f := harness.FollowEncoded(t, "SQL_ASCII", "")
	f.Exec(`create type e as enum (E'caf\xc3'); alter table t add w e`, `insert into t (id, w) values ('a', E'caf\xc3')`)
	f.Await("the backfill has met the row", func() bool {
		f.CatchUp()
		obstacles, err := snapshot.Obstacles(f.Ctx, f.DB)
		f.Must(err)
		return len(obstacles) > 0
	})
	if served := harness.ColumnsOf(f.Schema.Table("t")); served != "id" {
		t.Errorf("%q are served", served)
	}
	f.Exec(`alter type e rename value E'caf\xc3' to 'cafe'`)
	f.Verify()
}

func TestAnUnsyncedTextOrANameThatCannotBeConvertedKeepsTheSlot(t *testing.T) {
	t.Parallel()
	f := harness.FollowEncoded(t, "WIN1252", "")
	first := f.Tail
	f.Exec("insert into t values ('a', chr(129))", `do $$ begin execute format('alter table t add %I int', chr(129)); end $$`,
		"insert into t values ('b')")
	if f.Verify(); f.Tail != first || len(f.Copy) != 2 {
		t.Fatalf("the stream has ended, or has brought %d rows", len(f.Copy))
	}
}

// A copy has Postgres's own conversion, and Verify compares the stream with that.
func TestTheStreamConvertsEachCharacterAsACopyDoes(t *testing.T) {
	t.Parallel()
	const bytes, pairs = "select to_hex(a) from generate_series(128, 255) a",
		"select prefix || to_hex(a) || to_hex(b) from generate_series(161, 254, 3) a, generate_series(161, 254, 7) b, unnest(array"
	for name, c := range map[string]struct{ encoding, characters, more string }{
		"binary":       {"WIN1252", bytes, ""},
		"text":         {"WIN1251", bytes, ", p point"},
		"three bytes":  {"EUC_JP", pairs + "['', '8f']) prefix union select '8eb1'", ""},
		"four bytes":   {"EUC_TW", pairs + "['', '8ea2']) prefix", ""},
		"combinations": {"EUC_JIS_2004", pairs + "['', '8f']) prefix union select 'a4f7'", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := harness.FollowEncoded(t, c.encoding, ", a varchar[], j jsonb, b bytea, n int[]"+c.more)
			f.Exec(`create table known as select convert_from(decode(hex, 'hex'), getdatabaseencoding()) c from (`+c.characters+`) s(hex);
				delete from known where not levada.legible(c)`,
				`do $$ declare c text := (select max(c) from known); begin
					execute format('create type e as enum (%L); alter table t add %1$I e default %1$L', c); end $$`,
				`insert into t (id, a, j, b, n) select distinct 'x' || c || c, array[[c, null], ['', 'y' || c]], to_jsonb(c), '\x81'::bytea,
					'{129}'::int[] from known`)
			birth := f.Schema.Table("t").Birth
			if f.Verify(); len(f.Copy) < 100 || f.Schema.Table("t").Birth != birth {
				t.Fatalf("%d rows have come, or the table was backfilled", len(f.Copy))
			}
		})
	}
}
