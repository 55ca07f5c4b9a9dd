package workload

import (
	"context"
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

var (
	quiet = slog.New(slog.DiscardHandler)
	whole = Data{Scale: 1, Seed: 7}
)

// odd loads the odd workload, with the first old in one file replaced.
func odd(t *testing.T, file, old, replacement string) (*Workload, error) {
	t.Helper()
	w, err := Load(os.DirFS("testdata/odd"))
	if err != nil || file == "" {
		return w, err
	}
	folder := fstest.MapFS{}
	for name, text := range w.Files {
		folder[name] = &fstest.MapFile{Data: text}
	}
	if !strings.Contains(string(w.Files[file]), old) {
		t.Fatalf("%s has no %q", file, old)
	}
	folder[file].Data = []byte(strings.Replace(string(w.Files[file]), old, replacement, 1))
	return Load(folder)
}

func seeded(t *testing.T) (*Workload, string) {
	t.Helper()
	w, err := odd(t, "", "", "")
	url := pgtest.Database(t)
	if err == nil {
		err = w.Seed(t.Context(), url, whole, quiet)
	}
	if err != nil {
		t.Fatal(err)
	}
	return w, url
}

func TestMistakesAreNamedWithTheirPlace(t *testing.T) {
	for _, c := range []struct{ file, old, replacement, want string }{
		{manifest, `"grace_s": 1,`, `"grace_s": 1`, "workload.json:4: invalid character"},
		{manifest, `"grace_s"`, `"grace"`, `workload.json:3: json: unknown field "grace"`},
		{manifest, `"clients": 60`, `"clients": "60"`, "workload.json:2: json: cannot unmarshal"},
		{manifest, `"=", {"param"`, `"==", {"param"`, "queries.lines.where: the operator =="},
		{manifest, `["at", "desc"]`, `["at", "down"]`, "queries.lines.related.notes.order[0]: must be"},
		{manifest, `"on": {"Shop": "Shop"},`, ``, `queries.lines.related.notes: a subquery needs "on"`},
		{manifest, `"limit": 4`, `"limit": -4`, "queries.lines.limit: must be"},
		{manifest, `{"auth": "shops"}`, `{"param": "shops"}`, "rules.Order Line.read: only a query"},
		{manifest, `["lines"]`, `["line"]`, `panes.shop.queries[0]: there is no query "line"`},
		{manifest, `"pane": "shop"`, `"pane": "shops"`, `client_writes[0].pane: there is no pane "shops"`},
		{manifest, `{"new": "uuid"}`, `{"new": "id"}`, "client_writes[0].ops[0].row.id: "},
		{manifest, `writes/move.sql`, `writes/gone.sql`, "direct_writes[0]: open writes/gone.sql"},
		{manifest, `{"from": "unruled"}`, `{"from": "unknown"}`,
			`queries.denied.from: schema.sql has no table "unknown"`},
		{manifest, `{"from": "unruled"}`, `{"from": "keyless"}`, `"keyless" has no primary key`},
		{manifest, `["at", "desc"]`, `["At", "desc"]`, `notes.order[0]: the table "select" has no column "At"`},
		{manifest, `["order", "desc"]`, `["twice", "desc"]`, `the column "twice" of "Order Line" is generated`},
		{"schema.sql", `code       char(5)`, `code       chair(5)`, `schema.sql:9: ERROR: type "chair"`},
		{"schema.sql", "END\n$body$", "END", "schema.sql:45: this $body$ is never closed"},
		{"seed.sql", `INTO unruled`, `INTO unruly`, "seed.sql:7: ERROR"},
		{"indexes.sql", `VACUUM`, `\vacuum`, `indexes.sql:2: \vacuum ANALYZE: a workload may use no backslash`},
		{"writes/move.sql", `random(1, 2)`, `random_zipfian(1, 2, 3)`, `writes/move.sql:1: \set cannot take`},
		{"writes/move.sql", `n = n + 1`, `n = m + 1`, `writes/move.sql:6: ERROR: column "m"`},
		{"clients.sql", `'order',`, `'orders',`, `clients.sql: client 1: panes.shop[0] lacks the param "order"`},
		{"clients.sql", `'sub',`, `'user',`, `clients.sql: client 1: "claims" must be`},
		{"clients.sql", `n <= 60`, `n <= 5`, "clients.sql: it gave 5 JSON lines for the clients from 1 to 10"},
	} {
		t.Run(c.want, func(t *testing.T) {
			w, err := odd(t, c.file, c.old, c.replacement)
			if err == nil {
				url := pgtest.Database(t)
				if err = w.Seed(t.Context(), url, whole, quiet); err == nil {
					_, err = w.ListClients(t.Context(), url, whole, 1, 10)
				}
			}
			if err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestSeedAndClients(t *testing.T) {
	w, url := seeded(t)
	var lines int
	var labels string
	err := pgtest.Connect(t, url).QueryRow(t.Context(),
		`SELECT (SELECT count(*) FROM "Order Line"), enum_range(NULL::"Mood")::text`).Scan(&lines, &labels)
	if err != nil || lines != 50 || labels != `{so;so,"it's :scale",fine}` {
		t.Errorf("got %d lines, the labels %s, and %v", lines, labels, err)
	}
	clients, err := w.ListClients(t.Context(), url, whole, 4, 5)
	if err != nil {
		t.Fatal(err)
	}
	if got := string(clients[0].Claims); got != `{"sub":"user 4","shops":["Caf'é; 4:seed","Caf'é; 5:seed"]}` {
		t.Errorf("the claims are %s", got)
	}
	if len(clients[0].Panes["shop"]) != 2 || len(clients[1].Panes) != 1 {
		t.Errorf("the panes are %s and %s", clients[0].Panes, clients[1].Panes)
	}
	var config struct {
		Tables map[string]struct{ Columns []string }
	}
	if err := json.Unmarshal(w.Config("secret"), &config); err != nil {
		t.Fatal(err)
	}
	if len(config.Tables) != 4 || config.Tables["unruled"].Columns != nil ||
		!slices.Equal(config.Tables["select"].Columns, []string{"id", "Shop", "at", "words"}) {
		t.Errorf("the configuration syncs %v", config.Tables)
	}
}

func TestClientWrites(t *testing.T) {
	w, _ := seeded(t)
	random, now := rand.New(rand.NewPCG(1, 2)), time.Date(2026, 1, 31, 12, 0, 0, 500, time.UTC)
	params := Values{"shop": []byte(`"a"`), "order": []byte("1.5")}
	first, second := w.ClientWrites[0].Make(random, now, params, nil), w.ClientWrites[0].Make(random, now, params, nil)
	if id := string(first[0].Row["id"]); id != string(first[1].Row["id"]) || id == string(second[0].Row["id"]) {
		t.Errorf("a new id is drawn once for each write, but got %v and %v", first, second)
	}
	row := w.ClientWrites[1].Make(random, now, params, nil)[0].Row
	for column, want := range map[string]string{
		"due": `"2026-01-31"`, "order": "1.5", "mood": `"so;so"`, "extra": `{"now": "no", "b": [1]}`,
	} {
		if string(row[column]) != want {
			t.Errorf("%s is %s, want %s", column, row[column], want)
		}
	}
}

func TestAChainOfWritesSharesItsTemporaryIDs(t *testing.T) {
	w, err := Load(os.DirFS("testdata/forum"))
	if err != nil {
		t.Fatal(err)
	}
	random, threads := rand.New(rand.NewPCG(1, 2)), map[string]bool{}
	for range 2 {
		rows := map[string]Values{}
		for write, ops := range w.ClientWrites[0].Chain(random, time.Time{}, nil, nil) {
			rows[write.Name] = ops[0].Row
		}
		thread := string(rows["open"]["id"])
		if len(thread) != 16 || threads[thread] || string(rows["quote"]["thread"]) != thread || string(rows["quote"]["id"]) == thread {
			t.Errorf("the chain has the rows %s", rows)
		}
		threads[thread] = true
	}
}

func TestDirectWritesKeepTheirTransactions(t *testing.T) {
	w, url := seeded(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var mu sync.Mutex
	done := map[string]int{}
	rates := w.DirectRates(10)
	w.RunDirect(ctx, url, Traffic{
		PerS: rates, Connections: 4, Mark: "INSERT INTO keyless VALUES ('marked')",
		Done: func(o Outcome) {
			mu.Lock()
			defer mu.Unlock()
			if o.Err != nil {
				t.Error(o.Err)
			}
			done[o.Write.Script]++
			if len(done) == len(rates) && done["writes/move.sql"] >= 20 {
				cancel()
			}
		},
	})
	var sum, marked, moves int
	err := pgtest.Connect(t, url).QueryRow(t.Context(), `SELECT (SELECT sum(n) FROM ledger),
		count(*) FILTER (WHERE note = 'marked'), count(*) FILTER (WHERE note ~ '^from [12] to [234]$') FROM keyless`,
	).Scan(&sum, &marked, &moves)
	if err != nil || marked == 0 || sum != marked || moves < 20 {
		t.Errorf("the ledger adds up to %d after %d marked writes and %d moves; %v", sum, marked, moves, err)
	}
}

func FuzzSplit(f *testing.F) {
	for _, file := range []string{"schema.sql", "writes/move.sql"} {
		text, _ := os.ReadFile("testdata/odd/" + file)
		f.Add(string(text))
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, d := range []dialect{psql, pgbench} {
			steps, _ := split(text, d)
			_ = (&script{steps: steps}).each(variables{"n": "1"}, rand.New(rand.NewPCG(1, 1)),
				func(s *step, sql string) error {
					if s.line < 1 || s.line > 1+strings.Count(text, "\n") {
						t.Errorf("%q is said to be on line %d", sql, s.line)
					}
					return nil
				})
		}
	})
}

func TestEveryExampleLoads(t *testing.T) {
	folders, err := filepath.Glob("../../../examples/*/workload")
	if err != nil || len(folders) == 0 {
		t.Fatalf("found no examples: %v", err)
	}
	for _, folder := range folders {
		if _, err := Load(os.DirFS(folder)); err != nil {
			t.Errorf("%s: %v", folder, err)
		}
	}
}
