package install_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/install"
)

// ledgerSQL returns what package write installs, which this one cannot import.
func ledgerSQL(t *testing.T) (sql []byte) {
	files, _ := filepath.Glob("../../write/sql/*.sql") // the pattern is well formed
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		sql = append(sql, text...)
	}
	return sql
}

// A database is upgraded only if its version is lower, so a change of the SQL under the same version never reaches it.
func TestTheInstalledSQLChangesOnlyWithItsVersion(t *testing.T) {
	t.Parallel()
	ledger := ledgerSQL(t)
	const pinned = "44 c75a38b37eec543f"
	sum := sha256.Sum256(append(ledger, install.InstallSQL...))
	if got := fmt.Sprintf("%d %x", pg.InstallVersion, sum[:8]); got != pinned {
		t.Fatalf("the version and the SQL's hash are %q, not %q: raise installVersion, and then pin the new pair", got, pinned)
	}
}
