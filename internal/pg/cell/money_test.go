package cell_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/internal/pg/harness"
)

// The default of a new column, and a generated value, are printed in the app's session, and all else in Levada's.
func TestMoneyIsPrintedInOneLocaleWhateverTheAppsSessionHas(t *testing.T) {
	locales := t.TempDir()
	if out, err := exec.Command("localedef", "-i", "en_GB", "-f", "UTF-8", filepath.Join(locales, "en_GB.UTF-8")).
		CombinedOutput(); err != nil {
		t.Skipf("no second locale can be made: %v: %s", err, out)
	}
	for _, dir := range []string{locales, filepath.Dir(locales)} { // Postgres may run as another user
		if err := os.Chmod(dir, 0o755); err != nil {
			t.Fatal(err)
		}
	}
	t.Setenv("LOCPATH", locales)
	f := harness.FollowOwnServer(t, true, "create table t (id int primary key, m money, g money generated always as (m) stored)",
		harness.Tables("t"))
	f.Exec("set lc_monetary = 'en_GB.UTF-8'; insert into t values (1, 5)")
	f.Verify()

	f.Exec("alter database app set lc_monetary = 'en_GB.UTF-8'")
	f.WantSameEpoch()
	f.Exec("set lc_monetary = 'C'; insert into t values (2, 5)")
	f.Verify()
}
