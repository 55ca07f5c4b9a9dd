package tail_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
	"github.com/levada-sync/levada/internal/row"
)

// large is too long and too random to stay in its row.
const large = "(select string_agg(md5(i::text), '') from generate_series(1, 500) i)"

func TestKeysChangeUnderEveryReplicaIdentity(t *testing.T) {
	for _, identity := range []string{"default", "full", "using index wide"} {
		t.Run(identity, func(t *testing.T) {
			f := harness.Follow(t, pgtest.Database(t, `create schema "Odd ""one"""; set search_path = "Odd ""one""";
				create table "a.B c" (big text, "Select" int, n int not null, "k""2" text,
					primary key ("k""2", "Select"));
				create unique index wide on "a.B c" (n, "Select", "k""2");
				alter table "a.B c" replica identity `+identity+`;
				insert into "a.B c" values (`+large+`, 1, 0, 'x'), (null, 2, 0, '')`), harness.Tables(`Odd "one".a.B c`))
			const name = `"Odd ""one"""."a.B c"`
			f.Exec("update "+name+` set n = 1 where "Select" = 1`,
				"update "+name+` set "Select" = 3 where "Select" = 1`,
				"delete from "+name+` where "Select" = 2`)
			ops := f.CatchUp()
			key := func(text string, n byte) row.Row { return row.Row{}.Append([]byte(text)).Append([]byte{n}) }
			if len(ops) != 3 || ops[0].Key != nil || !slices.Equal(ops[1].Key, key("x", 1)) ||
				!slices.Equal(ops[1].Kept, []int{0}) || !slices.Equal(ops[2].Key, key("", 2)) {
				t.Fatalf("got %+v", ops)
			}
			f.Verify()
		})
	}
}

func TestTOASTedKeyIsAlwaysInTheRow(t *testing.T) {
	const key = "(select string_agg(md5(i::text), '') from generate_series(1, 70) i)"
	f := harness.Follow(t, pgtest.Database(t, `create table t (k text primary key, big text, n int);
		alter table t alter k set storage external; insert into t values (`+key+`, `+large+`, 0)`), harness.Tables("t"))
	if harness.Ask[int](f, "select (pg_relation_size(reltoastrelid) > 0)::int from pg_class where relname = 't'") == 0 {
		t.Fatal("nothing is TOASTed")
	}
	f.Exec("update t set n = 1", "update t set k = k || 'x'", "update t set big = null")
	ops := f.CatchUp()
	if ops[0].Key != nil || len(ops[0].Row.Cell(0)) != 70*32 || !slices.Equal(ops[0].Kept, []int{1}) ||
		len(ops[1].Key.Cell(0)) != 70*32 || !slices.Equal(ops[1].Kept, []int{1}) || ops[2].Kept != nil {
		t.Fatalf("got %.40v", ops)
	}
	f.Verify()
	f.Exec("delete from t")
	f.Verify()
}

func TestPartitionsAreOneTable(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, harness.Partitioned), harness.PartitionedColumns)
	if len(f.Copy) != 20 {
		t.Fatalf("copied %d rows", len(f.Copy))
	}
	f.Exec("update t set part = 3 - part where id < 8", "update t2 set v = 'x'", "delete from t1 where id > 15")
	f.Verify()
	f.Exec("truncate t; insert into t values (1, 2, 'after')")
	if ops := f.CatchUp(); !f.Tail.Status().Epoch.Polled && (len(ops) != 2 || ops[0].Kind != row.Truncate) {
		t.Fatalf("got %+v", ops)
	}
	f.Verify()
}

func TestOnlySyncedChangesAndHeartbeatsAreVersions(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable, "create table other (v int)"), harness.Tables("t"))
	f.Exec("insert into other values (1); truncate other", "begin; insert into t values (9); rollback",
		`begin; savepoint s; insert into t values (8); rollback to s;
			insert into t values (3); truncate t, other; commit`,
		"insert into levada.ledger values ('c', 1)", "update levada.ledger set touched = now()")
	foreign := harness.Ask[uint64](f, "select pg_logical_emit_message(true, 'other', '') - '0/0'")
	var kinds []row.OpKind
	for f.Version < foreign {
		tx, err := f.Step()
		f.Must(err)
		for _, op := range tx.Ops {
			kinds = append(kinds, op.Kind)
		}
	}
	if !slices.Equal(kinds, []row.OpKind{row.Insert, row.Truncate, row.Insert, row.Update}) {
		t.Fatalf("got %v", kinds)
	}
	prefixes := messagesOf(f, f.Version)
	if noted := f.Tail.Status().Epoch.Polled && len(prefixes) == 0; !noted && !slices.Equal(prefixes, []string{pg.HeartbeatPrefix}) {
		t.Fatalf("the commit of %v was delivered", prefixes)
	}
}

// messagesOf returns the prefixes of the logical messages in the commit that ends at a version, by a peek at the slot.
func messagesOf(f *harness.Fixture, version uint64) []string {
	f.Tail.Close()
	f.AwaitSQL("not active from pg_replication_slots where database = current_database()")
	return harness.Ask[[]string](f, `with stream as (
			select * from pg_logical_slot_peek_binary_changes(`+pg.SlotNameSQL+`, null, null,
				'proto_version', '1', 'publication_names', 'levada', 'messages', 'true'))
		select array_agg(split_part(encode(substr(m.data, 11), 'escape'), '\000', 1)) from stream m, stream c
		where m.xid = c.xid and chr(get_byte(m.data, 0)) = 'M' and chr(get_byte(c.data, 0)) = 'C'
			and c.lsn - '0/0' = $1`,
		version)
}

