package e2e

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/nats-io/nats-server/v2/server"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/dev/ports/porttest"
)

// starter is a database with one table, on which Levada has never run.
type starter struct {
	*world
	server     *localpg.Server
	url        string
	config     []byte
	configFile string
}

func newStarter(t *testing.T) *starter {
	t.Parallel()
	s := &starter{world: &world{T: t}, config: app{config: `{"tables": {"t": {}}}`}.configText()}
	s.server = pgtest.Server(t, localpg.Options{Settings: map[string]string{"fsync": "off", "max_replication_slots": "3"}})
	s.url = s.server.URL("postgres")
	pgtest.Exec(t, s.url, "CREATE TABLE t (id int PRIMARY KEY)")
	s.configFile = filepath.Join(t.TempDir(), "levada.json")
	s.must(os.WriteFile(s.configFile, s.config, 0o600))
	return s
}

// at returns the database's URL with another address, and that of the database itself.
func (s *starter) at(address string) (other, own string) {
	u, _ := url.Parse(s.url)
	own, u.Host = u.Host, address
	return u.String(), own
}

func (s *starter) flags(more ...string) []string {
	return append([]string{"--upstream", s.url, "--config", s.configFile, "--data", s.TempDir(), "--any-query", "--all-columns",
		"--listen", "127.0.0.1:0", "--admin", ""}, more...)
}

// cannotStart expects a node to exit and doctor to fail, with the same words, and no slot to be left.
func (s *starter) cannotStart(flags []string, says ...string) {
	s.Helper()
	refuses(s.T, s.config, s.flags(flags...), says...)
	s.levada(append([]string{"doctor"}, s.flags(flags...)...)...).want(1, says...)
	s.wantNoSlot()
}

func (s *starter) wantNoSlot() {
	s.Helper()
	var slots int
	s.must(pgtest.Connect(s, s.url).QueryRow(s.ctx(), "SELECT count(*) FROM pg_replication_slots WHERE plugin = 'pgoutput'").Scan(&slots))
	if slots > 0 {
		s.Error("a slot was left, which keeps WAL")
	}
}

func listenWith(t *testing.T, serve func(net.Conn)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() { defer conn.Close(); serve(conn) }()
		}
	}()
	return listener.Addr().String()
}

func pipe(near, far net.Conn) {
	go func() { _, _ = io.Copy(far, near); far.Close() }()
	_, _ = io.Copy(near, far)
}

// pooler imitates what stands in front of Postgres. Its rule may change a login's parameters, or refuse the login.
func (s *starter) pooler(rule func(parameters map[string]string) (refusal string)) []string {
	_, own := s.at("")
	through, _ := s.at(listenWith(s.T, func(near net.Conn) {
		backend := pgproto3.NewBackend(near, near)
		first, _ := backend.ReceiveStartupMessage()
		login, ok := first.(*pgproto3.StartupMessage)
		if !ok {
			_, _ = near.Write([]byte("N"))
		} else if refusal := rule(login.Parameters); refusal != "" {
			backend.Send(&pgproto3.ErrorResponse{Severity: "FATAL", Code: "08P01", Message: refusal})
			_ = backend.Flush()
		} else if far, err := net.Dial("tcp", own); err == nil {
			text, _ := login.Encode(nil)
			_, _ = far.Write(text)
			pipe(near, far)
		}
	}))
	return []string{"--upstream", through}
}

func TestAStartThroughAPoolerSaysSo(t *testing.T) {
	s := newStarter(t)
	s.cannotStart(s.pooler(func(map[string]string) string { return "unsupported startup parameter: jit" }), "pooler", "direct address")
	s.cannotStart(s.pooler(func(p map[string]string) string { delete(p, "levada.release"); return "" }), "settings", "direct address")
	s.cannotStart(s.pooler(func(p map[string]string) string { delete(p, "replication"); return "" }), "ordinary session", "direct address")
	s.cannotStart(s.pooler(func(p map[string]string) string {
		return map[string]string{"database": "no replication here"}[p["replication"]]
	}), "no replication here", "direct address")
}

