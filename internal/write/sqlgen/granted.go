package sqlgen

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// A rule with a subquery can stop holding while its write is under way. So each operation locks the rows that grant it,
// before any trigger could make them anew. Locks do not keep out every revocation, so it also notes the rows for which
// such a rule has held, and the write ends by judging those again, after all else that can take time.
//
// That also fails a write which takes away its own right, as by leaving a team. A write that fails it therefore runs
// again firmly: its operations lock all that an exists finds, and at the end only each not exists is judged. So does a
// write that passes only by rows which it has written, since it may have made up for a revocation with them.
//
// For a rule that no revocation can get past, the locks are the same in either attempt, and the firm one judges nothing at the
// end. So a hopeful attempt, in which none of the app's code runs, does without that too.
//
// A write that fails even so, and then passes its checks, has banned itself. In its third attempt only others' rows count.
// The end of a write is in ending.go.

// Manner is what an attempt at row operations does differently, because of how earlier ones ended.
type Manner struct {
	Hopeful    bool // its tables must be inert; no failure is explained, since the writes then run again in another manner
	Shared     bool // it has several clients' writes, so it hardly waits for any lock
	Patient    bool // it has failed before
	Firm       bool // a rule did not hold to its end
	BansItself bool // a not exists did not hold to the end of a firm attempt
	AtCommit   bool // its deferred triggers failed when they were run early; see ending.go
	FailedOp   int  // the operation that failed before its rule could be tested, or 0; see defaults.go
	DoubtedOp  int  // the operation that passed its check and failed, where a trigger may overwrite what that read; or 0
	Compares   bool // a trigger skipped a row, so a skipped insert is compared with the row that has its key
	Rehearsed  bool // a run that compared has been taken back; see trespass.go
	// Postgres has denied it. It then waits unless Levada's role has the rights of its tables' owners. That is not asked at
	// first, since a role that has other grants instead may go on writing.
	Denied bool

	Deadline time.Duration // if set, it gives up when it has lasted so long
	LockWait time.Duration // for how long it waits for a lock, if not for the usual time
	Mute     []*row.Table  // those of Plain on which Postgres has refused RETURNING too
	Apart    []*row.Table  // those of Plain whose triggers found a table in use; see apart.go
	Failure  string        // the SQLSTATE with which DoubtedOp failed, unless that tells of another row
	Plain    []*row.Table  // those on which Postgres has refused the usual form of a statement; see plain.go
	Omitted  []int         // the inserts that have trespassed
}

// MayUseStandIn reports whether an attempt may try a table's triggers on a temporary table.
func (m Manner) MayUseStandIn() bool { return m.FailedOp > 0 || m.DoubtedOp > 0 }

// grants is what one attempt at a write relies on.
type grants struct {
	Manner
	relied  []reliance
	pardons []string // the keys of the conditions that find pardons; see notExists
	locked  bool     // it also relies on a rule that its locks alone keep true
	revokes bool     // one of its operations may take away another write's right

	ofBackend bool // the statements are for a Guard
	locksBans bool // it has Guard.Locks, so no revocation can commit before it does
}

// hasLocks reports whether an earlier operation has locked rows that grant it.
func (g *grants) hasLocks() bool { return g.locked || len(g.relied) > 0 }

// noteName returns the name under which levada.rely keeps some rows.
func (g *grants) noteName(name string) []byte {
	if g.ofBackend && g.AtCommit { // it goes into a text, and such a write has its transaction to itself
		name = "0_" + name
	} else if g.ofBackend {
		name = hole + name
	}
	return []byte(name)
}

// reliance is a condition with a subquery, which must hold to the end for each row that has been noted in a setting.
type reliance struct {
	key   string // by keyOf
	rule  *query.Cond
	table *row.Table
	op    int // the first that relies on it
}

func hasSubquery(c *query.Cond) bool { return len(appendTablesRead(nil, c)) > 0 }

// whenGranted adds the arm of a CASE for a rule that holds, and sees to it that the rule holds to the end of the write.
func (b *sqlBuilder) whenGranted(rule *query.Cond, s subject, then func()) {
	b.add(" WHEN ")
	if !hasSubquery(rule) {
		b.cond(rule, s)
		b.add(" THEN ")
		then()
		return
	}
	test := func() { b.briefly(func() { b.lockingCond(rule, s) }) }
	if b.grants.Hopeful && !escapesLocks(rule) {
		b.grants.locked = true
		test()
	} else if b.grants.Firm {
		test()
	} else {
		b.relyOn(rule, s, test)
	}
	b.add(" THEN ")
	then()
	if b.grants.Hopeful { // whose failures are all alike
		return
	}
	b.add(" WHEN ") // another transaction has just changed what the snapshot shows, and another row may have come in its place
	b.cond(rule, s)
	b.add(" THEN '", VerdictRaced, "'")
}

func (b *sqlBuilder) lockingCond(rule *query.Cond, s subject) {
	b.locking = true
	b.cond(rule, s)
	b.locking = false
}

