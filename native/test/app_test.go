//go:build cgo

// Package test drives the real library from a C program, against real nodes. `make test-native` runs it.
package test

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/devcluster/clustertest"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/session/auth"
)

const (
	secret   = "a secret for the tests of the native core"
	patience = 90 * time.Second
)

type object = map[string]any

// hostCommand builds the C program. LEVADA_NATIVE may name a folder with another liblevada.so, which CC must then fit, and
// LEVADA_NATIVE_RUN a command that runs such programs.
var hostCommand = sync.OnceValues(func() ([]string, error) {
	folder, _ := filepath.Abs(cmp.Or(os.Getenv("LEVADA_NATIVE"), "../../bin/native-test")) // other tests build and load bin's own meanwhile
	host, compiler := filepath.Join(folder, "native-host"), cmp.Or(os.Getenv("LEVADA_NATIVE_CC"), "cc")
	steps := []*exec.Cmd{exec.Command(compiler, "-O2", "-Wall", "-Wextra", "-Werror", "-I..", "-o", host, "testdata/host.c",
		"-L"+folder, "-Wl,-rpath,"+folder, "-llevada", "-lpthread")}
	if os.Getenv("LEVADA_NATIVE") == "" {
		steps = append([]*exec.Cmd{exec.Command("../build.sh", filepath.Join(folder, "liblevada.so"))}, steps...)
	}
	for _, step := range steps {
		if output, err := step.CombinedOutput(); err != nil {
			return nil, fmt.Errorf("%s: %w\n%s", step, err, output)
		}
	}
	return append(strings.Fields(os.Getenv("LEVADA_NATIVE_RUN")), host), nil
})

// world is a cluster whose tables anybody may read and write, and a directory for stores.
type world struct {
	testing.TB
	*devcluster.Cluster
	db        *pgx.Conn
	directory string
}

