package typescript

import (
	"errors"
	"flag"
	"os"
	"regexp"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/pg/install"
)

// rewrite saves editing the expected file by hand, and is off because the test could then never fail. Turn it on after
// an intended change to the generator. It has no measured gain and no journal entry.
var rewrite = flag.Bool("rewrite", false, "replace testdata/shop.ts")

func TestMain(m *testing.M) { pgtest.Main(m) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// The tests of packages/server import testdata/shop.ts, so the compiler and Postgres judge it too.
func TestSchema(t *testing.T) {
	url := pgtest.Database(t, string(must(os.ReadFile("testdata/shop.sql"))))
	db := must(pg.New(url, []pg.Table{
		{Name: "profile"}, {Name: "rating"}, {Name: "sales.box"}, {Name: "sales.item"},
		{Name: "delivery", Columns: []string{"id", "user_id", "courierId", "signer", "warehouse_id"}},
		{Name: "users", Columns: []string{
			"id", "name", "mood", "boss_id", "balance", "large", "joined", "slogan", "tags", "settings", "admin",
		}},
	}, nil))

	earlier := must(os.ReadFile("testdata/shop.ts"))
	got := must(Schema(must(inspect.Describe(t.Context(), db)), nil, earlier))
	// An old ICU lacks some capitals, which the module then lists.
	anyICU := regexp.MustCompile(`fold: "full [^"]+"`).ReplaceAll(got, []byte(`fold: "full"`))
	if *rewrite {
		must(0, os.WriteFile("testdata/shop.ts", anyICU, 0o644))
	}
	if string(anyICU) != string(earlier) {
		t.Errorf("it differs from testdata/shop.ts; if that is meant, run with -rewrite:\n%s", got)
	}
	if _, err := install.New(db).Identity(t.Context()); !errors.Is(err, pg.ErrSetup) {
		t.Errorf("describing the database installed Levada in it: %v", err)
	}

	must(install.New(db).Install(t.Context()))
	if again := must(Schema(must(inspect.Describe(t.Context(), db)), nil, earlier)); string(again) != string(got) {
		t.Errorf("once Levada is installed, it is:\n%s", again)
	}
}
