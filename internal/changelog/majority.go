package changelog

import (
	"context"
	"math/rand/v2"
	"time"
)

// majorityGap is longer than an election, so JetStream fails two such looks in a row only where it has no majority.
const majorityGap = 5 * time.Second

// seekMajority moves the general connection on from a server whose JetStream does not answer. One that is cut off from
// the others still answers pings, but can neither store nor give a batch.
func (l *Log) seekMajority(ctx context.Context) {
	failedAt := "" // the server of the last look, if that failed
	for sleep(ctx, majorityGap+rand.N(time.Second)) {
		switch server := l.general.ConnectedUrl(); {
		case !l.Connected() || l.stream.jetStreamUp(ctx):
			failedAt = ""
		case server != failedAt || server == "":
			failedAt = server
		default:
			l.logger.Warn("a server of the log has no majority; trying another", "server", l.general.ConnectedAddr())
			failedAt = ""
			_ = l.general.ForceReconnect() // it fails only once closed
		}
	}
}
