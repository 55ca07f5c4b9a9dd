package e2e

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// delayedPostgres returns the address of a proxy that loses nothing, and adds a delay to the answers.
func delayedPostgres(t *testing.T, target string, delay time.Duration) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	carry := func(to, from net.Conn, delay time.Duration) {
		type packet struct {
			due   time.Time
			bytes []byte
		}
		line := make(chan packet, 4096)
		go func() {
			defer to.Close()
			for p := range line {
				time.Sleep(time.Until(p.due))
				_, _ = to.Write(p.bytes)
			}
		}()
		defer close(line)
		for {
			bytes := make([]byte, 16<<10)
			n, err := from.Read(bytes)
			if line <- (packet{time.Now().Add(delay), bytes[:n]}); err != nil {
				return
			}
		}
	}
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			if out, err := net.Dial("tcp", target); err == nil {
				go carry(out, in, 0)
				go carry(in, out, delay)
			}
		}
	}()
	return listener.Addr().String()
}

// Postgres is 30 ms away. An import leaves out each row's empty cells, so its 150 rows name different columns.
func TestAWriteOfManyShapesSurvivesADistantPostgres(t *testing.T) {
	t.Parallel()
	server := pgtest.Server(t, localpg.Options{Settings: map[string]string{"fsync": "off"}})
	upstream, _ := url.Parse(server.URL("postgres"))
	upstream.Host = delayedPostgres(t, upstream.Host, 30*time.Millisecond)
	w := start(t, app{
		ddl:    `CREATE TABLE sheet (id int PRIMARY KEY, c0 int, c1 int, c2 int, c3 int, c4 int, c5 int, c6 int, c7 int)`,
		config: `{"tables": {"sheet": {}}, "rules": {"sheet": {"read": true, ` + allColumns + `, "write": true}}}`,
	}, devcluster.Options{Upstream: upstream.String()})
	rows := func(first int, filled func(row int) int) (ops []client.Op) {
		for i := range 150 {
			values := client.Values{"id": first + i}
			for column := range 8 {
				if filled(i)>>column&1 == 1 {
					values[fmt.Sprint("c", column)] = 1
				}
			}
			ops = append(ops, client.Insert("sheet", values))
		}
		return ops
	}
	u := w.connect(1, client.Options{})
	u.save(rows(0, func(int) int { return 255 })...) // the control

	ctx, cancel := context.WithTimeout(t.Context(), 60*time.Second)
	defer cancel()
	if err := u.write(rows(1000, func(row int) int { return row })...).Wait(ctx); err != nil {
		t.Fatalf("after 60 s a write of 150 small rows has %v; the node has ended %d sound connections as silent",
			err, w.stat("write_connections_replaced"))
	}
}
