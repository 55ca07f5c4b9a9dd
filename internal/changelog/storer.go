package changelog

import (
	"context"
	"errors"
	"time"
)

const (
	// The stream serves only those who are far behind, so it is written in few, large messages.
	storeGap   = 50 * time.Millisecond
	retryPause = 200 * time.Millisecond
	// The slot is confirmed only up to what has been in the stream for a while, for a NATS that syncs at intervals.
	confirmDelay = 2 * time.Second
)

// storer copies the send buffer to the stream, one message at a time, and confirms to Postgres what has been stored.
type storer struct {
	log      *Log
	database string
	epoch    string
	buffer   *sendBuffer
	confirm  func(version uint64)

	sequence uint64   // of the stream's last message
	position position // where that ends

	confirmed      uint64
	toConfirm      uint64 // a version that is stored, and will be confirmed confirmDelay after toConfirmSince
	toConfirmSince time.Time
	stall          stallDetector
	rests          int // how often it has paused for more batches to gather
}

// run returns when the context ends, or when the stream needs what only the slot still has.
func (s *storer) run(ctx context.Context) error {
	var failingSince, warned time.Time
	for {
		err := s.findEnd(ctx)
		for err == nil {
			if err = s.storeNext(ctx); err == nil && !failingSince.IsZero() {
				s.log.logger.Info("the stream takes batches again", "after", time.Since(failingSince))
				failingSince = time.Time{}
			}
		}
		if errors.Is(err, errEvicted) || errors.Is(err, ErrWrongLog) || s.log.stream.refusesStart(err) {
			return err
		}
		if s.stall.fail(err, s.log.stream.jetStreamUp(ctx), time.Now()) {
			s.log.stream.replace(ctx, s.database, err)
		}
		if !sleep(ctx, retryPause) {
			return ctx.Err()
		}
		if failingSince.IsZero() {
			failingSince = time.Now()
		}
		if time.Since(warned) > warnEvery {
			s.log.logger.Warn("cannot store batches; the slot holds them meanwhile", "error", err)
			warned = time.Now()
		}
	}
}

// findEnd finds where the stream ends. It may have lost its tail, or everything, or have had more from another tailer.
func (s *storer) findEnd(ctx context.Context) error {
	if err := s.log.stream.ensure(ctx, s.database); err != nil {
		return err
	}
	if err := s.log.stream.setRetention(ctx, s.database); err != nil {
		return err
	}
	head, err := s.log.stream.byMajority().head(ctx, s.epoch)
	if err != nil {
		return err
	}
	s.sequence, s.position = head.sequence, position{version: head.last}
	if b, _, err := parseBatch(head.data); err == nil && b.more {
		s.position = positionAfter(&b)
	}
	s.toConfirm = min(s.toConfirm, head.last)
	s.stall.found(head.sequence)
	return nil
}

func (s *storer) storeNext(ctx context.Context) error {
	s.buffer.markStored(s.position)
	latest := s.buffer.last()
	message, end, err := s.buffer.following(s.position)
	if err != nil {
		return s.leaveGap()
	}
	if len(message) == 0 {
		select {
		case <-s.buffer.grew:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if s.sequence, err = s.log.stream.store(ctx, s.epoch, s.sequence, end.version, message); err != nil {
		return err
	}
	behind := end.version < latest || end.parts > 0
	s.position = end
	if now := time.Now(); now.Sub(s.toConfirmSince) >= confirmDelay {
		if s.toConfirm > s.confirmed {
			s.confirmed, s.stall = s.toConfirm, stallDetector{}
			s.confirm(s.confirmed)
		}
		s.toConfirm, s.toConfirmSince = end.version, now
	}
	if behind {
		return nil
	}
	if s.rests++; !sleep(ctx, storeGap) {
		return ctx.Err()
	}
	return nil
}

// leaveGap goes on from the oldest batch in memory, unless the slot can give older ones.
func (s *storer) leaveGap() error {
	oldest, ok := s.buffer.oldest()
	if !ok || oldest > s.confirmed {
		return errEvicted
	}
	if s.sequence != 0 {
		s.log.logger.Warn("the stream lacks batches for good; nodes that need them will repair or replace their copies",
			"after", s.position.version, "through", oldest)
	}
	s.position = position{version: oldest}
	return nil
}
