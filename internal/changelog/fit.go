package changelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/levada-sync/levada/internal/sys/knock"
)

// ErrUnfit marks what waiting does not cure. Its text says what the operator should change.
var ErrUnfit = errors.New("cannot use this log")

func unfit(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrUnfit, fmt.Errorf(format, args...))
}

// The codes of JetStream's errors that the client library has no names for.
const (
	noSuitablePeers jetstream.ErrorCode = 10005
	notClustered    jetstream.ErrorCode = 10074
	subjectsOverlap jetstream.ErrorCode = 10065
)

// Try does once what a node does with the log, and changes nothing. An error other than ErrUnfit says what there is to
// wait for.
func (l *Log) Try(ctx context.Context) error {
	if l.config.Server != nil {
		return nil
	}
	if !l.general.IsConnected() { // which keeps trying, and does not say why it fails
		conn, err := l.dialOnce()
		if err != nil {
			return err
		}
		conn.Close()
		return errUnreachable
	}
	if err := checkVersion(l.general); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, streamTimeout)
	defer cancel()
	err := l.trySubjects(ctx)
	if err == nil {
		err = l.tryJetStream(ctx)
	}
	if denial := l.general.LastError(); errors.Is(denial, nats.ErrPermissionViolation) {
		return unfit("%w: let this user publish and subscribe to levada.> and _INBOX.>, and publish to $JS.API.>", denial)
	}
	return err
}

// AwaitFit repeats Try until it passes or finds the log unfit, and says meanwhile what it waits for.
func (l *Log) AwaitFit(ctx context.Context) error {
	for said := ""; sleep(ctx, time.Second); {
		err := l.Try(ctx)
		if err == nil || errors.Is(err, ErrUnfit) {
			return err
		}
		if err.Error() != said && ctx.Err() == nil {
			said = err.Error()
			l.logger.Warn("waiting for the log", "error", err)
		}
	}
	return nil
}

// dialOnce makes no second attempt, to tell a refusal from an absence.
func (l *Log) dialOnce() (*nats.Conn, error) {
	conn, err := nats.Connect(l.config.URLs, l.options("levada-bulk")...)
	if err != nil {
		return nil, l.explainDial(err)
	}
	if limit := conn.MaxPayload(); limit < maxMessage {
		conn.Close()
		return nil, unfit("its max_payload is %d bytes: raise it to 1 MiB or more", limit)
	}
	return conn, nil
}

func (l *Log) explainDial(err error) error {
	is := func(kinds ...error) bool {
		return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
	}
	switch text := err.Error(); { // the library has no types for some errors
	case is(nats.ErrAuthorization, nats.ErrAuthExpired, nats.ErrAuthRevoked, nats.ErrAccountAuthExpired),
		strings.Contains(text, "error signing nonce"):
		return unfit("it refused our credentials (%w): give every process the same --cluster-secret, "+
			"or, for a NATS of your own, give USER:PASSWORD@ in each URL of --log, or --log-creds; "+
			"and give it the port for clients, not that for routes", err)
	case mismatchedTLS(err), is(errNoCertificate):
		return unfit("%w: give every process the same TLS settings", err)
	case strings.Contains(text, "attempted to connect to"):
		return unfit("%w: give --log the port for clients, which is usually 4222", err)
	case is(nats.ErrNoServers):
		return errors.New("no server of the log takes connections: check --log, and that they run")
	}
	for _, address := range tcpAddresses(l.config.URLs) {
		if found := knock.At("tcp", address); found != knock.Nothing && found != knock.NATS {
			return unfit("%s is %s, and not NATS: give --log the port for clients, which is usually 4222", address, found)
		}
	}
	return fmt.Errorf("no server of the log greets us (%w): check --log, and that they run", err)
}

func splitURLs(urls string) []string {
	return strings.FieldsFunc(urls, func(r rune) bool { return r == ',' || r == ' ' })
}

// tcpAddresses leaves out WebSockets, whose servers rightly speak HTTP.
func tcpAddresses(urls string) (addresses []string) {
	for _, text := range splitURLs(urls) {
		if !strings.Contains(text, "://") {
			text = "nats://" + text
		}
		if u, err := url.Parse(text); err == nil && !strings.HasPrefix(u.Scheme, "ws") {
			addresses = append(addresses, net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "4222")))
		}
	}
	return addresses
}

