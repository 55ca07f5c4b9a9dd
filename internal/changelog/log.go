// Package changelog carries committed transactions from the slot to every node, in order, over NATS.
//
// A tailer packs transactions into batches. It sends each at once on a core subject, keeps the recent ones in memory
// for readers that missed one, and stores them all in a JetStream stream for readers that are further behind. All
// three are caches: a Reader checks every batch against its checksum, its epoch and the version before it, so it hands
// on exactly the commits of one epoch, whole and in order, or says that it cannot.
//
// No single death holds live batches up for long. A second tailer sends what the first is late with, and each process
// keeps connections to several servers. No number of readers overloads the servers: batches grow with the audience, and
// gaps are filled in turns that the tailer gives.
//
// A Log may be shared by any number of goroutines. A Reader belongs to one.
package changelog

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	streamName    = "LEVADA"
	storedSubject = "levada.stored." // and the epoch
	recentSubject = "levada.recent." // and the epoch, or a tailer's address
	liveSubject   = "levada.live"
	rollSubject   = "levada.roll"

	// NATS's default of two minutes would wait out a frozen server.
	pingInterval = 500 * time.Millisecond
	missedPings  = 4
	// Leaving a server by mistake costs a reader only a fetch, so it is less patient than servers are.
	missedClientPings = 2

	leastPatience = 200 * time.Millisecond
	mostPatience  = 2 * time.Second

	defaultMaxBytes = 2 << 30
	defaultMaxAge   = 24 * time.Hour
)

// Config says where the log is.
type Config struct {
	Server *Server // in this process; or
	URLs   string  // of NATS servers, separated by commas; they may carry a user and a password

	Creds  string      // a file with a NATS user's JWT and seed
	Secret string      // the cluster secret, given as the token
	TLS    *tls.Config // nil for none

	// The stream keeps at most this much (2 GiB and a day by default). It must outlast a copy from Postgres.
	MaxBytes int64
	MaxAge   time.Duration
	// Replicas of a stream that has to be created: by default three in a cluster.
	Replicas int

	Logger *slog.Logger
}

// Log is a connection to the log.
type Log struct {
	config    Config
	logger    *slog.Logger
	lanes     *lanes     // for live batches and the filling of gaps
	bulk      *nats.Conn // to any server, for storing and for all else
	jetStream jetstream.JetStream
	patience  atomic.Int64 // of the next fetch

	fetches, fetchedBytes, failedFetches, moves atomic.Int64
}

// Connect returns at once if no server is up, and keeps trying; from then on it reconnects for ever.
func Connect(config Config) (*Log, error) {
	if config.Server == nil && config.URLs == "" {
		return nil, errors.New("log: no address given")
	}
	if _, err := os.Stat(config.Creds); config.Creds != "" && err != nil {
		return nil, fmt.Errorf("--log-creds: %w", err)
	}
	config.MaxBytes = cmp.Or(config.MaxBytes, defaultMaxBytes)
	config.MaxAge = cmp.Or(config.MaxAge, defaultMaxAge)
	l := &Log{config: config, logger: cmp.Or(config.Logger, slog.Default())}
	var err error
	if l.bulk, err = l.dial(); err != nil {
		return nil, err
	}
	if l.lanes, err = l.dialLanes(); err != nil {
		l.bulk.Close()
		return nil, fmt.Errorf("log: %w", err)
	}
	if l.jetStream, err = jetstream.New(l.bulk); err != nil {
		l.Close()
		return nil, fmt.Errorf("log: %w", err)
	}
	return l, nil
}

func (l *Log) lost(connection string, err error) {
	if err != nil {
		l.logger.Warn("lost a connection to the log; reconnecting", "connection", connection, "error", err)
	}
}

func (l *Log) options(name string) []nats.Option {
	options := []nats.Option{
		nats.Name(name), nats.Timeout(2 * time.Second),
		nats.MaxReconnects(-1), nats.ReconnectWait(100 * time.Millisecond), nats.IgnoreAuthErrorAbort(),
		nats.ReconnectBufSize(-1),      // whatever is sent while disconnected would arrive stale
		nats.IgnoreDiscoveredServers(), // an operator may have put proxies in between
		nats.ErrorHandler(func(_ *nats.Conn, _ *nats.Subscription, err error) {
			if !errors.Is(err, nats.ErrSlowConsumer) { // a reader sees that as a gap
				l.logger.Warn("the log's server reported an error", "connection", name, "error", err)
			}
		}),
		nats.DisconnectErrHandler(func(_ *nats.Conn, err error) { l.lost(name, err) }),
	}
	if l.config.Creds != "" {
		options = append(options, nats.UserCredentials(l.config.Creds))
	} else if l.config.Secret != "" {
		options = append(options, nats.Token(l.config.Secret))
	}
	if l.config.Server != nil {
		options = append(options, nats.InProcessServer(l.config.Server))
	} else {
		options = append(options, nats.PingInterval(pingInterval), nats.MaxPingsOutstanding(missedClientPings),
			nats.FlusherTimeout(missedPings*pingInterval))
		if l.config.TLS != nil {
			options = append(options, nats.Secure(insistOnCertificate(l.config.TLS)))
		}
	}
	return options
}