// briefly adds a test whose locks a first attempt hardly waits for, since their holder may be waiting for one of its own.
func (b *sqlBuilder) briefly(test func()) {
	if b.grants.Patient || b.grants.Shared || b.grants.ofBackend {
		test()
		return
	}
	const set = "pg_catalog.set_config('lock_timeout', "
	b.add("CASE WHEN ", set, "'50ms', true) IS NULL THEN NULL WHEN ")
	test()
	b.add(" THEN ", set, "NULL, true) IS NOT NULL ELSE ", set, "NULL, true) IS NULL END")
}

// lockRowFirst adds an arm of a CASE that is never taken. It locks the operation's row before those that grant it, which is
// the order of any transaction whose trigger counts in a parent row.
func (b *checkBuilder) lockRowFirst() {
	if b.verb == insert || !hasSubquery(b.stored.Before) && !hasSubquery(b.stored.After) {
		return
	}
	lock := func() {
		b.add("EXISTS (SELECT")
		b.fromRow()
		b.add(" FOR NO KEY UPDATE)")
	}
	b.add(" WHEN ")
	if b.grants.hasLocks() {
		b.briefly(lock)
	} else {
		lock()
	}
	b.add("::int", eq, "2 THEN NULL")
}

// relyOn adds the test of a rule, and notes the row if that holds.
func (b *sqlBuilder) relyOn(rule *query.Cond, s subject, test func()) {
	key := keyOf(rule, s.table)
	place := slices.IndexFunc(b.grants.relied, func(r reliance) bool { return r.key == key })
	if place < 0 {
		place, b.grants.relied = len(b.grants.relied), append(b.grants.relied, reliance{key, rule, s.table, b.op})
	}
	b.add("CASE WHEN ")
	test()
	b.add(" THEN levada.rely(", b.arg(b.grants.noteName(strconv.Itoa(place))), ", ", b.packed(s, columnsRead(rule, s.table)), ") END")
}

// keyOf returns a text that is the same for conditions that are alike.
func keyOf(c *query.Cond, t *row.Table) string {
	var alone sqlBuilder
	defer alone.returnText(alone.borrowText())
	alone.cond(c, subject{table: t, alias: "r"})
	return t.Name + "\x00" + string(alone.text) + string(bytes.Join(alone.args, []byte{0}))
}

func columnsRead(rule *query.Cond, t *row.Table) (columns []int) {
	for column := range t.Columns {
		if needs(rule, func(read int) bool { return read == column }) {
			columns = append(columns, column)
		}
	}
	return columns
}

// packed returns the SQL of a jsonb object with the texts of some of a row's columns.
func (b *sqlBuilder) packed(s subject, columns []int) string {
	var pairs []string
	for _, column := range columns {
		pairs = append(pairs, b.arg([]byte(s.table.Columns[column].Name))+"::text", textOf(s.column(column)))
	}
	return "pg_catalog.jsonb_object(ARRAY[" + strings.Join(pairs, ", ") + "]::text[])"
}

// textOf returns the SQL of a value's text, which is exact whatever the session's styles.
func textOf(value string) string { return "levada.text_of(" + value + ")" }

// fromPacked adds a FROM whose rows are those that a function returns in packed form. The columns that are not among
// them stay NULL, even in a domain that forbids it. The regclass has Postgres prepare the statement again once the table is
// altered, which it does not for a table that is named only as a type.
//
// The exact columns need no rounding. It reads those as their base types, which runs no domain's check: a
// stored value may fail one that is NOT VALID.
func (b *sqlBuilder) fromPacked(t *row.Table, function string, exact ...int) subject {
	s, record := subject{table: t, alias: "r", values: make([]string, len(t.Columns))}, "p.packed"
	for i, c := range t.Columns {
		name := literal([]byte(c.Name))
		text := "(p.packed" + builtin("->>") + name + ")"
		null := "(NULL::" + tableName(t) + ")." + quote(c.Name)
		switch {
		case c.Type.Kind == row.JSON: // the record would take its text for a string
			s.values[i] = text + "::" + c.Type.Name
		case (c.Type.Kind != row.Other || c.Type.Compares != "") && slices.Contains(exact, i): // which is no composite type
			s.values[i] = "levada.read_as(" + text + ", coalesce(" + null + ", NULL))" // coalesce sheds the domain
		default:
			continue
		}
		record += builtin("-") + name
	}
	name := tableName(t)
	b.add(" FROM (SELECT ", literal([]byte(name)), "::pg_catalog.regclass) watched, ")
	b.add(function, " p (packed), pg_catalog.jsonb_populate_record(ROW((NULL::", name, ").*)::", name, ", ", record, ") r")
	return s
}

