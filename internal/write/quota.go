package write

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"hash/maphash"
	"strconv"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"golang.org/x/time/rate"

	"github.com/levada-sync/levada/protocol"
)

// What one user can put in the ledger. A client's row keeps each rejection until the client acknowledges it, and
// Postgres logs the row whole at each of that client's writes, so a client that never acknowledges costs ever more.
const (
	// leastUserRows is how many clients of one user the ledger remembers, unless the user may have more sockets than a
	// quarter of that. Beyond it, the client that wrote longest ago is forgotten, as it would be after the retention.
	leastUserRows = 1024

	// Once a row's rejections take this much, further ones keep only their id and their code. With maxRejections, that
	// holds the rejections of a row to about 32 KiB. The results of saved writes have their own bound, maxResultBytes.
	maxMessageBytes = 8 << 10

	// A user's writes wait while it has had more than this logged for its rejections. The burst is enough for a
	// client whose protocol.MaxPendingWrites are all rejected at once.
	ledgerBytesPerSecond = 64 << 10
	ledgerBurstBytes     = 4 << 20

	// The length of a row is asked of Postgres at every so many writes, and only if more than so many are unsettled.
	sampleEvery = 8
)

// ownerOf names a user in the ledger and in tickets, with a text of fixed length that needs no escaping.
func ownerOf(user string) string {
	sum := sha256.Sum256([]byte(user))
	return hex.EncodeToString(sum[:12])
}

// ledgerRates has a token bucket for each user. So that it needs no cleaning, users whose names hash alike share one;
// only writes that are rejected, or that follow rejections, draw on it.
type ledgerRates [4096]atomic.Pointer[rate.Limiter]

var ledgerSeed = maphash.MakeSeed()

// spend waits until the owner may have so many bytes logged.
func (w *Writer) spend(ctx context.Context, owner string, bytes int) error {
	bucket := &w.ledgerRates[maphash.String(ledgerSeed, owner)%uint64(len(w.ledgerRates))]
	if bucket.Load() == nil {
		bucket.CompareAndSwap(nil, rate.NewLimiter(ledgerBytesPerSecond, ledgerBurstBytes))
	}
	if bytes = min(bytes, ledgerBurstBytes); bucket.Load().AllowN(time.Now(), bytes) {
		return nil
	}
	w.paced.Add(1)
	return bucket.Load().WaitN(ctx, bytes)
}

// unsettled is how many of a client's writes its row may hold rejections of, once this one is in it.
func (t ticket) unsettled() uint64 { return t.id - min(t.settled, t.id) }

// payForRow makes a write wait for the long rejections that the client's next writes will log again. It comes before
// the write, so closing the socket does not escape it. A client that acknowledges at each sampled write escapes it, but
// then has at most twice sampleEvery rejections in its row, which payForRejection covers.
func (w *Writer) payForRow(ctx context.Context, t ticket, user string) error {
	if t.id%sampleEvery != 0 || t.unsettled() <= sampleEvery {
		return nil
	}
	r := w.pool.run(ctx, attempt{user: user, statements: []statement{{
		sql:  "SELECT octet_length(rejected::text) FROM levada.ledger WHERE client = $1 AND rejected <> '[]'",
		args: [][]byte{[]byte(t.client)},
	}}})
	if r.err != nil || r.verdict == "" {
		return r.err
	}
	bytes, _ := strconv.Atoi(r.verdict) // Postgres printed it
	return w.spend(ctx, t.owner, sampleEvery*bytes)
}

// payForRejection makes a rejection wait for the writes that may log it before payForRow sees it.
func (w *Writer) payForRejection(ctx context.Context, t ticket, why *protocol.Error) error {
	if why == unclaimed { // it follows every mutator that succeeds, and is then not recorded
		return nil
	}
	bytes := min(len(why.Message), utf8.UTFMax*maxRejectionRunes)
	return w.spend(ctx, t.owner, bytes*int(min(t.unsettled(), 2*sampleEvery)))
}
