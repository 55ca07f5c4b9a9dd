package systemtest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
)

// This file has the load of the random test: what its sessions do, and in which order.

const (
	randomRows = 900 // of each table, which is then larger than harness.SpillSoon's memory
	randomDays = 4   // each but the last has a partition of its own
)

// randomTables has one with a primary key, one with a generated column, one with only a unique index, and a partitioned one.
var randomTables = []string{"plain", "computed", "indexed", "parted"}

func randomDDL() string {
	sql := `create type mood as enum ('sad', 'glad');
		create function filler(seed int, blocks int) returns text immutable
			return (select string_agg(md5(seed || ' ' || i), '') from generate_series(1, blocks) i);
		create table model (id int not null, day int not null, n int, extra int default 0, mood mood, body text, long text);
		create table plain (like model including all, primary key (id));
		create table unsynced (like plain including all);
		create table computed (like plain including all, size int generated always as (id + length(body)) stored);
		create table indexed (like model including all, unique (id));
		create table parted (like model including all, primary key (id, day)) partition by range (day);
		create table parted_rest partition of parted default;`
	for day := range randomDays - 1 {
		sql += fmt.Sprintf("create table parted_%d partition of parted for values from (%[1]d) to (%[1]d + 1);", day)
	}
	for _, table := range append([]string{"unsynced"}, randomTables...) {
		sql += blanks{table: table, to: randomRows, day: -1}.fill("INSERT;")
	}
	return sql
}

// blanks has the values of the words in capitals in the statements below.
type blanks struct {
	table            string
	from, to, number int
	day              int // of LEAF and of new rows, or -1 for rows of all days
}

func (b blanks) fill(sql string) string {
	day := fmt.Sprint(b.day)
	if b.day < 0 {
		day = fmt.Sprint("i % ", randomDays)
	}
	sql = strings.NewReplacer("INSERT", `insert into TABLE (id, day, n, mood, body, long)
		select i, DAY, NUMBER, 'sad', repeat(md5(i || ' NUMBER'), 14), case when i % 40 = 0 then filler(i, 90) end
		from generate_series(FIRST, LAST) i`).Replace(sql)
	return strings.NewReplacer("TABLE", b.table, "LEAF", "parted_"+day, "DAY", day, "NUMBER", fmt.Sprint(b.number),
		"BOUNDS", fmt.Sprintf("for values from (%d) to (%d)", b.day, b.day+1), "FIRST", fmt.Sprint(b.from), "LAST", fmt.Sprint(b.to),
		"SOME", fmt.Sprintf("where id between %d and %d", b.from, b.to)).Replace(sql)
}

var randomChanges = []string{
	"INSERT on conflict do nothing",
	"delete from TABLE SOME; INSERT",
	"delete from TABLE SOME and id % 3 = NUMBER % 3",
	"update TABLE set n = (n + id) % 1000 SOME",
	"update TABLE set body = repeat(md5('NUMBER'), 10 + (id + NUMBER) % 8), extra = NUMBER SOME",
	"update TABLE set mood = enum_last(mood) SOME",
	"update TABLE set long = filler(NUMBER, case when id % 800 = 0 then 9000 else 90 end) SOME and id % 40 = 0",
	"update TABLE set id = -1 - id SOME; update TABLE set id = FIRST + LAST + 1 + id where id between -1 - LAST and -1 - FIRST",
	"update TABLE t set day = (day + 1) % 4 SOME and (select count(*) from TABLE where id = t.id) = 1",
	`do $$ begin for i in FIRST..LAST loop begin
		update TABLE set n = NUMBER where id = i; if i % 7 = 0 then raise 'undone'; end if;
	exception when raise_exception then end; end loop; end $$`,
}

var randomMigrations = []string{
	"truncate TABLE; INSERT",
	"alter table TABLE alter n type int using n + 1",
	"alter table TABLE alter extra type int using extra + 1",
	"alter table TABLE drop extra, add extra int default NUMBER",
	"alter table TABLE drop extra; alter table TABLE add extra int",
	"alter table TABLE drop extra; alter table TABLE add extra int default random() * 9",
	"alter table TABLE drop extra; alter table TABLE add extra int default NUMBER; alter table TABLE alter extra drop default",
	"alter table TABLE add next int; update TABLE set next = id SOME; alter table TABLE drop extra; alter table TABLE rename next to extra",
	"alter table TABLE rename n to was; alter table TABLE rename extra to n; alter table TABLE rename was to extra",
	"alter table TABLE alter extra set default NUMBER",
	"alter table TABLE alter extra drop default",
	"create index if not exists TABLE_by on TABLE (day, n desc)",
	"create index if not exists TABLE_by on TABLE (extra) where n > 500",
	"drop index if exists TABLE_by",
	"alter type mood add value if not exists 'mood NUMBER'",
	"create temp table if not exists scratch () on commit drop",
	"analyze TABLE",
}

