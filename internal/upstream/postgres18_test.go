package upstream

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/localpg"
	"github.com/levada-sync/levada/internal/localpg/pgtest"
)

// onPostgres returns the URL of a server of a major version, whose binaries are installed in the checkout if need be.
func onPostgres(t *testing.T, major string, statements ...string) string {
	bin, err := exec.Command("../../scripts/postgres.sh", major).Output()
	if err != nil {
		t.Skipf("no Postgres %s: %v", major, err)
	}
	url := pgtest.Server(t, localpg.Options{Bin: strings.TrimSpace(string(bin))}).URL("postgres")
	pgtest.Exec(t, url, statements...)
	return url
}

func TestAColumnIsNullableUntilItsConstraintIsValidated(t *testing.T) {
	t.Parallel()
	f := follow(t, onPostgres(t, "18", `create table t (id int primary key, rank int); insert into t values (1, null);
		alter table t add constraint ranked not null rank not valid;
		create table keyless (id int unique); alter table keyless add not null id not valid`), tables("t"))
	if !f.schema.Table("t").Columns[1].Nullable {
		t.Fatal("a column that has a NULL is not nullable")
	}
	if ask[bool](f, "select count(*) > 0 from levada.keys('keyless'::regclass)") {
		t.Fatal("an index that may have NULLs is taken for a key")
	}
	f.exec("update t set rank = 1", "alter table t validate constraint ranked")
	f.verify()
	if f.schema.Table("t").Columns[1].Nullable {
		t.Fatal("it is nullable after the validation")
	}
}
