package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/devcluster/clustertest"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// These tests need the native library and a toolchain, so they have stages of their own: make test-dart test-kotlin.

// phone is a language whose package wraps the native core. Each command runs in a copy of its folder in packages/.
type phone struct {
	name, library string
	// The tests' types and the manual's examples are written to two files, and then all is built.
	types, manual, build string
	manualFrame          string // the text around those examples
	runTests, runManual  string
	// The same for the app of older_apps_test.go.
	formTypes, buildForm, runForm string
}

var dart = phone{
	name: "dart", library: "bin/liblevada.so", types: "test/schema.dart", manual: "test/manual.dart",
	build:    "dart pub get --offline && dart analyze --fatal-infos test",
	runTests: "dart test/main.dart", runManual: "dart test/manual.dart",
	formTypes: "form/schema.dart", runForm: "dart form/main.dart",
	buildForm: "dart pub get --offline && dart analyze --fatal-infos form",
	manualFrame: `// ignore_for_file: type=lint
		import 'dart:io';
		import 'package:levada/levada.dart';
		import 'host.dart';
		import 'schema.dart';
		void main(List<String> args) async {
			final (url, directory, userId) = (args[0], args[1], '1');
			%s
			exit(0);
		}`,
}

var kotlin = phone{
	name: "kotlin", library: "bin/jvm/liblevada.so", types: "test/Schema.kt", manual: "test/Manual.kt",
	build:    "sh build.sh build test",
	runTests: "java -Xcheck:jni -cp 'build/*' MainKt", runManual: "java -cp 'build/*' manual.ManualKt",
	formTypes: "form/Schema.kt", buildForm: "sh build.sh build form", runForm: "java -cp 'build/*' MainKt",
	manualFrame: `package manual
		import fetchToken
		import kotlinx.coroutines.*
		import levada.*
		import schema.*
		fun main(args: Array<String>): Unit = runBlocking {
			val (url, directory, userId) = Triple(args[0], java.io.File(args[1]), "1")
			val scope = this
			%s
		}`,
}

func TestPhoneInKotlin(t *testing.T)                            { kotlin.testPackage(t) }
func TestPhoneInKotlinFollowsTheDemoThroughADeath(t *testing.T) { kotlin.testExample(t) }
func TestPhoneInKotlinIsCheckedThroughFaults(t *testing.T)      { kotlin.testGuests(t) }
func TestPhoneInKotlinLivesThroughMigrations(t *testing.T)      { kotlin.testMigrations(t) }

func TestPhoneInDart(t *testing.T)                            { dart.testPackage(t) }
func TestPhoneInDartFollowsTheDemoThroughADeath(t *testing.T) { dart.testExample(t) }

func TestPhoneInDartIsCheckedThroughFaults(t *testing.T) { dart.testGuests(t) }
func TestPhoneInDartLivesThroughMigrations(t *testing.T) { dart.testMigrations(t) }

// install copies the package and the library out of the checkout, as a user would.
func (p phone) install(w *world) *shell {
	programs, err := exec.Command("../scripts/toolchain.sh", p.name).Output()
	w.must(err)
	library, err := os.ReadFile("../" + p.library)
	if err != nil {
		w.Fatalf("run make test-%s: %v", p.name, err)
	}
	s := w.shell()
	w.must(os.CopyFS(s.dir, os.DirFS("../packages/"+p.name)))
	w.must(os.WriteFile(filepath.Join(s.dir, "liblevada.so"), library, 0o644))
	s.env = append(s.env, "LD_LIBRARY_PATH="+s.dir, "PUB_CACHE="+w.TempDir(), "TZ=Pacific/Auckland",
		"PATH="+filepath.Dir(clustertest.Binary(w))+":"+strings.TrimSpace(string(programs))+":"+os.Getenv("PATH"))
	return s
}

// mustRun has no limit of its own, as a compiler takes what it takes.
func (s *shell) mustRun(script string) {
	s.Helper()
	cmd := exec.CommandContext(s.Context(), "sh", "-ec", script)
	cmd.Dir, cmd.Env = s.dir, s.env
	if text, err := cmd.CombinedOutput(); err != nil {
		s.Fatalf("%s\nended with %v:\n%s", script, err, text)
	}
}

// startPhoneApp has a backend whose one mutator closes an issue if there is one, and returns its arguments.
func startPhoneApp(t *testing.T) (w *world) {
	backend := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		var request struct {
			Ticket string
			Args   json.RawMessage
		}
		_ = json.NewDecoder(r.Body).Decode(&request) // without a ticket, the claim fails
		err := pgx.BeginFunc(r.Context(), w.db, func(tx pgx.Tx) error {
			var claimed bool
			if err := tx.QueryRow(r.Context(), "SELECT levada.claim($1)", request.Ticket).Scan(&claimed); !claimed {
				return err
			}
			return tx.QueryRow(r.Context(), `WITH closed AS (UPDATE issue SET status = 9 WHERE id::text = $2::jsonb #>> '{id,$bigint}' RETURNING id),
				noted AS (INSERT INTO call VALUES ($2::jsonb))
				SELECT levada.report($1, jsonb_build_object('value', $2::jsonb)::text) FROM closed`, request.Ticket, string(request.Args)).Scan(nil)
		})
		if errors.Is(err, pgx.ErrNoRows) {
			fmt.Fprint(out, `{"outcome": "rejected", "message": "There is no such issue."}`)
		} else if err != nil {
			http.Error(out, err.Error(), http.StatusInternalServerError)
		} else {
			fmt.Fprint(out, `{"outcome": "done"}`)
		}
	}))
	t.Cleanup(backend.Close)
	files := &world{T: t}
	a := app{files.file("testdata/phones/schema.sql"), files.file("testdata/phones/levada.json")}
	w = start(t, a.with("mutators", fmt.Sprintf(`{"url": %q, "secret": "s"}`, backend.URL)), devcluster.Options{})
	return w
}

