package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/nats-io/jwt/v2"
	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nkeys"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/ports/porttest"
)

// plainNATS starts a server from a configuration file alone, with none of Levada's settings.
func (w *world) plainNATS(name, config string) *server.Server {
	w.Helper()
	dir := w.TempDir()
	config = fmt.Sprintf("server_name: %s\nlisten: \"127.0.0.1:-1\"\njetstream { store_dir: %q, max_file: 64GB }\n%s",
		name, dir, config)
	w.must(os.WriteFile(filepath.Join(dir, "nats.conf"), []byte(config), 0o600))
	options, err := server.ProcessConfigFile(filepath.Join(dir, "nats.conf"))
	w.must(err)
	options.NoSigs = true
	s, err := server.NewServer(options)
	w.must(err)
	s.Start()
	w.Cleanup(func() { s.Shutdown(); s.WaitForShutdown() })
	if !s.ReadyForConnections(patience) {
		w.Fatal("NATS did not start")
	}
	return s
}

func startOn(t *testing.T, flags ...string) *world {
	return start(t, bank, devcluster.Options{Nodes: 2, OwnLog: true, Tune: func(p *devcluster.Process) {
		p.Args = append(p.Args, flags...)
	}})
}

func TestClusterOnTheUsersOwnNATS(t *testing.T) {
	t.Parallel()
	w := &world{T: t}
	accounts := strings.Join(w.example("spec/settings.md", "accounts {"), "\n")
	routes := []string{porttest.Addr(t), porttest.Addr(t), porttest.Addr(t)}
	var servers []*server.Server
	var urls []string
	for i, route := range routes {
		s := w.plainNATS(fmt.Sprint("n", i), fmt.Sprintf(`%s
			cluster { name: theirs, listen: %q, routes: ["nats://%s"] }`,
			accounts, route, strings.Join(routes, `", "nats://`)))
		servers, urls = append(servers, s), append(urls, "nats://levada:change-me@"+s.Addr().String())
	}
	log := strings.Join(urls, ",")
	w = startOn(t, "--log", log)
	crowd := w.gather(8, nil)
	w.untilStatus(w.Nodes[0], "All is well").want(0, "copies: 3")
	w.levada("doctor", "--upstream", w.Upstream, "--log", log).want(0, "copies: 3")

	servers[0].Shutdown()
	crowd.current(crowd.on(w.Nodes[0].Addr)...)
	w.must(w.Nodes[1].Wipe())
	w.restart(w.Nodes[1])
	crowd.finish(0)
	w.untilStatus(w.Nodes[0], "log servers are down or behind: [n0]")
	for _, node := range w.Nodes {
		if output := node.Output(); strings.Contains(output, "change-me") || strings.Contains(output, "Violation") {
			t.Errorf("%s printed the password, or was denied something:\n%s", node.Name, output)
		}
	}
}

func TestDoctorFindsWhatTheUsersNATSLacks(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	s := w.plainNATS("n", `accounts {
		SMALL { jetstream { max_file: 1GB }, users: [{ user: small, password: p }] }
		PLAIN { users: [{ user: plain, password: p }] }
		TIGHT { jetstream: true, users: [{ user: tight, password: p, permissions: { publish: ["$JS.API.>"] } }] } }`)
	for user, fix := range map[string]string{
		"small": "lower --log-mib", "plain": "enabled for this account", "tight": "publish and subscribe to levada.>",
		"nobody": "USER:PASSWORD@",
	} {
		log := fmt.Sprintf("nats://%s:p@%s", user, s.Addr())
		w.levada("doctor", "--upstream", w.Upstream, "--log", log).want(1, fix)
	}
}

func TestNATSWithACredentialsFileAndTLS(t *testing.T) {
	t.Parallel()
	w := &world{T: t}
	keys := func(create func() (nkeys.KeyPair, error)) (nkeys.KeyPair, string) {
		pair, err := create()
		w.must(err)
		public, _ := pair.PublicKey()
		return pair, public
	}
	signed := func(claims jwt.Claims, by nkeys.KeyPair) string {
		token, err := claims.Encode(by)
		w.must(err)
		return token
	}
	operator, operatorID := keys(nkeys.CreateOperator)
	_, systemID := keys(nkeys.CreateAccount)
	account, accountID := keys(nkeys.CreateAccount)
	user, userID := keys(nkeys.CreateUser)
	claims := jwt.NewAccountClaims(accountID)
	claims.Limits.DiskStorage = jwt.NoLimit
	pem := certificate(t)[1]
	tls := fmt.Sprintf("tls { cert_file: %q, key_file: %[1]q }\n", pem)
	s := w.plainNATS("n", tls+fmt.Sprintf(`operator: %s, system_account: %s, resolver: MEMORY
		resolver_preload { %[2]s: %s, %s: %s }`, signed(jwt.NewOperatorClaims(operatorID), operator),
		systemID, signed(jwt.NewAccountClaims(systemID), operator), accountID, signed(claims, operator)))
	seed, _ := user.Seed()
	creds, err := jwt.FormatUserConfig(signed(jwt.NewUserClaims(userID), account), seed)
	w.must(err)
	file := filepath.Join(t.TempDir(), "levada.creds")
	w.must(os.WriteFile(file, creds, 0o600))

	w = startOn(t, "--log", s.ClientURL(), "--log-creds", file, "--tls-ca", pem)
	for _, addr := range w.Addrs() {
		u := w.connect(1, client.Options{Addrs: []string{addr}})
		u.save(client.Upsert("tally", client.Values{"person": 1, "n": 1}))
	}
	w.untilStatus(w.Nodes[0], "All is well")
	if copies := w.stat("postgres_copies"); copies != 2 {
		t.Errorf("with no certificate to give a checkpoint under, %d nodes copied from Postgres", copies)
	}
}