// checkVersion refuses a server that would silently drop the stream's metadata, which says whose changes it carries.
func checkVersion(conn *nats.Conn) error {
	var major, minor int
	version := conn.ConnectedServerVersion()
	if _, err := fmt.Sscanf(version, "%d.%d", &major, &minor); err == nil && (major < 2 || major == 2 && minor < 10) {
		return unfit("NATS %s is too old: upgrade it to 2.10 or later, or run levada log in its place", version)
	}
	return nil
}

// trySubjects uses each subject that can be used without disturbing anybody. The server's refusals come before the echo.
func (l *Log) trySubjects(ctx context.Context) error {
	for _, subject := range []string{liveSubject, presenceSubject, recentSubject + "trial"} {
		subscription, err := l.general.Subscribe(subject, func(*nats.Msg) {})
		if err != nil {
			return err
		}
		defer subscription.Unsubscribe()
	}
	_, err := l.Echo(ctx)
	return err
}

func (l *Log) tryJetStream(ctx context.Context) error {
	_, err := l.stream.jetStream.AccountInfo(ctx)
	if err == nil {
		_, err = l.stream.jetStream.Stream(ctx, streamName)
	}
	mayHaveIt := func(n *serverConn) bool {
		has, _ := n.conn.ConnectedServerJetStream()
		return has || !n.conn.IsConnected()
	}
	// A server without JetStream may pass requests on to others. One that has turned it off lets them time out.
	nobodyElse := errors.Is(err, jetstream.ErrJetStreamNotEnabled) || l.general.ConnectedClusterName() == ""
	switch {
	case err == nil, errors.Is(err, jetstream.ErrStreamNotFound):
		return nil
	case nobodyElse && !slices.ContainsFunc(l.failover.all, mayHaveIt):
		return unfit("NATS runs without JetStream: start it with -js; if it had JetStream, see whether its disk is full")
	case errors.Is(err, jetstream.ErrJetStreamNotEnabledForAccount):
		return unfit("JetStream must be enabled for this account: give it a jetstream block in NATS's configuration")
	}
	return fmt.Errorf("JetStream does not answer (%w): most of its servers must run", err)
}

// create makes a stream. The error is ErrUnfit if JetStream is well, and refuses it.
func (s *durableStream) create(ctx context.Context, config jetstream.StreamConfig) (replicas int, _ error) {
	_, err := s.jetStream.CreateStream(ctx, config)
	refusal, refused := errors.AsType[*jetstream.APIError](err)
	if refused && refusal.ErrorCode == notClustered && s.wantedReplicas == 0 && config.Replicas > 1 {
		config.Replicas = 1 // a lone leaf node has a cluster's name too
		return s.create(ctx, config)
	}
	switch {
	case !refused, refusal.Code == 503, refusal.Code == 429, errors.Is(err, jetstream.ErrStreamNameAlreadyInUse):
		return max(config.Replicas, 1), err
	case refusal.ErrorCode == noSuitablePeers &&
		(strings.Contains(refusal.Description, "offline") || !strings.Contains(refusal.Description, "insufficient storage")):
		return 0, fmt.Errorf("the stream needs %d servers with JetStream to be up: %w", config.Replicas, err)
	case refusal.ErrorCode == subjectsOverlap:
		return 0, unfit("another stream takes the subjects %s*: give Levada an account of its own", storedSubject)
	}
	if _, lookup := s.jetStream.Stream(ctx, streamName); !errors.Is(lookup, jetstream.ErrStreamNotFound) {
		return 0, err // another tailer may just have taken the room, for this very stream
	}
	return 0, unfit("JetStream refuses a stream of %d MiB, copies: %d (%s): lower --log-mib, or raise the limits of the "+
		"server (max_file_store) or of the account", s.diskBytes>>20, max(config.Replicas, 1), refusal.Description)
}

// TryStream makes a stream as the first tailer would, under another name, and deletes it.
func (l *Log) TryStream(ctx context.Context) error {
	config := l.stream.newConfig("", l.stream.replicas(), nil)
	config.Name, config.Subjects = streamName+"_TRIAL", []string{storedSubject + "trial.only"}
	_, err := l.stream.create(ctx, config)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), streamTimeout)
	defer cancel()
	if left := l.stream.jetStream.DeleteStream(ctx, config.Name); err == nil && left != nil { // even after a timeout
		return fmt.Errorf("delete the stream %s, which was made as a trial: %w", config.Name, left)
	}
	return err
}
