package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// startConditionCases returns the cases of spec/conditions.txt, and a world with their tables.
func startConditionCases(t *testing.T) (*world, []string) {
	t.Parallel()
	text, err := os.ReadFile("../spec/conditions.txt")
	if err != nil {
		t.Fatal(err)
	}
	parts := strings.Split(string(text), "\ncase ")
	var names, ddl []string
	for _, match := range regexp.MustCompile(`(?m)^table (\w+) (.*)$`).FindAllStringSubmatch(parts[0], -1) {
		names, ddl = append(names, match[1]), append(ddl, match[2])
	}
	return start(t, openTables(strings.Join(ddl, ";"), names...), devcluster.Options{}), parts[1:]
}

// editor is a device that shows the row 1 of a table.
type editor struct {
	*user
	table string
	query *client.Query

	options client.Options
}

func (w *world) editor(person int, table string, options client.Options) editor {
	u := w.connect(person, options)
	w.must(u.CatchUp(w.ctx()))
	return editor{u, table, u.complete(`{"from": "`+table+`"}`, nil), options}
}

func (w *world) storingEditor(person int, table string) editor {
	return w.editor(person, table, client.Options{Storage: client.File(filepath.Join(w.TempDir(), "state"))})
}

func (w *world) restarted(e editor) editor {
	e.Close()
	return w.editor(e.person, e.table, e.options)
}

func (w *world) discardAll(e editor) {
	for _, k := range e.KeptWrites() {
		w.must(k.Discard())
	}
}

// form gives an operation the row on which it was made.
type form func(client.Op) client.Op

func formOf(row client.Row) form { return func(op client.Op) client.Op { return op.Seen(row) } }

func formOfCopy(literals string) form {
	return func(op client.Op) client.Op { return op.RawSeen(copyOf(literals)) }
}

// literalsOf has some of the columns of the row 1.
func literalsOf(row client.Row, columns ...string) string {
	values := map[string]any{}
	for _, column := range columns {
		values[column] = row.Get(column)
	}
	values["id"] = "1"
	text, _ := json.Marshal(values) // cannot fail
	return string(text)
}

func (w *world) fetched(table string) string {
	return w.value(`SELECT to_jsonb(t) || '{"id": "1"}' FROM ` + table + " t")
}

func (e editor) shown() client.Row { return e.query.Result().Rows[0] }

func (e editor) setOffline(offline bool) {
	if offline {
		e.Pause()
	} else {
		e.Resume()
	}
}

func (w *world) outcomeOf(write *client.Write) string {
	err := write.Wait(w.ctx())
	if err != nil && codeOf(err) == "" {
		w.must(err)
	} else if err != nil {
		return string(codeOf(err))
	}
	return "saved"
}

func (w *world) retry(e editor, write *client.Write, anyway bool) *client.Write {
	kept := e.KeptWrites()
	k := kept[slices.IndexFunc(kept, func(k client.KeptWrite) bool { return k.Ref == write.Ref() })]
	retry := k.Retry
	if anyway {
		retry = k.RetryAnyway
	}
	write, err := retry()
	w.must(err)
	return write
}

// opOfStep takes the words of a case's write, insert or delete.
func (w *world) opOfStep(table string, words []string, forms map[string]form) client.Op {
	values := client.Values{"id": "1"}
	makeOp := map[string]func(string, client.Values) client.Op{"write": client.Update, "insert": client.Insert, "delete": client.Delete}[words[0]]
	if words[0] == "delete" {
		words = slices.Insert(words, 2, "{}")
	}
	w.must(json.Unmarshal([]byte(words[2]), &values))
	op := makeOp(table, values)
	if len(words) > 4 {
		op = op.IfUnchanged(strings.Split(words[4], ",")...)
	}
	if len(words) > 5 {
		op = forms[words[5]](op)
	}
	return op
}

