package e2e

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/levada-sync/levada/internal/dev/devcluster/clustertest"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/dev/ports/porttest"
)

func (w *world) file(name string) string {
	w.Helper()
	text, err := os.ReadFile(filepath.Join("..", name))
	w.must(err)
	return string(text)
}

// example returns the lines of a document's first block that has these words.
func (w *world) example(name, words string) []string {
	w.Helper()
	for _, block := range find(w.file(name), "(?s)```\\w+\n(.*?)\n```") {
		if strings.Contains(block, words) {
			return strings.Split(block, "\n")
		}
	}
	w.Fatalf("%s has no example with %q", name, words)
	return nil
}

// shell is a reader's terminal, in which the default ports are replaced by free ones.
type shell struct {
	*world
	dir, listen, admin string
	env                []string
}

func (w *world) shell(env ...string) *shell {
	s := &shell{world: w, dir: w.TempDir(), listen: porttest.Addr(w), admin: porttest.Addr(w)}
	s.env = append(os.Environ(), "PATH="+filepath.Dir(clustertest.Binary(w))+":"+os.Getenv("PATH"),
		"LEVADA_LISTEN="+s.listen, "LEVADA_ADDRS="+s.listen, "LEVADA_ADMIN="+s.admin)
	s.env = append(s.env, env...)
	return s
}

func (s *shell) command(line string) *exec.Cmd {
	cmd := exec.CommandContext(s.ctx(), "sh", "-c", "exec "+line)
	cmd.Dir, cmd.Env = s.dir, s.env
	return cmd
}

func (s *shell) run(line string) outcome {
	cmd := s.command(line)
	text, _ := cmd.CombinedOutput()
	return outcome{s.T, string(text), cmd.ProcessState.ExitCode()}
}

// serve starts a node and waits until it is ready.
func (s *shell) serve(line string) (stop func()) {
	cmd := s.command(line)
	cmd.Stderr = s.Output()
	s.must(cmd.Start())
	stop = func() {
		_ = cmd.Process.Signal(syscall.SIGTERM)
		_ = cmd.Wait()
	}
	s.Cleanup(stop)
	s.until("the node is ready", func() bool {
		_, status := s.get(s.listen, "/ready")
		return status == 200
	})
	return stop
}

func TestOperatingGuideFromRoleToUninstall(t *testing.T) {
	t.Parallel()
	const guide, monitoring = "docs/deploying.md", "docs/operating.md"
	w := &world{T: t}
	server := pgtest.Server(t, localpg.Options{Settings: map[string]string{"fsync": "off"}})
	url, err := server.CreateDatabase(w.ctx(), "app")
	w.must(err)
	pgtest.Exec(t, url, "CREATE ROLE app;"+w.file("examples/compose/schema.sql")+"ALTER TABLE todo OWNER TO app")
	for _, statement := range w.example(guide, "CREATE ROLE") {
		pgtest.Exec(t, url, statement)
	}
	s := w.shell("LEVADA_UPSTREAM="+strings.Replace(url, "postgres@", "levada@", 1), "LEVADA_JWT_SECRET="+secret, "ADMIN_URL="+url)
	config := strings.Join(w.example(guide, "JWT_SECRET"), "\n")
	w.must(os.WriteFile(filepath.Join(s.dir, "levada.json"), []byte(config), 0o600))

	first, looks := w.example(guide, "levada doctor"), w.example(monitoring, "levada status")
	s.run(first[0]).want(1, "levada setup", "poll_for_migrations")
	s.run(first[1]).want(1, "levada setup", "poll_for_migrations")
	wantNothingOfLevada(t, url)
	s.run(w.example(guide, "levada setup")[0]).want(0)
	s.run(first[0]).want(0, "0 to mend")
	stop := s.serve(first[1])
	w.until("all is well", func() bool { return s.run(looks[0]).status == 0 })
	s.run(looks[1]).want(0, "seek owner = 17", "Personal")
	s.run(w.example(guide, "--user 17")[0]+" --once").want(0, "Water the terraces")
	pgtest.Exec(t, strings.Replace(url, "postgres@", "levada@", 1), strings.Join(w.example(guide, "GRANT USAGE"), "\n"))
	pgtest.Exec(t, url, "SET ROLE app; PREPARE mutator AS SELECT levada.claim(''), levada.report('', '') WHERE now() IS NULL; EXECUTE mutator")

	metrics, _ := w.get(s.admin, "/metrics")
	for _, name := range find(w.file(monitoring)+w.file("docs/sizing.md")+w.file("docs/troubleshooting.md")+w.file("docs/errors.md")+w.file("spec/node.md"), `\b(levada_\w+)`) {
		if !regexp.MustCompile(`\n` + name + `[ {]`).MatchString(metrics) {
			t.Errorf("the documents name %s, which is no metric", name)
		}
	}
	stop()
	last := w.example(guide, "levada uninstall")
	s.run(last[0]).want(0, "levada uninstall --upstream ADMIN_URL")
	s.run(last[1]).want(0)
	wantNothingOfLevada(t, url)
}

