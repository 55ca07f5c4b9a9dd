package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/nats-io/nats.go"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/ports/porttest"
	"github.com/levada-sync/levada/internal/session/balance"
)

func TestTheAdminPortGivesOnlyMetricsWithoutItsToken(t *testing.T) {
	t.Parallel()
	tailer := porttest.Addr(t)
	w := start(t, bank, devcluster.Options{LogServers: 1, Tailers: 1, Tune: func(p *devcluster.Process) {
		p.Env = append(p.Env, "LEVADA_ADMIN_TOKEN=") // as by default
		if p.Role == devcluster.Tailer {
			p.Args = append(p.Args, "--admin", tailer)
		}
	}})
	node := w.Nodes[0]
	_, addr, _ := strings.Cut(node.Admin, "@")
	w.until("the tailer serves metrics", func() bool { return status(tailer, "/metrics") == http.StatusOK })
	for _, credentials := range []string{"", "admin:@", "admin:wrong@"} {
		for _, path := range []string{"/", "/stats", "/status", "/recent", "/waits", "/debug/pprof/heap", "/metrics/../stats"} {
			if own, tailers := status(credentials+addr, path), status(credentials+tailer, path); own != 401 || tailers != 401 {
				t.Errorf("%s with %q: the node answers %d, and the tailer %d", path, credentials, own, tailers)
			}
		}
	}
	_, log, _ := strings.Cut(w.Logs[0].Admin, "@")
	for path, want := range map[string]int{"/healthz": 200, "/varz": 401, "/connz": 401, "/jsz": 401} {
		if got := status(log, path); got != want {
			t.Errorf("the log server answers %s with %d", path, got)
		}
	}
	if status(addr, "/metrics") != http.StatusOK {
		t.Error("/metrics needs credentials")
	}
	w.levada("explain", "--admin", addr, "--user", "2", myTally).want(1, "--admin-token")
	w.levada("explain", "--admin", addr, "--user", "2", "--data", node.Data, myTally).want(0)

	file := filepath.Join(node.Data, "admin-token")
	token, err := os.ReadFile(file)
	w.must(err)
	if info, _ := os.Stat(file); info.Mode().Perm() != 0o600 || strings.Contains(node.Output(), string(token[:20])) {
		t.Errorf("the token is in the log, or its file has the mode %v", info.Mode())
	}
	w.restart(node)
	w.levada("explain", "--admin", addr, "--admin-token", strings.TrimSpace(string(token)), myTally).want(0)
}

func TestWeakSecretsAreRefusedOutsideDevelopment(t *testing.T) {
	t.Parallel()
	serve := func(settings, flags string, says ...string) {
		t.Helper()
		args := append(strings.Fields(flags), "--upstream", "postgres://127.0.0.1:1/app")
		refuses(t, []byte(`{"tables": {"t": {}}, `+settings+`}`), args, append(says, "--allow-weak-secrets")...)
	}
	for _, weak := range []string{
		"a", strings.Repeat("ab", 32), "change-me-before-anyone-else-can-connect",
		"an-example-that-everybody-knows-so-change-it", "levada-dev-secret-for-loopback-only",
	} {
		serve(fmt.Sprintf(`"auth": {"secret": %q}`, weak), "", "levada.json:1:", "auth.secret", "openssl rand")
	}
	serve(`"auth": {"jwks_url": "https://login.invalid/keys"}`, "", "auth.audience")
	serve(`"auth": {"jwks_url": "http://login.invalid/keys", "audience": "app"}`, "", "auth.jwks_url", "https")
	strong := fmt.Sprintf(`"auth": {"secret": %q}`, secret)
	serve(strong+`, "mutators": {"url": "https://app.invalid", "secret": "s"}`, "", "mutators.secret")
	serve(strong, "--cluster-secret x", "--cluster-secret")
	serve(strong, "--admin-token x", "--admin-token")

	// Other users of the machine can reach loopback, and the log has every row.
	w := &world{T: t}
	log := []string{"log", "--data", t.TempDir(), "--listen", porttest.Addr(t)}
	w.levada(log...).want(1, "--cluster-secret")
	w.levada(append(log, "--cluster-secret", "x")...).want(1, "--cluster-secret")
}

