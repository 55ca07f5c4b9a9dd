package follow

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

// download gets one thing that other nodes have offered, and says now and then how much has come.
type download struct {
	*Follower
	secret []byte
	bytes  atomic.Int64
	stop   func()
}

func (f *Follower) newDownload(secret []byte) *download {
	d := &download{Follower: f, secret: secret}
	d.stop = everyNowAndThen(func() { f.logger.Info("fetching from other nodes", "mib", d.bytes.Load()>>20) })
	return d
}

// peer is one request to another node. It is given up if an answer stalls.
type peer struct {
	*io.PipeWriter // the request's body
	answer         io.Reader
	stall          *time.Timer
	cancel         context.CancelCauseFunc
	bytes          *atomic.Int64
}

func (d *download) connect(ctx context.Context, o offer, path string) (_ *peer, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer func() {
		if err != nil {
			cancel(err)
		}
	}()
	body, requests := io.Pipe()
	context.AfterFunc(ctx, func() { requests.Close() })
	p := &peer{PipeWriter: requests, cancel: cancel, bytes: &d.bytes}
	p.stall = time.AfterFunc(stallTimeout, func() { cancel(errors.New("the source has stalled")) })
	defer p.stall.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, o.URL+path, body)
	if err != nil {
		return nil, err
	}
	if d.config.TLS != nil && request.URL.Scheme != "https" {
		return nil, errors.New("it does not use TLS")
	}
	request.Header.Set("Authorization", credential(d.secret, d.config.Secret, o.Nonce))
	transport := &http.Transport{TLSClientConfig: d.config.TLS.Clone(), DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { response.Body.Close() })
	if p.answer = response.Body; response.StatusCode == http.StatusServiceUnavailable && response.Header.Get(nonceHeader) == o.Nonce {
		return nil, errBusy
	} else if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("it answered %s", response.Status)
	}
	return p, nil
}

func (p *peer) Read(into []byte) (int, error) {
	p.stall.Reset(stallTimeout)
	defer p.stall.Stop()
	n, err := p.answer.Read(into)
	p.bytes.Add(int64(n))
	return n, err
}

func (p *peer) Close() error {
	p.cancel(nil)
	return nil
}