func (p phone) testPackage(t *testing.T) {
	t.Parallel()
	w := startPhoneApp(t)
	s := p.install(w)
	generate := []string{"generate", "--upstream", w.Upstream, "--" + p.name, filepath.Join(s.dir, p.types)}
	w.levada(generate...).want(0)
	w.levada(append(generate, "--check")...).want(0)
	examples := strings.Join(find(w.file("docs/phones.md"), "(?s)```"+p.name+"\n(.*?)```"), "")
	w.must(os.WriteFile(filepath.Join(s.dir, p.manual), fmt.Appendf(nil, p.manualFrame, examples), 0o644))
	s.mustRun(p.build)

	arguments := " " + w.Nodes[0].Addr + " " + t.TempDir()
	s.host(p.runTests+arguments+" first").want(-1, "killed")
	s.host(p.runTests+arguments+" second").want(0, "all passed")
	const smallDisk = `sh -c 'trap "" XFSZ; ulimit -f 4000; exec "$@"' sh `
	s.host(smallDisk+p.runTests+arguments+" full").want(0, "logged out")
	s.host(p.runManual+arguments).want(0, "Fix the login", "Saved", "There is no such issue.")
}

// host runs a program, and answers the lines in which it asks for a token, for SQL to be run, or to be killed.
func (s *shell) host(line string) outcome {
	cmd := s.command(line)
	answers, err := cmd.StdinPipe()
	s.must(err)
	program, said := background(s.T, cmd), ""
	for program.lines.Scan() {
		said += program.lines.Text() + "\n"
		switch verb, rest, _ := strings.Cut(program.lines.Text(), " "); verb {
		case "token":
			var person, seconds int
			_, err := fmt.Sscan(rest, &person, &seconds)
			s.must(err)
			fmt.Fprintln(answers, sign(person, time.Duration(seconds)*time.Second, nil))
		case "exec":
			s.exec(rest)
			fmt.Fprintln(answers)
		case "await": // Postgres streams a commit before its queries see it
			s.until(rest, func() bool { return s.value(rest) == "true" })
			fmt.Fprintln(answers)
		case "killed":
			s.must(cmd.Process.Kill())
		}
	}
	_ = cmd.Wait() // the status says the same
	return outcome{s.T, said, cmd.ProcessState.ExitCode()}
}

// testExample runs the commands of the example's README, of which the last is the program.
func (p phone) testExample(t *testing.T) {
	t.Parallel()
	w := &world{T: t}
	s := p.install(w)
	demo := exec.Command(clustertest.Binary(t), "demo", "--port", "0", "--scale", "0.001", "--nodes", "3", "--no-traffic")
	greeting := background(t, demo).readUntil("Ctrl-C")
	upstream := find(greeting, `postgres +(\S+)`)[0]
	s.dir = filepath.Join(s.dir, "example")
	s.env = append(s.env, "POSTGRES="+upstream, "FILES="+find(greeting, `files +(\S+)`)[0],
		"NODES="+strings.Join(find(greeting, `(ws://127\S+)`), " "))
	commands := w.example("packages/"+p.name+"/example/README.md", "levada generate")
	s.mustRun(strings.Join(commands[:len(commands)-1], "\n"))
	cmd := s.command(commands[len(commands)-1])
	typed, err := cmd.StdinPipe()
	w.must(err)
	example := background(t, cmd)

	fmt.Fprintln(typed, "Before the death")
	example.readUntil("Saved: Before the death")
	w.must(syscall.Kill(w.servingNode(greeting), syscall.SIGKILL))
	fmt.Fprintln(typed, "During the death")
	example.readUntil("Saved: During the death")
	pgtest.Exec(t, upstream, `DO $$ BEGIN
		WHILE NOT EXISTS (SELECT FROM issue WHERE title = 'During the death') LOOP PERFORM pg_sleep(0.01); END LOOP;
		ASSERT (SELECT count(*) FROM issue WHERE title LIKE '% the death') = 2;
		UPDATE issue SET title = 'After the death' WHERE title = 'During the death';
	END $$`)
	example.readUntil("After the death")
	w.must(typed.Close())
	w.must(cmd.Wait())
}

// testGuests has the lab compare all that a dozen clients show and write with Postgres.
func (p phone) testGuests(t *testing.T) {
	t.Parallel()
	lab := exec.CommandContext(t.Context(), "../bin/levada-lab", "run", "--levada", clustertest.Binary(t),
		"--workload", "../internal/dev/workload/testdata/odd", "--nodes", "3", "--clients", "25", "--commits", "20", "--full-clients", "3",
		"--warmup", "1", "--seconds", "8", "--states", "600", "--fault", "kill-node", "--guests", "../scripts/guests-"+p.name+".sh")
	text, _ := lab.CombinedOutput()
	outcome{t, string(text), lab.ProcessState.ExitCode()}.want(0, "checker: 0 violations", "a guest was relaunched", "a guest went offline")
}

// servingNode returns the process id of the demo's node that has its one client.
func (w *world) servingNode(greeting string) (pid int) {
	w.until("a node has the client", func() bool {
		for _, node := range regexp.MustCompile(`http://(\S+) +pid (\d+)`).FindAllStringSubmatch(greeting, -1) {
			if metrics, _ := w.get(node[1], "/metrics"); strings.Contains(metrics, "\nlevada_clients 1\n") {
				pid, _ = strconv.Atoi(node[2])
			}
		}
		return pid != 0
	})
	return pid
}
