package config

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

func parse(text string) (*Config, error) {
	return Parse("f", []byte(text), func(name string) (string, bool) { return "from " + name, name == "SET" })
}

func parseWithoutEnvironment(text string) (*Config, error) {
	return Parse("f", []byte(text), func(string) (string, bool) { return "", false })
}

const start = `{"auth": {"secret": "s"}, "tables": {"t": {}},` + "\n"

var mistakes = map[string]string{
	``:                         `f:1:1: unexpected end of JSON input: the file must be JSON`,
	`[]`:                       `f:1:1: give an object`,
	`{"tables": {"t": {}}}`:    `f:1:1: auth: give either "secret"`,
	`{"auth": {"secret": 1}}`:  `f:1:21: auth.secret: give a string`,
	`{"auth": {"secret":"s"}}`: `f:1:1: tables: list the tables to sync`,

	start + `}`:                                                 `f:2:1: invalid character '}'`,
	start + `"grace": 1}`:                                       `f:2:10: grace: there is no such setting; those here are apply_after_restore, auth,`,
	start + `"Rules": {}}`:                                      `f:2:10: Rules: there is no such setting`,
	start + `"grace_s": -1}`:                                    `f:2:12: grace_s: give a number, 0 or more`,
	start + `"grace_s": 1e99}`:                                  `f:2:12: grace_s: give at most`,
	start + `"limits": {"waiting": 1.5}}`:                       `f:2:23: limits.waiting: give a whole number`,
	start + `"rules": {"t": {}, "t": {}}}`:                      `f:2:25: rules.t: this is also at f:2:16: keep one`,
	start + `"mutators": {"url": "http://a"}}`:                  `f:2:13: mutators: give both`,
	start + `"mutators": {"url": "http://a/ ", "secret": "s"}}`: `f:2:21: mutators.url: take out the spaces around the URL`,

	start + `"apply_after_restore": "t"}`:        `f:2:24: apply_after_restore: give true, or a list`,
	start + `"apply_after_restore": ["t", "u"]}`: `f:2:30: apply_after_restore.1: name one of the "tables"`,
	start + `"mutators": {"secret": "${NONE}"}}`: `f:2:24: mutators.secret: set the environment variable NONE`,

	`{"auth": {"jwks_url": "keys.example"}}`:              `f:1:23: auth.jwks_url: give a whole URL`,
	`{"tables": ["t"]}`:                                   `f:1:12: tables: give an object`,
	`{"tables": {"levada.meta": {}}}`:                     `f:1:28: tables.levada.meta: Levada's own tables`,
	`{"tables": {"t": {"columns": []}}}`:                  `f:1:30: tables.t.columns: list some`,
	`{"tables": {"t": {"indexes": [["a"]]}}}`:             `f:1:32: tables.t.indexes.0.0: give a list`,
	`{"tables": {"t": {"indexes": [[["a", "upward"]]]}}}`: `f:1:31: tables.t.indexes.0: write an index like`,
}

func TestSafeWritesAreAllOrThoseNamed(t *testing.T) {
	for value, want := range map[string]string{`true`: "{true []}", `false`: "{false []}", `["t", "createNote"]`: "{false [t createNote]}"} {
		c, err := parse(start + `"mutators": {"url": "http://a", "secret": "s"}, "apply_after_restore": ` + value + "}")
		if err != nil {
			t.Fatal(err)
		} else if got := fmt.Sprint(c.SafeWrites()); got != want {
			t.Errorf("%s gives %s", value, got)
		}
	}
}

func TestMistakesHaveAPlaceAndAFix(t *testing.T) {
	for text, want := range mistakes {
		if _, err := parseWithoutEnvironment(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s\ngives %v\nwant  %s", text, err, want)
		}
	}
}

func TestGoodFile(t *testing.T) {
	c, err := parse(`{"auth": {"secret": "${SET}"}, "tables": {"t": {"indexes": [[["a"], ["b", "desc"]]]}}}`)
	if err != nil {
		t.Fatal(err)
	}
	got := fmt.Sprint(c.Auth.Secret, " ", c.UpstreamTables(), " ", c.Grace())
	if want := fmt.Sprint("from SET [{t [] [] true false [] false false [[{a false} {b true}]] [] map[]}] ", 30*time.Second); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestRulesAreCheckedAgainstTheSchema(t *testing.T) {
	c, err := parse(start + `"rules": {"t": {"read": true,` + "\n" + `"write": ["owner", "=", 1]}}}`)
	if err != nil {
		t.Fatal(err)
	}
	table := &row.Table{Name: "t", Key: []int{0}, Columns: []row.Column{{Name: "id"}}}
	err = c.CheckRules(row.NewSchema([]*row.Table{row.Ledger(), table}))
	if got := fmt.Sprint(err); !strings.HasPrefix(got, "f:3:10: rules.t.write: ") || !strings.Contains(got, "owner") {
		t.Errorf("got %v", err)
	}
}

func FuzzParse(f *testing.F) {
	for text := range mistakes {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if c, err := parse(text); err == nil {
			c.UpstreamTables()
		} else if !strings.HasPrefix(err.Error(), "f:") {
			t.Errorf("%v has no place", err)
		}
	})
}

func TestTheDigestCoversSecretsFromTheEnvironment(t *testing.T) {
	digest := func(other string) string {
		const text = `{"auth": {"secret": "${AUTH}"}, "tables": {"t": {}}, "rules": {"t": {"read": true}},
			"mutators": {"url": "${URL}", "secret": "${MUTATORS}"}}`
		c, err := Parse("f", []byte(text), func(name string) (string, bool) {
			if name == other {
				return "https://other.example", true
			}
			return "https://same.example", true
		})
		if err != nil {
			t.Fatal(err)
		}
		return c.Digest()
	}
	for name, counts := range map[string]bool{"AUTH": true, "MUTATORS": true, "URL": false} {
		if differs := digest(name) != digest(""); differs != counts {
			t.Errorf("with another %s, the digest differs: %t", name, differs)
		}
	}
}
