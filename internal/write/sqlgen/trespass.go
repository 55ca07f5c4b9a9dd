package sqlgen

// A trigger that skips an insert may change the row that has its key instead. If that row is hidden from the user and the
// change cannot be allowed, the insert has trespassed. To reject the write would tell whether the trigger saw a reason to act,
// and so test a guess at the row. The write runs again without that insert instead, and is told as skipped.
//
// A sequence shows how often a write has run, and how far. So the first attempt that compares is a rehearsal for every write
// that is skipped beside a hidden row: it goes on to its end, finds all the inserts that trespass, and never commits.
const (
	// VerdictTrespassed does not end the transaction. Whatever does, it must run again with the operation in Manner.Omitted.
	VerdictTrespassed = "trespassed"
	// VerdictRehearsed ends a transaction that must run again with Manner.Rehearsed.
	VerdictRehearsed = "rehearsed"

	besideSetting     = "'levada.beside_hidden'" // whether a hidden row had the present insert's key before it ran
	trespassedSetting = "'levada.trespassed'"
	// skippedSetting is on once an insert has been skipped beside a hidden row. levada.keep_results reads it.
	skippedSetting = "'levada.skipped'"
)

func isOn(setting string) string {
	return "pg_catalog.current_setting(" + setting + ", true)" + eq + "'on'"
}

// turnOn returns a test that always holds.
func turnOn(setting string) string {
	return "pg_catalog.set_config(" + setting + ", 'on', true)" + ne + "''"
}

func (o *operation) mayTrespass() bool {
	return o.verb == insert && o.relies.Compares && o.generated == nil && o.knowsKey()
}

// noteBeside comes before the insert, whose trigger may delete the row or let the user read it.
func (b *changeBuilder) noteBeside() {
	b.partial = true
	b.add("SELECT NULL, pg_catalog.set_config(", besideSetting, ", CASE WHEN EXISTS (SELECT")
	b.fromRow()
	b.add(" AND ")
	b.cond(b.read, b.row)
	b.add(" IS NOT TRUE) THEN 'on' ELSE '' END, true)")
}

// checkTrespass is checkSkipped for an insert that may trespass.
func (b *changeBuilder) checkTrespass() {
	b.add("SELECT CASE WHEN (", isOn(besideSetting), " AND verdict", eq, "ANY(ARRAY[", sqlForbidden, ", ", sqlSkipped, "])) IS NOT TRUE",
		" THEN levada.expect(verdict) WHEN ", turnOn(trespassedSetting), " AND ", noteRow(rowLeftAlone), ne, "''",
		" THEN '", VerdictTrespassed, "' END FROM (SELECT ")
	b.skippedVerdict()
	b.add(" OFFSET 0) judged (verdict)")
}

// omission takes the place of an insert that has trespassed.
func (o *operation) omission() Statement {
	return Statement{SQL: "SELECT" + mark + sqlOK + ", " + turnOn(skippedSetting), Op: o.number}
}

// endRehearsal follows the last operation of a write that compares.
func endRehearsal(how Manner) Statement {
	test := isOn(trespassedSetting)
	if !how.Rehearsed {
		test += " OR " + isOn(skippedSetting)
	}
	return Statement{SQL: "SELECT" + mark + "levada.expect(CASE WHEN " + test + " THEN '" + VerdictRehearsed + "' ELSE " + sqlOK + " END)"}
}
