package write

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/invariants"
	"github.com/levada-sync/levada/protocol"
)

// Verdicts of statements, besides the protocol's codes.
const (
	verdictOK     = "ok"
	verdictRepeat = "repeat"
	verdictStale  = "stale"
	// The row that the statement's snapshot shows, or one that granted the write, was gone once its lock was free.
	verdictRaced = "raced"
	// A BEFORE trigger returned NULL, and left the row without the change.
	verdictSkipped = "skipped"
	// The rule needs a value that Postgres or a trigger makes, so the row can be checked only after Postgres has accepted it.
	// Until then the user may be anybody, and no error may say more than a failed rule would.
	verdictUnchecked = "unchecked"
	// Forbidden, in the way of an unchecked operation that fails: a trigger has skipped one, or has kept an upsert from
	// meeting its hidden row.
	verdictBlind = "blind"
	// The rule holds, but a column may not be written. The place of the reason in statement.refusals follows.
	verdictRefusal = "refusal "
)

// mark tells our statements from the app's in pg_stat_statements, which drops a comment that comes first.
const mark = " /* " + applicationName + " */ "

type verb uint8

const (
	insert verb = iota
	update
	upsert
	remove
)

// operation is a row operation that names only what exists.
type operation struct {
	number  int
	verb    verb
	table   *row.Table
	columns []int    // those given, ascending
	values  [][]byte // for each of columns
	keep    []string // as in protocol.Op
	listed  []int    // the given arrays of JSON that are plain lists, which say neither their dimensions nor their JSON nulls
	unsure  []unsureArray

	generated  *generatedID // of an insert; its column is not among those given
	references []int        // the given columns whose values are temporary ids of earlier operations

	stored query.Permission // for a row that exists: that of an update or of a delete
	fresh  *query.Cond      // for a new row
	read   *query.Cond
	bounds *deleteBounds // of a delete that has no rule of its own
	// readFixed is read, and that the user may read the fixed columns, which a rule of their own may hide.
	readFixed *query.Cond
	relies    *grants // of the whole write
	// givable says that the client could itself have given each column that it left out and that fresh reads.
	givable bool

	changed  []int           // the given columns that an update sets
	fixed    []int           // those outside the key that it may not change, which must be given as they are
	unwanted *protocol.Error // why the given columns do not suit an insert, if they do not
}

// unsureArray is a listed column that an update sets, and whether the user may read it.
type unsureArray struct {
	column   int
	readable *query.Cond
}

// compile returns the statements of a write's transaction, or why it is rejected whatever the database holds.
func (p *policy) compile(t ticket, write *protocol.Write, claims query.Values) ([]statement, *protocol.Error) {
	ops := write.Ops
	if len(ops) == 0 && !write.Barrier {
		return nil, protocol.Errorf(protocol.BadWrite, "a write needs ops or a mutator")
	}
	statements := append(make([]statement, 0, 2+3*len(ops)), t.claim())
	var size expansion
	var ids temporaryIDs
	var last *operation
	var entered []*row.Table
	grants := &grants{manner: t.manner}
	for i, op := range ops {
		o, rejection := p.parse(i+1, op, &size)
		if rejection == nil {
			rejection = ids.resolve(o, op)
		}
		if rejection == nil {
			rejection = cmp.Or(p.permit(o, claims), o.checkKey())
		}
		if rejection != nil {
			return nil, rejection
		}
		o.givable = t.failedOp > 0 && p.givable(o)
		o.relies, grants.revokes = grants, grants.revokes || p.revokes(o)
		if tables := o.tables(); !slices.Equal(tables, entered) || last.verb != o.verb {
			statements, entered = append(statements, o.enter(tables)), tables
		}
		statements, last = o.appendStatements(statements), o
	}
	if len(ids.inserted) > 0 {
		statements = append(statements, ids.report(t))
	}
	statements = grants.appendEnd(statements)
	if invariants.Enabled {
		mustBeQualified(statements[1:])
	}
	return statements, nil
}