var randomUpkeep = []string{
	"truncate LEAF",
	"truncate LEAF; INSERT",
	"drop table LEAF",
	"alter table parted detach partition LEAF; drop table LEAF",
	"alter table parted detach partition LEAF; update LEAF set n = NUMBER; alter table parted attach partition LEAF BOUNDS",
	"drop table if exists LEAF; delete from parted_rest where day = DAY; create table LEAF partition of parted BOUNDS",
	"drop table if exists LEAF; delete from parted_rest where day = DAY; create table LEAF partition of parted BOUNDS; INSERT",
	attachAnew,
}

const attachAnew = `drop table if exists LEAF; create table LEAF (like parted including all);
	with moved as (delete from parted where day = DAY returning *) insert into LEAF table moved;
	alter table parted attach partition LEAF BOUNDS`

// randomLoad runs one statement at a time, each in one of several open transactions. So it knows the order of their commits.
type randomLoad struct {
	*rand.Rand
	ctx      context.Context
	sessions []*randomSession
	ending   func(end func() error) error // is given whatever may commit
	trace    []string
}

type randomSession struct {
	conn     *pgx.Conn
	home     string // the table that it mostly uses, so that sessions seldom want the same locks
	depth    int    // of its savepoints
	prepared bool   // under the name of its home
}

func (s *randomSession) open() bool { return s.prepared || s.conn.PgConn().TxStatus() != 'I' }

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// try runs a statement that may meet another session's work, and then undoes as little as Postgres allows.
func (l *randomLoad) try(s *randomSession, sql string) (ok bool, _ error) {
	const deadlock, unserializable, noTable, repeatedKey, otherPartition = "40P01", "40001", "42P01", "23505", "23514"
	const newLabel, cannotPrepare, lateTimeout = "55P04", "0A000", "57014"
	_, err := s.conn.Exec(l.ctx, sql)
	l.trace = append(l.trace, fmt.Sprintf("%s: %s %s", s.home, strings.Join(strings.Fields(sql), " "), pg.SQLState(err)))
	expected := []string{pg.LockNotAvailable, deadlock, unserializable, noTable, repeatedKey, otherPartition, newLabel, cannotPrepare, lateTimeout}
	if !slices.Contains(expected, pg.SQLState(err)) {
		return err == nil, err
	}
	undo := "rollback"
	if s.depth > 0 {
		undo = fmt.Sprint("rollback to s", s.depth)
	}
	_, err = s.conn.Exec(l.ctx, undo)
	return false, err
}

func (l *randomLoad) run(s *randomSession, sql string) error {
	_, err := l.try(s, sql)
	return err
}

func (l *randomLoad) step() error {
	switch s, what := pick(l.Rand, l.sessions...), l.IntN(100); {
	case what < 2:
		return l.retryBesideMigration()
	case !s.open() && what < 25:
		return l.ending(func() error { return l.run(s, l.migration()) })
	case !s.open() && what < 28:
		return l.run(s, "vacuum full "+s.home)
	case !s.open():
		return l.run(s, pick(l.Rand, "begin", "begin", "begin", "begin", "begin isolation level repeatable read"))
	case s.prepared || what < 15:
		return l.end(s)
	case what < 32:
		s.depth++
		return l.run(s, fmt.Sprint("savepoint s", s.depth))
	case what < 47 && s.depth > 0:
		s.depth = 1 + l.IntN(s.depth)
		return l.run(s, fmt.Sprint("rollback to s", s.depth))
	case what < 50 && s.depth > 0:
		s.depth--
		return l.run(s, fmt.Sprint("release s", s.depth+1))
	case what < 95:
		return l.run(s, l.change(s))
	default:
		return l.run(s, l.migration())
	}
}

