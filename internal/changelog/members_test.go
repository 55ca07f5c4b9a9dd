package changelog

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/ports/porttest"
)

func TestAFullClusterRefusesANewNameAndTakesTheOld(t *testing.T) {
	t.Parallel()
	routes := []string{porttest.Addr(t), porttest.Addr(t), porttest.Addr(t)}
	listens := []string{porttest.Addr(t), porttest.Addr(t), porttest.Addr(t)}
	servers := make([]*Server, len(routes))
	replace := func(i int, name string) (err error) {
		if servers[i] != nil {
			servers[i].Close()
		}
		servers[i], err = StartServer(ServerConfig{
			Dir: t.TempDir(), Name: fmt.Sprint(name, i), Listen: listens[i], RouteListen: routes[i], Routes: routes, Logger: quiet})
		return err
	}
	for i := range servers {
		if err := replace(i, "old"); err != nil {
			t.Fatal(err)
		}
		defer func() {
			if servers[i] != nil {
				servers[i].Close()
			}
		}()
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
		if err := replace(i, "new"); err == nil || !strings.Contains(err.Error(), "give --name the name of the server") {
			t.Fatalf("a new name gave %v", err)
		}
		if err := replace(i, "old"); err != nil || !works() {
			t.Fatalf("JetStream is down after %d replacements: %v", i+1, err)
		}
		await(t, "every server knows of exactly three", func() bool {
			return !slices.ContainsFunc(servers, func(s *Server) bool { return len(s.members()) != 3 })
		})
	}
	if time.Sleep(15 * time.Second); !works() { // a leader takes some seconds to find that it has no majority
		t.Fatal("JetStream is down after 3 replacements, though three servers run")
	}
}
