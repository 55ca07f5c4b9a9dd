package changelog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"golang.org/x/sys/unix"
)

// ServerConfig describes one JetStream server. With only Dir it serves its own process and nobody else.
type ServerConfig struct {
	Dir    string
	Listen string // for tailers and nodes

	Name        string   // unique in a cluster, and the same after a restart
	RouteListen string   // for the other servers of a cluster
	Routes      []string // their RouteListen addresses; its own may be among them

	Secret string      // needed to listen anywhere but on loopback
	TLS    *tls.Config // with ClientCAs, whoever connects must show a certificate

	// Hung, if set, is called when the disk of a cluster's server hangs. It must end the process, since Close would hang too.
	Hung func(error)

	Logger *slog.Logger
}

// Server is a running JetStream server.
type Server struct {
	config ServerConfig
	lock   *os.File
	nats   atomic.Pointer[server.Server]
	cancel context.CancelFunc
	done   chan struct{}
}

// StartServer returns when the server accepts connections. A cluster may still be electing its leader.
func StartServer(config ServerConfig) (*Server, error) {
	if _, err := config.options(); err != nil {
		return nil, fmt.Errorf("log server: %w", err)
	}
	lock, err := lockFolder(config.Dir)
	if err != nil {
		return nil, fmt.Errorf("log server: %w", err)
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	s := &Server{config: config, lock: lock, done: make(chan struct{})}
	if err = config.checkName(); err == nil {
		err = s.start()
	}
	if err != nil {
		lock.Close()
		return nil, fmt.Errorf("log server: %w", err)
	}
	var ctx context.Context
	ctx, s.cancel = context.WithCancel(context.Background())
	go s.supervise(ctx)
	return s, nil
}

// lockFolder does what NATS does not: it keeps a second server out.
func lockFolder(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(filepath.Join(dir, "log.lock"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("%s is in use by another process (%w): give each its own --data", dir, err)
	}
	return lock, nil
}

var errCannotJoin = errors.New("JetStream cannot load its record of the cluster")

func (s *Server) launch() error {
	options, err := s.config.options()
	if err != nil {
		return err
	}
	// Without its index, JetStream checks every record, as it does after a crash. With it, it would believe a damaged
	// sequence number, and take memory for each message up to that.
	indexes, _ := fs.Glob(os.DirFS(s.config.Dir), server.JetStreamStoreDir+"/*/streams/"+streamName+"/msgs/index.db")
	for _, index := range indexes {
		if err := os.Remove(filepath.Join(s.config.Dir, index)); err != nil {
			return err
		}
	}
	next, err := s.config.run(options)
	if err == nil {
		s.nats.Store(next)
	}
	return err
}

// run returns when the server accepts connections.
func (c ServerConfig) run(options *server.Options) (*server.Server, error) {
	next, err := server.NewServer(options)
	if err != nil {
		return nil, err
	}
	logger := &serverLogger{to: c.Logger, fatal: make(chan error, 1)}
	next.SetLogger(logger, false, false)
	next.Start()
	for deadline := time.Now().Add(time.Minute); err == nil; {
		ready := next.ReadyForConnections(50 * time.Millisecond)
		select {
		case err = <-logger.fatal:
		default:
			if ready {
				return next, nil
			}
			if time.Now().After(deadline) {
				err = errors.New("not ready after a minute")
			}
		}
	}
	// A server opens JetStream, loads its part of the cluster's Raft group from the folder, and only then listens.
	if c.RouteListen != "" && next.JetStreamConfig() != nil && !next.JetStreamIsClustered() {
		err = fmt.Errorf("%w: %w", errCannotJoin, err)
	}
	next.Shutdown()
	next.WaitForShutdown()
	return nil, err
}

// URL returns the address at which other processes connect.
func (s *Server) URL() string { return s.nats.Load().ClientURL() }

// Monitor returns NATS's monitoring pages, such as /healthz. They take no credentials, so the caller must guard them.
func (s *Server) Monitor() http.Handler {
	mux := http.NewServeMux()
	for path, page := range map[string]func(*server.Server, http.ResponseWriter, *http.Request){
		"/healthz": (*server.Server).HandleHealthz, "/varz": (*server.Server).HandleVarz,
		"/jsz": (*server.Server).HandleJsz, "/raftz": (*server.Server).HandleRaftz,
		"/connz": (*server.Server).HandleConnz, "/routez": (*server.Server).HandleRoutez,
	} {
		mux.HandleFunc("GET "+path, func(w http.ResponseWriter, r *http.Request) { page(s.nats.Load(), w, r) })
	}
	return mux
}

// Close stops the server.
func (s *Server) Close() {
	s.cancel()
	<-s.done
	s.stop()
	// A child that is between its fork and its exec would keep the lock of a file that is merely closed.
	_ = unix.Flock(int(s.lock.Fd()), unix.LOCK_UN)
	s.lock.Close()
}

func (s *Server) stop() {
	s.nats.Load().Shutdown()
	s.nats.Load().WaitForShutdown()
}

func (c ServerConfig) options() (*server.Options, error) {
	if c.Dir == "" {
		return nil, errors.New("it needs a data folder")
	}
	o := &server.Options{
		ServerName: cmp.Or(c.Name, "levada"), NoSigs: true, DontListen: c.Listen == "", Authorization: c.Secret,
		JetStream: true, StoreDir: c.Dir, DisableJetStreamBanner: true,
		// Raft breaks if a power cut takes back what it has acknowledged. No client waits for these syncs.
		SyncAlways: true,
		// The stream has its own bound. The default here, a share of the free disk, could refuse it after a restart.
		JetStreamMaxStore: 1 << 50,
		// A reader that cannot keep up loses live batches, which it can fetch later. It must not slow the tailer.
		NoFastProducerStall: true,
	}
	var err error
	if c.Listen != "" {
		if o.Host, o.Port, err = c.address(c.Listen); err != nil {
			return nil, err
		}
		o.PingInterval, o.MaxPingsOut = 2*pingInterval, missedPings
		o.TLSConfig = c.serverTLS()
	}
	if c.RouteListen == "" && len(c.Routes) == 0 {
		return o, nil
	}
	if c.Name == "" || c.Listen == "" || c.RouteListen == "" || len(c.Routes) == 0 {
		return nil, errors.New("a server of a cluster needs --name, --listen, --route-listen and --routes")
	}
	password := sha256.Sum256([]byte("levada route " + c.Secret))
	o.Cluster = server.ClusterOpts{
		Name: "levada", Username: "levada", Password: hex.EncodeToString(password[:]), TLSConfig: c.serverTLS(),
		PingInterval: pingInterval, MaxPingsOut: missedPings,
	}
	for _, route := range c.Routes {
		if _, host, ok := strings.Cut(route, "://"); ok {
			route = host
		}
		user := url.UserPassword(o.Cluster.Username, o.Cluster.Password)
		o.Routes = append(o.Routes, &url.URL{Scheme: "nats-route", Host: route, User: user})
	}
	o.Cluster.Host, o.Cluster.Port, err = c.address(c.RouteListen)
	return o, err
}

func (c ServerConfig) address(listen string) (host string, port int, err error) {
	host, digits, err := net.SplitHostPort(listen)
	if err == nil {
		port, err = strconv.Atoi(digits)
	}
	switch {
	case err != nil:
		return "", 0, fmt.Errorf("%q is not an address of the form host:port", listen)
	case c.Secret == "" && host != "localhost" && !net.ParseIP(host).IsLoopback():
		return "", 0, fmt.Errorf("anyone who reaches %s could read and forge changes: set --cluster-secret", listen)
	}
	return cmp.Or(host, "0.0.0.0"), cmp.Or(port, server.RANDOM_PORT), nil
}

func (c ServerConfig) serverTLS() *tls.Config {
	config := c.TLS.Clone()
	if config != nil && config.ClientCAs != nil {
		config.ClientAuth = tls.RequireAndVerifyClientCert
	}
	return config
}

// serverLogger passes the server's messages to slog, and keeps its first fatal error from ending the process.
type serverLogger struct {
	to    *slog.Logger
	fatal chan error
}

func (l *serverLogger) Tracef(string, ...any) {}
func (l *serverLogger) Debugf(string, ...any) {}
func (l *serverLogger) Noticef(format string, v ...any) {
	l.to.Debug("nats: " + fmt.Sprintf(format, v...))
}
func (l *serverLogger) Warnf(format string, v ...any) {
	l.to.Info("nats: " + fmt.Sprintf(format, v...))
}
func (l *serverLogger) Errorf(format string, v ...any) {
	l.to.Warn("nats: " + fmt.Sprintf(format, v...))
}

func (l *serverLogger) Fatalf(format string, v ...any) {
	err := fmt.Errorf(format, v...)
	l.to.Error("nats: " + err.Error())
	select {
	case l.fatal <- err:
	default:
	}
}
