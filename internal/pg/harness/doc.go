// Package harness is what the tests of the packages under pg share: a real Postgres with Levada installed, a Tail, and a strict
// copy that is kept as a node would keep it. A Fixture belongs to its test's goroutine.
package harness