func (p *policy) parse(number int, op protocol.Op, size *expansion) (*operation, *protocol.Error) {
	bad := func(format string, args ...any) (*operation, *protocol.Error) {
		return nil, rejectOp(number, protocol.BadWrite, format, args...)
	}
	o, name, verbs := &operation{number: number, keep: op.Keep}, "", 0
	for v, table := range [...]string{insert: op.Insert, update: op.Update, upsert: op.Upsert, remove: op.Delete} {
		if table != "" {
			o.verb, name, verbs = verb(v), table, verbs+1
		}
	}
	if verbs != 1 {
		return bad("give exactly one of insert, update, upsert and delete")
	}
	if o.table = p.schema.Table(name); o.table == nil {
		return bad("%v", p.schema.Lacks[name].Explain(fmt.Errorf("no table %q is synced", name)))
	}
	for column := range op.Row {
		if o.table.Column(column) < 0 {
			return bad("%v", o.table.Lacks[column].Explain(fmt.Errorf("table %q has no synced column %q", name, column)))
		}
	}
	for i := range o.table.Columns {
		column := &o.table.Columns[i]
		raw, given := op.Row[column.Name]
		if !given || o.verb == remove && !o.isKey(i) {
			continue
		}
		raw = column.Type.Written(raw)
		cell, err := column.Type.ParseJSON(raw)
		if err != nil {
			return bad("column %q: %v", column.Name, err)
		}
		if t := &column.Type; t.Kind == row.Array && t.Elem.Kind == row.JSON {
			if _, _, spelled := row.SpelledArray(raw); !spelled {
				o.listed = append(o.listed, i)
			}
		}
		text := cellText(&column.Type, cell)
		size.add(&column.Type, unwrapped(&column.Type, raw, cell), text)
		o.columns, o.values = append(o.columns, i), append(o.values, text)
	}
	return o, size.check(number)
}

// checkKey rejects an operation that has to find its row, and does not say which that is.
func (o *operation) checkKey() *protocol.Error {
	if o.verb == insert && !o.readsOwnTable() {
		return nil
	}
	for _, column := range o.table.Key {
		if o.lacks(column) && !o.generates(column) {
			return rejectOp(o.number, protocol.BadWrite, "the row needs its key column %q", o.table.Columns[column].Name)
		}
	}
	return nil
}

func (o *operation) isKey(column int) bool { return slices.Contains(o.table.Key, column) }
func (o *operation) lacks(column int) bool { return !slices.Contains(o.columns, column) }
func (o *operation) changes() bool         { return len(o.changed) > 0 }

// regenerates reports whether a column is generated from one that the operation changes.
func (o *operation) regenerates(column int) bool {
	sources := o.table.Columns[column].Sources
	return slices.ContainsFunc(o.changed, func(c int) bool { return slices.Contains(sources, o.table.Columns[c].Name) })
}

func (o *operation) readsOwnTable() bool {
	return o.verb != remove && (reads(o.stored.After, o.table) || reads(o.fresh, o.table))
}

// appendStatements adds a check and then the change. The check comes first, and covers the new values, because a
// constraint that failed earlier would tell a stranger about other rows. The change checks once more what was stored.
func (o *operation) appendStatements(statements []statement) []statement {
	steps := append(make([]func(*opBuilder), 0, 4), (*opBuilder).check)
	switch {
	case (o.verb == upsert || o.verb == remove) && slices.Contains(o.relies.plain, o.table):
		steps = append(steps, o.plainSteps()...)
	case o.verb == insert:
		steps = append(steps, (*opBuilder).insert)
	case o.verb == upsert:
		steps = append(steps, (*opBuilder).upsert)
	case o.verb == remove:
		steps = append(steps, (*opBuilder).remove)
	case o.changes():
		steps = append(steps, (*opBuilder).update)
	}
	if len(steps) > 1 {
		steps = append(steps, (*opBuilder).checkSkipped)
	}
	if o.readsOwnTable() {
		steps = append(steps, (*opBuilder).checkAfter)
	}
	for _, step := range steps {
		b := o.newBuilder()
		step(b)
		first, rest, _ := bytes.Cut(b.text, []byte(" "))
		sql := string(first) + mark + string(rest)
		statements = append(statements, statement{
			sql: sql, args: b.args, op: o.number, refusals: b.refusals, upserts: b.upserts, inserts: b.inserts,
			table: o.table, partial: b.partial,
		})
	}
	return statements
}

