package project

import (
	"os"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/install"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

// Only the node knows the id that the database had before it was reset.
func TestAReloaderLeavesInstallingToTheNode(t *testing.T) {
	url := pgtest.Database(t, "create table item (id int primary key)")
	t.Chdir(t.TempDir())
	text := `{"auth": {"secret": "${SECRET}"}, "tables": {"item": {}}, "rules": {"item": {"read": true}}}`
	if err := os.WriteFile(ConfigFile, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	said := ""
	r := Reloader{Upstream: url, Say: func(news string) { said += news }}
	if err := r.apply(t.Context()); err == nil || !strings.Contains(err.Error(), "the schema levada is missing") {
		t.Fatalf("with nothing installed, applying ended with %v", err)
	}
	node, err := pg.New(url, []pg.Table{{Name: "item"}}, quiet)
	if err == nil {
		_, err = install.New(node).Install(t.Context())
	}
	if err == nil {
		err = r.apply(t.Context())
	}
	if err != nil || said != "Applied the changes to item." {
		t.Errorf("once it was installed, applying said %q and ended with %v", said, err)
	}
}
