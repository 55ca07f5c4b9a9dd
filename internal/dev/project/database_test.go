package project

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestAPrivateDatabaseSortsTextInHumanOrder(t *testing.T) {
	private, err := StartDatabase(t.Context(), "", 0)
	if err != nil {
		t.Fatal(err)
	}
	defer private.Stop()
	conn, sorted := pgtest.Connect(t, private.URL), ""
	err = conn.QueryRow(t.Context(), "SELECT string_agg(t, ' ' ORDER BY t) FROM unnest('{Banana,Zebra,apple,Éclair}'::text[]) t").Scan(&sorted)
	if err != nil || sorted != "apple Banana Éclair Zebra" {
		t.Errorf("it sorts as %q (%v)", sorted, err)
	}
}

func TestMigrationsRunAsOtherToolsSaveThem(t *testing.T) {
	private, err := StartDatabase(t.Context(), "", 0)
	if err != nil {
		t.Fatal(err)
	}
	defer private.Stop()
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("CREATE TABLE b ();\r\n")
	dir := t.TempDir()
	for name, text := range map[string]string{
		"a": "\uFEFFCREATE TABLE a ();",
		"b": utf16,
		"c": "-- migrate:up\nCREATE TABLE c ();\n-- migrate:down\nDROP TABLE c;\n",
		"d": "-- +goose Up\r\nCREATE TABLE d ();\r\n-- +goose Down\r\nDROP TABLE d;",
		"e": "-- +migrate Down\nDROP TABLE e;\n-- +migrate Up\nCREATE TABLE e ();",
	} {
		if err := os.WriteFile(filepath.Join(dir, name+".sql"), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := Migrate(t.Context(), private.URL, dir); err != nil {
		t.Fatal(err)
	}
	if _, err := pgtest.Connect(t, private.URL).Exec(t.Context(), "SELECT FROM a, b, c, d, e"); err != nil {
		t.Error(err)
	}
}

func TestInitTakesNoCustomerForTheUser(t *testing.T) {
	if owner.MatchString("customer_id") || !owner.MatchString("userId") {
		t.Error("the example of a rule names the wrong column")
	}
}