// It passes the first login on as it is, and gives each later client that same session.
func TestAStartThroughAPoolerThatKeepsSettingsSaysSo(t *testing.T) {
	s := newStarter(t)
	_, own := s.at("")
	var session, speaker atomic.Pointer[net.Conn]
	through, _ := s.at(listenWith(t, func(near net.Conn) {
		if session.Load() == nil {
			far, err := net.Dial("tcp", own)
			if err != nil {
				return
			}
			session.Store(&far)
			go io.Copy(writerFunc(func(p []byte) (int, error) { return (*speaker.Load()).Write(p) }), far)
		} else {
			backend := pgproto3.NewBackend(near, near)
			_, _ = backend.ReceiveStartupMessage()
			backend.Send(&pgproto3.AuthenticationOk{})
			backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
			_ = backend.Flush()
		}
		_, _ = io.Copy(writerFunc(func(p []byte) (int, error) { speaker.Store(&near); return (*session.Load()).Write(p) }), near)
	}))
	refuses(t, s.config, s.flags("--upstream", through), "a session of their own", "direct address")
}

func TestAStartAtAWrongPortSaysWhatIsThere(t *testing.T) {
	s := newStarter(t)
	web := httptest.NewServer(http.NotFoundHandler())
	defer web.Close()
	shell := listenWith(t, func(conn net.Conn) { _, _ = io.WriteString(conn, "SSH-2.0-x\r\n"); _, _ = conn.Read(make([]byte, 99)) })
	_, postgres := s.at("")
	for address, is := range map[string]string{
		web.Listener.Addr().String(): "a web server", s.plainNATS("n", "").Addr().String(): "NATS", shell: "SSH-2.0", postgres: "Postgres",
	} {
		if upstream, _ := s.at(address); is != "Postgres" {
			s.cannotStart([]string{"--upstream", upstream + "&connect_timeout=2"}, is, "and not Postgres")
		}
		if is != "NATS" {
			s.cannotStart([]string{"--log", "nats://" + address}, is, "and not NATS")
		}
	}
}

func TestAStartThatPostgresRefusesEnds(t *testing.T) {
	s := newStarter(t)
	pgtest.Exec(t, s.url, "CREATE ROLE outsider LOGIN; REVOKE CONNECT ON DATABASE postgres FROM PUBLIC")
	s.cannotStart([]string{"--upstream", strings.Replace(s.url, "postgres@", "outsider@", 1)}, "permission denied for database")

	pgtest.Exec(t, s.url, "SELECT pg_create_physical_replication_slot(name) FROM unnest('{a,b}'::text[]) name")
	s.cannotStart(nil, "pg_drop_replication_slot('a')", "max_replication_slots")

	pgtest.Exec(t, s.url, `SELECT pg_drop_replication_slot('a');
		CREATE FUNCTION freeze_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'the schema is frozen'; END $$;
		CREATE EVENT TRIGGER frozen ON ddl_command_start EXECUTE FUNCTION freeze_ddl()`)
	s.cannotStart(nil, "refuses what a start must do", "the schema is frozen")
}

// oldNATS imitates a server of version 2.9, by what it says of itself.
func oldNATS(t *testing.T, address string) string {
	return listenWith(t, func(near net.Conn) {
		if far, err := net.Dial("tcp", address); err == nil {
			go func() { _, _ = io.Copy(far, near); far.Close() }()
			for lines := bufio.NewReader(far); err == nil; {
				var line string
				if line, err = lines.ReadString('\n'); strings.HasPrefix(line, "INFO ") {
					line = regexp.MustCompile(`"version":"[^"]*"`).ReplaceAllString(line, `"version":"2.9.10"`)
				}
				_, _ = io.WriteString(near, line)
			}
		}
	})
}