func TestNoCredentialOfAURLIsLoggedOrShown(t *testing.T) {
	t.Parallel()
	failing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(500) }))
	defer failing.Close()
	withCredentials := func(addr string) string { return "http://svc:URLPASSWORD@" + addr + "/m?key=URLKEY" }
	tellsNothing := func(text string) {
		t.Helper()
		if strings.Contains(text, "URLPASSWORD") || strings.Contains(text, "URLKEY") {
			t.Errorf("a credential is in:\n%s", text)
		}
	}
	for _, addr := range []string{failing.Listener.Addr().String(), "127.0.0.1:1"} {
		mutators := fmt.Sprintf(`{"url": %q, "secret": %q}`, withCredentials(addr), secret)
		w := start(t, bank.with("mutators", mutators), devcluster.Options{})
		_, err := w.connect(1, client.Options{}).Mutate("x", nil)
		w.must(err)
		w.until("the failure is logged", func() bool { return strings.Contains(w.Nodes[0].Output(), addr+"/m") })
		recent, _ := w.get(w.Nodes[0].Admin, "/recent")
		tellsNothing(w.Nodes[0].Output() + recent)
	}

	w := &world{T: t}
	config := filepath.Join(t.TempDir(), "levada.json")
	keys := fmt.Sprintf(`{"auth": {"jwks_url": %q, "audience": "*"}, "tables": {"t": {}}}`, withCredentials("127.0.0.1:1"))
	w.must(os.WriteFile(config, []byte(keys), 0o600))
	flags := []string{"--config", config, "--upstream", "postgres://app:URLPASSWORD@127.0.0.1:1/app", "--data", t.TempDir(),
		"--any-query", "--listen", "127.0.0.1:0", "--admin", ""}
	tellsNothing(w.levada(append([]string{"doctor", "--log", "nats://u:URLPASSWORD@127.0.0.1:x"}, flags...)...).text)
	tellsNothing(run(t, append([]string{"serve"}, flags...)...).readUntil("waiting for Postgres"))
}

func TestClientsCannotRenameANode(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{LogServers: 1, Nodes: 2, Tune: func(p *devcluster.Process) {
		if p.Role == devcluster.Node && p.Index == 1 {
			p.Args = append(p.Args, "--advertise", "b.sync.test:443")
		}
	}})
	for i, node := range w.Nodes {
		dial := func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, node.Addr)
		}
		u := w.connect(i+1, client.Options{Addrs: []string{"junk.test:1"}, Dial: dial})
		u.complete(teamNotes, u.team())
	}
	bus, err := nats.Connect("nats://"+w.Logs[0].Addr, nats.Token(w.Secret))
	w.must(err)
	defer bus.Close()
	reports, err := bus.SubscribeSync("levada.peer.load")
	w.must(err)
	for unheard := map[string]bool{w.Nodes[0].Addr: true, "b.sync.test:443": true}; len(unheard) > 0; {
		message, err := reports.NextMsg(patience)
		w.must(err)
		var load balance.Load
		w.must(json.Unmarshal(message.Data, &load))
		if load.Host != w.Nodes[0].Addr && load.Host != "b.sync.test:443" {
			t.Fatalf("a node tells the others to send clients to %q", load.Host)
		}
		delete(unheard, load.Host)
	}
}

func TestGitIgnoresANodesFolder(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip("git is not installed")
	}
	w := start(t, bank, devcluster.Options{})
	git := exec.Command("sh", "-c", "git init --quiet . && git status --porcelain --untracked-files=all")
	git.Dir = w.Dir
	listed, err := git.Output()
	w.must(err)
	if !strings.Contains(string(listed), "levada.json") || strings.Contains(string(listed), w.Nodes[0].Name+"/") {
		t.Errorf("git would add:\n%s", listed)
	}
}

// levada dev starts its node in the same way.
func TestANodesCommandLineDoesNotShowItsPostgresURL(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	line, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", w.Nodes[0].PID()))
	if err != nil {
		t.Skip("this system has no /proc")
	}
	if !strings.Contains(string(line), "--config") || strings.Contains(string(line), "postgres://") {
		t.Errorf("any user of the machine can see %s", line)
	}
}