func TestTheSharedCasesOfConditions(t *testing.T) {
	w, cases := startConditionCases(t)
	for i, text := range slices.Concat(cases, cases) {
		steps, readsAgain := strings.Split(strings.TrimSpace(text), "\n"), i < len(cases)
		table, _, _ := strings.Cut(steps[0], ":")
		w.exec("DELETE FROM " + table + "; INSERT INTO " + table + " VALUES (1)")
		e := w.storingEditor(i+1, table)
		writes, forms := map[string]*client.Write{}, map[string]form{}
		for _, step := range steps[1:] {
			words := strings.Fields(step)
			sql := strings.NewReplacer("ALTER TABLE", "ALTER TABLE", "TABLE", table).Replace(strings.Join(words[1:], " "))
			switch words[0] {
			case "write", "insert", "delete":
				if writes[words[1]] = e.write(w.opOfStep(table, words, forms)); readsAgain {
					e.query.Result()
				}
			case "want":
				for _, word := range words[1:] {
					if name, want, _ := strings.Cut(word, "="); w.outcomeOf(writes[name]) != want {
						t.Errorf("%s (reading again: %v): %s is %s", steps[0], readsAgain, name, w.outcomeOf(writes[name]))
					}
				}
				e.untilVisible()
				e.query.Result()
			case "retry":
				writes[words[1]] = w.retry(e, writes[words[1]], len(words) > 2)
			case "form":
				forms[words[1]] = formOf(e.shown())
			case "copy":
				forms[words[1]] = formOfCopy(literalsOf(e.shown(), strings.Split(words[2], ",")...))
			case "fetch":
				forms[words[1]] = formOfCopy(w.fetched(table))
			case "discard":
				w.discardAll(e)
			case "restart":
				e = w.restarted(e)
			case "sql":
				w.exec(sql)
			case "sync":
				w.must(e.CatchUp(w.ctx()))
				e.query.Result()
			case "has":
				if w.value("SELECT ("+sql+")::text FROM "+table) != "true" {
					t.Errorf("%s: the row lacks %s", steps[0], sql)
				}
			default:
				e.setOffline(words[0] == "offline")
			}
		}
		e.Close()
	}
}

func TestAConditionGoesByWhatTheAppWasHanded(t *testing.T) {
	w, _ := startConditionCases(t)
	w.exec("INSERT INTO plain VALUES (1)")
	e := w.editor(1, "plain", client.Options{})
	try := func(when, want string) {
		t.Helper()
		write := e.write(client.Update("plain", client.Values{"id": "1", "body": when}).IfUnchanged("version"))
		if got := w.outcomeOf(write); got != want {
			t.Errorf("%s, the write is %s", when, got)
		}
	}
	overtake := func() {
		w.exec("UPDATE plain SET version = version + 1")
		w.must(e.CatchUp(w.ctx()))
	}
	overtake()
	try("with the replica ahead", "changed")
	e.shown()
	try("after a result", "saved")
	overtake()
	e.Snapshot()
	try("after a snapshot", "saved")
	e.open(`{"from": "plain", "limit": 5}`, nil) // which keeps the row in the replica
	e.query.Close()
	overtake()
	try("after its query was closed", "changed")
}

func TestAConditionOnARowWhoseResultIsForgottenIsRefused(t *testing.T) {
	w, _ := startConditionCases(t)
	w.exec("INSERT INTO plain SELECT generate_series(1, 301)")
	u := w.connect(1, client.Options{})
	_, err := u.Open(`{"from": "plain"}`, nil) // whose results are never read
	w.must(err)
	w.must(u.CatchUp(w.ctx()))
	for id := 1; id <= 300; id++ {
		q, err := u.Open(fmt.Sprintf(`{"from": "plain", "where": ["id", "=", "%d"]}`, id), nil)
		w.must(err)
		for len(q.Result().Rows) == 0 {
			<-q.Changed()
		}
		q.Close()
	}
	w.exec("UPDATE plain SET version = 10")
	w.must(u.CatchUp(w.ctx()))
	raise := func(id string) client.Op {
		return client.Update("plain", client.Values{"id": id, "version": 2}).IfUnchanged("version")
	}
	if _, err := u.Write(raise("1")); !errors.Is(err, client.ErrNotSeen) {
		t.Errorf("a write on a forgotten result gives %v", err)
	}
	for id, want := range map[string]string{"300": "changed", "301": "saved"} {
		if got := w.outcomeOf(u.write(raise(id))); got != want {
			t.Errorf("the write to row %s is %s", id, got)
		}
	}
}

