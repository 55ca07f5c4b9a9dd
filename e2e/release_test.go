package e2e

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/project"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

const latestNotes = `{"from": "note", "where": ["team", "=", {"param": "team"}], "order": [["id", "desc"]]}`

func declaringNotes(a app, query string) app { return a.with("queries", `{"notes": `+query+`}`) }

// release runs levada apply as a person would.
func (w *world) release(a app, flags ...string) outcome {
	w.must(os.WriteFile(w.ConfigFile, a.configText(), 0o600))
	return w.levada(append([]string{"apply", "--upstream", w.Upstream}, flags...)...)
}

func TestAnEditedQueryIsKeptUnderThePresentRulesUntilItsDate(t *testing.T) {
	t.Parallel()
	w := start(t, declaringNotes(bank, teamNotes), devcluster.Options{Nodes: 2, LogServers: 1, Tailers: 1})
	old := w.connect(1, client.Options{Addrs: w.Addrs()[1:]})
	notes := old.complete(teamNotes, old.team())
	stricter := bank
	stricter.config = strings.Replace(bank.config, `{"or": [["team", "in", {"auth": "guest"}], `, `{"and": [["id", "<", 50], `, 1)
	next := declaringNotes(stricter, latestNotes)

	stored := func() string { return w.value("SELECT jsonb_agg(note ORDER BY name)::text FROM levada.synced") }
	before := stored()
	w.release(next).want(1, "nothing was applied", "lacks: notes\n", " --keep-until 20", " --withdraw notes")
	w.release(next, "--keep-until", "2020-01-01").want(1, "has passed")
	w.release(next, "--keep-until", "1/6/2099").want(1, "takes a date such as")
	if stored() != before {
		t.Error("a refused apply has changed the configuration")
	}

	kept := w.release(next, "--keep-until", "2099-06-01")
	kept.want(0, "former notes until 2099-06-01 23:59 UTC")
	label := regexp.MustCompile(`notes@\w+`).FindString(kept.text)
	old.agree(notes, "SELECT id, team, body FROM note WHERE team = 1 AND id < 50 ORDER BY id")
	w.connect(2, client.Options{}).complete(latestNotes, client.Values{"team": 2})
	w.release(next).want(0, "in force already")
	w.release(next, "--withdraw", "notes").want(0, "no former query to withdraw as notes", "give --withdraw "+label)
	used := regexp.MustCompile(label + ` +2099-06-01 23:59 UTC +1 +\w+ ago`)
	w.until("another node's status shows its use", func() bool { return used.MatchString(w.levada("status", "--admin", w.Nodes[0].Admin).text) })
	if old.Snapshot().Outdated != nil {
		t.Error("an app whose query is kept is outdated")
	}

	w.release(next, "--redate", label, "--keep-until", time.Now().Add(3*time.Second).Format(time.RFC3339)).want(0, label)
	old.refused(notes, protocol.Undeclared, "update the app")
	old.await("it is outdated", func(s *client.Snapshot) bool { return s.Outdated != nil })
	w.release(declaringNotes(bank, teamNotes), "--withdraw", "notes").want(0, "Withdrew notes.")
	old.await("it is current again", func(s *client.Snapshot) bool { return s.Outdated == nil })
}

func TestAStartAndAResumeKeepTheQueriesThatTheirFileLacks(t *testing.T) {
	t.Parallel()
	w := start(t, declaringNotes(bank, teamNotes), devcluster.Options{})
	w.must(w.Nodes[0].Stop())
	w.must(os.WriteFile(w.ConfigFile, declaringNotes(bank, latestNotes).configText(), 0o600))
	w.restart(w.Nodes[0])
	w.must(os.WriteFile(w.ConfigFile, declaringNotes(bank, teamAccounts).configText(), 0o600))
	w.levada("resume", "--migrated", "--upstream", w.Upstream).want(0, "Older apps may open the former notes until")
	u := w.connect(1, client.Options{})
	for _, query := range []string{teamAccounts, teamNotes, latestNotes} {
		u.complete(query, u.team())
	}
}

// The dropped column has a restore give the others new numbers.
var renamable = app{
	ddl: `CREATE TABLE book (id int PRIMARY KEY, gone int, title text, author text, shelf text);
		ALTER TABLE book DROP gone; INSERT INTO book VALUES (1, 'title', 'author', 'shelf')`,
	config: `{"tables": {"book": {"sync_new_columns": true}}, "rules": {"book": {"read": true, "write": true, ` + allColumns + `}}}`,
}

const swap = "ALTER TABLE book RENAME author TO t; ALTER TABLE book RENAME shelf TO author; ALTER TABLE book RENAME t TO shelf"

