// Package oracle decides whether the engine is right. Its tests draw a case from a seed (package draw), run it under
// simulated time and network (sim) or on a real node, and check every patch against a naive evaluator (reference) and
// against Postgres (pgsql). A case that fails is shrunk (cases), and kept in testdata.
//
// Only tests import the packages below this one.
package oracle