// Each edit adds a word to the text that it was made on, so the text in Postgres says which edits its maker had seen.
func TestNoEditReplacesOneThatItsMakerHadNotSeen(t *testing.T) {
	w, _ := startConditionCases(t)
	for seed := range 24 {
		r, table, alone := rand.New(rand.NewPCG(uint64(seed), 0)), []string{"plain", "raised", "deferred"}[seed%3], seed < 6
		w.exec("DELETE FROM " + table + "; INSERT INTO " + table + " VALUES (1, '')")
		editors := []editor{w.editor(seed+1, table, client.Options{})}
		for !alone && len(editors) < 3 {
			editors = append(editors, w.editor(seed+1+100*(len(editors)%2), table, client.Options{}))
		}
		saved, tried := w.editAtRandom(r, editors)
		editors[0].untilVisible()
		words := strings.Fields(w.value("SELECT body FROM " + table))
		slices.Sort(words)
		if slices.Sort(saved); !slices.Equal(words, saved) || alone && len(saved) < tried {
			t.Errorf("seed %d: of %d tries, %v are saved, and Postgres has %v", seed, tried, saved, words)
		}
		for _, e := range editors {
			e.Close()
		}
	}
}

func (w *world) editAtRandom(r *rand.Rand, editors []editor) (saved []string, tried int) {
	words, forms := map[*client.Write]string{}, map[int]client.Row{}
	for step := range 60 {
		at, word := r.IntN(len(editors)), fmt.Sprint("w", step)
		e, row := editors[at], editors[at].shown()
		w.exec("SELECT pg_sleep(0.001)") // in which the replica may get ahead
		switch form, has := forms[at]; r.IntN(10) {
		case 0:
			forms[at] = row
		case 1:
			e.setOffline(r.IntN(3) == 0)
		case 2:
			e.write(client.Update(e.table, client.Values{"id": "1", "status": word}))
		case 3:
			if kept := e.KeptWrites(); len(kept) > 0 {
				k := kept[r.IntN(len(kept))]
				write, err := k.Retry()
				w.must(err)
				all := strings.Fields(strings.Trim(string(k.Ops[0].Row["body"]), `"`))
				words[write] = all[len(all)-1]
			}
		case 4:
			if has && len(editors) > 1 {
				words[e.write(addWord(form, word).Seen(form))] = word
			}
		default:
			words[e.write(addWord(row, word))] = word
		}
	}
	for _, e := range editors {
		e.Resume()
	}
	for write, word := range words {
		if w.outcomeOf(write) == "saved" {
			saved = append(saved, word)
		}
	}
	return saved, len(words)
}

func addWord(to client.Row, word string) client.Op {
	values := client.Values{"id": "1", "body": to.Get("body").(string) + " " + word}
	if to.Table() == "plain" {
		values["version"] = to.Get("version").(int64) + 1
	}
	return client.Update(to.Table(), values).IfUnchanged("version")
}

func TestEachEditOfALongChainNamesOneWrite(t *testing.T) {
	w, _ := startConditionCases(t)
	w.exec("INSERT INTO raised VALUES (1)")
	var mu sync.Mutex
	var most, guarded int
	e := w.editor(1, "raised", client.Options{Observer: client.Observer{Sent: func(frame []byte) {
		var sent protocol.Write
		mu.Lock()
		defer mu.Unlock()
		if json.Unmarshal(frame, &sent) == nil && len(sent.Ops) == 3 && sent.Ops[2].IsGuard() {
			most, guarded = max(most, len(sent.Ops[1].After)), guarded+1
		}
	}}})
	e.Pause()
	var writes []*client.Write
	for i := range 1500 { // more than the client's log keeps once they are settled
		writes = append(writes, e.write(client.Update("raised", client.Values{"id": "1", "body": fmt.Sprint(i)}).IfUnchanged("version")))
	}
	e.Resume()
	for _, write := range writes {
		w.must(write.Wait(w.ctx()))
	}
	e.save(client.Update("raised", client.Values{"id": "1", "body": "last"}).IfUnchanged("version"))
	mu.Lock()
	defer mu.Unlock()
	if most != 1 || guarded < len(writes) {
		t.Errorf("%d writes are guarded, and name up to %d others", guarded, most)
	}
}
