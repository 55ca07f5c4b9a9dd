package changelog

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"

	"github.com/nats-io/nats.go"
)

// Topics carries passing messages between nodes. The servers store none, and any may be lost or come again. It has
// connections of its own, so that no batch waits behind them.
//
// It sends through one server and listens to all. One that is cut off from the others still answers pings, and may even
// have a tailer, so no process can tell through which servers the others speak.
type Topics struct {
	servers *failover
	conns   []*nats.Conn // in the order of those
	prefix  string
	self    string // the reply subject of its own messages, which come back through the other servers
}

// Topics connects in the background, and reconnects until Close.
func (l *Log) Topics(name string) (*Topics, error) {
	t := &Topics{servers: l.failover, prefix: "levada.peer." + name + ".", self: "levada.peer.from." + rand.Text()}
	for _, server := range l.failover.all {
		conn, err := nats.Connect(server.url, append(l.options("levada-"+name), nats.NoEcho(), nats.RetryOnFailedConnect(true))...)
		if err != nil {
			t.Close()
			return nil, fmt.Errorf("log: %w", err)
		}
		t.conns = append(t.conns, conn)
	}
	l.failover.begin()
	return t, nil
}

// Publish sends a message to the other processes that subscribe to a topic.
func (t *Topics) Publish(topic string, text []byte) {
	if server, _ := t.servers.best(); server.up.Load() {
		_ = t.conns[server.index].PublishRequest(t.prefix+topic, t.self, text) // it fails only while that server is away
	}
}

// Subscribe calls hear with each message of a topic, one at a time, until soon after stop.
//
// A connection's methods can block while it reconnects, so only the one that it sends through is waited for.
func (t *Topics) Subscribe(topic string, hear func(text []byte)) (stop func()) {
	const mostWaiting, mostWaitingBytes = 256, 4 << 20
	var turn sync.Mutex
	listening, end := context.WithCancel(context.Background())
	subscribe := func(conn *nats.Conn) {
		subscription, err := conn.Subscribe(t.prefix+topic, func(m *nats.Msg) {
			if m.Reply != t.self {
				turn.Lock()
				defer turn.Unlock()
				hear(m.Data)
			}
		})
		if err == nil { // or else the connection has been closed, which is also all that these calls fail for
			_ = subscription.SetPendingLimits(mostWaiting, mostWaitingBytes)
			context.AfterFunc(listening, func() { _ = subscription.Unsubscribe() })
		}
	}
	best, _ := t.servers.best()
	for i, conn := range t.conns {
		if i == best.index && best.up.Load() {
			subscribe(conn)
		} else {
			go subscribe(conn)
		}
	}
	return end
}

// Close ends the connections.
func (t *Topics) Close() {
	for _, conn := range t.conns {
		conn.Close()
	}
}
