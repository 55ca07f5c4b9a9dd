package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"github.com/levada-sync/levada/client/core"
	"github.com/levada-sync/levada/internal/sys/unread"
	"github.com/levada-sync/levada/protocol"
)

const (
	syncPath = "/sync"

	tokenTimeout = 30 * time.Second
	// maxQueuedFrames is well above what a client may have unsettled. A socket that falls further behind is closed.
	maxQueuedFrames = 16 * protocol.MaxPendingWrites
)

var (
	errBacklog = errors.New("the node has stopped reading")
	errLeft    = errors.New("the client has left this socket")
)

// socket is one connection to a node. The client's lock guards its uplink and its queue.
type socket struct {
	number uint64
	addr   string
	query  string // of its URL
	cancel context.CancelCauseFunc
	uplink uplink
	queue  []frame
	wake   chan struct{}

	conn      net.Conn     // below the WebSocket; set before the core hears that it has connected
	unapplied atomic.Int64 // frames that have been read
	midway    atomic.Bool  // a part of a long one has, since the uplink was last looked at
}

// wholeFrames upgrades to streams that never end with io.EOF. Package websocket takes that error for the end of the message
// even inside a frame, and would pass on the first half of a patch. A WebSocket's proper end is a close frame.
type wholeFrames struct{ http.RoundTripper }

func (t wholeFrames) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if stream, upgraded := response.Body.(io.ReadWriteCloser); upgraded {
		response.Body = withoutEOF{stream}
	}
	return response, nil
}

type withoutEOF struct{ io.ReadWriteCloser }

func (s withoutEOF) Read(p []byte) (int, error) {
	n, err := s.ReadWriteCloser.Read(p)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

func endpoint(addr, query string) (string, error) {
	if !strings.Contains(addr, "://") {
		addr = "http://" + addr
	}
	u, err := url.Parse(addr)
	if err != nil || u.Host == "" || !slices.Contains([]string{"ws", "wss", "http", "https"}, u.Scheme) {
		return "", fmt.Errorf("client: address %q is neither host:port nor a ws, wss, http or https URL", addr)
	}
	u.Scheme = strings.Replace(u.Scheme, "ws", "http", 1)
	u.Path = strings.TrimSuffix(strings.TrimSuffix(u.Path, "/"), syncPath) + syncPath
	u.RawQuery = strings.Trim(u.RawQuery+"&"+query, "&")
	return u.String(), nil
}

// communicate starts whatever the effects need from the network and the app. It never waits.
func (c *Client) communicate(effects core.Effects) {
	observer := &c.options.Observer
	if effects.Hangup != nil && observer.Disconnected != nil {
		observer.Disconnected(c.present.addr, effects.Hangup)
	}
	for number, s := range c.sockets {
		if number != effects.Socket && number != effects.Spare {
			s.cancel(errLeft)
			s.uplink.stop()
			delete(c.sockets, number)
		}
	}
	if effects.Dial != "" {
		c.dial(&socket{number: effects.Socket, addr: effects.Dial, query: effects.Query})
	}
	if effects.DialSpare != "" {
		c.dial(&socket{number: effects.Spare, addr: effects.DialSpare, query: effects.SpareQuery})
	}
	c.present = cmp.Or(c.sockets[effects.Socket], c.present)
	if s := c.sockets[effects.Socket]; s != nil {
		if s.uplink.takesParts = effects.TakesParts; effects.Got != nil {
			s.uplink.got(time.Now(), effects.Got.Parts)
			s.uplink.pump(time.Now(), s.enqueue)
		}
	}
	for _, message := range effects.Send {
		if _, hello := message.(*protocol.Hello); hello && observer.Hello != nil {
			observer.Hello(c.present.addr)
		}
		text, _ := protocol.Marshal(message) // the core has checked all raw JSON
		if observer.Sent != nil {
			observer.Sent(text)
		}
		if isAwaited(message) {
			c.present.uplink.unasked = true
			c.watchUplink(c.present)
		}
		c.present.send(text, passes(message))
	}
	if effects.SendSpare != nil {
		text, _ := protocol.Marshal(effects.SendSpare)
		c.sockets[effects.Spare].enqueue(frame{data: text})
	}
	if effects.NeedToken {
		c.asking++
		asking := c.asking
		c.spawn(func() { c.fetchToken(asking) })
	}
}

// noteUnheard keeps the core from taking the client's own lateness for its node's silence. It is needed only when a
// deadline has passed, or a spare socket may take over.
func (c *Client) noteUnheard(now time.Time) {
	s, deadline := c.present, c.core.Deadline()
	mayLeave := len(c.sockets) > 1 || !deadline.IsZero() && !deadline.After(now)
	if mayLeave && s != nil && (s.unapplied.Load() > 0 || unread.Waits(s.conn)) {
		c.core.Receiving(now, s.number)
	}
}

func (c *Client) dial(s *socket) {
	ctx, cancel := context.WithCancelCause(c.ctx)
	s.cancel, s.wake, c.sockets[s.number] = cancel, make(chan struct{}, 1), s
	c.spawn(func() {
		err := c.serve(ctx, s)
		c.tell(func(now time.Time) { c.core.Disconnected(now, s.number, err) })
	})
}

func (s *socket) send(text []byte, passes bool) {
	if passes {
		s.enqueue(frame{data: text})
	} else if len(s.uplink.waiting) >= maxQueuedFrames {
		s.cancel(errBacklog)
	} else {
		s.uplink.waiting = append(s.uplink.waiting, text)
		s.uplink.pump(time.Now(), s.enqueue)
	}
}

func (s *socket) enqueue(f frame) {
	if len(s.queue) >= maxQueuedFrames {
		s.cancel(errBacklog)
		return
	}
	s.queue = append(s.queue, f)
	signal(s.wake)
}

// serve dials, and reads until the socket ends. The core keeps all timeouts, and enforces them by hanging up.
func (c *Client) serve(ctx context.Context, s *socket) error {
	address, _ := endpoint(s.addr, s.query) // checked by New
	options := &websocket.DialOptions{HTTPClient: c.http}
	c.mu.Lock()
	queued := s.queue // until the socket has connected, that is the hello or nothing
	c.mu.Unlock()
	if err := c.flush(); err != nil {
		return err
	}
	if len(queued) > 0 {
		options.Subprotocols = protocol.OfferHello(queued[0].data)
	}
	var under net.Conn
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { under = got.Conn }}
	conn, _, err := websocket.Dial(httptrace.WithClientTrace(ctx, trace), address, options)
	if err != nil {
		return err
	}
	defer conn.CloseNow()
	if conn.Subprotocol() == protocol.Subprotocol {
		c.mu.Lock()
		s.queue = s.queue[1:]
		c.mu.Unlock()
	}
	conn.SetReadLimit(protocol.MaxFrameBytes)
	c.tell(func(now time.Time) {
		s.conn = under
		c.core.Connected(now, s.number)
	})
	c.spawn(func() { c.write(ctx, s, conn) })
	in, applied := newInbox(maxInboxFrames), make(chan struct{})
	if c.options.Observer.Stepwise {
		in.most = 1
	}
	go func() { c.apply(ctx, s, in); close(applied) }()
	err = c.read(ctx, s, conn, in)
	close(in.batches)
	<-applied // the node's last frames come before the news that it has gone
	return cmp.Or(context.Cause(ctx), err)
}

