package pghosts

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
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
