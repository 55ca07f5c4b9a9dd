package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// A dump's settings last for the session, so a migration has them if its connection has run a baseline that pg_dump wrote.

// followWritten follows two tables that clients have written.
func followWritten(t *testing.T) *fixture {
	t.Parallel()
	f := follow(t, pgtest.Database(t, `create table item (id int primary key, n int, spare int); create index item_n on item (n);
		create table event (id int primary key) partition by list (id); create table event_1 partition of event for values in (1)`),
		tables("item", "event"))
	f.exec("insert into levada.written values ('item'), ('event')")
	return f
}

// expires reports whether a session's statements, which must end the epoch, also expire the client ids.
func (f *fixture) expires(statements ...string) bool {
	secret := ask[string](f, secretSQL)
	conn := pgtest.Connect(f, f.url)
	for _, sql := range statements {
		f.goOn(conn, sql)
	}
	f.wantNewEpoch(TailOptions{})
	return ask[string](f, secretSQL) != secret
}

func TestNoDumpDropsAColumn(t *testing.T) {
	f := followWritten(t)
	f.goOn(pgtest.Connect(t, f.url), dumpHeader+"; alter table item drop spare; alter table item drop n")
	f.wantSameEpoch()
}

func TestClientIDsExpireOnlyIfADumpHasMadeATableAgain(t *testing.T) {
	const remake = "create table new (like item including all); insert into new table item; drop table item; alter table new rename to item"
	const dropPartition = "drop table event_1; "
	for name, c := range map[string]struct {
		script []string
		lost   bool
	}{
		"a retired table":       {[]string{dumpHeader, "drop table item"}, false},
		"a dropped publication": {[]string{"drop publication levada", remake}, false},
		"the next partition":    {[]string{dumpHeader, dropPartition + "create table event_2 partition of event for values in (2)"}, false},
		"a restored partition":  {[]string{dumpHeader, dropPartition + "create table event_1 partition of event for values in (1)"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			if expired := followWritten(t).expires(c.script...); expired != c.lost {
				t.Errorf("the ids have expired: %t", expired)
			}
		})
	}
}

func TestADumpMayMakeATableAnEpochAfterDroppingIt(t *testing.T) {
	f := followWritten(t)
	f.expires(dumpHeader, "drop table item")
	if !f.expires(dumpHeader, "create table item (id int primary key)") {
		t.Error("the secret has stayed")
	}
}

func TestOnlyADumpsSpellingMakesADroppedIndexASignOfARestore(t *testing.T) {
	t.Parallel()
	for statement, restore := range map[string]bool{
		"drop index item_n": false,
		`DROP INDEX "item_n"; UPDATE public.item SET n = 1`:                   false,
		"ALTER TABLE item DROP CONSTRAINT item_pkey, ADD PRIMARY KEY (id, n)": false,
		"DROP INDEX IF EXISTS public.item_n":                                  true,
		"ALTER TABLE IF EXISTS ONLY public.item DROP CONSTRAINT item_pkey":    true,
	} {
		t.Run(statement, func(t *testing.T) {
			f := followWritten(t)
			f.tail.Close() // or it could deadlock with the statement
			conn := pgtest.Connect(t, f.url)
			f.goOn(conn, dumpHeader)
			f.goOn(conn, statement)
			if taken := ask[bool](f, writesWaitSQL); taken != restore {
				t.Errorf("it was taken for a restore: %t", taken)
			}
		})
	}
}
