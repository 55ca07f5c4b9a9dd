package systemtest

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/row"
)

const withHash = `create table t (id int primary key, v text collate "C", hash text collate "C")`

// applyT stores settings for the table t, or takes it out of the configuration if they are null.
func applyT(f *harness.Fixture, settings string) {
	f.Helper()
	t := &pg.Table{Name: "t"}
	f.Must(json.Unmarshal([]byte(settings), &t))
	var tables []pg.Table
	if t != nil {
		tables = append(tables, *t)
	}
	_, err := harness.New(f, f.URL, tables).Installation.Apply(f.Ctx, func(*row.Schema) error { return nil })
	f.Must(err)
}

func TestAColumnIsSyncedOnlyIfAConfigurationNamesIt(t *testing.T) {
	t.Parallel()
	const (
		bare, excluding = `{}`, `{"exclude": ["hash"]}`
		listed          = `{"columns": ["id", "v"], "exclude": ["hash"]}`
		add             = "alter table t add token text"
		swap            = "alter table t rename v to x; alter table t rename token to v; alter table t rename x to token"
		remake          = "drop table t; create table t (id int primary key, token text, v text, hash text)"
		forget          = "delete from levada.synced where note->'wanted' = 'null'" // as a new epoch does
		downgrade       = "update levada.synced set note = note - '{admitted,excluded,guarded}'::text[]; update levada.meta set version = 26"
	)
	family := func(columns string) string {
		return `{"columns": ["id", "v", "hash"], "rules": {"families": [{"read": false, "columns": [` + columns + `]}]}}`
	}
	for name, c := range map[string]struct {
		steps           []string // settings to apply, or SQL
		synced, waiting string
	}{
		"no list":                   {[]string{bare, add, bare, `{"levada_order": true}`}, "id v hash", "token"},
		"other exclusions":          {[]string{excluding, add, `{"exclude": ["v"]}`}, "id", "hash token"},
		"the list goes":             {[]string{listed, add, excluding}, "id v", "token"},
		"named":                     {[]string{bare, add, `{"columns": ["id", "token"]}`}, "id token", "v hash"},
		"renamed":                   {[]string{listed, "alter table t rename v to w; alter table t rename hash to h", listed}, "id w", ""},
		"names swapped":             {[]string{listed, add, swap, listed}, "id token", ""},
		"a listed one is replaced":  {[]string{listed, add, "alter table t drop v; alter table t rename token to v"}, "id v", ""},
		"by an excluded one":        {[]string{listed, "alter table t drop v; alter table t rename hash to v"}, "id", ""},
		"added again":               {[]string{bare, "alter table t drop hash, add hash text"}, "id v", "hash"},
		"added again, and listed":   {[]string{listed, "alter table t drop v, add v text"}, "id v", ""},
		"and then the list goes":    {[]string{listed, "alter table t drop v, add v text", excluding}, "id v", ""},
		"renamed, then listed anew": {[]string{listed, "alter table t rename v to w", `{"columns": ["id", "w"]}`}, "id w", "hash"},
		"a listed one is dropped":   {[]string{listed, "alter table t drop v", listed, add, `{"columns": ["id", "v", "token"]}`}, "id token", "hash"},
		"another table":             {[]string{bare, "alter table t drop hash", remake, bare}, "id v", "token hash"},
		"configured again":          {[]string{bare, add, "null", forget, bare}, "id v hash", "token"},
		"the setting is turned on":  {[]string{excluding, add, `{"exclude": ["hash"], "sync_new_columns": true}`}, "id v token", ""},
		"and off":                   {[]string{`{"sync_new_columns": true}`, add, bare, "alter table t add n int"}, "id v hash token", "n"},
		"the setting comes after a rename": {
			[]string{excluding, "alter table t rename hash to h", `{"exclude": ["hash"], "sync_new_columns": true}`}, "id v", ""},
		"an upgrade": {
			[]string{excluding, "alter table t rename hash to digest", downgrade, excluding, add}, "id v", "token"},
		"a family follows a rename": {
			[]string{family(`"v"`), "alter table t rename v to w", family(`"w"`)}, "id w hash", ""},
		"a family leaves its old column": {
			[]string{family(`"v"`), "alter table t rename v to old; alter table t add v text", family(`"v", "hash"`)}, "id hash v", "old"},
	} {
		// With no event triggers and no tailer, the next apply is the first to see a migration.
		for _, mode := range []string{"noted at once", "noted by the next apply"} {
			t.Run(name+"/"+mode, func(t *testing.T) {
				t.Parallel()
				url := pgtest.Database(t)
				if mode != "noted at once" {
					url = harness.AsRole(t, url, harness.GrantEnough)
				}
				f := harness.New(t, url, nil)
				f.Exec(withHash)
				for _, step := range c.steps {
					if json.Valid([]byte(step)) {
						applyT(f, step)
					} else {
						f.Exec("select levada.note()", step)
					}
				}
				f.Exec("select levada.note()")
				n := harness.Ask[schema.Note](f, "select note from levada.synced where name = 't'")
				synced, waiting := harness.ColumnsOf(n.Reading(nil).Table), strings.Join(n.Columns().Waiting, " ")
				if synced != c.synced || waiting != c.waiting {
					t.Errorf("%q are synced and %q wait, not %q and %q", synced, waiting, c.synced, c.waiting)
				}
			})
		}
	}
}

