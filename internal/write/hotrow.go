package write

import (
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
)

// An attempt soon gives up waiting for a row, and with that its place in Postgres's queue. Where others always queue for
// longer, it would never get the row. So a patient write whose check has timed out runs again, and first waits longer for
// that operation's row. It holds none of the app's rows until then, so that wait closes no deadlock over those.
//
// The row may as well be held by one long transaction. So only one of a node's writes at a time waits that long.
const longLockWait = "'5s'"

// timedOutOnLock reports whether an attempt has given up waiting for a lock.
func timedOutOnLock(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == "55P03"
}

// takeLongWait returns the function that ends the right to wait long, or nil. One patient place is always left for others.
func (p *places) takeLongWait() (leave func()) {
	if cap(p.patient) < 2 || !p.waitsLong.CompareAndSwap(false, true) {
		return nil
	}
	return func() { p.waitsLong.Store(false) }
}

// findsRow reports whether the operation's check locks a row whose key is known before the write begins.
func (o *operation) findsRow() bool {
	return o.verb != insert && !slices.ContainsFunc(o.references, o.isKey)
}

// queueForRow returns the statement that locks the operation's row, and waits long for that.
func (o *operation) queueForRow() statement {
	b := o.newBuilder()
	b.add("SELECT", mark, "CASE WHEN ", setLockTimeout, longLockWait, ", true) IS NULL THEN NULL WHEN EXISTS (SELECT")
	b.fromRow()
	b.add(" FOR NO KEY UPDATE)::int", eq, "2 THEN NULL ELSE ", setLockTimeout, "NULL, true) END")
	return statement{sql: string(b.text), args: b.args, op: o.number}
}
