package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/follow/retry"
)

// ErrBusy means that the other node is giving to a third.
var ErrBusy = errors.New("the source is busy")

// Download gets one thing that other nodes have offered, and says now and then how much has come.
type Download struct {
	from   *Endpoint
	secret []byte
	bytes  atomic.Int64
	Stop   func() // ends the reports
}

// Download begins one, given the installation's secret.
func (e *Endpoint) Download(secret []byte) *Download {
	d := &Download{from: e, secret: secret}
	d.Stop = retry.NowAndThen(func() { e.config.Logger.Info("fetching from other nodes", "mib", d.bytes.Load()>>20) })
	return d
}

// request is one request to another node. It is given up if an answer stalls.
type request struct {
	*io.PipeWriter // the request's body
	answer         io.Reader
	stall          *time.Timer
	cancel         context.CancelCauseFunc
	bytes          *atomic.Int64
}

// Connect asks for a path of the node that made an offer. What is written goes in the body of the request.
func (d *Download) Connect(ctx context.Context, o Offer, path string) (_ io.ReadWriteCloser, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer func() {
		if err != nil {
			cancel(err)
		}
	}()
	body, requests := io.Pipe()
	context.AfterFunc(ctx, func() { requests.Close() })
	p := &request{PipeWriter: requests, cancel: cancel, bytes: &d.bytes}
	p.stall = time.AfterFunc(StallTimeout, func() { cancel(errors.New("the source has stalled")) })
	defer p.stall.Stop()
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, o.URL+path, body)
	if err != nil {
		return nil, err
	}
	if d.from.config.TLS != nil && post.URL.Scheme != "https" {
		return nil, errors.New("it does not use TLS")
	}
	post.Header.Set("Authorization", Credential(d.secret, d.from.config.Secret, o.Nonce))
	transport := &http.Transport{TLSClientConfig: d.from.config.TLS.Clone(), DisableKeepAlives: true}
	response, err := transport.RoundTrip(post)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { response.Body.Close() })
	if p.answer = response.Body; response.StatusCode == http.StatusServiceUnavailable && response.Header.Get(NonceHeader) == o.Nonce {
		return nil, ErrBusy
	} else if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("it answered %s", response.Status)
	}
	return p, nil
}

func (p *request) Read(into []byte) (int, error) {
	p.stall.Reset(StallTimeout)
	defer p.stall.Stop()
	n, err := p.answer.Read(into)
	p.bytes.Add(int64(n))
	return n, err
}

func (p *request) Close() error {
	p.cancel(nil)
	return nil
}