func TestCommitsComeInCommitOrder(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	early := pgtest.Connect(t, f.URL)
	_, err := early.Exec(f.Ctx, "begin; insert into t values (10)")
	f.Must(err)
	f.Exec("insert into t values (11)")
	if ops := f.CatchUp(); len(ops) != 1 {
		t.Fatalf("got %+v", ops)
	}
	f.Tail.Confirm(f.Version)
	f.Tail.Close()
	_, err = early.Exec(f.Ctx, "commit")
	f.Must(err)
	f.WantSameEpoch()
	if len(f.Copy) != 4 {
		t.Fatalf("%d rows: the transaction that began before the confirmed version was lost", len(f.Copy))
	}
}

func TestNextTailStartsAtTheConfirmedVersion(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	_, err := f.Source.Tail(f.Ctx, tail.Options{})
	f.WantError(err, pg.ErrSlotBusy)
	f.Exec("insert into t values (3)")
	f.CatchUp()
	confirmed := f.Version
	f.Tail.Confirm(confirmed)
	f.Exec("insert into t values (4)")
	unconfirmed, err := f.Step()
	f.Must(err)
	f.Tail.Confirm(confirmed - 1)
	f.Tail.Confirm(f.Version + 1<<20)

	f.Retail(tail.Options{})
	again, err := f.Tail.Next(f.Ctx)
	f.Must(err)
	if again.Line == unconfirmed.Line {
		t.Errorf("the line %q has outlived its Tail", again.Line)
	}
	if again.Line = unconfirmed.Line; f.Tail.Start() != confirmed || !reflect.DeepEqual(again, unconfirmed) {
		t.Fatalf("confirmed %d, but started at %d with %+v, not %+v", confirmed, f.Tail.Start(), again, unconfirmed)
	}
}

func TestSlotPushedForwardShowsInStart(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	f.Tail.Close()
	f.Exec("insert into t values (3)", "select pg_replication_slot_advance("+pg.SlotNameSQL+", pg_current_wal_lsn())")
	f.Retail(tail.Options{})
	if f.Tail.Start() <= f.Version {
		t.Fatal("a commit was skipped, and Start hides it")
	}
}

func TestHeartbeatsFreeTheWALOfOtherTables(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	f.Exec("create table other as select generate_series(1, 10000)")
	written := harness.Ask[uint64](f, "select pg_current_wal_insert_lsn() - '0/0'")
	for f.Version < written {
		tx, err := f.Step()
		f.Must(err)
		if len(tx.Ops) > 0 || tx.Version != 0 && time.Since(tx.Time).Abs() > harness.Patience {
			t.Fatalf("got %+v", tx)
		}
	}
	f.Tail.Confirm(f.Version)
	f.AwaitSQL(fmt.Sprintf("confirmed_flush_lsn - '0/0' = %d from pg_replication_slots where slot_name = %s",
		f.Version, pg.SlotNameSQL))
}

func TestMillionRowTransactionComesInPiecesAndCanBeCut(t *testing.T) {
	t.Run("plain", func(t *testing.T) { cutMillionRows(t, false) })
	t.Run("with a migration", func(t *testing.T) { cutMillionRows(t, true) })
}

func cutMillionRows(t *testing.T, migrates bool) {
	const n = 1_000_000
	f := harness.Follow(t, pgtest.Database(t, "create table t (id int primary key, v text)"), harness.Tables("t"))
	insert := fmt.Sprintf("insert into t select i, 'row ' || i from generate_series(1, %d) i", n)
	if migrates {
		insert = "alter table t add extra int; " + insert
	}
	f.Exec(insert)
	firstPiece := func() (tx row.Transaction) {
		for len(tx.Ops) == 0 {
			var err error
			tx, err = f.Next()
			f.Must(err)
			tx.Ops = slices.DeleteFunc(tx.Ops, func(op row.Op) bool { return op.Kind == row.Migrate })
		}
		return tx
	}
	if !f.Tail.Stream().Narrowed {
		t.Error("a stream over loopback has the usual window")
	}
	cut := firstPiece()
	if s := f.Tail.Status(); s.Decoded >= cut.Version || s.Fenced >= cut.Version || cut.Line != "" { // the queue cannot take all its rows
		t.Fatalf("the first piece came only after the commit's end, with the line %q", cut.Line)
	}
	f.Tail.Confirm(cut.Version)
	f.Tail.Confirm(harness.Ask[uint64](f, "select pg_current_wal_lsn() - '0/0'"))
	f.Retail(tail.Options{})

	next := int64(1)
	for tx := firstPiece(); ; tx = firstPiece() {
		size := 0
		for _, op := range tx.Ops {
			size += len(op.Row)
			if op.Row.Cell(0).Int() != next {
				t.Fatalf("got row %d, want %d", op.Row.Cell(0).Int(), next)
			}
			next++
		}
		if size > tail.PieceBytes || tx.Version < cut.Version || (tx.Version == cut.Version) != tx.More || !tx.Time.Equal(cut.Time) ||
			tx.More != (next <= n) {
			t.Fatalf("a piece of %d bytes at version %d ends before row %d, with More %v",
				size, tx.Version, next, tx.More)
		}
		if !tx.More {
			break
		}
	}
}

func TestRowLargerThanAPiece(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	f.Exec("insert into t values (3, repeat('x', 5000000)), (4, ''), (5, repeat('y', 300000))")
	f.Verify()
}
