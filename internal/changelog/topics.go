package changelog

import (
	"context"
	"fmt"
	"time"

	"github.com/nats-io/nats.go"
)

// Topics carries passing messages between nodes. The servers store none, and any may be lost. It has a connection of its
// own, so that no batch waits behind them.
type Topics struct {
	conn   *nats.Conn
	prefix string
	stop   context.CancelFunc
}

// Topics connects in the background, and reconnects until Close.
func (l *Log) Topics(name string) (*Topics, error) {
	l.failover.begin()
	server, _ := l.failover.best()
	conn, err := nats.Connect(server.url, append(l.options("levada-"+name), nats.NoEcho(), nats.RetryOnFailedConnect(true))...)
	if err != nil {
		return nil, fmt.Errorf("log: %w", err)
	}
	running, stop := context.WithCancel(l.failover.running)
	t := &Topics{conn, "levada.peer." + name + ".", stop}
	go t.follow(running, l.failover, server)
	return t, nil
}

// follow keeps the connection with the server that brings the live batches. One that is cut off from the others still
// answers pings, whereas all servers that hear the tailer hear each other.
func (t *Topics) follow(ctx context.Context, batches *failover, server *serverConn) {
	const lookGap = 500 * time.Millisecond
	for sleep(ctx, lookGap) {
		best, heard := batches.best()
		if best != server && (heard || !server.up.Load()) && t.conn.SetServerPool([]string{best.url}) == nil {
			server = best
			_ = t.conn.ForceReconnect() // it fails only once closed
		}
	}
}

// Publish sends a message to the other processes that subscribe to a topic.
func (t *Topics) Publish(topic string, text []byte) {
	_ = t.conn.Publish(t.prefix+topic, text) // it fails only while there is no server
}

// Subscribe calls hear with each message of a topic, one at a time, until stop.
func (t *Topics) Subscribe(topic string, hear func(text []byte)) (stop func()) {
	const mostWaiting, mostWaitingBytes = 256, 4 << 20
	subscription, err := t.conn.Subscribe(t.prefix+topic, func(m *nats.Msg) { hear(m.Data) })
	if err != nil { // the connection has been closed, which is also all that the calls below fail for
		return func() {}
	}
	_ = subscription.SetPendingLimits(mostWaiting, mostWaitingBytes)
	return func() { _ = subscription.Unsubscribe() }
}

// Close ends the connection.
func (t *Topics) Close() {
	t.stop()
	t.conn.Close()
}
