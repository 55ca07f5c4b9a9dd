package pghosts

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

func TestACallerWithAShortDeadlineGetsPastASilentHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, err := pgconn.ParseConfig("postgres://u@192.0.2.1,192.0.2.2/db?sslmode=disable&connect_timeout=10")
		if err != nil {
			t.Fatal(err)
		}
		var firstIsBack atomic.Bool
		errFirst, errSecond := errors.New("the first host was reached"), errors.New("the second host was reached")
		config.DialFunc = func(ctx context.Context, _, address string) (net.Conn, error) {
			switch {
			case ctx.Err() != nil:
				return nil, ctx.Err()
			case address == "192.0.2.2:5432":
				return nil, errSecond
			case firstIsBack.Load():
				return nil, errFirst
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}
		SkipSilent(config)
		reaches := func(host error) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := pgconn.ConnectConfig(ctx, config)
			synctest.Wait()
			return errors.Is(err, host)
		}

		reaches(errSecond) // this attempt finds that the first host is silent
		for i := range 10 {
			if !reaches(errSecond) {
				t.Fatalf("attempt %d did not reach the second host", i+2)
			}
			time.Sleep(time.Second)
		}

		firstIsBack.Store(true)
		time.Sleep(probeTimeout)
		if reaches(errFirst); !reaches(errFirst) {
			t.Error("the first host is still passed over after it has answered")
		}
	})
}

// host returns a connection to a server that lets anybody in, unless it hangs.
func host(hangs bool) net.Conn {
	ours, theirs := net.Pipe()
	go func() {
		backend := pgproto3.NewBackend(theirs, theirs)
		if _, err := backend.ReceiveStartupMessage(); err == nil && !hangs {
			backend.Send(&pgproto3.AuthenticationOk{})
			backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
			_ = backend.Flush()
		}
		_, _ = io.Copy(io.Discard, theirs)
	}()
	return ours
}

func TestACallerWithAShortDeadlineGetsPastAHostThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const first, second = "192.0.2.1:5432", "192.0.2.2:5432"
		config, err := pgconn.ParseConfig("postgres://u@" + first + "," + second + "/db?sslmode=disable&connect_timeout=2")
		if err != nil {
			t.Fatal(err)
		}
		var hangs atomic.Bool
		config.DialFunc = func(ctx context.Context, _, address string) (net.Conn, error) {
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			return host(address == first && hangs.Load()), nil
		}
		config.ValidateConnect = func(context.Context, *pgconn.PgConn) error { return nil }
		SkipSilent(config)
		reached := func() string {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			defer time.Sleep(2 * config.ConnectTimeout) // for what it has begun in the background
			conn, err := pgconn.ConnectConfig(ctx, config)
			if err != nil {
				return ""
			}
			defer conn.Close(ctx)
			return conn.Conn().RemoteAddr().String()
		}

		reached()
		hangs.Store(true)
		reached() // finds that the first host hangs
		reached() // has the second found
		for range 5 {
			if got := reached(); got != second {
				t.Fatalf("reached %q", got)
			}
		}
		hangs.Store(false)
		if reached(); reached() != first {
			t.Error("the first host is still passed over after it has answered")
		}
	})
}