// opBuilder builds one statement of an operation, in which the row is called r.
type opBuilder struct {
	sqlBuilder
	*operation
	name     string
	row      subject
	given    []string // by column, the expression for its value, once it has been used
	refusals []*protocol.Error
	upserts  bool       // as in statement
	inserts  *operation // likewise
	partial  bool       // likewise
}

func (o *operation) newBuilder() *opBuilder {
	return &opBuilder{
		sqlBuilder: sqlBuilder{text: make([]byte, 0, 1024), args: make([][]byte, 0, len(o.columns)+4), grants: o.relies, op: o.number},
		operation:  o, name: tableName(o.table), row: subject{table: o.table, alias: "r"},
		given: make([]string, len(o.table.Columns)),
	}
}

// value is a given column's value. It takes its type and collation from the table, so the catalog need not be read.
func (b *opBuilder) value(column int) string {
	if b.given[column] == "" {
		var arg string
		if b.generates(column) { // only after the insert
			arg = b.arg(b.generated.temporary)
		} else {
			arg = b.arg(b.values[slices.Index(b.columns, column)])
		}
		if b.generates(column) || slices.Contains(b.references, column) {
			arg = "levada.real_id(" + arg + ")"
		}
		b.given[column] = "coalesce(" + arg + ", (NULL::" + b.name + ")." + b.columnName(column) + ")"
	}
	return b.given[column]
}

func (b *opBuilder) columnName(column int) string { return quote(b.table.Columns[column].Name) }

// proposed is the stored row with the values of these columns in place. It makes arguments only of those that the
// rule reads, since Postgres refuses an argument that is never used.
func (b *opBuilder) proposed(rule *query.Cond, columns []int) subject {
	values := make([]string, len(b.given))
	for _, column := range columns {
		if needs(rule, func(read int) bool { return read == column }) {
			values[column] = b.rounded(column)
		}
	}
	return subject{table: b.table, alias: b.row.alias, values: values}
}

// rounded is a given column's value as the column's precision leaves it. A varchar(n) cuts off nothing but spaces.
func (b *opBuilder) rounded(column int) string {
	t := b.table.Type(column)
	spaced := t.Name == "varchar" && bytes.HasSuffix(b.values[slices.Index(b.columns, column)], []byte(" "))
	if !spaced && !slices.Contains([]row.Kind{row.Numeric, row.Timestamp, row.Array, row.Other}, t.Kind) {
		return b.value(column)
	}
	return "(SELECT levada.rounded(" + b.value(column) + ", " + b.target() + ", " + b.arg([]byte(b.table.Columns[column].Name)) + "))"
}

func (b *opBuilder) list(columns []int, separator string, item func(column int) string) {
	for i, column := range columns {
		if i > 0 {
			b.add(separator)
		}
		b.add(item(column))
	}
}

func (b *opBuilder) whereKey() {
	b.add(" WHERE ")
	b.list(b.table.Key, " AND ", b.hasGiven)
}

// hasGiven returns the test of whether the row r has the given value in a column of its key.
func (b *opBuilder) hasGiven(column int) string {
	t := b.table.Type(column)
	if t.Kind == row.Enum {
		return b.row.exact(column) + eq + b.value(column)
	}
	return asOwn(t, b.row.column(column)) + ownOperator(t, "=") + asOwn(t, b.value(column))
}

