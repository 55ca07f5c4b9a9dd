//go:build knownbugs

package changelog

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/ports/porttest"
)

func TestTheLogsServersMayBeReplacedUnderNewNames(t *testing.T) {
	routes := []string{porttest.Addr(t), porttest.Addr(t), porttest.Addr(t)}
	listens := []string{porttest.Addr(t), porttest.Addr(t), porttest.Addr(t)}
	servers := make([]*Server, len(routes))
	replace := func(i int, name string) {
		if servers[i] != nil {
			servers[i].Close()
		}
		var err error
		servers[i], err = StartServer(ServerConfig{
			Dir: t.TempDir(), Name: fmt.Sprint(name, i), Listen: listens[i], RouteListen: routes[i], Routes: routes, Logger: quiet})
		if err != nil {
			t.Fatal(err)
		}
	}
	for i := range servers {
		replace(i, "old")
		defer func() { servers[i].Close() }()
	}
	l := connect(t, Config{URLs: "nats://" + strings.Join(listens, ",nats://")})
	works := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
		defer cancel()
		for sleep(ctx, time.Second) {
			if l.stream.jetStreamUp(ctx) {
				return true
			}
		}
		return false
	}
	await(t, "a stream", func() bool { return l.stream.ensure(t.Context(), "db") == nil })
	for i := range servers {
		if replace(i, "new"); !works() {
			t.Fatalf("JetStream is down with %d new names, though three servers run", i+1)
		}
	}
	if time.Sleep(15 * time.Second); !works() { // a leader takes some seconds to find that it has no majority
		t.Fatal("JetStream is down with 3 new names, though three servers run")
	}
}