// notExists adds the test that a subquery finds nothing. There is no row to lock, so a firm write looks again at its end.
//
// What a not exists inside another finds is called a pardon here, as in "no ban that has no pardon". A write that bans
// itself may do so by changing a pardon, and its end cannot see that row. So it locks the pardons that its checks find,
// and its end counts a ban as pardoned if it was then.
func (b *sqlBuilder) notExists(c *query.Cond, s subject) {
	defer func(doubts, under bool) { b.doubtsOwn, b.underBan = doubts, under }(b.doubtsOwn, b.underBan)
	findsPardon := b.underBan
	b.doubtsOwn, b.underBan = false, !findsPardon && (b.othersOnly || b.locking && b.grants.BansItself)
	test := func() {
		b.add("NOT EXISTS (")
		b.subquery("", c.Query, s)
		b.add(")")
	}
	switch {
	case b.locking && b.grants.Firm:
		b.relyOn(c, s, test)
	case findsPardon && b.othersOnly:
		test()
		b.add(" AND NOT ", b.packed(s, columnsRead(c, s.table)), eq, "ANY(SELECT levada.relied(", b.pardoned(c, s), "))")
	case findsPardon:
		b.add("CASE WHEN ")
		b.lockingCond(&query.Cond{Op: query.Exists, Query: c.Query}, s)
		b.add(" THEN NOT levada.rely(", b.pardoned(c, s), ", ", b.packed(s, columnsRead(c, s.table)), ") ELSE true END")
	default:
		test()
	}
}

// pardoned returns the SQL of the name under which the rows are noted for which a not exists has found a pardon.
func (b *sqlBuilder) pardoned(c *query.Cond, s subject) string {
	key := keyOf(c, s.table)
	if !slices.Contains(b.grants.pardons, key) {
		b.grants.pardons = append(b.grants.pardons, key)
	}
	return b.arg(b.grants.noteName("pardoned" + strconv.Itoa(slices.Index(b.grants.pardons, key))))
}

// revokes reports whether an operation may make another write's rule fail, in a way that no lock of that write's prevents.
func (p *Policy) revokes(o *operation) bool {
	return p.lookups.Absent[o.table.ID] || p.changesLookup(o)
}

func (p *Policy) changesLookup(o *operation) bool {
	return slices.ContainsFunc(p.lookups.Columns[o.table.ID], o.alters)
}

// doubtsOwn reports whether a rule must hold at the end without the write's own rows.
func (g *grants) doubtsOwn(r reliance) bool { return !g.Firm && replaceable(r.rule) }

// looksBack reports whether the end must tell the write's own rows from frozen ones, whose writer can have had the same id.
// A frozen row that is a ban by itself has failed the first check, so this matters only if it takes several rows to make one.
func (g *grants) looksBack(r reliance) bool { return g.BansItself && hasSubquery(r.rule.Query.Where) }

// replaceable reports whether a part of a rule can fail despite its locks, and a row of the write's own then make it hold.
func replaceable(c *query.Cond) bool {
	if c.Op == query.And {
		return slices.ContainsFunc(c.Parts, replaceable)
	}
	return c.Op != query.NotExists && escapesLocks(c)
}

func escapesLocks(c *query.Cond) bool {
	if c.Op == query.Exists {
		return !namesUser(c.Query.Where) || escapesLocks(c.Query.Where)
	}
	return c.Op == query.NotExists || slices.ContainsFunc(c.Parts, escapesLocks)
}

// lockingSubquery adds a SELECT that locks the rows which meet a subquery. Postgres cannot turn a subquery that locks into
// a join, and would run it for each candidate. So the inner ones lock in a second step, for a row that has been found.
//
// A statement cannot lock a row that it has changed itself, as by a BEFORE trigger. That change owns the lock already.
func (b *sqlBuilder) lockingSubquery(q *query.Query, parent subject) {
	nested, columns := hasSubquery(q.Where), ""
	if nested {
		columns = " *"
	}
	b.add("SELECT FROM (SELECT * FROM (")
	found := b.subquery(columns, q, parent)
	b.add(" OFFSET 0", b.grantLock(q.Where), ") locked") // the offset keeps the steps apart
	if !b.checking {
		b.add(" UNION ALL ")
		changed := b.subquery(columns, q, parent)
		b.add(" AND levada.changed_here(", changed.alias, ".xmax)")
	}
	b.add(" OFFSET 0) ", found.alias)
	if nested {
		b.add(" WHERE ")
		b.cond(q.Where, found)
	}
}

// grantLock returns the lock for a row that meets a subquery's condition. A row that names the user, as a membership
// does, is kept from any change. Many users may rely on any other, which only a firm write keeps from more than deletion.
//
// FOR SHARE would do for neither. Writes whose triggers count in that row would deadlock, and a user's overlapping
// writes could keep a revocation waiting for ever.
func (b *sqlBuilder) grantLock(where *query.Cond) string {
	if b.grants.Firm || namesUser(where) {
		return " FOR NO KEY UPDATE"
	}
	return " FOR KEY SHARE"
}

// namesUser reports whether every row that meets a condition has the user's id in some column.
func namesUser(c *query.Cond) bool {
	switch c.Op {
	case query.And:
		return slices.ContainsFunc(c.Parts, namesUser)
	case query.Or:
		return !slices.ContainsFunc(c.Parts, func(part *query.Cond) bool { return !namesUser(part) })
	}
	return c.NamesUser()
}
