package mend

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// keyTypes has the SQL that makes a value of each from the number #.
var keyTypes = [][2]string{
	{"int2", "(# - 100)::int2"}, {"int4", "# * -7919"}, {"int8", "#::int8 << 40"}, {"id", "#"},
	{"uuid", "md5((#)::text)::uuid"}, {"bytea", "int4send(#)"},
	{"date", "date '1999-12-01' + #"}, {"time", "time '0:00' + # * interval '1.5 s'"},
	{"timestamp", "timestamp '1999-12-31' + # * interval '1 h'"}, {"timestamptz", "to_timestamp(#)"},
	{"text", "'größe' || #"}, {"varchar(300)", "repeat('x', # % 200) || #"}, {"char(9)", "(#)::text"}, {"citext", "'Key' || #"},
	{"numeric", "((# - 100) || 'e' || (# % 7 * 97 - 290))::numeric"}, {"numeric(12, 3)", "(# - 100) / 8.0"},
}

// fillers lie around the key, so that it has every alignment.
var fillers = [][2]string{
	{"bool", "true"}, {"int2", "1"}, {"int8", "2"}, {"text", "'a'"}, {"text", "repeat('b', 131)"}, {"text", "null"},
	{"interval", "'1 day'"}, {"int4[]", "'{1,2}'"}, {"name", "'n'"}, {"text", "repeat('compressed', 900)"},
	{"text", "(select string_agg(md5(n::text), '') from generate_series(1, 200) n)"},
}

// randomTable has a column n, and a key that follows from the n with which a row was made.
type randomTable struct {
	name, ddl string
	columns   string
	values    string // with #
	setKey    string // likewise
}

const rowsOfRandomTable = 1500

func newRandomTable(random *rand.Rand, name string) randomTable {
	columns := [][3]string{{"n", "int", "#"}, {"edits", "int", "0"}}
	var key, setKey []string
	for i := range 1 + random.IntN(3) {
		t := keyTypes[random.IntN(len(keyTypes))]
		if i > 0 {
			t = [][2]string{t, {"bool", "# % 2 = 0"}, {"mood", "(enum_range(null::mood))[1 + # % 3]"}}[random.IntN(3)]
		}
		key, setKey = append(key, fmt.Sprint("k", i)), append(setKey, fmt.Sprintf("k%d = %s", i, t[1]))
		columns = append(columns, [3]string{key[i], t[0] + " not null", t[1]})
	}
	for i := range random.IntN(12) {
		f := fillers[random.IntN(len(fillers))]
		columns = append(columns, [3]string{fmt.Sprint("f", i), f[0], "case when # % 50 = 0 then (" + f[1] + ")::" + f[0] + " end"})
	}
	random.Shuffle(len(columns), func(i, j int) { columns[i], columns[j] = columns[j], columns[i] })
	random.Shuffle(len(key), func(i, j int) { key[i], key[j] = key[j], key[i] })
	var declared, names, values []string
	for _, c := range columns {
		declared, names, values = append(declared, c[0]+" "+c[1]), append(names, c[0]), append(values, c[2])
	}
	t := randomTable{name: name, columns: strings.Join(names, ", "), values: strings.Join(values, ", "), setKey: strings.Join(setKey, ", ")}
	identity := []string{
		"alter table T add primary key (K)",
		"alter table T add primary key (K), replica identity full",
		"create unique index T_key on T (K); alter table T replica identity using index T_key",
	}[random.IntN(3)]
	t.ddl = fmt.Sprintf("create table %s (gone int8 default 1, %s); %s; alter table %[1]s drop gone; %[4]s;", name, strings.Join(declared, ", "),
		t.insert(1, rowsOfRandomTable), strings.NewReplacer("T", name, "K", strings.Join(key, ", ")).Replace(identity))
	return t
}

func (t randomTable) insert(first, last int) string {
	return fmt.Sprintf("insert into %s (%s) select %s from generate_series(%d, %d) i on conflict do nothing",
		t.name, t.columns, strings.ReplaceAll(t.values, "#", "i"), first, last)
}

