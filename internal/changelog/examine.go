package changelog

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/nats-io/nats.go/jetstream"
)

// Stream is the log's stream, as an operator needs to know it.
type Stream struct {
	Database string        `json:"database"` // whose changes it carries
	Bytes    int64         `json:"bytes"`
	MaxBytes int64         `json:"max_bytes"`
	Span     time.Duration `json:"span_ns"` // from its oldest batch to its newest
	Idle     time.Duration `json:"idle_ns"` // since it last stored one
	Replicas int           `json:"replicas"`
	Leader   string        `json:"leader"`
	Lagging  []string      `json:"lagging"` // replicas that are down or behind
}

// Stalled reports whether the stream lacks many heartbeats.
func (s *Stream) Stalled() bool { return s.Idle > 3*time.Second }

// Stream returns nil if no tailer has made it yet.
func (l *Log) Stream(ctx context.Context) (*Stream, error) {
	if !l.general.IsConnected() {
		return nil, errors.New("no server of the log can be reached: check --log, and that they run")
	}
	stream, err := l.stream.jetStream.Stream(ctx, streamName)
	if errors.Is(err, jetstream.ErrStreamNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("JetStream does not answer (%w): it must be enabled for this account, "+
			"most of its servers must run, and this user must be allowed $JS.API.> and _INBOX.>", err)
	}
	info := stream.CachedInfo()
	s := &Stream{
		Database: info.Config.Metadata[databaseKey], Bytes: int64(info.State.Bytes), MaxBytes: info.Config.MaxBytes,
		Span: info.State.LastTime.Sub(info.State.FirstTime), Replicas: info.Config.Replicas,
		Idle: info.TimeStamp.Sub(later(info.Created, info.State.LastTime)),
	}
	if info.Cluster != nil {
		s.Leader = info.Cluster.Leader
		for _, replica := range info.Cluster.Replicas {
			if replica.Offline || !replica.Current && replica.Active > time.Second {
				s.Lagging = append(s.Lagging, replica.Name)
			}
		}
	}
	return s, nil
}

// Echo sends a message to itself under the log's subjects, and returns how long that took.
func (l *Log) Echo(ctx context.Context) (time.Duration, error) {
	subject := "levada.peer.echo." + l.general.NewInbox()
	subscription, err := l.general.SubscribeSync(subject)
	if err != nil {
		return 0, err
	}
	defer subscription.Unsubscribe()
	began := time.Now()
	if err = l.general.Publish(subject, nil); err == nil {
		_, err = subscription.NextMsgWithContext(ctx)
	}
	if err != nil {
		return 0, fmt.Errorf("a message did not come back: %w", err)
	}
	return time.Since(began), nil
}

// Private reports whether nobody on the network can read the connection: it has TLS, or stays on this machine.
func (l *Log) Private() bool {
	_, err := l.general.TLSConnectionState()
	addr, _ := netip.ParseAddrPort(l.general.ConnectedAddr())
	return err == nil || addr.Addr().IsLoopback()
}

// Remove deletes the stream, if it is that database's.
func (l *Log) Remove(ctx context.Context, database string) error {
	stream, err := l.Stream(ctx)
	if err != nil || stream == nil {
		return err
	}
	if stream.Database != database {
		return ErrWrongLog
	}
	return l.stream.jetStream.DeleteStream(ctx, streamName)
}
