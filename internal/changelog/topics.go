package changelog

import (
	"fmt"

	"github.com/nats-io/nats.go"
)

// Topics carries passing messages between nodes. The servers store none, and any may be lost. It has a connection of its
// own, so that no batch waits behind them.
type Topics struct {
	conn   *nats.Conn
	prefix string
}

// Topics connects in the background, and reconnects until Close.
func (l *Log) Topics(name string) (*Topics, error) {
	conn, err := nats.Connect(l.config.URLs, append(l.options("levada-"+name), nats.NoEcho(), nats.RetryOnFailedConnect(true))...)
	if err != nil {
		return nil, fmt.Errorf("log: %w", err)
	}
	return &Topics{conn, "levada.peer." + name + "."}, nil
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
func (t *Topics) Close() { t.conn.Close() }