func (t randomTable) change(random *rand.Rand) string {
	n := 50*(1+random.IntN(8)) - random.IntN(2) // often a row with fillers
	remove := fmt.Sprintf("delete from %s where n between %d and %[2]d + %d", t.name, n, random.IntN(3))
	rekey := fmt.Sprintf("update %s set n = n + 2000, %s where n = %d and not exists (select from %[1]s where n = %[3]d + 2000)",
		t.name, strings.ReplaceAll(t.setKey, "#", "(n + 2000)"), n)
	choices := []string{
		remove, rekey, t.insert(n, n+2),
		fmt.Sprintf("update %s set edits = edits + 1 where n = %d", t.name, n),
		fmt.Sprintf("select from %s where n = %d for share", t.name, n),
	}
	one := func() string { return choices[random.IntN(len(choices))] }
	return []string{
		one(), one(), one(),
		"begin;" + one() + ";" + one() + "; rollback",
		"begin;" + one() + "; savepoint s;" + one() + "; rollback to s; savepoint t;" + one() + "; commit",
		"begin;" + remove + ";" + t.insert(n, n+2) + ";" + remove + "; rollback",
		[]string{"vacuum " + t.name, "vacuum freeze " + t.name, "checkpoint", "analyze " + t.name}[random.IntN(4)],
	}[random.IntN(7)]
}

// Each case has tables of random layouts and keys. It loses the slot twice, the second time by a failover.
func TestARepairReadsOnlyWhatTheWALNames(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds / 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			primary := pgtest.Server(t, localpg.Options{Settings: map[string]string{
				"wal_compression": []string{"off", "pglz"}[seed%2], "wal_keep_size": "1GB", "autovacuum": "off",
			}})
			standby := pgtest.Standby(t, primary, "spare", localpg.Options{})
			ddl := "create extension citext; create type mood as enum ('', 'glad', 'müde'); create domain id as int8 check (value > 0);"
			var tables []randomTable
			var names []string
			for i := range 8 {
				table := newRandomTable(random, fmt.Sprint("t", i))
				tables, names, ddl = append(tables, table), append(names, table.name), ddl+table.ddl
			}
			url := fmt.Sprintf("postgres://postgres@127.0.0.1:%d,127.0.0.1:%d/postgres", primary.Port(), standby.Port())
			r := newRigAt(t, url, ddl+"alter role postgres set search_path = public", names...)
			r.exec("alter system set synchronous_standby_names = 'spare'")
			r.exec("select pg_reload_conf()")
			r.await("synchronous from levada.epoch")
			do := func(times int) {
				for range times {
					r.exec(tables[random.IntN(len(tables))].change(random))
				}
			}
			for _, failsOver := range []bool{false, true} {
				r.markThrice()
				slow := pgtest.Connect(t, r.url)
				_, err := slow.Exec(t.Context(), "begin; delete from t0 where n = (select max(n) from t0 where n <= 1500);"+tables[1].insert(3000, 3001))
				r.must(err)
				do(20)
				r.markThrice() // which the slow transaction spans
				r.exec("select pg_switch_wal()")
				r.loseSlot()
				_, err = slow.Exec(t.Context(), "commit")
				r.must(err)
				if do(150); failsOver {
					primary.Kill()
					r.must(standby.Promote(t.Context()))
					r.conn = pgtest.Connect(t, r.url)
				}
				do(50)
				r.retail()
				do(50)
				if ops := r.repair(); r.read.Rows >= rowsOfRandomTable {
					t.Errorf("read %d rows for %d changes", r.read.Rows, ops)
				}
				r.verify()
			}
		})
	}
}

// Each of these leaves the WAL without a key that has gone, or with one that is not read.
func TestATableIsScannedWhereTheWALLeavesADoubt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ ddl, gap string }{
		"a key of another type": {"create table d (id interval primary key); insert into d values ('1 day'), ('2 days')", "delete from d where id = '1 day'"},
		"a compressed key":      {"create table d (id text primary key); insert into d values (repeat('a', 9000)), ('b')", "delete from d where id < 'b'"},
		"another identity for a while": {
			"create table d (id int primary key, n int not null unique); insert into d values (1, 1), (2, 2)",
			"alter table d replica identity using index d_n_key; update d set id = 3 where id = 1; alter table d replica identity default",
		},
		"another primary key for a while": {
			"create table d (id int primary key, n int not null); insert into d values (1, 1), (2, 2)",
			"alter table d drop constraint d_pkey, add primary key (n); update d set id = 3 where id = 1; alter table d drop constraint d_pkey, add primary key (id)",
		},
		"a truncation": {"create table d (id int primary key); insert into d values (1)", "truncate d; insert into d values (2)"},
		"a dropped partition": {
			`create table d (id int primary key) partition by list (id); create table d1 partition of d for values in (1);
			create table d2 partition of d for values in (2); insert into d values (1), (2)`, "drop table d1",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, tablesSQL+";"+c.ddl, "b", "d")
			r.markThrice()
			r.loseSlot()
			r.exec(c.gap + "; delete from b where n = 1")
			r.retail()
			if r.repair(); r.read.Rows > 2 {
				t.Errorf("read %d rows, though the other table had no doubt", r.read.Rows)
			}
			r.verify()
		})
	}
}

