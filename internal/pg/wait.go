package pg

import (
	"context"
	"time"
)

// Repeat calls step at once and then at each interval, until it fails or the context ends.
func Repeat(ctx context.Context, interval time.Duration, step func() error) error {
	for tick := time.Tick(interval); ; {
		if err := step(); err != nil {
			return err
		}
		select {
		case <-tick:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Pause returns early if the context ends.
func Pause(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