// verdict adds an expression that is the SQL then if the rule holds for the row, and otherwise 'forbidden'.
func (b *opBuilder) verdict(rule *query.Cond, s subject, then string) {
	b.add("CASE")
	b.whenGranted(rule, s, func() { b.add(then) })
	b.add(" ELSE 'forbidden' END")
}

const (
	sqlOK        = "'" + verdictOK + "'"
	sqlBlind     = "'" + verdictBlind + "'"
	sqlForbidden = "'" + string(protocol.Forbidden) + "'"
	sqlNotFound  = "'" + string(protocol.NotFound) + "'"
)

// refusal returns the SQL of a verdict that rejects the write for this reason.
func (b *opBuilder) refusal(why *protocol.Error) string {
	b.refusals = append(b.refusals, why)
	return "'" + verdictRefusal + strconv.Itoa(len(b.refusals)-1) + "'"
}

// check gives a row that the user can neither write nor read the verdict of a missing row. It locks a row that exists.
func (b *opBuilder) check() {
	b.checking = true
	b.add("SELECT levada.expect(CASE")
	b.refuseTemporalKey()
	b.lockRowFirst()
	b.forgetKey()
	b.add(" WHEN ")
	b.noteStart()
	b.add(" THEN ")
	switch {
	case b.verb == insert:
		b.checkFresh(b.unwanted)
	case b.verb == remove && !needs(b.stored.Before, b.lacks): // the key decides, and a missing row is no error
		b.add("CASE")
		b.whenGranted(b.stored.Before, b.proposed(b.stored.Before, b.columns), func() {
			b.lockOr(func() { b.add(sqlOK) }, func() { b.add(sqlOK) })
		})
		b.add(" ELSE 'forbidden' END")
	case b.verb == upsert: // a hidden row is met only as a conflict, once the defaults and triggers have run as for a missing one
		b.add("coalesce((pg_catalog.array_remove(ARRAY[") // NULLIF has no way to name its operator
		b.checkByKey()
		b.add("], ", sqlNotFound, "))[1], CASE WHEN ", noteHidden, " IS NULL THEN NULL WHEN ", noteRow("''"), eq, "'' THEN ")
		b.checkUpsertedFresh()
		b.add(" END)")
	default:
		b.checkByKey()
	}
	b.add(" END)")
}

// checkByKey adds the verdict on changing the row that has the given key, which is not_found for a hidden or a missing one.
func (b *opBuilder) checkByKey() {
	b.lockOr(func() { b.checkStored(sqlNotFound) }, func() { b.add(sqlNotFound) })
}

// lockOr adds the verdict on the row r, which it locks, or else the verdict on a missing row.
func (b *opBuilder) lockOr(stored, missing func()) {
	b.add("coalesce((SELECT ")
	b.onceNoted(stored)
	b.fromRow()
	b.add(" FOR NO KEY UPDATE), (SELECT '", verdictRaced, "'")
	b.fromRow()
	b.add("), ")
	missing()
	b.add(")")
}

func (b *opBuilder) fromRow() {
	b.add(" FROM ", b.name, " r")
	b.whereKey()
}

// checkFresh adds the verdict on inserting the given values. unwanted, if set, is why their columns do not suit an insert.
func (b *opBuilder) checkFresh(unwanted *protocol.Error) {
	onceMade := func() { b.checkOnceMade(b.fresh, b.columns, func(int) bool { return false }, true) }
	switch decidable := !needs(b.fresh, b.lacks); {
	case decidable && unwanted != nil:
		b.verdict(b.fresh, b.proposed(b.fresh, b.columns), b.refusal(unwanted))
	case decidable:
		b.add("CASE")
		b.whenGranted(b.fresh, b.proposed(b.fresh, b.columns), b.okUnlessOverwritten)
		b.leaveToTriggers(b.triggerSets(b.fresh, true), freshUnchecked, onceMade)
		b.add(" ELSE 'forbidden' END")
	case unwanted != nil:
		b.add("'forbidden'")
	default:
		onceMade()
	}
}

