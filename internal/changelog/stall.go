package changelog

import (
	"context"
	"errors"
	"time"

	"github.com/nats-io/nats.go/jetstream"
)

const (
	// A stream that takes nothing for longer than any election, though JetStream itself answers, will not recover.
	stallTimeout = 15 * time.Second
	// A leader that refuses batches shows that there is no election to wait for, so such time counts this many times.
	refusalWeight = 3
)

// stallDetector tells a stream that is damaged, as by a power cut of all its servers, from one that is only changing
// leaders.
type stallDetector struct {
	failed   time.Time     // when a store last failed
	lost     time.Duration // time spent failing since the stream last grew
	sequence uint64        // the highest at which it was found to end meanwhile
	replaced int           // how often the stream has been replaced without that helping
}

// found notes where the stream ends. A damaged one can acknowledge batches, and lose them again.
func (s *stallDetector) found(sequence uint64) {
	if sequence > s.sequence {
		s.sequence, s.lost, s.failed = sequence, 0, time.Time{}
	}
}

// fail reports whether it is time to replace the stream. While all JetStream is down, the stream is not to blame.
func (s *stallDetector) fail(err error, jetStreamUp bool, now time.Time) bool {
	if !jetStreamUp {
		s.lost, s.failed = 0, time.Time{}
		return false
	}
	if took := now.Sub(s.failed); !s.failed.IsZero() {
		if refusal, ok := errors.AsType[*jetstream.APIError](err); ok && refusal.Code == 400 {
			took *= refusalWeight
		}
		s.lost += took
	}
	s.failed = now
	if s.lost < stallTimeout<<min(s.replaced, 6) {
		return false
	}
	*s = stallDetector{replaced: s.replaced + 1}
	return true
}

func (s *durableStream) jetStreamUp(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, streamTimeout)
	defer cancel()
	_, err := s.jetStream.AccountInfo(ctx)
	return err == nil
}

// replace gives up what the stream holds: a node that lacks it can take another's copy, while a stream that
// stays stuck fills Postgres's disk.
func (s *durableStream) replace(ctx context.Context, database string, cause error) {
	config, configErr := s.config(ctx, database)
	if errors.Is(configErr, ErrWrongLog) || errors.Is(configErr, jetstream.ErrStreamNotFound) {
		return
	}
	s.logger.Warn("the stream is stuck, so it is replaced by an empty one", "error", cause)
	ctx, cancel := context.WithTimeout(ctx, streamTimeout)
	defer cancel()
	err := s.jetStream.DeleteStream(ctx, streamName)
	if err == nil && configErr == nil { // an operator may have placed it
		next := s.newConfig(database, config.Replicas, config.Placement)
		next.MaxBytes = config.MaxBytes // for which there is known to be room
		_, err = s.jetStream.CreateStream(ctx, next)
	}
	if err != nil {
		s.logger.Warn("replacing the stream is not known to have worked", "error", err)
	}
}