// retryBesideMigration has a job undo work in whose midst another session migrated, and then use what that session made.
// Single steps fall into this order too seldom.
func (l *randomLoad) retryBesideMigration() error {
	job, other := l.sessions[0], l.sessions[1]
	b := blanks{table: "parted", day: l.IntN(randomDays - 1), to: 5, number: l.IntN(1000)}
	work := blanks{table: "unsynced", to: randomRows, day: -1}.fill("delete from TABLE; INSERT")
	var migrated bool
	migrate := func(sql string) error {
		return l.ending(func() (err error) { migrated, err = l.try(other, b.fill(sql)); return err })
	}
	err := errors.Join(l.endAll(), migrate("truncate unsynced"), // so that Postgres must look it up again to decode its rows
		migrate("drop table if exists LEAF; delete from parted where day = DAY; create table LEAF (like parted including all)"),
		l.run(job, "begin; savepoint s1"))
	job.depth = 1
	attach := "alter table parted attach partition LEAF BOUNDS"
	if !migrated { // it has met a lock, so there is no new table to attach
		attach = attachAnew
	}
	return errors.Join(err, l.run(job, "insert into unsynced values (0, 0)"),
		migrate(pick(l.Rand, attach, pick(l.Rand, randomUpkeep...))),
		l.run(job, work+"; rollback to s1"), l.run(job, b.fill("INSERT on conflict do nothing")), l.end(job))
}

func (l *randomLoad) end(s *randomSession) (err error) {
	sql := pick(l.Rand, "commit", "commit", "commit", "commit", "rollback")
	if s.depth = 0; s.prepared {
		sql, s.prepared = fmt.Sprintf("%s prepared '%s'", sql, s.home), false
	} else if l.IntN(6) == 0 {
		s.prepared, err = l.try(s, fmt.Sprintf("prepare transaction '%s'", s.home))
		return err
	}
	return l.ending(func() error { return l.run(s, sql) })
}

func (l *randomLoad) endAll() (err error) {
	for _, s := range l.sessions {
		for s.open() && err == nil {
			err = l.end(s)
		}
	}
	return err
}

func (l *randomLoad) change(s *randomSession) string {
	size := pick(l.Rand, 1, 5, 50, randomRows/2, randomRows, randomRows)
	b := blanks{table: s.home, from: l.IntN(randomRows - size + 1), number: l.IntN(1000), day: -1}
	if b.to = b.from + size; l.IntN(3) == 0 {
		b.table = pick(l.Rand, "unsynced", pick(l.Rand, randomTables...))
	}
	if b.table == "parted" && l.IntN(2) == 0 {
		b.day = l.IntN(randomDays - 1)
		b.table = b.fill("LEAF")
	}
	return b.fill(pick(l.Rand, randomChanges...))
}

func (l *randomLoad) migration() string {
	b := blanks{table: pick(l.Rand, append([]string{"unsynced"}, randomTables...)...), to: randomRows, number: l.IntN(1000), day: -1}
	if l.IntN(3) > 0 {
		return b.fill(pick(l.Rand, randomMigrations...))
	}
	b.table, b.day, b.to = "parted", l.IntN(randomDays-1), randomRows/randomDays
	return b.fill(pick(l.Rand, randomUpkeep...))
}

// Which statements of the load meet a lock is up to chance, so none may count on an earlier one.
func TestTheLoadGoesOnIfTheTableThatItWouldAttachWasNotMade(t *testing.T) {
	t.Parallel()
	url := pgtest.Server(t, localpg.Options{Settings: map[string]string{"max_prepared_transactions": "1"}}).URL("postgres")
	pgtest.Exec(t, url, randomDDL())
	reader := pgtest.Connect(t, url)
	for seed := range uint64(4) {
		l, migrations := randomLoad{Rand: rand.New(rand.NewPCG(seed, 0)), ctx: t.Context()}, 0
		for _, home := range randomTables[:2] {
			l.sessions = append(l.sessions, &randomSession{conn: pgtest.Connect(t, url+"&lock_timeout=30ms"), home: home})
		}
		l.ending = func(end func() error) error {
			if migrations++; migrations != 2 {
				return end()
			}
			return pgx.BeginFunc(t.Context(), reader, func(tx pgx.Tx) error {
				_, err := tx.Exec(t.Context(), "lock parted in access share mode")
				return errors.Join(err, end())
			})
		}
		if err := errors.Join(l.retryBesideMigration(), l.endAll()); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
