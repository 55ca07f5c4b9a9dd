package pgurl

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"syscall"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/sys/knock"
)

// UseDirect is the advice for a URL that leads to a pooler.
const UseDirect = "the URL leads to a pooler, such as PgBouncer, or to a proxy that is not transparent: give Postgres's direct address"

// adviseOnPath is the part of Advice about what has answered in the place of Postgres. It may knock at the URL's hosts.
func adviseOnPath(failure *Failure) string {
	if refusal, ok := errors.AsType[*pgconn.PgError](failure); ok {
		// A pooler has one SQLSTATE for all its errors, and some of those pass. Postgres has no such words.
		if strings.Contains(refusal.Message, "startup parameter") {
			return UseDirect
		}
		return ""
	}
	text := failure.Error()
	if !strings.Contains(text, "tls error") && !strings.Contains(text, "receive") { // nobody took it, or the login went well
		return ""
	}
	config, tried := failure.Config, map[string]bool{}
	for _, host := range append([]*pgconn.FallbackConfig{{Host: config.Host, Port: config.Port}}, config.Fallbacks...) {
		network, address := pgconn.NetworkAddress(host.Host, host.Port)
		if tried[address] || config.SSLNegotiation == "direct" {
			continue
		}
		tried[address] = true
		if found := knock.At(network, address); found != knock.Nothing && found != knock.Postgres {
			return fmt.Sprintf("%s is %s, and not Postgres: correct the URL's host or port", address, found)
		}
	}
	if needsTLS(config) && strings.Contains(text, "remote error: tls:") {
		return "the server has refused our TLS: it may want the URL to have sslcert and sslkey, or another host name"
	}
	return ""
}

// Explain puts plain words before an error of connecting that may pass by itself. It returns any other error as it is.
func Explain(err error) error {
	failure, ok := failureOf(err)
	if !ok || errors.As(err, new(*pgconn.PgError)) {
		return err
	}
	switch text := failure.Error(); {
	case strings.Contains(text, "in standby mode"):
		return fmt.Errorf("the URL leads to a standby, and Levada needs the primary: %w", err)
	case errors.As(err, new(*net.DNSError)):
		return fmt.Errorf("the host's name is not known: %w", err)
	case errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, io.EOF), errors.Is(err, syscall.ECONNRESET):
		return fmt.Errorf("the host hangs up without an answer, as does a proxy whose server is down: %w", err)
	case strings.Contains(text, "dial error"):
		return fmt.Errorf("the host takes no connection at that port: %w", err)
	case errors.Is(err, context.DeadlineExceeded), pgconn.Timeout(err):
		return fmt.Errorf("the host takes connections, and does not answer: %w", err)
	}
	return err
}