// checkUpsertedFresh is checkFresh for an upsert. Postgres refuses a statement that could insert into a column that is
// GENERATED ALWAYS AS IDENTITY, even if the row exists. So the upsert overrides that, and a new row is refused here.
func (b *opBuilder) checkUpsertedFresh() {
	var serial []row.Cell
	for _, column := range b.columns {
		if c := b.table.Columns[column]; c.Serial {
			serial = append(serial, row.Cell(c.Name))
		}
	}
	if len(serial) == 0 || b.unwanted != nil {
		b.checkFresh(b.unwanted)
		return
	}
	b.add("CASE WHEN EXISTS (SELECT FROM pg_catalog.pg_attribute WHERE attidentity", eq, "'a' AND attrelid", eq,
		b.arg([]byte(b.name)), "::text::regclass::oid AND attname", eq,
		"ANY(", b.arg(arrayText(&row.Type{Kind: row.Text}, serial)), ")) THEN ")
	b.checkFresh(rejectOp(b.number, protocol.BadWrite, "a generated column cannot be written"))
	b.add(" ELSE ")
	b.checkFresh(nil)
	b.add(" END")
}

// checkStored adds the verdict on changing the row r, or the verdict hidden if the user may neither change nor read it.
func (b *opBuilder) checkStored(hidden string) {
	b.add("CASE")
	b.whenGranted(b.stored.Before, b.row, b.checkChange)
	if hidden != sqlForbidden {
		b.add(" WHEN ")
		b.cond(b.read, b.row)
		b.add(" THEN ", sqlForbidden)
	}
	b.add(" ELSE ", hidden, " END")
}

// checkChange adds the verdict on the new values, for a row that the user may change.
func (b *opBuilder) checkChange() {
	mayRefuse := len(b.fixed)+len(b.unsure) > 0
	if mayRefuse {
		b.add("CASE")
		b.refuseFixed()
		b.refuseUnsure()
		b.add(" ELSE ")
	}
	after := b.stored.After
	onceMade := func() {
		b.checkOnceMade(after, b.changed, func(column int) bool { return !b.regenerates(column) }, false)
	}
	if needs(after, b.regenerates) {
		onceMade()
	} else if after != b.stored.Before || needs(after, func(column int) bool { return slices.Contains(b.changed, column) }) {
		b.add("CASE")
		b.whenGranted(after, b.proposed(after, b.changed), func() { b.add(sqlOK) })
		if b.changes() {
			b.leaveToTriggers(b.triggerMayMend(), rowUnchecked, onceMade)
		}
		b.add(" ELSE 'forbidden' END")
	} else {
		b.add(sqlOK)
	}
	if mayRefuse {
		b.add(" END")
	}
}

// triggerMayMend returns the test of whether a trigger may make an update meet its rule. Any may set a column that is not given.
func (b *opBuilder) triggerMayMend() string {
	if needs(b.stored.After, func(column int) bool { return !slices.Contains(b.changed, column) }) {
		return "levada.before_update(" + b.target() + ")"
	}
	return b.triggerSets(b.stored.After, false)
}

// refuseFixed adds the arms of a CASE that refuse a new value for a column that may not be changed. Only a user who
// may read those columns of the row learns whether the value is new; any other is refused for naming them at all.
func (b *opBuilder) refuseFixed() {
	if len(b.fixed) == 0 {
		return
	}
	b.add(" WHEN ")
	b.cond(b.readFixed, b.row)
	b.add(" IS NOT TRUE THEN ", b.refusal(b.unwritable(query.Update, b.fixed[0])))
	for _, column := range b.fixed {
		b.add(" WHEN ", b.differs(column), " THEN ", b.refusal(b.unwritable(query.Update, column)))
	}
}

