package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

var formSeed = flag.Uint64("form-seed", 1, "orders and overlaps the migrations under an app's form")

const (
	formDDL = `CREATE TYPE mood AS ENUM ('sad', 'glad');
		CREATE TABLE form (id int4 PRIMARY KEY, title text NOT NULL, points int4 NOT NULL, budget int4, starts timestamp NOT NULL,
			ratio float8, mood mood NOT NULL, hours int4[] NOT NULL, secret text);
		INSERT INTO form SELECT n, 'title', n, 500, '2026-01-31 10:00', 0.1, 'glad', '[0:2]={8,6,4}', 'hush' FROM generate_series(1, 3) n`
	formConfig = `{"tables": {"form": {"sync_new_columns": true, "exclude": []}},
		"rules": {"form": {"read": true, "write": true, ` + allColumns + `,
			"families": [{"columns": ["secret"], "read": ["points", "=", 1]}]}},
		"queries": {"forms": {"from": "form", "limit": 2, "paged": true}}}`
)

// formMigration can be made and undone beside any that has another subject. Its undoing leaves a store that is older than the app.
type formMigration struct {
	subject, do, undo string
	config            []string // as for app.but
	outdates          bool
}

func retype(column, from, to string) formMigration {
	const alter = "ALTER TABLE form ALTER %s TYPE %s USING %[1]s::%[2]s"
	return formMigration{subject: column, do: fmt.Sprintf(alter, column, to), undo: fmt.Sprintf(alter, column, from)}
}

var formMigrations = []formMigration{
	retype("points", "int4", "int8"),
	retype("budget", "int4", "int8"),
	retype("budget", "int4", "numeric(8,2)"),
	retype("budget", "int4", "text"),
	{
		subject: "starts",
		do:      "ALTER TABLE form ALTER starts TYPE timestamptz USING starts AT TIME ZONE 'UTC'",
		undo:    "ALTER TABLE form ALTER starts TYPE timestamp USING starts AT TIME ZONE 'UTC'",
	},
	retype("starts", "timestamp", "text"),
	retype("ratio", "float8", "numeric(8,3)"),
	retype("hours", "int4[]", "numeric[]"),
	retype("id", "int4", "int8"),
	{subject: "mood", do: "ALTER TYPE mood RENAME VALUE 'sad' TO 'low'", undo: "ALTER TYPE mood RENAME VALUE 'low' TO 'sad'"},
	{subject: "title", do: "ALTER TABLE form RENAME title TO headline", undo: "ALTER TABLE form RENAME headline TO title"},
	{subject: "id", do: "ALTER TABLE form RENAME id TO number", undo: "ALTER TABLE form RENAME number TO id"},
	{subject: "table", do: "ALTER TABLE form RENAME TO sheet", undo: "ALTER TABLE form RENAME TO form", config: []string{`"form"`, `"sheet"`}},
	{subject: "more", do: "ALTER TABLE form ADD more int4 NOT NULL DEFAULT random() * 9", undo: "ALTER TABLE form DROP more"},
	{subject: "budget", outdates: true, do: "ALTER TABLE form DROP budget", undo: "ALTER TABLE form ADD budget int4 DEFAULT 500"},
	{subject: "mood", outdates: true, do: "ALTER TABLE form DROP mood", undo: "ALTER TABLE form ADD mood mood NOT NULL DEFAULT 'glad'"},
	{subject: "budget", outdates: true, config: []string{`"exclude": []`, `"exclude": ["budget"]`}},
	{subject: "ratio", outdates: true, config: []string{`["secret"]`, `["secret", "ratio"]`}},
	{
		subject: "title", outdates: true,
		do:   "ALTER TABLE form ALTER title DROP NOT NULL; UPDATE form SET title = NULL",
		undo: "UPDATE form SET title = 'title'; ALTER TABLE form ALTER title SET NOT NULL",
	},
	{
		subject: "budget", outdates: true,
		do: "ALTER TABLE form ALTER budget TYPE numeric USING 500.25", undo: "ALTER TABLE form ALTER budget TYPE int4",
	},
}