func TestNoMigrationPutsAWaitingColumnsValuesInTheStream(t *testing.T) {
	harness.EachMode(t, func(t *testing.T, triggered bool) {
		f := harness.FollowOwnServer(t, triggered, `create table t (id int primary key, v text) partition by list (id);
			create table t1 partition of t for values in (1); insert into t values (1, 'a')`, []pg.Table{{Name: "t"}})
		for _, migration := range []string{
			"alter table t add token text default 'secret', add derived text generated always as (token || '!') stored",
			"alter table t drop derived, alter v type varchar(9) using v || 'b'",
			`create table t2 (token text, v varchar(9), id int not null); insert into t2 values ('secret', 'c', 2);
				alter table t attach partition t2 for values in (2)`,
			"alter table t rename v to w; alter table t rename token to v",
			`create table next (v text, id int primary key, w text); insert into next select v, id, w from t;
				drop table t; alter table next rename to t`,
		} {
			f.Exec(migration, "update t set id = id")
			f.Await("the table is served", func() bool { f.Verify(); return f.Schema.Table("t") != nil })
			if columns := harness.ColumnsOf(f.Schema.Table("t")); len(strings.Fields(columns)) != 2 || len(f.Copy) == 0 {
				t.Fatalf("after %s, %d rows have the columns %q", migration, len(f.Copy), columns)
			}
			for _, r := range f.Copy {
				if strings.Contains(string(r), "secret") {
					t.Fatalf("after %s, there is a row %q", migration, r)
				}
			}
		}
	})
}

func TestATableWaitsUntilItsNewKeyIsNamed(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, withHash), []pg.Table{{Name: "t"}})
	f.Exec("alter table t drop id, add uid int primary key")
	f.Await("the table is hidden", func() bool { f.CatchUp(); return f.Schema.Lacks["t"].Passing })
	needs, err := inspect.Needs(f.Ctx, f.Installation)
	f.Must(err)
	if !slices.ContainsFunc(needs, func(n pg.Need) bool { return !n.Warning && strings.HasPrefix(n.Command, "levada columns sync t.uid") }) {
		t.Errorf("the needs are %v", needs)
	}
	applyT(f, `{"columns": ["uid"]}`)
	f.Await("the table is served", func() bool { f.CatchUp(); return f.Schema.Table("t") != nil })
}

func TestAStateThatInstallation26HasStoredSyncsTheSameColumns(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, withHash), []pg.Table{{Name: "t", Exclude: []string{"hash"}}})
	f.Exec("alter table t add token text")
	f.Verify()
	stored, err := schema.ParseState([]byte(strings.ReplaceAll(f.Tail.Status().State.Text(), `"admitted":`, `"unknown":`)))
	f.Must(err)
	if synced := harness.ColumnsOf(stored.Entries["t"].Note.Reading(nil).Table); synced != "id v" {
		t.Errorf("%q are synced", synced)
	}
}