func TestAStartOnAnUnfitNATSSaysWhy(t *testing.T) {
	s := newStarter(t)
	plain := s.plainNATS("plain", "")
	never, err := server.NewServer(&server.Options{Host: "127.0.0.1", Port: server.RANDOM_PORT, NoSigs: true})
	s.must(err)
	never.Start()
	defer never.Shutdown()
	s.until("NATS runs", func() bool { return never.ReadyForConnections(patience) })
	accounts := s.plainNATS("accounts", `accounts {
		SMALL { jetstream { max_file: 1GB }, users: [{ user: small, password: p }] }
		PLAIN { users: [{ user: plain, password: p }] }
		DEAF { jetstream: true, users: [{ user: deaf, password: p, permissions: { subscribe: ["_INBOX.>", "levada.peer.>"] } }] } }`)
	as := func(user string) []string {
		return []string{"--log", fmt.Sprintf("nats://%s:p@%s", user, accounts.Addr())}
	}

	s.cannotStart([]string{"--log", "nats://" + oldNATS(t, plain.Addr().String())}, "NATS 2.9.10 is too old", "2.10")
	s.cannotStart([]string{"--log", never.ClientURL()}, "without JetStream")
	s.cannotStart([]string{"--log", plain.ClientURL(), "--log-mib", "70000"}, "70000 MiB", "max_file_store")
	s.cannotStart(as("small"), "2048 MiB", "lower --log-mib")
	s.cannotStart(as("plain"), "enabled for this account")
	s.cannotStart(as("deaf"), "Violation for Subscription", "subscribe to levada.>")
	s.cannotStart(as("nobody"), "refused our credentials")

	s.levada(append([]string{"doctor"}, s.flags("--log", plain.ClientURL())...)...).want(0, "could be made")
	if report, err := plain.Jsz(nil); err != nil || report.Streams > 0 {
		t.Errorf("doctor left a stream (%v)", err)
	}
	s.must(plain.ShutdownJetStream()) // as it does when its disk is full
	s.cannotStart([]string{"--log", plain.ClientURL()}, "without JetStream")
}

func TestAStartWaitsForServersThatAreComingUpAndThenJudgesThem(t *testing.T) {
	s := newStarter(t)
	var postgres, log atomic.Pointer[string]
	proxy := func(to *atomic.Pointer[string]) string { // it hangs up while it has no server
		return listenWith(t, func(near net.Conn) {
			if address := *cmp.Or(to.Load(), new(string)); address != "" {
				if far, err := net.Dial("tcp", address); err == nil {
					pipe(near, far)
				}
			}
		})
	}
	upstream, own := s.at(proxy(&postgres))
	node := run(t, append([]string{"serve"}, s.flags("--upstream", upstream, "--log", "nats://"+proxy(&log))...)...)
	if !strings.Contains(node.readUntil("a proxy whose server is down"), "waiting for the log") {
		node.readUntil("waiting for the log")
	}
	postgres.Store(&own)
	node.readUntil("before a first installation")
	log.Store(new(s.plainNATS("n", "authorization { user: somebody, password: else }").Addr().String()))
	node.readUntil("levada: cannot use this log: it refused our credentials")
	s.wantNoSlot()
}

// Such a server has a cluster's name, and no peers.
func TestALoneLeafNodeCanBeTheLog(t *testing.T) {
	t.Parallel()
	w, hub := &world{T: t}, porttest.Addr(t)
	w.plainNATS("hub", fmt.Sprintf("leafnodes { listen: %q }", hub))
	leaf := w.plainNATS("edge", fmt.Sprintf(`leafnodes { remotes: [{ url: "nats://%s" }] }`, hub))
	w = startOn(t, "--log", leaf.ClientURL())
	w.untilConfirmed()
	w.levada("doctor", "--upstream", w.Upstream, "--log", leaf.ClientURL()).want(0, "copies: 1")
}

func TestALogThatCannotGrowGoesOnStoring(t *testing.T) {
	t.Parallel()
	log := (&world{T: t}).plainNATS("n", "").ClientURL()
	w := start(t, bank, devcluster.Options{OwnLog: true, Tune: func(p *devcluster.Process) { p.Args = append(p.Args, "--log", log) }})
	w.untilConfirmed()
	node := w.Nodes[0]
	w.must(node.Stop())
	node.Args = append(node.Args, "--log-mib", "70000")
	w.restart(node)
	w.untilConfirmed()
	if said := node.Output(); !strings.Contains(said, "the stream keeps its size") || strings.Contains(said, "replaced") {
		t.Errorf("it said:\n%s", said)
	}
}
