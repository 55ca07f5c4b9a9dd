package upstream

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

const simpleTable = "create table t (id int primary key, v text); insert into t values (1, 'a'), (2, 'b')"

// large is too long and too random to stay in its row.
const large = "(select string_agg(md5(i::text), '') from generate_series(1, 500) i)"

func TestKeysChangeUnderEveryReplicaIdentity(t *testing.T) {
	for _, identity := range []string{"default", "full", "using index wide"} {
		t.Run(identity, func(t *testing.T) {
			f := follow(t, pgtest.Database(t, `create schema "Odd ""one"""; set search_path = "Odd ""one""";
				create table "a.B c" (big text, "Select" int, n int not null, "k""2" text,
					primary key ("k""2", "Select"));
				create unique index wide on "a.B c" (n, "Select", "k""2");
				alter table "a.B c" replica identity `+identity+`;
				insert into "a.B c" values (`+large+`, 1, 0, 'x'), (null, 2, 0, '')`), tables(`Odd "one".a.B c`))
			const name = `"Odd ""one"""."a.B c"`
			f.exec("update "+name+` set n = 1 where "Select" = 1`,
				"update "+name+` set "Select" = 3 where "Select" = 1`,
				"delete from "+name+` where "Select" = 2`)
			ops := f.catchUp()
			key := func(text string, n byte) row.Row { return row.Row{}.Append([]byte(text)).Append([]byte{n}) }
			if len(ops) != 3 || ops[0].Key != nil || !slices.Equal(ops[1].Key, key("x", 1)) ||
				!slices.Equal(ops[1].Kept, []int{0}) || !slices.Equal(ops[2].Key, key("", 2)) {
				t.Fatalf("got %+v", ops)
			}
			f.verify()
		})
	}
}

func TestTOASTedKeyIsAlwaysInTheRow(t *testing.T) {
	const key = "(select string_agg(md5(i::text), '') from generate_series(1, 70) i)"
	f := follow(t, pgtest.Database(t, `create table t (k text primary key, big text, n int);
		alter table t alter k set storage external; insert into t values (`+key+`, `+large+`, 0)`), tables("t"))
	if ask[int](f, "select (pg_relation_size(reltoastrelid) > 0)::int from pg_class where relname = 't'") == 0 {
		t.Fatal("nothing is TOASTed")
	}
	f.exec("update t set n = 1", "update t set k = k || 'x'", "update t set big = null")
	ops := f.catchUp()
	if ops[0].Key != nil || len(ops[0].Row.Cell(0)) != 70*32 || !slices.Equal(ops[0].Kept, []int{1}) ||
		len(ops[1].Key.Cell(0)) != 70*32 || !slices.Equal(ops[1].Kept, []int{1}) || ops[2].Kept != nil {
		t.Fatalf("got %.40v", ops)
	}
	f.verify()
	f.exec("delete from t")
	f.verify()
}

const partitioned = `
	create table t (id int, part int, v text, secret inet, primary key (id, part)) partition by list (part);
	create table t1 partition of t for values in (1);
	create table t2 (secret inet, junk int, v text, part int not null, id int not null) partition by hash (id);
	alter table t2 drop junk;
	create table t2a partition of t2 for values with (modulus 2, remainder 0);
	create table t2b partition of t2 for values with (modulus 2, remainder 1);
	alter table t attach partition t2 for values in (2);
	insert into t select i, 1 + i % 2, i, '10.0.0.1' from generate_series(1, 20) i`

var partitionedColumns = []Table{{Name: "t", Columns: []string{"v", "part", "id"}}}

func TestPartitionsAreOneTable(t *testing.T) {
	f := follow(t, pgtest.Database(t, partitioned), partitionedColumns)
	if len(f.copy) != 20 {
		t.Fatalf("copied %d rows", len(f.copy))
	}
	f.exec("update t set part = 3 - part where id < 8", "update t2 set v = 'x'", "delete from t1 where id > 15")
	f.verify()
	f.exec("truncate t; insert into t values (1, 2, 'after')")
	if ops := f.catchUp(); !f.tail.epoch.polled && (len(ops) != 2 || ops[0].Kind != row.Truncate) {
		t.Fatalf("got %+v", ops)
	}
	f.verify()
}

func TestOnlySyncedChangesAndHeartbeatsAreVersions(t *testing.T) {
	f := follow(t, pgtest.Database(t, simpleTable, "create table other (v int)"), tables("t"))
	f.exec("insert into other values (1); truncate other", "begin; insert into t values (9); rollback",
		`begin; savepoint s; insert into t values (8); rollback to s;
			insert into t values (3); truncate t, other; commit`,
		"insert into levada.ledger values ('c', 1)", "update levada.ledger set touched = now()")
	foreign := ask[uint64](f, "select pg_logical_emit_message(true, 'other', '') - '0/0'")
	var kinds []row.OpKind
	for f.version < foreign {
		tx, err := f.step()
		f.must(err)
		for _, op := range tx.Ops {
			kinds = append(kinds, op.Kind)
		}
	}
	if !slices.Equal(kinds, []row.OpKind{row.Insert, row.Truncate, row.Insert, row.Update}) {
		t.Fatalf("got %v", kinds)
	}
	prefixes := f.messagesOf(f.version)
	if noted := f.tail.epoch.polled && len(prefixes) == 0; !noted && !slices.Equal(prefixes, []string{heartbeatPrefix}) {
		t.Fatalf("the commit of %v was delivered", prefixes)
	}
}

