package cell_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"unicode"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/row"
)

// The ICU of the Postgres 17 on npm is older than Unicode 11, which gave Georgian its capitals.
func TestCitextKeysAreFoldedAsPostgresFoldsThem(t *testing.T) {
	t.Parallel()
	const icu = "locale_provider icu icu_locale 'en-US'"
	for name, c := range map[string]struct{ major, locale string }{
		"the usual Postgres": {"", icu},
		"an old ICU":         {"17-npm", icu},
		"a new ICU":          {"18", icu},
		"Postgres's own":     {"18", "locale_provider builtin builtin_locale 'PG_UNICODE_FAST'"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var url string
			if c.major == "" {
				url = pgtest.Server(t, localpg.Options{}).URL("postgres")
			} else {
				url = harness.OnPostgres(t, c.major)
			}
			pgtest.Exec(t, url, "create database app template template0 "+c.locale)
			f := harness.FollowAs(t, strings.Replace(url, "/postgres?", "/app?", 1), true,
				"create extension citext; create table tag (name citext primary key)", harness.Tables("tag"))
			fold := f.Schema.Table("tag").Columns[0].Type.Fold
			compare := func(texts []string) {
				t.Helper()
				lowered := harness.Ask[[]string](f, "select array(select lower(t) from unnest($1::text[]) t)", texts)
				for i, text := range texts {
					got := string(fold.Apply(row.Cell(text)))
					if got != lowered[i] {
						t.Fatalf("%+q is folded to %+q, and by Postgres to %+q", text, got, lowered[i])
					}
				}
			}

			var capitals, contexts, mixed []string
			for r := rune(1); r < 0xe1000; r++ {
				if r == 0x20000 {
					r = 0xe0000
				}
				if unicode.ToLower(r) != r {
					capitals = append(capitals, string(r))
				}
				if !unicode.Is(unicode.Cs, r) {
					contexts = append(contexts, string(r)+"Σ", "A"+string(r)+"Σ", "AΣ"+string(r), "AΣ"+string(r)+"a")
				}
			}
			random, alphabet := rand.New(rand.NewPCG(1, 2)), []rune("ΣΣΣσςİIAaΟя ʰ'.’-1\u0301\u0345\u00ad😀漢")
			for range 20_000 {
				text := make([]rune, 1+random.IntN(6))
				for i := range text {
					text[i] = alphabet[random.IntN(len(alphabet))]
				}
				mixed = append(mixed, string(text))
			}
			compare(capitals)
			compare(mixed)
			compare(contexts)
		})
	}
}
