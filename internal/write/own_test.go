package write

import "testing"

// A frozen row keeps its writer's id, which after a wraparound can be any.
func TestARowIsNotTakenForTheTransactionsOwnAfterAWraparound(t *testing.T) {
	f := newFixture(t)
	f.exec("BEGIN; INSERT INTO fixed VALUES (1); SAVEPOINT s; INSERT INTO fixed VALUES (2); RELEASE s")
	f.want("SELECT bool_and(levada.own(xmin)) FROM fixed", "true")
	f.want("SELECT bool_or(levada.own(xmin)) FROM doc", "false")
	f.want(`SELECT bool_or(levada.own(id) OR levada.changed_here(id))
		FROM unnest('{1e6, 1e7, 1e8, 2147483648, 4e9}'::numeric[]) ahead,
			CAST(((pg_current_xact_id()::text::int8 + ahead) % 4294967296)::int8::text AS xid) id`, "false")
}

func TestOnlyARowThatIsOlderThanTheTransactionWasThere(t *testing.T) {
	f := newFixture(t, "INSERT INTO fixed VALUES (1), (2)")
	f.exec("BEGIN; SELECT levada.look_back(); UPDATE fixed SET id = 3 WHERE id = 2; INSERT INTO fixed VALUES (4)")
	const old = "SELECT array_agg(id) FROM fixed WHERE levada.was_there('fixed', tableoid, ctid)"
	f.want(old, "{1}")
	f.exec("TRUNCATE fixed; INSERT INTO fixed VALUES (1)")
	f.want(old, "")
}
