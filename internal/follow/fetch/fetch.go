// Package fetch gets a node a new copy, from another node if one has it and otherwise from Postgres, and gives this node's
// copy to others.
//
// It promises that only one node at a time copies from Postgres, and that a source spares its own clients. A new copy is of
// the wanted epoch, but may be old or a draft: catching up is left to the caller. A Fetcher belongs to one goroutine, but for Stats.
package fetch

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/follow/feed"
	"github.com/levada-sync/levada/internal/follow/peer"
	"github.com/levada-sync/levada/internal/follow/retry"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/store"
)

const (
	pollTime  = 150 * time.Millisecond
	pollPause = 400 * time.Millisecond
	// So many polls go unanswered before a node copies from Postgres: about 1 s, or 10 s if it has had an offer.
	pollsWithoutOffer = 7
	pollsAfterOffer   = 70

	epochCheckGap = 2 * time.Second

	maxOffers  = 64
	maxHelpers = 3 // nodes that give runs beside the source of a checkpoint
	maxTries   = 2 // for each node that offers a checkpoint
)

var errNoTailer = errors.New("no tailer is heard; is one running, and with the same --log?")

// Config is what a Fetcher needs.
type Config struct {
	Dir      string
	Copy     *store.Store
	Upstream *pg.DB
	Log      *changelog.Log
	Peers    *peer.Endpoint
	Began    func(store.Origin) // is told of each copy from Postgres as it begins
	// Took is told of each checkpoint that has come: in that history of Postgres, it has the work of every transaction before
	// the horizon.
	Took   func(history, horizon uint64)
	Logger *slog.Logger
}

// Fetcher replaces one store's copy.
type Fetcher struct {
	config Config

	postgresCopies, postgresRows, checkpoints atomic.Int64
}

// New returns a Fetcher.
func New(config Config) *Fetcher { return &Fetcher{config: config} }

// Stats returns counters for the operator.
func (f *Fetcher) Stats() map[string]int64 {
	return map[string]int64{
		"postgres_copies": f.postgresCopies.Load(), "postgres_rows": f.postgresRows.Load(), "checkpoints_taken": f.checkpoints.Load(),
	}
}

// search is one search for a new copy.
type search struct {
	fetcher  *Fetcher
	config   *Config
	origin   store.Origin // that is wanted
	secret   []byte       // the installation's
	gapAfter uint64       // the log has a gap after this version, so only a later checkpoint is of use
	failures map[string]int

	// pollsLeft is how many more polls must go unanswered before the node copies from Postgres. Only an offer raises
	// it, so no failure makes the wait begin again.
	pollsLeft int
	checked   time.Time // when the epoch was last known to be current
	ended     bool

	inbox   *nats.Subscription
	answers chan *nats.Msg
}

// Replace gets a new copy: from another node if one has it, and otherwise from Postgres. A lock lets only one node at a
// time copy from Postgres. The caller must release it, whether or not it was taken.
func (f *Fetcher) Replace(ctx context.Context, origin store.Origin, secret []byte, why error) (releaseCopyLock func(), _ error) {
	if !f.config.Log.Shared() {
		return func() {}, f.copyPostgres(ctx, origin)
	}
	r, err := f.newSearch(origin, secret, why)
	if err != nil {
		return nil, err
	}
	defer r.inbox.Unsubscribe()
	if epochs.MintedWithin(ctx, f.config.Upstream, origin.Epoch.ID, LockLinger/2) {
		r.pollsLeft = 0 // whoever has copied so young an epoch still has the copy lock
	}
	for logged := time.Now(); ; {
		releaseCopyLock, obstacle, err := r.step(ctx)
		if releaseCopyLock != nil || err != nil {
			return releaseCopyLock, err
		} else if obstacle == nil {
			continue
		}
		if time.Since(logged) > 2*retry.ProgressEvery {
			f.config.Logger.Info("waiting for a copy", "reason", obstacle)
			logged = time.Now()
		}
		if obstacle != errNoTailer && !retry.Sleep(ctx, pollPause) { // a tailer that is starting is heard at any moment
			return nil, ctx.Err()
		}
	}
}

// step polls once, and gets the copy if it can. An obstacle calls for a pause, and an error ends the search.
func (r *search) step(ctx context.Context) (releaseCopyLock func(), obstacle, err error) {
	offers, obstacle := r.poll(ctx)
	switch {
	case r.fetchAny(ctx, offers):
		return func() {}, nil, nil
	case r.epochEnded(ctx):
		return nil, nil, feed.ErrNewEpoch
	case len(offers) > 0:
		return nil, peer.ErrBusy, nil
	case obstacle != nil || r.pollsLeft > 0:
		return nil, obstacle, nil
	}
	// The lock is only for copying. A node that had it while it asked would look to the others like a source to come.
	unlock, obstacle := r.fetcher.TryLock(ctx)
	if obstacle != nil {
		return nil, obstacle, nil
	}
	if err := r.fetcher.copyPostgres(ctx, r.origin); err != nil {
		unlock()
		return nil, nil, err
	}
	return keepLock(unlock, r.config.Log.HearsTailer), nil, nil
}