// Postgres gives such a number once its OIDs have wrapped around. Here it is given by hand.
func TestARepairTellsTwoTablesApartWhoseFilesHaveOneNumber(t *testing.T) {
	t.Parallel()
	url := pgtest.Server(t, localpg.Options{Settings: map[string]string{"allow_in_place_tablespaces": "on"}}).URL("postgres")
	pgtest.Exec(t, url, "create tablespace other location ''")
	r := newRigAt(t, url, `create table d (id int primary key, n int); create table e (n int, id int primary key) tablespace other;
		alter table d replica identity full; alter table e replica identity full;
		do $$ declare number constant oid := pg_relation_filenode('d'); path constant text := pg_relation_filepath('e');
		begin
			execute format('copy (select where false) to program %L', 'cp ' || path || ' ' || regexp_replace(path, '[0-9]+$', number::text));
			update pg_class set relfilenode = number where oid = 'e'::regclass;
		end $$;
		insert into d select i, -i from generate_series(1, 9) i; insert into e select -i, i from generate_series(1, 9) i`, "d", "e")
	r.markThrice()
	r.loseSlot()
	r.exec("delete from d where id = 1; delete from e where id = 2")
	r.retail()
	r.repair()
	r.verify()
}

func TestAllIsScannedOnceTheWALIsGone(t *testing.T) {
	t.Parallel()
	r := newRig(t, tablesSQL, "b")
	r.markThrice()
	r.loseSlot()
	r.exec("delete from b where n = 1")
	r.exec("select pg_switch_wal()")
	r.exec("checkpoint")
	r.retail()
	if r.repair(); r.read.Rows != 199 {
		t.Errorf("read %d rows", r.read.Rows)
	}
	r.verify()
}

// Rows that COPY writes have records of their own kind, and a vacuum can take a table's last page with the rows that it had.
func TestTheWALNamesCopiedRowsAndThoseOfAnEmptiedFile(t *testing.T) {
	t.Parallel()
	r := newRig(t, tablesSQL, "a", "b", "p")
	r.markThrice()
	r.loseSlot()
	_, err := r.conn.PgConn().CopyFrom(t.Context(), strings.NewReader("-1\t1\n500\t2\n"), "copy p from stdin")
	r.must(err)
	r.exec("delete from b")
	r.exec("vacuum b")
	r.retail()
	if ops := r.repair(); ops != 202 || r.read.Rows != 2 {
		t.Errorf("read %d rows for %d changes", r.read.Rows, ops)
	}
	r.verify()
}

// Levada's role can read a column of a type that it may not name.
func TestTheWALNeedsOnlyTheRightToReplicate(t *testing.T) {
	t.Parallel()
	server := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, server.URL("postgres"), `create role plain login replication; grant create on database postgres to plain;
		grant create on schema public to plain; create schema closed; create type closed.mood as enum ('glad', 'sad');
		create table d (id closed.mood primary key); insert into d values ('glad'), ('sad'); alter table d owner to plain`)
	r := newRigAt(t, fmt.Sprintf("postgres://plain@127.0.0.1:%d/postgres", server.Port()), tablesSQL, "b", "d")
	r.markThrice()
	r.loseSlot()
	r.exec("delete from b where n = 1; delete from d where id = 'sad'")
	r.retail()
	if ops := r.repair(); ops != 2 || r.read.Rows != 1 {
		t.Errorf("read %d rows for %d changes", r.read.Rows, ops)
	}
	r.verify()
}

// A VACUUM FULL has its id before its lock, so it can be older than the horizon and still move a row that is not.
func TestARecentRowOnAPageThatTheWALDoesNotNameOutlivesAnAbortedDelete(t *testing.T) {
	t.Parallel()
	r := newRig(t, tablesSQL, "a")
	run := func(conn *pgx.Conn, sql string) error { _, err := conn.Exec(t.Context(), sql); return err }
	writer, vacuum, slow := pgtest.Connect(t, r.url), pgtest.Connect(t, r.url), pgtest.Connect(t, r.url)
	r.markThrice()
	r.must(run(writer, "begin; select from a"))
	vacuumed := make(chan error, 1)
	go func() { vacuumed <- run(vacuum, "vacuum full a") }()
	r.await("exists (select from pg_locks where relation = 'a'::regclass and not granted)")
	r.must(run(slow, "begin; select pg_current_xact_id()"))
	r.must(run(writer, "update a set n = 0 where id = 1; commit"))
	r.must(<-vacuumed)
	r.markThrice()
	r.loseSlot()
	r.must(run(slow, "commit"))
	r.exec("begin; delete from a where id = 1; rollback")
	r.retail()
	if r.repair(); r.read.Rows > 1 {
		t.Errorf("read %d rows", r.read.Rows)
	}
	r.verify()
}