// differs returns the test of whether the row r has another value in a column than the given one.
func (b *opBuilder) differs(column int) string {
	assigned := make([]string, len(b.given))
	assigned[column] = b.assigned(column)
	was, now := b.row.exact(column), subject{table: b.table, values: assigned}.exact(column)
	switch t := b.table.Type(column); {
	case t.Kind == row.Other: // it may have no equality, or one that is not in the search path
		was, now = was+"::text", now+"::text"
	case t.Kind == row.Array && t.Elem.Name == "bpchar": // without the padding, which clients never see
		was, now = was+"::text[]", now+"::text[]"
	case !t.Ordered(): // json has no equality, in an array or alone, and jsonb refuses some of what it takes
		return "CASE WHEN " + was + "::text" + eq + now + "::text THEN false ELSE " + distinct(toJSONB(was), toJSONB(now)) + " END"
	}
	return distinct(was, now)
}

func toJSONB(value string) string { return "pg_catalog.to_jsonb(" + value + ")" }

// updatedSetting holds, until the transaction ends, the number of the last upsert that found its row.
const updatedSetting = "'levada.updated'"

// checkAfter sees the table with the change, which the subqueries of a RETURNING do not.
func (b *opBuilder) checkAfter() {
	b.useNotedKey()
	b.add("SELECT levada.expect(coalesce((SELECT ")
	switch b.verb {
	case insert:
		b.add("CASE WHEN ", notedRow, eq, rowLeftAlone, " THEN ", sqlOK, " ELSE ")
		b.verdict(b.fresh, b.row, sqlOK)
		b.add(" END")
	case update:
		b.verdict(b.stored.After, b.row, sqlOK)
	default:
		b.add("CASE WHEN pg_catalog.current_setting(", updatedSetting, ", true)", eq, b.numberArg(), " THEN ")
		b.verdict(b.stored.After, b.row, sqlOK)
		b.add(" ELSE ")
		b.verdict(b.fresh, b.row, sqlOK)
		b.add(" END")
	}
	b.fromRow()
	b.add("), 'forbidden'))")
}

func (b *opBuilder) numberArg() string { return b.arg(strconv.AppendInt(nil, int64(b.number), 10)) }

func (b *opBuilder) returning(rule *query.Cond) {
	b.add(" RETURNING ")
	b.judgeWritten(rule)
}

func (b *opBuilder) judgeWritten(rule *query.Cond) {
	b.add("levada.expect(")
	b.verdict(rule, b.row, b.withinBounds())
	b.add("), ", noteRow(rowWritten))
	if b.verb != remove {
		b.weigh()
	}
	if b.readsOwnTable() {
		b.add(", ", b.noteKey())
	}
}

func (b *opBuilder) set() {
	b.add(" SET ")
	b.list(b.changed, ", ", func(column int) string { return b.columnName(column) + " = " + b.assigned(column) })
}

func (b *opBuilder) insertValues() {
	b.inserts = b.operation
	b.add("INSERT INTO ", b.name, " AS r ")
	if len(b.columns) == 0 {
		b.add("DEFAULT VALUES")
		return
	}
	b.add("(")
	b.list(b.columns, ", ", b.columnName)
	b.add(")")
	if b.verb == upsert {
		b.add(" OVERRIDING SYSTEM VALUE")
	}
	b.add(" SELECT ")
	b.list(b.columns, ", ", b.value)
}

func (b *opBuilder) insert() {
	b.insertValues()
	b.returning(b.fresh)
	b.noteID()
}

func (b *opBuilder) update() {
	b.add("UPDATE ", b.name, " AS r")
	b.set()
	b.whereKey()
	b.returning(b.stored.After)
}

func (b *opBuilder) remove() {
	b.add("DELETE FROM ", b.name, " AS r")
	b.whereKey()
	b.returning(b.stored.Before)
}

