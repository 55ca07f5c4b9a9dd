// Package changelog carries committed transactions from Postgres's replication slot to every node, in order, over NATS.
//
// The tailer, which is the process that has the slot, packs transactions into batches. A node can get a batch in
// three ways, and tries them in this order:
//
//   - Live: the tailer broadcasts each batch at once, on a core NATS subject (broadcaster.go).
//   - From the tailer's memory, if the node missed a recent batch (buffer.go).
//   - From a JetStream stream, in which the tailer stores every batch, if the node is further behind (storer.go).
//
// All three are caches. A Reader checks every batch against its checksum, its epoch and the version before it
// (chain.go), so it hands on exactly the commits of one epoch, whole and in order, or says that it cannot.
//
// No single death holds live batches up for long. A second tailer sends what the first is late with (second.go), and
// each process keeps connections to several servers (failover.go). No number of readers overloads the servers: batches
// grow with the number of subscribers, and the tailer limits the rate at which gaps are filled (limiter.go).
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
	streamName      = "LEVADA"
	storedSubject   = "levada.stored." // and the epoch
	recentSubject   = "levada.recent." // and the epoch, or a tailer's address
	liveSubject     = "levada.live"
	presenceSubject = "levada.roll"

	// NATS's default of two minutes would wait out a frozen server.
	pingInterval = 500 * time.Millisecond
	missedPings  = 4
	// Leaving a server by mistake costs a reader only a fetch, so a reader gives up sooner than the servers do.
	missedClientPings = 2

	minFetchTimeout = 200 * time.Millisecond
	maxFetchTimeout = 2 * time.Second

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
	config       Config
	logger       *slog.Logger
	failover     *failover  // for live batches and the filling of gaps
	general      *nats.Conn // to any server, for storing and for all else
	stream       *durableStream
	fetchTimeout atomic.Int64 // a time.Duration, for the next fetch
	wantedGap    atomic.Int64 // likewise, between live batches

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
	l := &Log{config: config, logger: cmp.Or(config.Logger, slog.Default())}
	var err error
	if l.general, err = l.dial(); err != nil {
		return nil, err
	}
	if l.failover, err = l.dialFailover(); err != nil {
		l.general.Close()
		return nil, fmt.Errorf("log: %w", err)
	}
	l.stream = &durableStream{
		fetch: l.fetch, logger: l.logger, wantedReplicas: config.Replicas,
		diskBytes: cmp.Or(config.MaxBytes, defaultMaxBytes), maxAge: cmp.Or(config.MaxAge, defaultMaxAge),
	}
	l.stream.existed.Store(config.Server != nil) // this process mends its own server
	if l.stream.jetStream, err = jetstream.New(l.general); err != nil {
		l.Close()
		return nil, fmt.Errorf("log: %w", err)
	}
	if len(l.failover.all) > 1 {
		go l.seekMajority(l.failover.running)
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
	conn, err := l.dialOnce()
	if err == nil || errors.Is(err, ErrUnfit) {
		return conn, err
	}
	l.logger.Warn("the log is out of reach; waiting for it", "error", err)
	if conn, err = nats.Connect(l.config.URLs, append(l.options("levada-bulk"), nats.RetryOnFailedConnect(true))...); err != nil {
		return nil, unfit("%w: correct --log or --log-creds", err)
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

// fetch requests batches. A request that meets a frozen server or tailer is never answered, and a retry usually finds
// another. So the timeout is only a few times as long as the last reply took, and doubles each time that it passes.
func (l *Log) fetch(ctx context.Context, subject string, fetchRequest []byte) (*nats.Msg, error) {
	began, timeout := time.Now(), min(max(time.Duration(l.fetchTimeout.Load()), minFetchTimeout), maxFetchTimeout)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	n, _ := l.failover.best()
	if !n.up.Load() {
		return nil, errUnreachable
	}
	reply, err := n.conn.RequestWithContext(ctx, subject, fetchRequest)
	l.fetches.Add(1)
	if err == nil {
		l.fetchedBytes.Add(int64(len(reply.Data)))
		l.fetchTimeout.Store(int64(max(4*time.Since(began), timeout/2)))
	} else if errors.Is(err, context.DeadlineExceeded) {
		l.failedFetches.Add(1)
		l.fetchTimeout.Store(int64(2 * timeout))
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
func (l *Log) Bus() *nats.Conn { return l.general }

// HearsTailer reports whether a batch or a keepalive has just come from any tailer. The first call subscribes, so its
// answer may be a false no.
func (l *Log) HearsTailer() bool {
	l.failover.begin()
	_, heard := l.failover.best()
	return heard
}

// LastHeard returns when a batch or a keepalive last came, or when the Log was made if none has.
func (l *Log) LastHeard() time.Time {
	var last int64
	for _, n := range l.failover.all {
		last = max(last, n.heard.Load())
	}
	return l.failover.began.Add(time.Duration(last))
}

// Connected reports whether the process has connections to most of the log's servers. It never blocks.
func (l *Log) Connected() bool {
	up := 0
	for _, n := range l.failover.all {
		if n.up.Load() {
			up++
		}
	}
	return 2*up > len(l.failover.all)
}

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
	l.failover.close()
	l.general.Close()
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