// messagesOf returns the prefixes of the logical messages in the commit that ends at a version, by a peek at the slot.
func (f *fixture) messagesOf(version uint64) []string {
	f.tail.Close()
	f.awaitSQL("not active from pg_replication_slots where database = current_database()")
	return ask[[]string](f, `with stream as (
			select * from pg_logical_slot_peek_binary_changes(`+slotNameSQL+`, null, null,
				'proto_version', '1', 'publication_names', 'levada', 'messages', 'true'))
		select array_agg(split_part(encode(substr(m.data, 11), 'escape'), '\000', 1)) from stream m, stream c
		where m.xid = c.xid and chr(get_byte(m.data, 0)) = 'M' and chr(get_byte(c.data, 0)) = 'C'
			and c.lsn - '0/0' = $1`,
		version)
}

func TestCommitsComeInCommitOrder(t *testing.T) {
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	early := pgtest.Connect(t, f.url)
	_, err := early.Exec(f.ctx, "begin; insert into t values (10)")
	f.must(err)
	f.exec("insert into t values (11)")
	if ops := f.catchUp(); len(ops) != 1 {
		t.Fatalf("got %+v", ops)
	}
	f.tail.Confirm(f.version)
	f.tail.Close()
	_, err = early.Exec(f.ctx, "commit")
	f.must(err)
	f.wantSameEpoch()
	if len(f.copy) != 4 {
		t.Fatalf("%d rows: the transaction that began before the confirmed version was lost", len(f.copy))
	}
}

func TestNextTailStartsAtTheConfirmedVersion(t *testing.T) {
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	_, err := f.db.Tail(f.ctx, TailOptions{})
	f.wantError(err, ErrSlotBusy)
	f.exec("insert into t values (3)")
	f.catchUp()
	confirmed := f.version
	f.tail.Confirm(confirmed)
	f.exec("insert into t values (4)")
	unconfirmed, err := f.step()
	f.must(err)
	f.tail.Confirm(confirmed - 1)
	f.tail.Confirm(f.version + 1<<20)

	f.retail(TailOptions{})
	again, err := f.tail.Next(f.ctx)
	f.must(err)
	if again.Line == unconfirmed.Line {
		t.Errorf("the line %q has outlived its Tail", again.Line)
	}
	if again.Line = unconfirmed.Line; f.tail.Start() != confirmed || !reflect.DeepEqual(again, unconfirmed) {
		t.Fatalf("confirmed %d, but started at %d with %+v, not %+v", confirmed, f.tail.Start(), again, unconfirmed)
	}
}

func TestSlotPushedForwardShowsInStart(t *testing.T) {
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.tail.Close()
	f.exec("insert into t values (3)", "select pg_replication_slot_advance("+slotNameSQL+", pg_current_wal_lsn())")
	f.retail(TailOptions{})
	if f.tail.Start() <= f.version {
		t.Fatal("a commit was skipped, and Start hides it")
	}
}

func TestHeartbeatsFreeTheWALOfOtherTables(t *testing.T) {
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.exec("create table other as select generate_series(1, 10000)")
	written := ask[uint64](f, "select pg_current_wal_insert_lsn() - '0/0'")
	for f.version < written {
		tx, err := f.step()
		f.must(err)
		if len(tx.Ops) > 0 || tx.Version != 0 && time.Since(tx.Time).Abs() > patience {
			t.Fatalf("got %+v", tx)
		}
	}
	f.tail.Confirm(f.version)
	f.awaitSQL(fmt.Sprintf("confirmed_flush_lsn - '0/0' = %d from pg_replication_slots where slot_name = %s",
		f.version, slotNameSQL))
}

func TestMillionRowTransactionComesInPiecesAndCanBeCut(t *testing.T) {
	t.Run("plain", func(t *testing.T) { cutMillionRows(t, false) })
	t.Run("with a migration", func(t *testing.T) { cutMillionRows(t, true) })
}

func cutMillionRows(t *testing.T, migrates bool) {
	const n = 1_000_000
	f := follow(t, pgtest.Database(t, "create table t (id int primary key, v text)"), tables("t"))
	options := TailOptions{SpoolDir: t.TempDir()}
	f.retail(options)
	insert := fmt.Sprintf("insert into t select i, 'row ' || i from generate_series(1, %d) i", n)
	if migrates {
		insert = "alter table t add extra int; " + insert
	}
	f.exec(insert)
	firstPiece := func() (tx row.Transaction) {
		for len(tx.Ops) == 0 {
			var err error
			tx, err = f.next()
			f.must(err)
			tx.Ops = slices.DeleteFunc(tx.Ops, func(op row.Op) bool { return op.Kind == row.Migrate })
		}
		return tx
	}
	cut := firstPiece()
	f.tail.Confirm(cut.Version)
	f.tail.Confirm(ask[uint64](f, "select pg_current_wal_lsn() - '0/0'"))
	f.retail(options)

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
		if size > pieceBytes || tx.Version != cut.Version || tx.More != (next <= n) {
			t.Fatalf("a piece of %d bytes at version %d ends before row %d, with More %v",
				size, tx.Version, next, tx.More)
		}
		if !tx.More {
			break
		}
	}
	if left, _ := os.ReadDir(options.SpoolDir); len(left) > 0 {
		t.Fatalf("left behind: %v", left)
	}
}

func TestRowLargerThanAPiece(t *testing.T) {
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.exec("insert into t values (3, repeat('x', 5000000)), (4, ''), (5, repeat('y', 300000))")
	f.verify()
}
