package write

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/internal/write/sqlgen"
	"github.com/levada-sync/levada/protocol"
)

// What one user can put in the ledger. A client's row keeps each rejection until the client acknowledges it, and
// Postgres logs the row whole at each of that client's writes, so a client that never acknowledges costs ever more.
const (
	// leastUserRows is how many clients of one user the ledger remembers, unless the user may have more sockets than a
	// quarter of that. Beyond it, the client that wrote longest ago is forgotten, as it would be after the retention.
	leastUserRows = 1024

	// Once a row's rejections take this much, further ones keep only their id and their code. With maxRejections, that
	// keeps the rejections of a row to about 32 KiB. The results of saved writes have their own bound, sqlgen.MaxResultBytes.
	maxMessageBytes = 8 << 10

	// Each byte of rejections that is logged counts as so many against the user's logBytesPerSecond, since no honest client
	// needs many. The burst is then enough for a client whose protocol.MaxPendingWrites are all rejected at once.
	rejectionWeight = 16

	// The length of a row is asked of Postgres at every so many writes, and only if more than so many are unsettled.
	sampleEvery = 8
)

// Every node copies each row that a write leaves behind, whole, before any client hears of a later commit. A write of 100
// bytes can touch megabytes of rows, so the limits on what a user sends do not bound that.
const (
	logBytesPerSecond = 1 << 20
	logBurstBytes     = 64 << 20
	// leastLogBytes of rows in one write are free. The limit on writes a second bounds those.
	leastLogBytes = 8 << 10
	// standInBytes is what an attempt that may make a temporary table counts as. It logs about 10 KB, and leaves 5 KB of dead
	// rows in the catalog. The burst is enough for a client whose protocol.MaxPendingWrites all need such an attempt.
	standInBytes = 128 << 10
)

// debts has a token bucket for each user that has lately used something. Any goroutine may use it.
type debts struct {
	mu      sync.Mutex
	buckets map[string]sched.Bucket
	began   time.Time
	swept   time.Duration
}

// add returns how long the user then needs to pay off its debt. Users who owe nothing are forgotten at each sweep.
func (d *debts) add(user string, debt, sweepEvery time.Duration) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.began.IsZero() {
		d.began = time.Now()
	}
	now, bucket := time.Since(d.began), d.buckets[user]
	if debt > 0 {
		if d.buckets == nil {
			d.buckets = map[string]sched.Bucket{}
		} else if now-d.swept > sweepEvery {
			d.swept = now
			maps.DeleteFunc(d.buckets, func(_ string, b sched.Bucket) bool { return b.Owed(now) == 0 })
		}
		bucket.Borrow(now, debt)
		d.buckets[user] = bucket
	}
	return bucket.Owed(now)
}

// logQuotas is what each owner has lately put in the log. It makes the writes of those wait who have put too much.
type logQuotas struct {
	debts
	pool  *pool
	paced *atomic.Int64 // counts the waits
}

// charge returns for how long the owner is then over its quota.
func (q *logQuotas) charge(owner string, bytes int) time.Duration {
	const burst = logBurstBytes / logBytesPerSecond * time.Second
	return q.add(owner, time.Duration(bytes)*time.Second/logBytesPerSecond, burst) - burst
}

// chargeRows charges for the rows that so many writes have left.
func (q *logQuotas) chargeRows(owner string, bytes, writes int) {
	if bytes > 0 && bytes >= leastLogBytes*writes {
		q.charge(owner, min(bytes, writes*sqlgen.MaxWrittenBytes))
	}
}

// spend charges for so many bytes, and waits for as long as the owner is over its quota.
func (q *logQuotas) spend(ctx context.Context, owner string, bytes int) error {
	wait := q.charge(owner, bytes)
	if wait <= 0 {
		return nil
	}
	q.paced.Add(1)
	select {
	case <-time.After(wait):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

var errOverQuota = errors.New("the user has put too much in the log")

// runPaced runs a write's statements once its user is within its quota, and charges for the rows that they leave behind.
// Their size is known only afterwards, so the quota is checked at the last moment, when few of the user's writes are running.
func (q *logQuotas) runPaced(ctx context.Context, t ticket, a attempt) result {
	a.admit = func(*attempt) error {
		if q.charge(t.Owner, 0) > 0 {
			return errOverQuota
		}
		if a.wears {
			q.charge(t.Owner, standInBytes)
		}
		return nil
	}
	for {
		r := q.pool.run(ctx, a)
		if bytes, _ := strconv.Atoi(r.verdict); r.err == nil { // it is empty if all rows are short
			q.chargeRows(t.Owner, bytes, int(1+t.More))
		}
		if r.err != errOverQuota {
			return r
		}
		if r.err = q.spend(ctx, t.Owner, 0); r.err != nil {
			return r
		}
	}
}

// payForRow makes a write wait for the long rejections that the client's next writes will log again. It comes before
// the write, so closing the socket does not escape it. A client that acknowledges at each sampled write escapes it, but
// then has at most twice sampleEvery rejections in its row, which payForRejection covers.
// If the row has no room for the write, nothing will be logged, and the error is ledger.ErrUnacknowledged.
func (q *logQuotas) payForRow(ctx context.Context, t ticket, user string, commits int) error {
	if (t.ID+t.More)%sampleEvery > t.More || t.Unsettled() <= sampleEvery {
		return nil
	}
	r := q.pool.run(ctx, attempt{user: user, statements: []statement{{
		// The results of saved writes count only once. An honest client has one for each write that it sends ahead.
		sql: `SELECT CASE WHEN last = $4::bigint - 1 AND levada.next_entries(rejected, $3, NULL) IS NULL THEN 'full' ELSE (
				octet_length(jsonb_path_query_array(rejected, '$[*] ? (@.code == "saved" && @.id > $s)', jsonb_build_object('s', $3))::text) +
				$2::int * octet_length(jsonb_path_query_array(rejected, '$[*] ? (@.code != "saved")')::text))::text END
			FROM levada.ledger WHERE client = $1 AND rejected <> '[]'`,
		args: [][]byte{[]byte(t.Client), fmt.Append(nil, rejectionWeight), fmt.Append(nil, t.Settled), fmt.Append(nil, t.ID)},
	}}})
	if r.err != nil || r.verdict == "" {
		return r.err
	} else if r.verdict == "full" {
		return ledger.ErrUnacknowledged
	}
	bytes, _ := strconv.Atoi(r.verdict) // Postgres printed it
	return q.spend(ctx, t.Owner, max(sampleEvery, commits)*bytes)
}

// payForRejection makes a rejection wait for the writes that may log it before payForRow sees it.
func (q *logQuotas) payForRejection(ctx context.Context, t ticket, why *protocol.Error) error {
	if why == unclaimed { // it follows every mutator that succeeds, and is then not recorded
		return nil
	}
	bytes := min(len(why.Message), utf8.UTFMax*ledger.MaxRejectionRunes)
	return q.spend(ctx, t.Owner, rejectionWeight*bytes*int(min(t.Unsettled(), 2*sampleEvery)))
}
