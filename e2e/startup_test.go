package e2e

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/devcluster/clustertest"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// refuses runs levada serve, which must exit by itself and say all of these things.
func refuses(t *testing.T, config []byte, args []string, says ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, clustertest.Binary(t), append([]string{"serve"}, args...)...)
	cmd.Dir, cmd.Env = t.TempDir(), append(os.Environ(), "LEVADA_LISTEN=127.0.0.1:0", "LEVADA_ADMIN=", "LEVADA_ANY_QUERY=true")
	cmd.Env = append(cmd.Env, "LEVADA_ALL_COLUMNS=true")
	if err := os.WriteFile(filepath.Join(cmd.Dir, "levada.json"), config, 0o600); err != nil {
		t.Fatal(err)
	}
	output, _ := cmd.CombinedOutput()
	_, last, _ := strings.Cut("\n"+string(output), "\nlevada: ")
	for _, words := range says {
		if cmd.ProcessState.ExitCode() != 1 || !strings.Contains(last, words) {
			t.Errorf("want exit status 1 and %q, got %v and:\n%s", words, cmd.ProcessState, output)
		}
	}
}

func TestBadStartUpIsReportedWithTheFix(t *testing.T) {
	t.Parallel()
	server := pgtest.Server(t, localpg.Options{Settings: map[string]string{"fsync": "off"}})
	url := server.URL("postgres")
	pgtest.Exec(t, url, `CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE keyless (id int);
		CREATE TABLE shape (id int PRIMARY KEY, at point); CREATE ROLE weak LOGIN`)
	serve := func(url, config string, says ...string) {
		t.Helper()
		refuses(t, app{config: config}.configText(), []string{"--upstream", url}, says...)
	}
	const good = `{"tables": {"t": {}}}`
	serve(strings.Replace(url, "postgres@", "weak@", 1), good, "ALTER ROLE weak REPLICATION", "GRANT CREATE")
	serve(server.URL("nowhere"), good, "nowhere", "correct the upstream URL")
	serve(url, `{"tables": {"keyless": {}}}`, "keyless", "ADD PRIMARY KEY")
	serve(url, `{"tables": {"shape": {"exclude": ["et"]}}}`, `no column "et"`, `"exclude"`)
	serve(url, `{"tables": {"absent": {}}}`, "absent", "create it")
	serve(url, "{\n"+`"tabels": {}}`, "levada.json:2:", "tables")
	serve(url, `{"tables": {"t": {}},`+"\n\n"+`"rules": {"t": {"read": ["owner", "=", 1]}}}`, "levada.json:3:", "owner")
	serve(url, `{"tables": {"t": {}},`+"\n"+`"queries": {"mine": {"from": "t", "where": ["owner", "=", 1]}}}`,
		"levada.json:2:", "queries.mine", "owner")
	serve(url, `{"tables": {"t": {}}, "queries": {"mine": {"from": "u"}}}`, "queries.mine.from", "tables")
	refuses(t, app{config: good}.configText(), []string{"--upstream", url, "--any-query=false"},
		"declares no queries", `"queries"`, "--any-query")
	refuses(t, nil, nil, "upstream")
	var slots int
	err := pgtest.Connect(t, url).QueryRow(t.Context(), "SELECT count(*) FROM pg_replication_slots").Scan(&slots)
	if err != nil || slots > 0 {
		t.Errorf("%d slots were left behind (%v)", slots, err)
	}

	plain := pgtest.Server(t, localpg.Options{Settings: map[string]string{"wal_level": "replica", "fsync": "off"}})
	serve(plain.URL("postgres"), good, "wal_level = logical")
}

