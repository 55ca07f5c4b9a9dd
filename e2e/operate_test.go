package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/devcluster/clustertest"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/dev/ports/porttest"
	"github.com/levada-sync/levada/internal/ops/admin"
	"github.com/levada-sync/levada/protocol"
)

// outcome is how a command ended.
type outcome struct {
	*testing.T
	text   string
	status int
}

func (w *world) levada(args ...string) outcome {
	cmd := exec.CommandContext(w.ctx(), clustertest.Binary(w), args...)
	cmd.Env = append(os.Environ(), "LEVADA_ANY_QUERY=true", "LEVADA_ALL_COLUMNS=true")
	if w.Cluster != nil {
		cmd.Env = append(cmd.Env, "LEVADA_CLUSTER_SECRET="+w.Secret, "LEVADA_CONFIG="+w.ConfigFile)
	}
	text, _ := cmd.CombinedOutput()
	return outcome{w.T, string(text), cmd.ProcessState.ExitCode()}
}

func (o outcome) want(status int, says ...string) {
	o.Helper()
	if o.status != status || slices.ContainsFunc(says, func(s string) bool { return !strings.Contains(o.text, s) }) {
		o.Errorf("want exit status %d and %q, got %d and:\n%s", status, says, o.status, o.text)
	}
}

func (w *world) get(addr, path string) (text string, status int) {
	w.Helper()
	response, err := http.Get("http://" + addr + path)
	if err != nil {
		return err.Error(), 0
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	w.must(err)
	return string(body), response.StatusCode
}

// untilStatus waits until levada status says these things at once, and returns all that it then says. Any one
// status may lack a node, since it has only those that answered within a fraction of a second.
func (w *world) untilStatus(node *devcluster.Process, words ...string) (o outcome) {
	w.Helper()
	w.until(fmt.Sprintf("the status says %q", words), func() bool {
		o = w.levada("status", "--admin", node.Admin)
		return !slices.ContainsFunc(words, func(s string) bool { return !strings.Contains(o.text, s) })
	})
	return o
}

func TestAnOperatorSeesWhatClientsDo(t *testing.T) {
	t.Parallel()
	tailerAdmin := porttest.Addr(t)
	w := start(t, bank.with("budget", `{"query_rows": 150}`), devcluster.Options{
		LogServers: 1, Tailers: 1, Nodes: 2, Tune: func(p *devcluster.Process) {
			if p.Role == devcluster.Tailer {
				p.Args = append(p.Args, "--admin", tailerAdmin)
			}
		},
	})
	node := w.Nodes[0]
	u := w.connect(1, client.Options{Addrs: []string{node.Addr}, NoRetry: true}) // each retry would count as a refusal
	u.complete(richest, u.team())
	u.save(client.Upsert("tally", client.Values{"person": 1, "n": 1}))
	if _, err := u.open(`{"from": "nothing"}`, nil).Complete(w.ctx()); codeOf(err) != protocol.BadQuery {
		t.Fatal(err)
	}

	explain := func(args ...string) outcome {
		return w.levada(append([]string{"explain", "--admin", node.Admin}, args...)...)
	}
	explain(richest, "team=1", "--user", "5").want(0, "(team, balance)", "Shared", "on this node now: 1.", "No index")
	explain(myTally, "--token", sign(7, time.Hour, nil)).
		want(0, "Personal", "person = 7", `depends on the claim "sub"`)
	explain(`{"from": "note", "where": ["team", "=", 1], "order": [["body", "asc"]], "limit": 1}`).
		want(0, "sort them by body")
	explain(`{"from": "note"}`, "--claim", "guest=[0,1,2,3]").want(1, "Refused", "a smaller limit")
	explain(richest).want(1, `"team" is missing`)

	text, _ := w.get(node.Admin, "/metrics")
	outcome{T: t, text: text}.want(0, "\nlevada_clients 1\n", `levada_queries_refused_total{code="bad_query"} 1`,
		`levada_writes_total{outcome="saved"} 1`, "# TYPE levada_lag_seconds histogram", "\nlevada_slot_held 1\n",
		"\nlevada_log_storing 1\n")
	if problems, err := promlint.New(strings.NewReader(text)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("the metrics are unconventional: %v %v", problems, err)
	}
	if strings.Contains(text, `lag_seconds_bucket{le="10"} 0`) {
		t.Errorf("the lag is not measured:\n%s", text)
	}
	stats, err := node.Stats(w.ctx())
	w.must(err)
	for _, name := range admin.Sources() {
		if _, ok := stats[name]; !ok && !strings.HasPrefix(name, "closed_") {
			t.Errorf("a metric shows %s, which /stats does not have", name)
		}
	}

	var recent admin.Recent
	w.until("the page has the query's shape", func() bool {
		text, _ := w.get(node.Admin, "/recent")
		w.must(json.Unmarshal([]byte(text), &recent))
		return strings.Contains(text, "account where team = ? order by balance desc limit 3")
	})
	if len(recent.Refusals) != 1 || !strings.Contains(recent.Refusals[0].Message, "nothing") {
		t.Errorf("its refusals are %v", recent.Refusals)
	}

	port := func(p *devcluster.Process) string { return p.Addr[strings.Index(p.Addr, ":"):] }
	w.untilStatus(w.Nodes[1], "All is well", port(w.Nodes[0])).want(0, port(w.Nodes[1]), "read from 127.0.0.1")
	doctor := []string{"doctor", "--upstream", w.Upstream, "--log", "nats://" + w.Logs[0].Addr, "--data", node.Data}
	w.levada(doctor...).want(0, "the slot is read from", "the stream has the last")

	text, _ = w.get(tailerAdmin, "/metrics")
	outcome{T: t, text: text}.want(0, "\nlevada_slot_held 1\n", "go_goroutines")

	w.Tailers[0].Kill()
	w.untilStatus(node, "s behind").want(1, "no tailer reads the slot")
	w.levada(doctor...).want(0, "nobody reads the slot, which keeps")
	w.must(os.WriteFile(w.ConfigFile, bank.configText(), 0o600))
	w.must(w.Tailers[0].Start())
	w.restart(w.Nodes[1])
	w.untilStatus(node, "different configuration files")
	w.Logs[0].Kill()
	w.untilStatus(node, "no server of the log can be reached")
}

func TestAdminPortIsClosedToWebPages(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	for name, tamper := range map[string]func(*http.Request){
		"a name that points at loopback": func(r *http.Request) { r.Host = "evil.example:7701" },
		"a post from another site":       func(r *http.Request) { r.Header.Set("Sec-Fetch-Site", "cross-site") },
	} {
		question := strings.NewReader(`{"query": ` + myTally + `}`)
		request, _ := http.NewRequest("POST", "http://"+w.Nodes[0].Admin+"/explain", question)
		tamper(request)
		response, err := http.DefaultClient.Do(request)
		w.must(err)
		response.Body.Close()
		if response.StatusCode != http.StatusForbidden {
			t.Errorf("%s was answered %s", name, response.Status)
		}
	}
	if _, status := w.get(w.Nodes[0].Addr, "/metrics"); status != http.StatusNotFound {
		t.Errorf("the clients' port answers %d for /metrics", status)
	}
}

func TestNodeRestartedWhilePostgresIsDownWaitsAndSaysWhy(t *testing.T) {
	t.Parallel()
	w := start(t, bank.with("records_s", "1"), devcluster.Options{})
	node, u := w.Nodes[0], w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	w.Postgres.Kill()
	w.must(node.Stop())
	before := len(node.Output())
	w.must(node.Start())
	write := u.write(client.Upsert("tally", client.Values{"person": 1, "n": 1}))
	w.until("the records fail too", func() bool { return strings.Contains(node.Output()[before:], "--records") })

	w.untilStatus(node, "It last said: waiting for Postgres").want(1, "connection refused", "Postgres does not answer")
	w.levada("explain", "--admin", node.Admin, myTally).want(1, "the node is waiting for Postgres")
	w.levada("doctor", "--upstream", w.Upstream).want(1, "connection refused", "start Postgres")
	text, _ := w.get(node.Admin, "/metrics")
	outcome{T: t, text: text}.want(0, "\nlevada_serving 0\n", "\nlevada_postgres_up 0\n")
	_, live := w.get(node.Addr, "/live")
	if _, ready := w.get(node.Addr, "/ready"); live != http.StatusOK || ready != http.StatusServiceUnavailable {
		t.Errorf("/live is %d and /ready %d", live, ready)
	}
	if len(notes.Result().Rows) != 100 {
		t.Error("the client has lost its rows")
	}

	w.must(w.Postgres.Restart(w.ctx()))
	w.must(write.Wait(w.ctx()))
	if w.stat("postgres_copies") > 0 || w.stat("resets") > 0 {
		t.Error("the node did not go on from its own copy, or the client from its replica")
	}
}

func TestDoctorGivesFixesAndChangesNothing(t *testing.T) {
	t.Parallel()
	w, dir := &world{T: t}, t.TempDir()
	server := pgtest.Server(t, localpg.Options{Settings: map[string]string{
		"fsync": "off", "max_replication_slots": "2", "max_slot_wal_keep_size": "-1",
	}})
	url := server.URL("postgres")
	pgtest.Exec(t, url, "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE keyless (id int); CREATE ROLE weak LOGIN")
	doctor := func(config []byte, args ...string) outcome {
		file := filepath.Join(dir, "levada.json")
		w.must(os.WriteFile(file, config, 0o600))
		usual := []string{"doctor", "--upstream", url, "--config", file, "--data", dir + "/a/b"}
		return w.levada(append(usual, args...)...)
	}
	good, weak := app{config: `{"tables": {"t": {}}}`}.configText(), strings.Replace(url, "postgres@", "weak@", 1)
	doctor(good, "--records", url).
		want(0, "0 to mend", "max_slot_wal_keep_size", "t has no read rule", "record database")
	doctor(bytes.Replace(good, []byte(secret), []byte("short"), 1)).want(1, "auth.secret: a secret of under 32 bytes")
	doctor([]byte(`{"tabels": {}}`), "--upstream", weak).
		want(1, "levada.json:1:", "ALTER ROLE weak REPLICATION", "GRANT CREATE")
	doctor(app{config: `{"tables": {"keyless": {}}}`}.configText()).want(1, "ADD PRIMARY KEY")
	doctor(app{config: `{"tables": {"t": {}}, "rules": {"t": {"read": ["owner", "=", 1]}}}`}.configText()).
		want(1, "owner")
	doctor([]byte(`{"auth": {"jwks_url": "http://127.0.0.1:1"}, "tables": {"t": {}},
		"mutators": {"url": "http://127.0.0.1:1", "secret": "s"}}`)).
		want(1, "auth.jwks_url", "auth.audience", "mutators.url")
	doctor(good, "--log", "nats://127.0.0.1:1", "--records", weak, "--data", dir+"/levada.json").
		want(1, "3 to mend", "check --log", "grant this role CREATE", "give --data a folder")
	doctor(good, "--write-connections", "1000", "--log-mib", "1000000000").
		want(0, "raise max_connections", "larger disk")
	wantNothingOfLevada(t, url)
	if _, err := os.Stat(dir + "/a"); err == nil {
		t.Error("it made the data folder")
	}

	pgtest.Exec(t, url, "SELECT pg_create_physical_replication_slot('forgotten', true)")
	doctor(good).want(1, "pg_drop_replication_slot('forgotten')", "raise max_replication_slots")
}

func wantNothingOfLevada(t *testing.T, url string) {
	t.Helper()
	var left []string
	err := pgtest.Connect(t, url).QueryRow(t.Context(), `SELECT array(SELECT slot_name FROM pg_replication_slots
		UNION ALL SELECT nspname FROM pg_namespace WHERE nspname = 'levada'
		UNION ALL SELECT pubname FROM pg_publication UNION ALL SELECT evtname FROM pg_event_trigger)`).Scan(&left)
	if err != nil || len(left) > 0 {
		t.Errorf("Postgres has %v (%v)", left, err)
	}
}

// The client's write is applied, but it never hears of that, and then the ledger goes: the worst case for collection.
func TestUninstallLeavesNothingAndNoWriteIsAppliedTwice(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{LogServers: 1, Tailers: 1, SeparateRecords: true})
	log := "nats://" + w.Logs[0].Addr
	uninstall := []string{"uninstall", "--upstream", w.Upstream, "--records", w.Records, "--log", log}
	u := w.connect(1, client.Options{})
	u.complete(teamNotes, u.team())
	w.until("there is a record", func() bool { return w.stat("records_written") > 0 })
	w.levada(uninstall...).want(1, "a tailer still holds the slot")

	w.Tailers[0].Interrupt()
	write := u.write(client.Upsert("tally", client.Values{"person": 1, "n": 1}))
	w.until("the write is applied", func() bool { return w.value("SELECT count(*) FROM audit") == "1" })
	w.until("the slot is free", func() bool { return w.value("SELECT active FROM pg_replication_slots") == "false" })
	w.levada(uninstall...).want(1, "a node is still connected")
	w.must(w.Nodes[0].Wipe())
	for range 2 {
		w.levada(uninstall...).want(0, "Levada is removed")
	}
	wantNothingOfLevada(t, w.Upstream)
	wantNothingOfLevada(t, w.Records)

	// A stream that was left would now be another database's, and stop these two.
	w.must(w.Tailers[0].Start())
	w.restart(w.Nodes[0])
	if err := write.Wait(w.ctx()); !errors.Is(err, client.ErrUnknown) {
		t.Errorf("the write ended with %v", err)
	}
	u.save(client.Upsert("tally", client.Values{"person": 1, "n": 2}))
	if got := w.value("SELECT array_agg(n ORDER BY id) FROM audit"); got != "{1,2}" {
		t.Errorf("these were applied: %s", got)
	}
}

func TestRecordsOfAbsentClientsAreCollected(t *testing.T) {
	t.Parallel()
	w := start(t, bank.with("records_s", "1"), devcluster.Options{})
	u := w.connect(1, client.Options{})
	u.complete(teamNotes, u.team())
	w.until("it has a record", func() bool { return w.stat("records_written") > 0 })
	u.Close()
	w.until("its record is collected", func() bool { return w.stat("records_collected") == 1 })
	if left := w.value("SELECT count(*) FROM levada.record"); left != "0" {
		t.Errorf("%s records are left", left)
	}
}
