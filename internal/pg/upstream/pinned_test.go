package upstream

import (
	"crypto/sha256"
	"fmt"
	"os"
	"testing"
)

// A database is upgraded only if its version is lower, so a change of the SQL under the same version never reaches it.
func TestTheInstalledSQLChangesOnlyWithItsVersion(t *testing.T) {
	t.Parallel()
	ledger, err := os.ReadFile("../../write/ledger.sql")
	if err != nil {
		t.Fatal(err)
	}
	const pinned = "28 7d483e6c86a3a8f9"
	sum := sha256.Sum256(append(ledger, installSQL...))
	if got := fmt.Sprintf("%d %x", installVersion, sum[:8]); got != pinned {
		t.Fatalf("the version and the SQL's hash are %q, not %q: raise installVersion, and then pin the new pair", got, pinned)
	}
}