func start(t testing.TB, options devcluster.Options, ddl string, config object, tables ...string) *world {
	synced, rules := object{}, object{}
	for _, table := range tables {
		all := object{"columns": "all"}
		synced[table], rules[table] = object{}, object{"read": true, "write": true, "insert": all, "update": all}
	}
	whole := object{"auth": object{"secret": secret}, "text_order": "levada", "tables": synced, "rules": rules}
	maps.Copy(whole, config)
	w := &world{TB: t, directory: t.TempDir()}
	options.Config, _ = json.Marshal(whole)
	options.Postgres.Settings = map[string]string{"fsync": "off", "shared_buffers": "32MB"}
	options.Prepare = func(ctx context.Context, url string) (err error) {
		if w.db, err = pgx.Connect(ctx, url); err == nil {
			_, err = w.db.Exec(ctx, ddl)
		}
		return err
	}
	w.Cluster = clustertest.Start(t, options)
	t.Cleanup(func() { w.db.Close(context.Background()) })
	return w
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

// value runs SQL, and returns the text of its one cell.
func (w *world) value(sql string) (text string) {
	w.Helper()
	w.must(w.db.QueryRow(w.Context(), "SELECT coalesce(("+sql+")::text, '')").Scan(&text))
	return text
}

func (w *world) exec(sql string) {
	w.Helper()
	_, err := w.db.Exec(w.Context(), sql)
	w.must(err)
}

// app is one process, with what it has been told. It takes in events only while the test waits for something.
type app struct {
	*world
	process *exec.Cmd
	input   io.Writer
	lines   chan string

	lifetime   time.Duration // of the tokens that it gives when it is asked
	tokens     int
	wantsToken bool

	took     time.Duration // by the last call
	received int           // rows, not counting those that a difference keeps
	results  map[string]*result
	outcomes map[string]object
	latest   map[string]object // of each other kind of event
}

type result struct {
	number any
	state  string
	rows   []object
}

// launch starts a process, after a shell command if one is given.
func (w *world) launch(before ...string) *app {
	w.Helper()
	command, err := hostCommand()
	w.must(err)
	if len(before) > 0 {
		command = append([]string{"sh", "-c", before[0] + `; exec "$@"`, "sh"}, command...)
	}
	a := &app{world: w, process: exec.Command(command[0], command[1:]...), lines: make(chan string, 1<<16), lifetime: time.Hour}
	a.input, _ = a.process.StdinPipe()
	output, _ := a.process.StdoutPipe()
	a.process.Stderr = os.Stderr
	w.must(a.process.Start())
	w.Cleanup(a.kill)
	go func() {
		defer close(a.lines)
		for reader := bufio.NewReader(output); ; {
			line, err := reader.ReadString('\n')
			if err != nil {
				return
			}
			a.lines <- line
		}
	}()
	return a
}

func (a *app) kill() {
	_ = a.process.Process.Kill()
	_ = a.process.Wait()
}

// tryOpen opens the client of user 1, unless the options say otherwise.
func (a *app) tryOpen(options object) object {
	all := object{"addrs": a.Addrs(), "user": "1", "directory": a.directory}
	maps.Copy(all, options)
	a.results, a.outcomes, a.latest = map[string]*result{}, map[string]object{}, map[string]object{}
	return a.try("open " + text(all))
}

func (a *app) open(options object) *app {
	a.Helper()
	if reply := a.tryOpen(options); reply["error"] != nil {
		a.Fatal(reply)
	}
	return a
}

// openOffline opens a client that reaches no node, since it is never given a token.
func (a *app) openOffline() *app {
	a.Helper()
	a.lifetime = 0
	return a.open(nil)
}

func text(value any) string {
	encoded, _ := json.Marshal(value)
	return string(encoded)
}

func (a *app) parse(text string, into any) {
	a.Helper()
	decoder := json.NewDecoder(bytes.NewReader([]byte(text)))
	decoder.UseNumber()
	if err := decoder.Decode(into); err != nil {
		a.Fatalf("%v: %.500s", err, text)
	}
}

// next takes in a line, and returns its reply if it has one.
func (a *app) next(deadline <-chan time.Time, waitingFor string) (reply object) {
	a.Helper()
	var line string
	select {
	case line = <-a.lines:
	case <-deadline:
		a.Fatalf("gave up waiting for %s, with %v", waitingFor, a.latest)
	}
	if line == "" {
		a.Fatalf("the process ended before %s", waitingFor)
	}
	fields := strings.Split(line, "\t")
	var events []object
	if a.parse(fields[len(fields)-1], &events); len(fields) == 3 {
		nanoseconds, _ := strconv.Atoi(fields[0])
		a.took = time.Duration(nanoseconds)
		if a.parse(fields[1], &reply); reply["event"] != nil {
			a.apply(reply)
		}
	}
	for _, event := range events {
		a.apply(event)
	}
	return reply
}

func (a *app) apply(event object) {
	switch kind := event["event"].(string); kind {
	case "result":
		id, next := fmt.Sprint(event["query"]), &result{state: event["state"].(string), number: event["result"]}
		for _, item := range event["rows"].([]any) {
			if row, isNew := item.(object); isNew {
				next.rows, a.received = append(next.rows, row), a.received+1
				continue
			}
			from, _ := item.([]any)[0].(json.Number).Int64()
			count, _ := item.([]any)[1].(json.Number).Int64()
			next.rows = append(next.rows, a.results[id].rows[from:from+count]...)
		}
		a.results[id] = next
	case "outcome":
		a.outcomes[fmt.Sprint(event["write"])] = event
	case "token":
		a.wantsToken = true
	default:
		a.latest[kind] = event
	}
}

func (a *app) send(format string, args ...any) {
	if len(args) > 0 {
		format = fmt.Sprintf(format, args...)
	}
	_, err := io.WriteString(a.input, strings.ReplaceAll(format, "\n", " ")+"\n")
	a.must(err)
}

func (a *app) try(format string, args ...any) (reply object) {
	a.Helper()
	a.send(format, args...)
	for deadline := time.After(patience); reply == nil; {
		reply = a.next(deadline, "a reply")
	}
	return reply
}

func (a *app) call(format string, args ...any) object {
	a.Helper()
	reply := a.try(format, args...)
	if reply["error"] != nil {
		a.Fatalf("%.200s: %v", format, reply)
	}
	return reply
}

func code(reply object) any {
	failure, _ := reply["error"].(object)
	return failure["code"]
}

func (w *world) token(lifetime time.Duration) string {
	token, err := auth.Sign(auth.Config{Secret: secret}, query.Values{"sub": []byte("1")}, time.Now().Add(lifetime))
	w.must(err)
	return token
}

func (a *app) until(what string, holds func() bool) {
	a.Helper()
	for deadline := time.After(patience); !holds(); {
		if a.wantsToken && a.lifetime > 0 {
			a.wantsToken, a.tokens = false, a.tokens+1
			a.call(`{"do": "token", "token": %q}`, a.token(a.lifetime))
		} else {
			a.next(deadline, what)
		}
	}
}

func (a *app) watch(query string) string {
	a.Helper()
	return fmt.Sprint(a.call(`{"do": "open", "query": %s}`, query)["query"])
}

func (a *app) complete(query string) []object {
	a.Helper()
	a.until("a complete result", func() bool { return a.results[query].state == "complete" })
	return a.results[query].rows
}

func (a *app) write(format string, args ...any) string {
	a.Helper()
	return fmt.Sprint(a.call(`{"do": "write", "ops": [`+format+`]}`, args...)["write"])
}

func (a *app) outcome(write string) object {
	a.Helper()
	a.until("an outcome", func() bool { return a.outcomes[write] != nil })
	return a.outcomes[write]
}

// catchUp returns when all writes are settled, and all commits are shown.
func (a *app) catchUp() {
	a.Helper()
	a.outcome(fmt.Sprint(a.call(`{"do": "catch_up"}`)["write"]))
}

func (a *app) status(field string) string { return fmt.Sprint(a.latest["status"][field]) }

// column lists a column of a result.
func (a *app) column(query, name string) string {
	var values []string
	for _, row := range a.results[query].rows {
		values = append(values, fmt.Sprint(row[name]))
	}
	return strings.Join(values, " ")
}

func (w *world) expect(what string, got, want any) {
	w.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		w.Fatalf("%s: got %.600s, want %.600s", what, fmt.Sprint(got), fmt.Sprint(want))
	}
}

// storeFile is that of the only user who has one.
func (w *world) storeFile() string {
	w.Helper()
	files, _ := filepath.Glob(filepath.Join(w.directory, "*", "levada.db"))
	w.expect("stores", len(files), 1)
	return files[0]
}
