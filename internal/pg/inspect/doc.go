// Package inspect answers questions about Postgres for levada doctor, status and init: what could be synced, what is wrong,
// and what Levada waits to be told.
//
// It promises to change nothing: what it must install in order to look, it rolls back. Any goroutine may call it.
package inspect
