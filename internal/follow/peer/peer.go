// Package peer is how nodes give each other large things: an offer goes through the log's NATS, and the thing itself over HTTP.
//
// It promises that only a node which knows both the installation's secret and the cluster's is given anything. Any goroutine
// may use an Endpoint.
package peer

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/nats-io/nats.go"
)

// StallTimeout ends a transfer that moves nothing.
const StallTimeout = 15 * time.Second

// NonceHeader shows that an answer is from the node that made the offer, and not from whatever else has its address.
const NonceHeader = "Levada-Nonce"

// Config is what an Endpoint needs.
type Config struct {
	Listen    string      // none if empty
	Advertise string      // how others reach that, if it is not to be found out
	Name      string      // of this machine, by which the others reach its server of the log, if it carries one
	Secret    string      // the cluster secret
	TLS       *tls.Config // for both ends of a transfer; nil for none
	Bus       func() *nats.Conn
	Logger    *slog.Logger
}

// Offer is a node's reply to a question for something that it has.
type Offer struct {
	URL     string `json:"url"`
	Nonce   string `json:"nonce"` // to be signed by whoever fetches
	Version uint64 `json:"version"`
	History uint64 `json:"history,omitempty"` // a run of Postgres that had that version
	Busy    bool   `json:"busy,omitempty"`
	Idle    bool   `json:"idle,omitempty"` // it has no clients to spare
}

// Endpoint is a node's end of all transfers.
type Endpoint struct {
	URL    string // empty if this node gives nothing
	Nonce  string
	Routes *http.ServeMux

	config Config
	server *http.Server // nil without a URL
}

// Open listens for other nodes, if the configuration allows that.
func Open(config Config) (*Endpoint, error) {
	e := &Endpoint{config: config, Nonce: rand.Text(), Routes: http.NewServeMux()}
	if config.Listen == "" {
		return e, nil
	} else if config.TLS != nil && len(config.TLS.Certificates) == 0 {
		config.Logger.Warn("with --tls-ca and no --tls-cert this node offers no checkpoint, so new nodes copy from Postgres")
		return e, nil
	}
	listener, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return nil, fmt.Errorf("--peer-listen: %w", err)
	}
	address := config.Advertise
	if address == "" {
		address = reachable(listener.Addr().(*net.TCPAddr), config)
	}
	if e.URL = "http://" + address; config.TLS != nil {
		secure := config.TLS.Clone()
		secure.NextProtos = []string{"h2", "http/1.1"}
		listener, e.URL = tls.NewListener(listener, secure), "https://"+address
	}
	var protocols http.Protocols // HTTP/2 carries the requests of thousands of clients on a few files
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	e.server = &http.Server{
		Protocols: &protocols,
		Handler:   e.Routes, ReadHeaderTimeout: StallTimeout, IdleTimeout: StallTimeout,
		ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}
	go e.server.Serve(listener)
	return e, nil
}

// Close ends all transfers to other nodes.
func (e *Endpoint) Close() {
	if e.server != nil {
		e.server.Close()
	}
}

// Answer replies to the questions on a subject with what offer returns, unless that is nil. It goes on until stop is called.
func (e *Endpoint) Answer(subject string, offer func(question string) *Offer) (stop func(), _ error) {
	if e.URL == "" {
		return func() {}, nil
	}
	questions, err := e.config.Bus().Subscribe(subject, func(question *nats.Msg) {
		if o := offer(string(question.Data)); o != nil {
			o.URL, o.Nonce = e.URL, e.Nonce
			text, _ := json.Marshal(o)
			_ = question.Respond(text) // the other node asks again, or turns to Postgres
		}
	})
	return func() { questions.Unsubscribe() }, err
}

// Admits reports whether a request is from a node that knows the installation's secret and the cluster's.
func (e *Endpoint) Admits(r *http.Request, secret []byte) bool {
	return hmac.Equal([]byte(r.Header.Get("Authorization")), []byte(Credential(secret, e.config.Secret, e.Nonce)))
}

// Credential is the Authorization of a request to the node that has a nonce.
func Credential(secret []byte, clusterSecret, nonce string) string {
	mac := hmac.New(sha256.New, secret)
	fmt.Fprintf(mac, "levada checkpoint %s %s", nonce, clusterSecret)
	return "Bearer " + hex.EncodeToString(mac.Sum(nil))
}
