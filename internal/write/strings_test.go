package write

import "testing"

// The functions' bodies are read in the caller's session.
func TestABackendWithoutStandardStringsCanClaim(t *testing.T) {
	f := newFixture(t)
	f.exec("SET standard_conforming_strings = off")
	f.want("SELECT levada.claim('1:0:' || extract(epoch FROM now())::int8 || ':9/me/run.1:c')", "true")
	f.want("SELECT client || ' ' || owner FROM levada.ledger", "c me")
	f.wantClaimToWait("1@2:1:0:9/me:c") // of another history of Postgres
}