// formApp runs one app on two devices, by these commands:
//
//	launch DEVICE  watches the first page, and reads all of each row that it is ever given; the first result is offline
//	state DEVICE   catches up, and says "complete", "partial" or the code of the refusal, and then that of status.outdated
//	page DEVICE    says the ids of both pages
//	save DEVICE    writes back each row that it was given since it last saved, and says "saved" or why it was not
//	quit DEVICE
type formApp func(command string) (reply string)

func startForms(t *testing.T) *world {
	return start(t, app{formDDL, formConfig}, devcluster.Options{})
}

// migrateUnder keeps the device "open" running, and launches the device "stored" after each step.
func (w *world) migrateUnder(tell formApp) {
	random, made := rand.New(rand.NewPCG(*formSeed, 0)), []formMigration{}
	table := func() string {
		return w.value("SELECT relname FROM pg_class WHERE relname IN ('form', 'sheet')")
	}
	step := func(m formMigration, sql string) {
		w.Logf("%s %v", sql, m.config)
		w.exec(strings.ReplaceAll(sql, " form ", " "+table()+" "))
		if a := (app{config: formConfig}); m.config != nil {
			for _, m := range made {
				a = a.but(m.config...)
			}
			file := filepath.Join(w.TempDir(), "levada.json")
			w.must(os.WriteFile(file, a.configText(), 0o600))
			w.levada("apply", "--upstream", w.Upstream, "--config", file, "--keep-until", "2999-01-01").want(0)
		}
		w.checkForms(tell, table(), slices.ContainsFunc(made, func(m formMigration) bool { return m.outdates }))
	}
	undo := func(i int) {
		m := made[i]
		made = slices.Delete(made, i, i+1)
		step(m, m.undo)
	}
	tell("launch open")
	w.checkForms(tell, "form", false)
	for _, i := range random.Perm(len(formMigrations)) {
		m := formMigrations[i]
		if rival := slices.IndexFunc(made, func(other formMigration) bool { return other.subject == m.subject }); rival >= 0 {
			undo(rival)
		}
		made = append(made, m)
		if step(m, m.do); m.outdates {
			undo(len(made) - 1)
		} else if random.IntN(2) == 0 {
			undo(random.IntN(len(made)))
		}
	}
	tell("quit open")
}

func (w *world) checkForms(tell formApp, table string, outdated bool) {
	want, contents := "complete", "SELECT string_agg(t::text, ' ' ORDER BY t::text) FROM "+table+" t"
	if outdated {
		want = "old_schema old_schema"
	}
	tell("launch stored")
	defer tell("quit stored")
	for _, device := range []string{"open", "stored"} {
		w.until(device+" is "+want, func() bool { return tell("state "+device) == want })
		if outdated {
			continue
		}
		before := w.value(contents)
		if outcome := tell("save " + device); outcome != "saved" {
			w.Fatalf("the device %q could not save its rows: %s", device, outcome)
		} else if after := w.value(contents); after != before {
			w.Fatalf("the device %q saved its rows, and\n%s became\n%s", device, before, after)
		} else if ids := tell("page " + device); ids != "1 2 3" {
			w.Fatalf("the pages of the device %q have %s", device, ids)
		}
	}
}

func (p phone) testMigrations(t *testing.T) {
	t.Parallel()
	w := startForms(t)
	s := p.install(w)
	w.levada("generate", "--upstream", w.Upstream, "--"+p.name, filepath.Join(s.dir, p.formTypes)).want(0)
	s.mustRun(p.buildForm)
	cmd := s.command(fmt.Sprintf("%s %s %s %s", p.runForm, w.Nodes[0].Addr, t.TempDir(), sign(1, 10*patience, nil)))
	commands, err := cmd.StdinPipe()
	w.must(err)
	program := background(t, cmd)
	defer commands.Close()
	w.migrateUnder(func(command string) string {
		fmt.Fprintln(commands, command)
		said := program.readUntil("reply:")
		return strings.TrimSpace(said[strings.Index(said, "reply:")+len("reply:"):])
	})
}