func TestQueuedWritesKeepTheirColumnsThroughADumpAndItsRestore(t *testing.T) {
	t.Parallel()
	bin := postgresWithPgDump(t)
	for _, swapped := range []string{"before the dump", "before levada resume", "at last"} {
		t.Run(swapped, func(t *testing.T) {
			t.Parallel()
			w := start(t, renamable, devcluster.Options{Postgres: localpg.Options{Bin: bin}})
			run, d := w.postgresPrograms(bin), &device{user: &user{world: w, person: 1}, storage: client.File(w.TempDir() + "/state")}
			d.start()
			d.agree(d.books, "TABLE book")
			d.setOffline(true)
			d.await("it is offline", func(s *client.Snapshot) bool { return !s.Live })
			retitled := d.write(client.Update("book", client.Values{"id": 1, "title": "new"}))
			moved := d.write(client.Update("book", client.Values{"id": 1, "shelf": "new"}))
			w.exec("ALTER TABLE book RENAME title TO name")
			if swapped == "before the dump" {
				w.exec(swap)
			}
			if w.pause(); !run(`pg_dump -Fc -f dump "$APP"`) {
				t.FailNow()
			}
			w.until("the restore is through", func() bool { return run(freeSlots + afresh + byPsql) })
			w.db.Reset()
			if swapped == "before levada resume" {
				w.exec("DROP EVENT TRIGGER levada_ddl, levada_start, levada_drop, levada_rewrite;" + swap)
			}
			w.resume("--whole")
			w.exec("ALTER TABLE book RENAME name TO heading")
			if swapped == "at last" {
				w.exec(swap)
			}
			d.setOffline(false)
			w.must(retitled.Wait(w.ctx()))
			w.asksAbout("book.author", "book.shelf")
			w.exec(swap)
			w.must(moved.Wait(w.ctx()))
			d.untilVisible()
			if book := w.value("SELECT book::text FROM book"); book != "(1,new,author,new)" {
				t.Errorf("the row is %s", book)
			}
			old := d.complete(`{"from": "book", "where": ["title", "=", "new"]}`, nil)
			if rows := d.Snapshot().Results[old.ID()].Rows; len(rows) != 1 || fmt.Sprint(rows[0].Get("title")) != "new" {
				t.Errorf("a query by the former name gave %v", rows)
			} else if text := rows[0].AppendJSONForAnyApp(nil, (*row.Type).AppendJSON); !strings.Contains(string(text), `"title":"new"`) {
				t.Errorf("a native app gets %s", text)
			}
		})
	}
}

// reassignAll is levada apply, with a --reassign for every name that has passed on.
func (w *world) reassignAll() { w.must(project.ReassignAll(w.ctx(), w.Upstream)) }

// asksAbout waits until levada status fails, and gives the command that reassigns just these names.
func (w *world) asksAbout(names ...string) {
	command := "levada apply --reassign " + strings.Join(names, " --reassign ") + "\n"
	w.until("the status has "+command, func() bool {
		status := w.levada("status", "--admin", w.Nodes[0].Admin)
		return status.status != 0 && strings.Contains(status.text+"\n", command)
	})
}

func TestALoneNodesFlagAnswersOnlyAtTheFirstStartThatHasIt(t *testing.T) {
	t.Parallel()
	w := start(t, renamable, devcluster.Options{})
	node := w.Nodes[0]
	w.exec(swap)
	w.asksAbout("book.author", "book.shelf")
	w.until("the log has the command", func() bool { return strings.Contains(node.Tail(), "levada apply --reassign book.author") })
	w.must(node.Stop())
	node.Args = append(node.Args, "--reassign", "book.author", "--reassign", "book.shelf")
	w.restart(node)
	w.connect(1, client.Options{}).save(client.Update("book", client.Values{"id": 1, "shelf": "new"}))
	if book := w.value("SELECT book::text FROM book"); book != "(1,title,new,shelf)" {
		t.Errorf("the row is %s", book)
	}
	w.exec(swap)
	w.must(node.Stop())
	w.restart(node)
	w.asksAbout("book.author", "book.shelf")
}

const swapOfLabels = "ALTER TYPE state RENAME VALUE 'done' TO 't'; ALTER TYPE state RENAME VALUE 'open' TO 'done'; " +
	"ALTER TYPE state RENAME VALUE 't' TO 'open'"

var jobsWithStates = app{
	ddl: `CREATE TYPE state AS ENUM ('open', 'done'); CREATE DOMAIN phase AS state;
		CREATE TABLE job (id int PRIMARY KEY, status state, phases phase[]); INSERT INTO job VALUES (1);
		CREATE TABLE seat (id int PRIMARY KEY, person int, guest int); INSERT INTO seat VALUES (1, 1, 1)`,
	config: `{"tables": {"job": {}, "seat": {}}, "rules": {"job": {"read": true, ` + allColumns + `,
		"write": {"exists": {"from": "seat", "on": {"id": "id"}, "where": ["person", "=", {"auth": "sub"}]}}}}}`,
}

