package node

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/dev/logtest"
	"github.com/levada-sync/levada/internal/dev/ports/porttest"
	"github.com/levada-sync/levada/internal/ops/config"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/session/auth"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

// The second turn can open only what the first has let go of: its port, its folder and the slot.
func TestNodeRunsInProcessAndLetsGoOfEverything(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	settings, err := config.Parse("test", []byte(`{"auth": {"secret": "s"}, "tables": {"t": {"columns": ["id"]}},
		"rules": {"t": {"read": true, "insert": {"columns": "all"}, "update": {"columns": "all"}, "write": true}}}`), os.LookupEnv)
	must(err)
	token, err := auth.Sign(settings.Auth, query.Values{"sub": []byte("1")}, time.Now().Add(time.Hour))
	must(err)
	options := Options{AnyQuery: true, Data: t.TempDir(), Listen: porttest.Addr(t), Shared: Shared{
		Upstream: pgtest.Database(t, "CREATE TABLE t (id int PRIMARY KEY)"), Config: settings,
		Logger: logtest.New(t),
	}}
	for turn := 1; turn <= 2; turn++ {
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		n, err := Open(options)
		must(err)
		ended := make(chan error, 1)
		go func() { ended <- n.Run(ctx) }()

		c, err := client.New(client.Options{Addrs: []string{n.Addr()}, Token: client.StaticToken(token)})
		must(err)
		defer c.Close()
		q, err := c.Open(`{"from": "t"}`, nil)
		must(err)
		write, err := c.Write(client.Insert("t", client.Values{"id": turn}))
		must(err)
		must(write.Wait(ctx))
		if rows, clients := len(q.Result().Rows), n.Stats()["clients"]; rows != turn || clients != 1 {
			t.Errorf("turn %d: %d rows, %d clients", turn, rows, clients)
		}
		c.Close()
		n.Drain(ctx)
		stop()
		must(<-ended)
	}
}