func (f *Fetcher) newSearch(origin store.Origin, secret []byte, why error) (_ *search, err error) {
	r := &search{
		fetcher: f, config: &f.config, origin: origin, secret: secret,
		failures: map[string]int{}, pollsLeft: pollsWithoutOffer, checked: time.Now(), answers: make(chan *nats.Msg, maxOffers),
	}
	if f.config.Copy.Origin().Epoch.ID == origin.Epoch.ID && errors.Is(why, changelog.ErrGap) {
		r.gapAfter = f.config.Copy.Version()
	}
	r.inbox, err = f.config.Log.Bus().ChanSubscribe(nats.NewInbox(), r.answers)
	return r, err
}

// epochEnded reports whether the epoch that is sought has ended. It asks Postgres only now and then.
func (r *search) epochEnded(ctx context.Context) bool {
	if !r.ended && time.Since(r.checked) > epochCheckGap {
		r.ended, r.checked = feed.Superseded(ctx, r.config.Upstream, r.origin.Epoch.ID), time.Now()
	}
	return r.ended
}

// poll returns the offers that could help, the best first. Late replies to earlier polls count too.
func (r *search) poll(ctx context.Context) ([]peer.Offer, error) {
	bus := r.config.Log.Bus()
	if err := bus.PublishRequest(offersSubject, r.inbox.Subject, []byte(r.origin.Epoch.ID)); err != nil {
		return nil, err
	}
	if !retry.Sleep(ctx, pollTime) {
		return nil, ctx.Err()
	}
	latest := map[string]peer.Offer{}
	for range len(r.answers) {
		var o peer.Offer
		if json.Unmarshal((<-r.answers).Data, &o) == nil && o.Version > r.gapAfter && r.failures[o.URL] < maxTries {
			latest[o.URL] = o
		}
	}
	if len(latest) == 0 {
		// Silence means nothing unless the server answers us. And no copy can catch up, or be offered, without a tailer.
		err := bus.FlushTimeout(time.Second)
		if err == nil && !r.config.Log.HearsTailer() {
			err = errNoTailer
		} else if err == nil {
			r.pollsLeft--
		}
		return nil, err
	}
	r.pollsLeft = pollsAfterOffer // the source may only be slow to answer again
	offers := slices.Collect(maps.Values(latest))
	rand.Shuffle(len(offers), func(i, j int) { offers[i], offers[j] = offers[j], offers[i] })
	slices.SortStableFunc(offers, func(a, b peer.Offer) int { return r.transferCost(a) - r.transferCost(b) })
	return offers, nil
}

// transferCost ranks offers by what a transfer takes from that node's clients. A transfer within a machine crosses no
// network.
func (r *search) transferCost(o peer.Offer) int {
	switch {
	case hostOf(o.URL) == hostOf(r.config.Peers.URL):
		return 0
	case o.Idle:
		return 1
	}
	return 2
}

func hostOf(url string) string { return url[:max(strings.LastIndexByte(url, ':'), 0)] }

func (r *search) fetchAny(ctx context.Context, offers []peer.Offer) bool {
	offers = slices.DeleteFunc(slices.Clone(offers), func(o peer.Offer) bool { return o.Busy })
	for i, o := range offers {
		began := time.Now()
		err := r.fetch(ctx, offers[i:min(i+1+maxHelpers, len(offers))])
		if err == nil {
			r.fetcher.checkpoints.Add(1)
			r.config.Logger.Info("took a checkpoint", "from", o.URL, "version", r.config.Copy.Version(), "took", time.Since(began))
			return true
		}
		if !errors.Is(err, peer.ErrBusy) && ctx.Err() == nil {
			r.failures[o.URL]++
			r.pollsLeft = pollsWithoutOffer
			r.config.Logger.Warn("no checkpoint; check that node's --peer-advertise", "from", o.URL, "error", err)
		}
	}
	return false
}

// fetch takes the first offer as the source, and the others as helpers.
func (r *search) fetch(ctx context.Context, offers []peer.Offer) error {
	d := r.config.Peers.Download(r.secret)
	defer d.Stop()
	var helpers []func() (store.Peer, error)
	for _, other := range offers[1:] {
		helpers = append(helpers, func() (store.Peer, error) { return d.Connect(ctx, other, checkpointPath) })
	}
	source, err := d.Connect(ctx, offers[0], checkpointPath)
	if err != nil {
		return err
	}
	defer source.Close()
	type past struct{ history, horizon uint64 }
	var pasts sync.Map // by the checkpoint's version
	err = r.config.Copy.Fetch(source, helpers, func(number int, origin store.Origin, version uint64) error {
		if want := r.origin; origin.Database != want.Database || origin.Epoch.ID != want.Epoch.ID {
			return errors.New("it is of another epoch")
		}
		asking, cancel := context.WithTimeout(ctx, retry.AskTimeout)
		defer cancel()
		history := offers[number].History
		horizon, _ := snapshot.HorizonAt(asking, r.config.Upstream, version, history) // without it, only the log can continue the copy
		pasts.Store(version, past{history, horizon})
		return nil
	})
	if found, ok := pasts.Load(r.config.Copy.Version()); ok && err == nil {
		r.config.Took(found.(past).history, found.(past).horizon)
	}
	return err
}