// upsert updates a row that exists, which therefore need not be given whole. A row that appeared since the check was
// not locked by it, so both ways to a stored row test the rule again. A hidden row, or one that appears during this very
// statement, is met as a conflict. It is returned as an inserted one is, and so must pass the rule for inserts as well.
func (b *opBuilder) upsert() {
	b.upserts = true
	b.add("WITH found AS (SELECT levada.expect(")
	b.onceNoted(b.checkFound)
	b.add(")")
	b.fromRow()
	b.add(" AND NOT ", rowHidden, " FOR NO KEY UPDATE)")
	if b.changes() {
		b.add(", changed AS (UPDATE ", b.name, " AS r")
		b.set()
		b.whereKey()
		b.add(" AND EXISTS (SELECT FROM found)")
		b.returning(b.stored.After)
		b.add(")")
	}
	if !b.mayInsert() { // so the check has found the row, and locked it
		b.add(" SELECT NULL FROM found")
		return
	}
	b.add(" ")
	b.insertValues()
	b.add(" WHERE NOT EXISTS (SELECT FROM found) ON CONFLICT (")
	b.list(b.table.Key, ", ", b.columnName)
	b.add(") DO UPDATE")
	if b.changes() {
		b.set()
	} else { // this is never done, but unlike DO NOTHING it locks the row and shows it to the rule
		b.add(" SET ", b.columnName(b.table.Key[0]), " = DEFAULT")
	}
	b.add(" WHERE (levada.expect(")
	b.onceNoted(b.checkFound)
	b.add(") IS NULL)", ne, strconv.FormatBool(b.changes()))
	b.add(" RETURNING levada.expect(CASE WHEN ", noRowFound, " THEN ", sqlOK, " ELSE ")
	b.verdict(b.stored.After, b.row, sqlOK)
	b.add(" END), ")
	b.judgeWritten(b.fresh)
}

// checkFound is checkStored for an upsert's change. It tells checkAfter, if there will be one, which row it has found, and
// that the rule for updates applies.
func (b *opBuilder) checkFound() {
	if !b.readsOwnTable() {
		b.checkStored(sqlForbidden)
		return
	}
	b.add("CASE WHEN pg_catalog.set_config(", updatedSetting, ", ", b.numberArg(), ", true)", ne, "'' AND ", b.noteKey(), " IS NOT NULL THEN ")
	b.checkStored(sqlForbidden)
	b.add(" END")
}

// refuseTemporalKey adds the arm of a CASE for an upsert into a table whose key is WITHOUT OVERLAPS, which ON CONFLICT
// cannot use. Its first attempt fails as if a migration were replacing that key, so only later ones ask the catalog.
func (b *opBuilder) refuseTemporalKey() {
	if b.verb != upsert || !b.grants.patient || !b.mayInsert() {
		return
	}
	b.add(" WHEN (SELECT pg_catalog.bool_and(indisexclusion) FROM pg_catalog.pg_index WHERE indisunique AND indrelid", eq,
		b.arg([]byte(b.name)), "::text::regclass::oid AND indnkeyatts", eq, b.arg([]byte(strconv.Itoa(len(b.table.Key)))))
	for _, column := range b.table.Key {
		b.add(" AND (SELECT attnum FROM pg_catalog.pg_attribute WHERE attrelid", eq, "indrelid AND attname", eq,
			b.arg([]byte(b.table.Columns[column].Name)), ")", eq, "ANY(indkey)")
	}
	b.add(") THEN ", b.refusal(rejectOp(b.number, protocol.BadWrite, "a key that is WITHOUT OVERLAPS allows no upsert: insert or update the row")))
}

// mayInsert reports whether an upsert could insert its row. If not, it passes its check only by a row that exists.
func (o *operation) mayInsert() bool { return o.unwanted == nil && o.fresh.Op != query.False }