// This is as near as a machine without Docker gets: the same settings and commands, with other paths and addresses.
func TestComposeFileAsPlainProcesses(t *testing.T) {
	t.Parallel()
	w, dir := &world{T: t}, "examples/compose/"
	var compose struct {
		Services map[string]struct {
			Command, Volumes []string
			Environment      map[string]string
		}
	}
	text := w.file(dir + "compose.yaml")
	w.must(yaml.Unmarshal([]byte(text), &compose))
	postgres, node := compose.Services["postgres"], compose.Services["levada"]

	settings := map[string]string{"fsync": "off", "wal_level": "replica"}
	for _, word := range postgres.Command {
		if name, value, ok := strings.Cut(word, "="); ok {
			settings[name] = value
		}
	}
	server := pgtest.Server(t, localpg.Options{Settings: settings})
	url, err := server.CreateDatabase(w.ctx(), postgres.Environment["POSTGRES_DB"])
	w.must(err)
	pgtest.Exec(t, url, w.file(dir+strings.Split(postgres.Volumes[0], ":")[0]))

	mount := strings.Split(node.Volumes[0], ":")
	if !strings.Contains(w.file("Dockerfile"), "LEVADA_CONFIG="+mount[1]) {
		t.Errorf("the image does not look for its configuration at %s", mount[1])
	}
	config, err := filepath.Abs(filepath.Join("..", dir, mount[0]))
	w.must(err)
	s := w.shell("LEVADA_CONFIG=" + config)
	here := strings.NewReplacer("postgres:5432", find(url, `@([^/]+)/`)[0], ":7701", s.admin, "${JWT_SECRET}", secret)
	for name, value := range node.Environment {
		s.env = append(s.env, name+"="+here.Replace(value))
	}
	s.serve("levada " + here.Replace(strings.Join(node.Command, " ")))
	s.run(find(text, `docker compose exec levada (.*)`)[0]+" --once").want(0, "Water the terraces", "rows: 1 ")
}

var notInAnchor = regexp.MustCompile(`[^\pL\d_ -]`)

// checkLinks fails for each link of a document that leads to no file, or to no heading in that file.
func (w *world) checkLinks(path string) {
	for _, link := range find(w.file(path[len("../"):]), `\]\(([^):]+)\)`) {
		file, anchor, _ := strings.Cut(link, "#")
		target := filepath.Join(filepath.Dir(path), cmp.Or(file, filepath.Base(path)))
		if _, err := os.Stat(target); err != nil {
			w.Errorf("%s: %v", path, err)
			continue
		}
		named := func(heading string) bool {
			return strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(heading), ""), " ", "-") == anchor
		}
		if anchor != "" && !slices.ContainsFunc(find(w.file(target[len("../"):]), `(?m)^#+ (.*)`), named) {
			w.Errorf("%s links to %s, which is no heading", path, link)
		}
	}
}

func TestDocumentsNameOnlyWhatExists(t *testing.T) {
	t.Parallel()
	w := &world{T: t}
	help := map[string]string{}
	for _, command := range find(w.levada("--help").text, `(?m)^  ([a-z]+)  +[A-Z]`) {
		help[command] = w.levada(command, "--help").text
	}
	top, _ := filepath.Glob("../*.md")
	docs, _ := filepath.Glob("../docs/*.md")
	spec, _ := filepath.Glob("../spec/*.md")
	docs = slices.Concat(docs, spec, []string{"../protocol/README.md", "../internal/README.md", "../lab/README.md",
		"../lab/running.md", "../lab/workloads.md", "../lab/check/README.md"})
	for _, path := range append(top, docs...) {
		text := w.file(path[len("../"):])
		for _, line := range find(text, "(?m)(?:^|bin/|`)levada ([a-z]+\\b[^`#\n]*)") {
			known, ok := help[strings.Fields(line)[0]]
			for _, flag := range find(line, `(--[a-z-]+)`) {
				ok = ok && strings.Contains(known, flag+" ")
			}
			if !ok {
				t.Errorf("%s has a command or a flag that does not exist: levada %s", path, line)
			}
		}
		w.checkLinks(path)
	}
	w.checkLinks("../release/README.md")
	w.checkLinks("../journal/README.md")
	for _, flag := range find(w.file("docs/operating.md")+w.file("docs/deploying.md")+w.file("docs/sizing.md"), "`(--[a-z-]+)") {
		if !strings.Contains(help["serve"]+help["explain"], flag+" ") {
			t.Errorf("the guide names %s, which is no flag", flag)
		}
	}
	var tests []string
	for _, pattern := range []string{"../*/*_test.go", "../*/*/*_test.go", "../*/*/*/*_test.go"} {
		paths, _ := filepath.Glob(pattern)
		for _, path := range paths {
			tests = append(tests, find(w.file(path[len("../"):]), `(?m)^func (\w+)\(`)...)
		}
	}
	for _, name := range find(w.file("spec/promises.md"), "`((?:Test|Fuzz)\\w+)`") {
		if !slices.Contains(tests, name) {
			t.Errorf("a promise is said to be noticed by %s, which is no test", name)
		}
	}
	for _, code := range find(w.file("protocol/error.go"), `Code = "(\w+)"`) {
		if !strings.Contains(w.file("docs/errors.md"), fmt.Sprintf("| `%s` |", code)) {
			t.Errorf("docs/errors.md lacks %s", code)
		}
	}
}
