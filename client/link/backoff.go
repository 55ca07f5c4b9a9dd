package link

import "time"

// SkipBackoff has a link that waits dial at its next Tick, and forgets its failures, whose cause may have passed.
func (l *Link) SkipBackoff(now time.Time) {
	if l.present.phase == Waiting {
		l.present.deadline, l.failures, l.slowDials = now, 0, 0
	}
}
