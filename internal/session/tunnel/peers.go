package tunnel

import (
	"crypto/hmac"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"time"

	"github.com/levada-sync/levada/internal/session/gateway"
)

// PeerPath is where a node takes the requests that other nodes pass on.
const PeerPath = "/tunnel"

// newPeerTransport speaks only HTTP/2, so that requests take no file each. Nodes count only their clients' files.
func newPeerTransport(secure *tls.Config) *http.Transport {
	const patience, mostDials = 2 * time.Second, 128
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Transport{
		Protocols: &protocols, TLSClientConfig: secure.Clone(), DisableCompression: true, MaxConnsPerHost: mostDials,
		DialContext: (&net.Dialer{Timeout: patience}).DialContext, TLSHandshakeTimeout: patience, IdleConnTimeout: 10 * time.Second,
		HTTP2: &http.HTTP2Config{SendPingTimeout: 2 * patience, PingTimeout: patience},
	}
}

// passOn has the node that owns a tunnel answer. The client names that node, but its address comes from its own reports.
func (s *Server) passOn(w http.ResponseWriter, r *http.Request, q request, owner string) {
	url, credential := s.cfg.PeerURL(owner), s.cfg.Credential(owner)
	onward, err := http.NewRequestWithContext(r.Context(), http.MethodPost, url+PeerPath+"?"+r.URL.RawQuery, io.MultiReader(strings.NewReader(q.line), q.rest))
	if url == "" || credential == "" || err != nil {
		http.Error(w, "this node knows of no node with that connection", http.StatusServiceUnavailable)
		return
	}
	if r.ContentLength > mostHeadBytes+mostSentBytes {
		refuseBody(w, gateway.ErrLongBody)
		return
	}
	onward.ContentLength = r.ContentLength // without which the transport takes a buffer for its largest frame
	s.passedOn.Add(1)
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(transferTime))
	_ = control.SetWriteDeadline(time.Now().Add(longestRequest + 2*transferTime))
	onward.Header.Set("Authorization", credential)
	answer, err := s.peers.RoundTrip(onward)
	if err == nil {
		defer answer.Body.Close()
	}
	switch _, tooLong := errors.AsType[*http.MaxBytesError](err); {
	case tooLong:
		refuseBody(w, err)
		return
	case errors.Is(err, syscall.ECONNREFUSED), err == nil && answer.StatusCode == http.StatusUnauthorized: // it has been restarted
		http.Error(w, errGone.Error(), http.StatusGone)
		return
	case err != nil:
		http.Error(w, "the node with that connection does not answer", http.StatusServiceUnavailable)
		return
	case answer.StatusCode == http.StatusOK:
		w.Header().Del("Connection")
	}
	read := func(buffer []byte) (int, error) {
		if answer.Header.Get(vouchedHeader) != "" { // only while it waits for the owner, whose turns bound such requests
			defer s.cfg.Gateway.Vouch(r)()
		}
		return answer.Body.Read(buffer)
	}
	w.WriteHeader(answer.StatusCode)
	for buffer := make([]byte, leastRoom); err == nil; {
		var n int
		if n, err = read(buffer); n == 0 {
			continue
		}
		if _, failed := w.Write(buffer[:n]); failed != nil || err == nil && control.Flush() != nil {
			return
		}
		if n == len(buffer) && n < enoughForResponse {
			buffer = make([]byte, 2*n)
		}
	}
}

// ServePeer answers a request that another node has passed on. It passes none on again.
func (s *Server) ServePeer(w http.ResponseWriter, r *http.Request) {
	credential := s.cfg.Credential(s.cfg.Node)
	if credential == "" || !hmac.Equal([]byte(r.Header.Get("Authorization")), []byte(credential)) {
		http.Error(w, "only a node of this cluster may pass a request on", http.StatusUnauthorized)
	} else if q, ok := readRequest(w, r); ok {
		s.answer(w, r, q)
	}
}