func TestNodeRefusesTheWrongDatabaseLogOrFolder(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{LogServers: 1, Nodes: 2})
	other, err := w.Postgres.CreateDatabase(w.ctx(), "other")
	w.must(err)
	pgtest.Exec(t, other, bank.ddl)
	stopped, log := w.Nodes[1], "nats://"+w.Logs[0].Addr
	w.must(stopped.Stop())
	serve := func(args string, says ...string) {
		t.Helper()
		refuses(t, bank.configText(), strings.Fields(args), says...)
	}
	serve("--upstream "+w.Upstream+" --data "+w.Nodes[0].Data, "another node", "--data")
	serve("--upstream "+other+" --data "+stopped.Data, "another database", "--upstream")
	serve("--upstream "+other+" --log "+log+" --cluster-secret "+w.Secret, "another database", "--log")
	serve("--upstream "+w.Upstream+" --log "+log+" --cluster-secret not-the-one-that-the-log-has", "--cluster-secret")
	serve("--upstream "+w.Upstream+" --listen "+w.Nodes[0].Addr, "--listen")

	w.restart(stopped)
	if w.stat("postgres_copies", stopped)+w.stat("checkpoints_taken", stopped) > 0 {
		t.Error("the folder lost its copy")
	}
	if slots := w.value("SELECT count(*) " + leakableSlots); slots != "1" {
		t.Errorf("Postgres has %s slots", slots)
	}
	w.gather(4, nil).finish(0)
}

// certificate writes one that is its own authority, and returns the flags that use it.
func certificate(t *testing.T) []string {
	return certificateOf(t, x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}})
}

func certificateOf(t *testing.T, subject x509.Certificate) []string {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template := &x509.Certificate{
		NotAfter: time.Now().Add(time.Hour), IPAddresses: subject.IPAddresses, DNSNames: subject.DNSNames,
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature,
	}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	private, _ := x509.MarshalPKCS8PrivateKey(key)
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...)
	file := filepath.Join(t.TempDir(), "all.pem")
	if err := os.WriteFile(file, text, 0o600); err != nil {
		t.Fatal(err)
	}
	return []string{"--tls-cert", file, "--tls-key", file, "--tls-ca", file}
}

func TestARenewedCertificateNeedsNoRestart(t *testing.T) {
	t.Parallel()
	file := certificate(t)[1]
	w := start(t, bank, devcluster.Options{Tune: func(p *devcluster.Process) {
		p.Args = append(p.Args, "--listen-cert", file, "--listen-key", file)
	}})
	expectServed := func(text []byte) {
		t.Helper()
		trusted := x509.NewCertPool()
		trusted.AppendCertsFromPEM(text)
		conn, err := tls.Dial("tcp", w.Addrs()[0], &tls.Config{RootCAs: trusted})
		if err != nil {
			t.Fatal(err)
		}
		conn.Close()
	}
	replace := func(text []byte, at int64) {
		if err := errors.Join(os.WriteFile(file, text, 0o600), os.Chtimes(file, time.Time{}, time.Unix(at, 0))); err != nil {
			t.Fatal(err)
		}
		// After many handshakes, such as the probes of the node's start, the next look at the files is due within 200 ms.
		time.Sleep(time.Second)
	}
	first, _ := os.ReadFile(file)
	second, _ := os.ReadFile(certificate(t)[1])
	expectServed(first)
	replace(second[:len(second)/2], 1)
	expectServed(first)
	replace(second, 2)
	expectServed(second)
}

func TestClusterOverTLS(t *testing.T) {
	t.Parallel()
	flags := certificate(t)
	w := start(t, bank, devcluster.Options{LogServers: 3, Nodes: 2, Tune: func(p *devcluster.Process) {
		p.Args = append(p.Args, flags...)
	}})
	if w.stat("checkpoints_taken") != 1 {
		t.Error("the second node did not get a checkpoint from the first")
	}
	for _, addr := range w.Addrs() {
		u := w.connect(1, client.Options{Addrs: []string{addr}})
		u.save(client.Upsert("tally", client.Values{"person": 1, "n": 1}))
	}
	stranger := []string{"--upstream", w.Upstream, "--log", "nats://" + w.Logs[0].Addr, "--cluster-secret", w.Secret}
	refuses(t, bank.configText(), append(stranger, certificate(t)...), "TLS settings")
}