func (l *Log) dial() (*nats.Conn, error) {
	options := l.options("levada-bulk")
	// The first attempt is made without retries, to tell a refusal from an absence.
	conn, err := nats.Connect(l.config.URLs, options...)
	switch {
	case errors.Is(err, nats.ErrAuthorization):
		return nil, errors.New("the log refused our credentials: give every process the same --cluster-secret, " +
			"or, for a NATS of your own, give USER:PASSWORD@ in each URL of --log, or --log-creds")
	case mismatchedTLS(err), errors.Is(err, errNoCertificate):
		return nil, fmt.Errorf("log: %w: give every process the same TLS settings", err)
	case err != nil:
		l.logger.Warn("the log is out of reach; waiting for it", "error", err)
		if conn, err = nats.Connect(l.config.URLs, append(options, nats.RetryOnFailedConnect(true))...); err != nil {
			return nil, fmt.Errorf("log: %w", err)
		}
	case conn.MaxPayload() < maxMessage:
		conn.Close()
		return nil, fmt.Errorf("the log's max_payload is %d bytes: raise it to 1 MiB or more", conn.MaxPayload())
	}
	return conn, nil
}

// mismatchedTLS tells a refusal by either end from a handshake that was merely slow. A server's refusal comes as an
// alert or as a closed connection, whichever wins.
func mismatchedTLS(err error) bool {
	if failed, ok := errors.AsType[*net.OpError](err); ok && (failed.Timeout() || failed.Op == "remote error") {
		return !failed.Timeout()
	}
	return errors.Is(err, nats.ErrTLS) || errors.Is(err, nats.ErrSecureConnWanted)
}

// fetch asks for batches. A question that meets a frozen server or tailer is never answered, and asking again usually
// finds another, so it waits only a few times as long as the last answer took, and longer after each that did not come.
func (l *Log) fetch(ctx context.Context, subject string, question []byte) (*nats.Msg, error) {
	began, patience := time.Now(), min(max(time.Duration(l.patience.Load()), leastPatience), mostPatience)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	n, _ := l.lanes.best()
	if !n.up.Load() {
		return nil, errCutOff
	}
	reply, err := n.conn.RequestWithContext(ctx, subject, question)
	l.fetches.Add(1)
	if err == nil {
		l.fetchedBytes.Add(int64(len(reply.Data)))
		l.patience.Store(int64(max(4*time.Since(began), patience/2)))
	} else if errors.Is(err, context.DeadlineExceeded) {
		l.failedFetches.Add(1)
		l.patience.Store(int64(2 * patience))
	}
	return reply, err
}

// insistOnCertificate fails a handshake in which the server asks for a certificate that we lack. Otherwise TLS 1.3
// reports that only afterwards, and perhaps as a reset, which looks like an outage.
func insistOnCertificate(config *tls.Config) *tls.Config {
	config = config.Clone()
	if len(config.Certificates) == 0 && config.GetClientCertificate == nil {
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return nil, errNoCertificate
		}
	}
	return config
}

var errNoCertificate = errors.New("the server asks for a certificate, and there is no --tls-cert")

// Bus returns a connection on which nodes may find each other, under subjects that begin "levada.peer.".
func (l *Log) Bus() *nats.Conn { return l.bulk }

// HearsTailer reports whether some tailer has spoken just now. After the first call that may take a moment to show.
func (l *Log) HearsTailer() bool {
	l.lanes.begin()
	_, heard := l.lanes.best()
	return heard
}

// Connected reports whether the process has a connection to one of the log's servers. It never blocks.
func (l *Log) Connected() bool { return l.lanes.anyUp() }

// Shared reports whether other processes can reach this log.
func (l *Log) Shared() bool { return l.config.Server == nil || l.config.Server.config.Listen != "" }

// Stats returns counters for the operator.
func (l *Log) Stats() map[string]int64 {
	return map[string]int64{
		"log_fetches": l.fetches.Load(), "log_fetched_bytes": l.fetchedBytes.Load(),
		"log_fetch_timeouts": l.failedFetches.Load(), "log_moves": l.moves.Load(),
	}
}

// Close ends the connection.
func (l *Log) Close() {
	l.lanes.close()
	l.bulk.Close()
}

// sleep reports whether the time passed before the context ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
