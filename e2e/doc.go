// Package e2e tests the whole system: the levada binary as real processes, a real Postgres, and the Go client.
//
// It has only tests. Those that assert a time run one by one; the others run in parallel.
package e2e