func TestNoMigrationChangesWhatAGoProgramSavesBack(t *testing.T) {
	t.Parallel()
	w, devices, folder := startForms(t), map[string]*goForm{}, t.TempDir()
	w.migrateUnder(func(command string) string {
		verb, name, _ := strings.Cut(command, " ")
		switch f := devices[name]; verb {
		case "launch":
			devices[name] = w.launchForm(filepath.Join(folder, name))
		case "state":
			return f.state()
		case "page":
			return f.pages()
		case "save":
			return f.save()
		case "quit":
			f.Close()
		}
		return ""
	})
}

var knownForm = &client.Knows{Table: "form", Columns: []client.KnownColumn{
	{Name: "id", Type: "int4"}, {Name: "title", Type: "text"}, {Name: "points", Type: "int4"},
	{Name: "budget", Type: "int4", Null: true}, {Name: "starts", Type: "timestamp"}, {Name: "ratio", Type: "float8", Null: true},
	{Name: "mood", Type: "mood"}, {Name: "hours", Type: "int4[]"}, {Name: "secret", Type: "text", Null: true, Absent: true},
}}

// goForm is the app in Go.
type goForm struct {
	*client.Client
	w     *world
	first *client.Query

	mu    sync.Mutex
	given []client.Row
}

func (w *world) launchForm(file string) *goForm {
	f := &goForm{w: w}
	options := client.Options{Addrs: []string{w.Nodes[0].Addr}, User: "1", Storage: client.File(file)}
	options.Token = client.StaticToken(sign(1, 10*patience, nil))
	options.Observer.Shown = func(s *client.Snapshot, changed []uint32) {
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, id := range changed {
			f.given = append(f.given, s.Results[id].Rows...)
		}
	}
	var err error
	f.Client, err = client.New(options)
	w.must(err)
	f.Pause()
	f.first = f.watch(`{"from": "form", "limit": 2}`, nil)
	f.Resume()
	return f
}

func (f *goForm) watch(text string, params client.Values) *client.Query {
	opened, err := f.OpenAll([]client.Spec{{Query: text, Params: params, Knows: knownForm}})
	f.w.must(err)
	return opened[0]
}

func (f *goForm) state() string {
	f.w.must(f.CatchUp(f.w.ctx()))
	s := f.Snapshot()
	state := s.Results[f.first.ID()].State.String()
	if reason := s.Results[f.first.ID()].Reason; reason != nil {
		state = string(reason.Code)
	}
	if s.Outdated != nil {
		state += " " + string(s.Outdated.Code)
	}
	return state
}

func (f *goForm) pages() string {
	rows := f.first.Result().Rows
	second := f.watch(`{"from": "form", "limit": 2, "after": {"id": {"param": "id"}}}`, client.Values{"id": rows[1].Get("id")})
	defer second.Close()
	more, err := second.Complete(f.w.ctx())
	f.w.must(err)
	return fmt.Sprint(rows[0].Get("id"), rows[1].Get("id"), more.Rows[0].Get("id"))
}

// save takes some values from a struct, in which one that the row lacks would be zero.
func (f *goForm) save() string {
	f.mu.Lock()
	given := slices.Concat(f.given, f.first.Result().Rows)
	f.given = nil
	f.mu.Unlock()
	for _, r := range given {
		var fields struct {
			Title  string
			Budget int64
		}
		text, _ := json.Marshal(r)
		f.w.must(json.Unmarshal(text, &fields))
		values := client.Values{}
		for _, name := range r.Columns() {
			values[name] = r.Get(name)
		}
		values["title"], values["budget"] = fields.Title, fields.Budget
		write, err := f.Write(client.Update(r.Table(), values).IfUnchanged("title", "budget", "starts", "ratio", "hours"))
		f.w.must(err)
		if err := write.Wait(f.w.ctx()); err != nil {
			return err.Error()
		}
	}
	return "saved"
}
