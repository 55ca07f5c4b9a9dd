package pgurl

import (
	"crypto/tls"
	"net"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// startingServer has no TLS, and tells everybody that it is starting up.
func startingServer(t *testing.T) (url string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			answer := []byte("N")
			first, _ := pgproto3.NewBackend(conn, conn).ReceiveStartupMessage()
			if _, asksForTLS := first.(*pgproto3.SSLRequest); !asksForTLS {
				answer, _ = (&pgproto3.ErrorResponse{Severity: "FATAL", Code: "57P03"}).Encode(nil)
			}
			conn.Write(answer)
			conn.Close()
		}
	}()
	return "postgres://u@" + listener.Addr().String() + "/app"
}

func TestAServerWithoutTLSIsWaitedForUnlessTheURLNeedsTLS(t *testing.T) {
	url := startingServer(t)
	for mode, final := range map[string]bool{"disable": false, "allow": false, "prefer": false, "require": true} {
		if _, err := pgconn.Connect(t.Context(), url+"?sslmode="+mode); err == nil || (Advice(err, "upstream") != "") != final {
			t.Errorf("%s: %v: %q", mode, err, Advice(err, "upstream"))
		}
	}
}

func TestSSLTrueRefusesACertificateOfAnUnknownAuthority(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	server.TLS = &tls.Config{NextProtos: []string{"postgresql"}}
	server.StartTLS()
	defer server.Close()
	url, _ := Clean("postgres://u@" + server.Listener.Addr().String() + "/app?sslnegotiation=direct&connect_timeout=10&ssl=true")
	if _, err := pgconn.Connect(t.Context(), url); !strings.Contains(Advice(err, "upstream"), "ssl=true") {
		t.Error(err)
	}
}
