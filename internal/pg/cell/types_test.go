package cell_test

import (
	"strings"
	"testing"
	"unicode"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/row"
)

// describeTable reads the catalog of a database that has a table called t.
func describeTable(t *testing.T, url string) *row.Table {
	t.Helper()
	db, err := pg.New(url, []pg.Table{{Name: "t"}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	catalog, err := inspect.Describe(t.Context(), db)
	if err != nil {
		t.Fatal(err)
	}
	return catalog.Schema.Table("t")
}

func TestCitextIsLowercasedAsItsDatabaseDoes(t *testing.T) {
	texts := []string{"ΟΔΟΣ", "ΟΔΟΣ Σ ΑΣΑ", "AΣ.", "AΣ'B", "AΣ\u0301", "İSTANBUL", "I\u0307", "STRAẞE"}
	for r := range rune(unicode.MaxRune) {
		if unicode.IsLetter(r) && r < 0x3000 || unicode.SimpleFold(r) != r {
			texts = append(texts, string(r))
		}
	}
	server := pgtest.Server(t, localpg.Options{}).URL("postgres")
	for name, c := range map[string]struct {
		options string
		want    row.Fold
	}{
		"plain":   {"locale_provider libc locale 'C'", row.FoldASCII},
		"libc":    {"locale_provider libc locale 'C.utf8'", row.FoldSimple},
		"icu":     {"locale_provider icu icu_locale 'en-US'", row.FoldFull},
		"turkish": {"locale_provider icu icu_locale 'tr-TR'", ""},
	} {
		url := strings.Replace(server, "/postgres?", "/"+name+"?", 1)
		pgtest.Exec(t, server, "create database "+name+" template template0 "+c.options)
		pgtest.Exec(t, url, "create extension citext; create table t (email citext primary key)")
		of := describeTable(t, url).Type(0)
		way, _, _ := strings.Cut(string(of.Fold), " ") // an old ICU adds the capitals that it lacks
		if refused := of.CheckEquality() != nil; row.Fold(way) != c.want || refused != (c.want == "") ||
			of.Collated != strings.Contains(c.options, "icu") {
			t.Errorf("%s: the type is %+v", name, of)
		}
		var lowered []string
		const sql = "select array(select lower(text) from unnest($1::text[]) text)"
		if err := pgtest.Connect(t, url).QueryRow(t.Context(), sql, texts).Scan(&lowered); err != nil {
			t.Fatal(err)
		}
		for i := 0; i < len(texts) && of.Fold != ""; i++ {
			given, want := row.Cell(texts[i]), row.Cell(lowered[i])
			if got := of.Fold.Apply(given); string(got) != string(want) || !of.Equal(given, want) {
				t.Errorf("%s: %+q is lowercased to %+q, and by Postgres to %+q", name, given, got, want)
			}
		}
	}
}

func TestMoneyIsComparedOnlyWhereItsSpellingIsKnown(t *testing.T) {
	if err := describeTable(t, pgtest.Database(t, "create table t (id int primary key, price money)")).Type(1).CheckEquality(); err != nil {
		t.Error(err)
	}
	if german := (cell.Shape{Name: "money", Base: true, Printed: "-1.234,50 €"}).Resolve(); german.CheckEquality() == nil {
		t.Errorf("a test for $0.00 would be served, and find no row: %+v", german)
	}
}

func TestLengthsAndCollationsAreReadThroughDomains(t *testing.T) {
	table := describeTable(t, pgtest.Database(t, `
		create collation loose (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
		create domain code as char(3); create domain handle as text collate loose;
		create table t (a handle primary key, b text collate loose, c handle collate "C", d text collate "und-x-icu",
			e char(5), f code, g bpchar)`))
	for i, want := range []row.Type{
		{Collation: "loose", Collated: true}, {Collation: "loose", Collated: true}, {}, {Collated: true},
		{Width: 5, Collated: true}, {Width: 3, Collated: true}, {Collated: true},
	} {
		if got := table.Type(i); got.Collation != want.Collation || got.Width != want.Width || got.Collated != want.Collated {
			t.Errorf("column %s has the type %+v", table.Columns[i].Name, got)
		}
	}
}

func TestTheAppsTypesMayHaveTheNamesOfBuiltInOnes(t *testing.T) {
	t.Parallel()
	ddl := "create schema composite; create table t (id int primary key);"
	for name := range row.BaseKinds {
		ddl += strings.ReplaceAll(`create type public."@" as enum ('a '); create type composite."@" as (n int);
			alter table t add e_@ public."@" default 'a ', add a_@ public."@"[] default '{"a "}', add c_@ composite."@" default '(1)';`,
			"@", name)
	}
	f := harness.Follow(t, pgtest.Database(t, ddl+"insert into t values (1)"), harness.Tables("t"))
	f.Exec("insert into t values (2)")
	f.Verify()
	table := f.Schema.Table("t")
	for name := range row.BaseKinds {
		for _, of := range []*row.Type{
			table.Type(table.Column("e_" + name)), table.Type(table.Column("a_" + name)).Elem, table.Type(table.Column("c_" + name)),
		} {
			if of.Name == name || of.CatalogName() != name {
				t.Errorf("the app's %s is called %s", name, of.Name)
			}
		}
	}
}
