package sqlgen

import (
	"slices"
	"strconv"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// checkBuilder builds the verdicts of an operation's rules on its row. It writes no row, and a user who may neither write
// nor read the stored one gets the verdict on a missing one.
type checkBuilder struct {
	rowBuilder
	refusals []*protocol.Error // that the statement's verdict may name, by their places
}

const (
	insert verb = iota
	update
	upsert
	remove
)

var verbNames = [...]string{insert: "insert", update: "update", upsert: "upsert", remove: "delete"}

// updatedSetting has, until the transaction ends, the number of the last upsert that found its row.
const updatedSetting = "'levada.updated'"

// verdict adds an expression that is the SQL then if the rule holds for the row, and otherwise 'forbidden'.
func (b *checkBuilder) verdict(rule *query.Cond, s subject, then string) {
	b.add("CASE")
	b.whenGranted(rule, s, func() { b.add(then) })
	b.add(" ELSE 'forbidden' END")
}

// refusal returns the SQL of a verdict that rejects the write for this reason.
func (b *checkBuilder) refusal(why *protocol.Error) string {
	b.refusals = append(b.refusals, why)
	return "'" + verdictRefusal + strconv.Itoa(len(b.refusals)-1) + "'"
}

// check gives a row that the user can neither write nor read the verdict of a missing row. It locks a row that exists.
func (b *checkBuilder) check() {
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
func (b *checkBuilder) checkByKey() {
	b.lockOr(func() { b.checkStored(sqlNotFound) }, func() { b.add(sqlNotFound) })
}

// lockOr adds the verdict on the row r, which it locks, or else the verdict on a missing row.
func (b *checkBuilder) lockOr(stored, missing func()) {
	b.add("coalesce((SELECT ")
	b.onceNoted(stored)
	b.fromRow()
	b.add(" FOR NO KEY UPDATE), (SELECT '", VerdictRaced, "'")
	b.fromRow()
	b.add("), ")
	missing()
	b.add(")")
}

// checkFresh adds the verdict on inserting the given values. unwanted, if set, is why their columns do not suit an insert.
func (b *checkBuilder) checkFresh(unwanted *protocol.Error) {
	if unwanted != nil || len(b.sequenced) == 0 {
		b.judgeFresh(unwanted)
		return
	}
	b.add("CASE")
	for _, column := range b.sequenced {
		id := b.value(column)
		b.add(" WHEN coalesce(", id, builtin(">"), "0 AND ", id, builtin("<"), strconv.Itoa(LeastClientID), ", true) THEN ")
		b.judgeFresh(b.inSequence(column))
	}
	b.add(" ELSE ")
	b.judgeFresh(nil)
	b.add(" END")
}

func (b *checkBuilder) judgeFresh(unwanted *protocol.Error) {
	onceMade := func() { b.checkOnceMade(b.fresh, b.columns, func(int) bool { return false }, true) }
	switch decidable := !needs(b.fresh, b.lacks); {
	case decidable && unwanted != nil:
		b.verdict(b.fresh, b.proposed(b.fresh, b.columns), b.refusal(unwanted))
	case decidable:
		b.add("CASE")
		b.whenGranted(b.fresh, b.proposed(b.fresh, b.columns), b.okUnlessOverwritten)
		b.leaveToTriggers(true, freshUnchecked, onceMade)
		b.add(" ELSE 'forbidden' END")
	case unwanted != nil:
		b.add("'forbidden'")
	default:
		onceMade()
	}
}

// checkUpsertedFresh is checkFresh for an upsert. Postgres refuses a statement that could insert into a column that is
// GENERATED ALWAYS AS IDENTITY, even if the row exists. So the upsert overrides that, and a new row is refused here.
func (b *checkBuilder) checkUpsertedFresh() {
	var serial []row.Cell
	for _, column := range b.columns {
		if c := b.table.Columns[column]; c.Serial && !slices.Contains(b.drawn, column) {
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
	b.checkFresh(RejectOp(b.number, protocol.BadWrite, "a generated column cannot be written"))
	b.add(" ELSE ")
	b.checkFresh(nil)
	b.add(" END")
}

// checkStored adds the verdict on changing the row r, or the verdict hidden if the user may neither change nor read it.
func (b *checkBuilder) checkStored(hidden string) {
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
func (b *checkBuilder) checkChange() {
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
			b.leaveToTriggers(false, rowUnchecked, onceMade)
		}
		b.add(" ELSE 'forbidden' END")
	} else {
		b.add(sqlOK)
	}
	if mayRefuse {
		b.add(" END")
	}
}

// refuseFixed adds the arms of a CASE that refuse a new value for a column that may not be changed. Only a user who
// may read those columns of the row learns whether the value is new; any other is refused for naming them at all.
func (b *checkBuilder) refuseFixed() {
	if len(b.fixed) == 0 {
		return
	}
	b.add(" WHEN ")
	b.cond(b.readFixed, b.row)
	b.add(" IS NOT TRUE THEN ", b.refusal(b.unwritable(permit.Update, b.fixed[0])))
	for _, column := range b.fixed {
		// The client only passes such a value on, and a trigger or a backend may have replaced it since.
		if !slices.Contains(b.asked.Same, b.table.Columns[column].Name) {
			b.add(" WHEN ", b.differs(column), " THEN ", b.refusal(b.unwritable(permit.Update, column)))
		}
	}
}

// checkAfter sees the table with the change, which the subqueries of a RETURNING do not.
func (b *checkBuilder) checkAfter() {
	b.useNotedKey()
	b.add("SELECT levada.expect(coalesce(")
	if b.verb == insert {
		b.add("CASE WHEN ", notedRow, eq, rowLeftAlone, " THEN ", sqlOK, " END, ")
	}
	b.add("(SELECT ")
	switch b.verb {
	case insert:
		b.verdict(b.fresh, b.row, sqlOK)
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

// refuseTemporalKey adds the arm of a CASE for an upsert into a table whose key is WITHOUT OVERLAPS, which ON CONFLICT
// cannot use. Its first attempt fails as if a migration were replacing that key, so only later ones ask the catalog.
func (b *checkBuilder) refuseTemporalKey() {
	if b.verb != upsert || !b.grants.Patient || !b.mayInsert() {
		return
	}
	b.add(" WHEN (SELECT pg_catalog.bool_and(indisexclusion) FROM pg_catalog.pg_index WHERE indisunique AND indrelid", eq,
		b.arg([]byte(b.name)), "::text::regclass::oid AND indnkeyatts", eq, b.arg([]byte(strconv.Itoa(len(b.table.Key)))))
	for _, column := range b.table.Key {
		b.add(" AND (SELECT attnum FROM pg_catalog.pg_attribute WHERE attrelid", eq, "indrelid AND attname", eq,
			b.arg([]byte(b.table.Columns[column].Name)), ")", eq, "ANY(indkey)")
	}
	b.add(") THEN ", b.refusal(RejectOp(b.number, protocol.BadWrite, "a key that is WITHOUT OVERLAPS allows no upsert: insert or update the row")))
}