func (c *Client) read(ctx context.Context, s *socket, conn *websocket.Conn, in *inbox) error {
	for {
		kind, data, err := conn.Read(ctx)
		if err != nil {
			return err
		}
		if _, _, isPart := protocol.ReadPart(data); isPart && kind == websocket.MessageBinary {
			s.midway.Store(true)
		}
		s.unapplied.Add(1)
		in.put(frame{data, kind == websocket.MessageBinary})
	}
}

// apply gives the core a socket's frames until its inbox is closed.
func (c *Client) apply(ctx context.Context, s *socket, in *inbox) {
	for frames := range in.batches {
		if ctx.Err() != nil {
			continue // the reader may be waiting for room
		}
		c.tell(func(now time.Time) {
			s.unapplied.Add(-int64(len(frames)))
			for _, f := range frames {
				c.core.Receive(now, s.number, f.data, f.binary)
			}
		})
	}
}

// write leaves a failure for the reader to find, which may first get the node's error.
func (c *Client) write(ctx context.Context, s *socket, conn *websocket.Conn) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
		}
		c.mu.Lock()
		frames := s.queue
		s.queue = nil
		c.mu.Unlock()
		if c.flush() != nil {
			return
		}
		for _, f := range frames {
			kind := websocket.MessageText
			if f.binary {
				kind = websocket.MessageBinary
			}
			if conn.Write(ctx, kind, f.data) != nil {
				return
			}
		}
	}
}

func (c *Client) fetchToken(asking uint64) {
	ctx, cancel := context.WithTimeout(c.ctx, tokenTimeout)
	defer cancel()
	token, err := c.options.Token(ctx)
	c.tell(func(now time.Time) {
		if asking != c.asking {
			return
		}
		if c.tokenCame(); err != nil {
			c.core.TokenFailed(now)
		} else {
			c.core.SetToken(now, token)
		}
	})
}
