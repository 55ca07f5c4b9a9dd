package watch

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"time"

	"github.com/levada-sync/levada/internal/sys/clock"
	"github.com/levada-sync/levada/internal/sys/unread"
)

// Path is where on its peer port a node serves its pulses.
const Path = "/pulse"

// What strangers can ask of a node is bounded by far more streams than a cluster has nodes, and far more pulses than they need.
const mostStreams, leastGap = 512, 10 * time.Millisecond

// pulse is one line of the stream.
type pulse struct {
	Status
	Hears []string `json:"hears,omitempty"` // the nodes that have not missed a pulse
	Lost  []string `json:"lost,omitempty"`  // those that it has ceased to hear of
}

// latestPulse is decoded only when it differs from the one before, which is rare.
type latestPulse struct {
	pulse
	line []byte
}

func (p *latestPulse) read(line []byte) error {
	if len(line) > 0 && bytes.Equal(line, p.line) {
		return nil
	}
	*p = latestPulse{line: bytes.Clone(line)}
	return json.Unmarshal(line, &p.pulse)
}

// ServeHTTP sends pulses to a node that knows this one's id, for as long as that listens.
func (w *Watcher) ServeHTTP(out http.ResponseWriter, r *http.Request) {
	defer w.streams.Add(-1)
	if w.streams.Add(1) > mostStreams || r.URL.Query().Get("node") != w.cfg.Self {
		http.NotFound(out, r)
		return
	}
	gap, _ := time.ParseDuration(r.URL.Query().Get("gap")) // the listener's, which may have another heartbeat
	gap = max(gap, leastGap)
	control := http.NewResponseController(out)
	for w.ctx.Err() == nil {
		_ = control.SetWriteDeadline(time.Now().Add(w.pulses(redialPulses))) // without one, the write fails later
		_, err := out.Write(*w.pulse.Load())
		if err != nil || control.Flush() != nil || !clock.Sleep(r.Context(), untilNext(gap)) {
			return
		}
	}
}

// untilNext returns the time to the clock's next multiple of a gap. All of a node's streams then wake it together, and
// so do all the pulses that it hears, if the machines' clocks agree. Waking costs more than a pulse does.
func untilNext(gap time.Duration) time.Duration {
	return gap - time.Duration(time.Now().UnixNano())%gap
}

// redialPulses is how long a connection may be silent. TCP's own retries grow ever rarer, and outlast a partition by far.
const redialPulses = 25

// listen takes a node's pulses until the context ends. It dials ever more rarely while there are none.
func (w *Watcher) listen(ctx context.Context, p *Peer, url string) {
	for pause := w.gap / 4; ; pause = min(2*pause, w.pulses(redialPulses)) {
		if w.stream(ctx, p, url+Path+"?node="+p.ID+"&gap="+strconv.FormatInt(w.gap.Milliseconds(), 10)+"ms") {
			pause = w.gap / 4
		}
		if !clock.Sleep(ctx, pause) {
			return
		}
	}
}

// stream reports whether any pulse came.
func (w *Watcher) stream(ctx context.Context, p *Peer, url string) (heard bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := time.AfterFunc(w.pulses(redialPulses), cancel)
	defer patience.Stop()
	var conn net.Conn
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { conn = got.Conn }}
	request, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), http.MethodGet, url, nil)
	if err != nil {
		return false
	}
	response, err := w.cfg.Client.Do(request)
	if w.noteDial(p, err); err != nil {
		return false
	}
	defer response.Body.Close()
	var said latestPulse
	for lines := bufio.NewScanner(response.Body); response.StatusCode == http.StatusOK && lines.Scan(); heard = true {
		if said.read(lines.Bytes()) != nil {
			break
		}
		patience.Reset(w.pulses(redialPulses))
		w.take(p, said.pulse, conn)
	}
	return heard
}

func (w *Watcher) noteDial(p *Peer, err error) {
	if failed, ok := errors.AsType[*url.Error](err); ok {
		err = failed.Err
	}
	if errors.Is(err, context.Canceled) {
		err = errNoAnswer
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	p.failure, p.reached = err, p.reached || err == nil
}

var errNoAnswer = errors.New("there is no answer")

// Unreached returns why a node has not once been reached, though it has been known for some seconds. That shows a fault
// of the setup, and not of the moment. The receiver may be nil.
func (w *Watcher) Unreached(id string) error {
	p := w.Peer(id)
	if p == nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if p.reached || w.clock-p.since < w.pulses(2*redialPulses) {
		return nil
	}
	return p.failure
}

// waits reports whether a pulse lies unread in the kernel. A busy runtime looks at its timers long before its sockets.
func (p *Peer) waits() bool { return p.conn != nil && unread.Waits(p.conn) }
