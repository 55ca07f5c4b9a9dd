package follow

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/dev/ports/porttest"
	"github.com/levada-sync/levada/internal/pg/install"
)

// Log servers and tailers are this test program run again, so that they can really be killed and frozen.
const roleVariable = "LEVADA_TEST_ROLE"

type role struct {
	Name, Dir, Listen, RouteListen string // for a log server
	Routes                         []string
	Upstream, Log                  string // for a tailer
}

func TestMain(m *testing.M) {
	if text := os.Getenv(roleVariable); text != "" {
		go func() { io.Copy(io.Discard, os.Stdin); os.Exit(0) }() // the test is gone
		fmt.Fprintln(os.Stderr, play(text))
		os.Exit(1)
	}
	flag.Set("test.parallel", "6") // these tests mostly wait, however few cores there are
	pgtest.Main(m)
}

func play(text string) error {
	var r role
	if err := json.Unmarshal([]byte(text), &r); err != nil {
		return err
	}
	if r.Listen != "" {
		_, err := changelog.StartServer(changelog.ServerConfig{
			Name: r.Name, Dir: r.Dir, Listen: r.Listen, RouteListen: r.RouteListen, Routes: r.Routes,
			Secret: clusterSecret,
		})
		if err != nil {
			return err
		}
		select {}
	}
	log, err := changelog.Connect(changelog.Config{URLs: r.Log, Secret: clusterSecret})
	if err != nil {
		return err
	}
	return changelog.RunTailer(context.Background(), changelog.TailerConfig{Log: log, Installation: install.New(database(r.Upstream))})
}

type process struct {
	t    testing.TB
	role role
	cmd  *exec.Cmd
}

func startProcess(t testing.TB, r role) *process {
	p := &process{t: t, role: r}
	p.start()
	t.Cleanup(p.kill)
	return p
}

func (p *process) start() {
	text, err := json.Marshal(p.role)
	must(p.t, err)
	p.cmd = exec.Command(os.Args[0])
	p.cmd.Env, p.cmd.Stderr = append(os.Environ(), roleVariable+"="+string(text)), p.t.Output()
	_, err = p.cmd.StdinPipe()
	must(p.t, err)
	must(p.t, p.cmd.Start())
}

func (p *process) signal(s syscall.Signal) { must(p.t, p.cmd.Process.Signal(s)) }

func (p *process) kill() {
	p.cmd.Process.Kill()
	p.cmd.Wait()
}

// startLogServers starts one server or a cluster, and returns their URLs too.
func startLogServers(t testing.TB, n int) (servers []*process, urls string) {
	var routes, addresses []string
	for range n {
		routes, addresses = append(routes, porttest.Addr(t)), append(addresses, porttest.Addr(t))
	}
	for i := range n {
		r := role{Dir: t.TempDir(), Listen: addresses[i]}
		if n > 1 {
			r.Name, r.RouteListen, r.Routes = fmt.Sprint("log", i), routes[i], routes
		}
		servers = append(servers, startProcess(t, r))
	}
	return servers, "nats://" + strings.Join(addresses, ",nats://")
}