func TestANodeThatHasYetToHearOfAMigrationWritesNothingByItsNames(t *testing.T) {
	t.Parallel()
	const swapOfRule = "ALTER TABLE seat RENAME person TO t; ALTER TABLE seat RENAME guest TO person; ALTER TABLE seat RENAME t TO guest"
	for _, c := range []struct {
		migration string
		values    client.Values
		want      string
	}{
		{swapOfLabels, client.Values{"id": 1, "status": "done"}, "(1,done,)"},
		{swapOfLabels, client.Values{"id": 1, "phases": []string{"done"}}, "(1,,{done})"},
		{swapOfRule, client.Values{"id": 1, "status": "done"}, "(1,done,)"},
	} {
		t.Run(c.want, func(t *testing.T) {
			t.Parallel()
			w := start(t, jobsWithStates, devcluster.Options{LogServers: 1, Tailers: 1})
			u := w.connect(1, client.Options{})
			u.complete(`{"from": "job", "select": ["id"]}`, nil)
			w.Tailers[0].Pause()
			w.exec(c.migration)
			write := u.write(client.Update("job", c.values))
			w.until("the write is put off", func() bool { return strings.Contains(w.Nodes[0].Tail(), "has yet to hear of it") })
			w.exec(c.migration)
			w.Tailers[0].Resume()
			w.must(write.Wait(w.ctx()))
			if job := w.value("SELECT job::text FROM job"); job != c.want {
				t.Errorf("the row is %s", job)
			}
		})
	}
}

// Postgres reads the label before the trigger waits, and the labels are the node's again when that wait ends.
func TestAWriteKeepsItsLabelIfASwapIsUndoneWhileItWaits(t *testing.T) {
	t.Parallel()
	slow := jobsWithStates
	slow.ddl += `; CREATE FUNCTION wait() RETURNS trigger LANGUAGE plpgsql AS
		$$ BEGIN PERFORM pg_advisory_xact_lock(7); RETURN NULL; END $$;
		CREATE TRIGGER wait AFTER UPDATE ON job FOR EACH ROW EXECUTE FUNCTION wait()`
	w := start(t, slow, devcluster.Options{LogServers: 1, Tailers: 1})
	u := w.connect(1, client.Options{})
	u.complete(`{"from": "job", "select": ["id"]}`, nil)
	w.Tailers[0].Pause()
	w.exec(swapOfLabels)
	undoing, err := w.db.Begin(w.ctx())
	w.must(err)
	_, err = undoing.Exec(w.ctx(), "SELECT pg_advisory_xact_lock(7); "+swapOfLabels)
	w.must(err)
	write := u.write(client.Update("job", client.Values{"id": 1, "status": "done"}))
	w.until("the write waits or is put off", func() bool {
		return w.value("SELECT count(*) FROM pg_locks WHERE objid = 7 AND NOT granted") != "0" ||
			strings.Contains(w.Nodes[0].Tail(), "has yet to hear of it")
	})
	w.must(undoing.Commit(w.ctx()))
	w.Tailers[0].Resume()
	w.must(write.Wait(w.ctx()))
	if status := w.value("SELECT status::text FROM job"); status != "done" {
		t.Errorf("the write has stored %s", status)
	}
}

// A prepared statement takes its snapshot before it waits for the migration's lock, and is planned again under that.
func TestAPreparedWriteThatWaitsForASwapSeesIt(t *testing.T) {
	t.Parallel()
	w := start(t, renamable, devcluster.Options{})
	w.connect(1, client.Options{}).save(client.Update("book", client.Values{"id": 1, "shelf": "new"}))
	writer, err := w.db.Acquire(w.ctx())
	w.must(err)
	defer writer.Release()
	enter := func() error {
		return writer.QueryRow(w.ctx(), `WITH unread AS (SELECT shelf FROM book)
			SELECT levada.numbers_once('book'::regclass, '{"shelf": 5}')`).Scan(nil)
	}
	w.must(enter())
	migration, err := w.db.Begin(w.ctx())
	w.must(err)
	_, err = migration.Exec(w.ctx(), swap)
	w.must(err)
	entered := make(chan error)
	go func() { entered <- enter() }()
	w.until("it waits", func() bool {
		return w.value("SELECT count(*) FROM pg_locks WHERE relation = 'book'::regclass AND NOT granted AND pid = $1", writer.Conn().PgConn().PID()) == "1"
	})
	w.must(migration.Commit(w.ctx()))
	if err := <-entered; err == nil || !strings.Contains(err.Error(), "renamed") {
		t.Errorf("the check gave %v", err)
	}
}

// The second way gives no basis, as the last release's Go client never does.
func TestAWriteFromBeforeTheFirstRowsIsSavedIfItsColumnIsMadeAgain(t *testing.T) {
	t.Parallel()
	w := start(t, renamable, devcluster.Options{})
	for _, comeBack := range []func(*device){func(d *device) { d.setOffline(false) }, (*device).comeBack} {
		d := &device{user: &user{world: w, person: 1}, storage: client.File(w.TempDir() + "/state"), offline: true}
		d.start()
		d.retitle(1, "new")
		w.until("a dial has failed", func() bool {
			d.mu.Lock()
			defer d.mu.Unlock()
			return len(d.closes) > 0
		})
		w.exec("ALTER TABLE book DROP title, ADD title text DEFAULT 'made again'")
		w.settled()
		comeBack(d)
		d.await("its queue is settled", func(s *client.Snapshot) bool { return s.Live && s.Pending == 0 })
		d.keeps("")
		if title := w.value("SELECT title FROM book"); title != "new" {
			t.Errorf("the new column has %q", title)
		}
	}
}
