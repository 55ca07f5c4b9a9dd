package follow

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/levada-sync/levada/internal/changelog"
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

var (
	errBusy     = errors.New("the source is busy")
	errNoTailer = errors.New("no tailer is heard; is one running, and with the same --log?")
)

// replacement is one search for a new copy.
type replacement struct {
	*Follower
	current  *postgresState
	gapAfter uint64 // the log has a gap after this version, so only a later checkpoint is of use
	failures map[string]int

	// pollsLeft is how many more polls must go unanswered before the node copies from Postgres. Only an offer raises
	// it, so no failure makes the wait begin again.
	pollsLeft int
	checked   time.Time // when the epoch was last known to be current
	ended     bool

	inbox   *nats.Subscription
	answers chan *nats.Msg
}

// replace gets a new copy: from another node if one has it, and otherwise from Postgres. A lock lets only one node at a
// time copy from Postgres. The caller must release it, whether or not it was taken.
func (f *Follower) replace(ctx context.Context, current *postgresState, why error) (releaseCopyLock func(), _ error) {
	if !f.config.Log.Shared() {
		return func() {}, f.copyPostgres(ctx, current)
	}
	r, err := f.newReplacement(current, why)
	if err != nil {
		return nil, err
	}
	defer r.inbox.Unsubscribe()
	if f.config.Upstream.MintedWithin(ctx, current.origin.Epoch.ID, copyLockLinger/2) {
		r.pollsLeft = 0 // whoever has copied so young an epoch still has the copy lock
	}
	for logged := time.Now(); ; {
		releaseCopyLock, obstacle, err := r.step(ctx)
		if releaseCopyLock != nil || err != nil {
			return releaseCopyLock, err
		} else if obstacle == nil {
			continue
		}
		if time.Since(logged) > 2*progressEvery {
			f.logger.Info("waiting for a copy", "reason", obstacle)
			logged = time.Now()
		}
		if obstacle != errNoTailer && !sleep(ctx, pollPause) { // a tailer that is starting is heard at any moment
			return nil, ctx.Err()
		}
	}
}

// step polls once, and gets the copy if it can. An obstacle calls for a pause, and an error ends the search.
func (r *replacement) step(ctx context.Context) (releaseCopyLock func(), obstacle, err error) {
	offers, obstacle := r.poll(ctx)
	switch {
	case r.fetchAny(ctx, offers):
		return func() {}, nil, nil
	case r.epochEnded(ctx):
		return nil, nil, ErrNewEpoch
	case len(offers) > 0:
		return nil, errBusy, nil
	case obstacle != nil || r.pollsLeft > 0:
		return nil, obstacle, nil
	}
	// The lock is only for copying. A node that held it while it asked would look to the others like a source to come.
	unlock, obstacle := r.config.tryLockCopy(ctx)
	if obstacle != nil {
		return nil, obstacle, nil
	}
	if err := r.copyPostgres(ctx, r.current); err != nil {
		unlock()
		return nil, nil, err
	}
	return holdCopyLock(unlock, r.config.Log.HearsTailer), nil, nil
}

func (f *Follower) newReplacement(current *postgresState, why error) (_ *replacement, err error) {
	r := &replacement{
		Follower: f, current: current, failures: map[string]int{}, pollsLeft: pollsWithoutOffer, checked: time.Now(),
		answers: make(chan *nats.Msg, maxOffers),
	}
	if f.copy.Origin().Epoch.ID == current.origin.Epoch.ID && errors.Is(why, changelog.ErrGap) {
		r.gapAfter = f.copy.Version()
	}
	r.inbox, err = f.config.Log.Bus().ChanSubscribe(nats.NewInbox(), r.answers)
	return r, err
}

// epochEnded reports whether the epoch that is sought has ended. It asks Postgres only now and then.
func (r *replacement) epochEnded(ctx context.Context) bool {
	if !r.ended && time.Since(r.checked) > epochCheckGap {
		r.ended, r.checked = r.superseded(ctx, r.current.origin.Epoch.ID), time.Now()
	}
	return r.ended
}

// poll returns the offers that could help, the best first. Late replies to earlier polls count too.
func (r *replacement) poll(ctx context.Context) ([]offer, error) {
	bus := r.config.Log.Bus()
	if err := bus.PublishRequest(offersSubject, r.inbox.Subject, []byte(r.current.origin.Epoch.ID)); err != nil {
		return nil, err
	}
	if !sleep(ctx, pollTime) {
		return nil, ctx.Err()
	}
	latest := map[string]offer{}
	for range len(r.answers) {
		var o offer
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
	slices.SortStableFunc(offers, func(a, b offer) int { return r.transferCost(a) - r.transferCost(b) })
	return offers, nil
}

// transferCost ranks offers by what a transfer takes from that node's clients. A transfer within a machine crosses no
// network.
func (r *replacement) transferCost(o offer) int {
	switch {
	case r.checkpointServer != nil && hostOf(o.URL) == hostOf(r.checkpointServer.url):
		return 0
	case o.Idle:
		return 1
	}
	return 2
}

func hostOf(url string) string { return url[:max(strings.LastIndexByte(url, ':'), 0)] }

func (r *replacement) fetchAny(ctx context.Context, offers []offer) bool {
	offers = slices.DeleteFunc(slices.Clone(offers), func(o offer) bool { return o.Busy })
	for i, o := range offers {
		began := time.Now()
		err := r.fetch(ctx, o, offers[i+1:min(i+1+maxHelpers, len(offers))])
		if err == nil {
			r.checkpoints.Add(1)
			r.logger.Info("took a checkpoint", "from", o.URL, "version", r.copy.Version(), "took", time.Since(began))
			return true
		}
		if !errors.Is(err, errBusy) && ctx.Err() == nil {
			r.failures[o.URL]++
			r.pollsLeft = pollsWithoutOffer
			r.logger.Warn("no checkpoint; check that node's --peer-advertise", "from", o.URL, "error", err)
		}
	}
	return false
}

func (r *replacement) fetch(ctx context.Context, o offer, others []offer) error {
	d := r.newDownload(r.current.secret)
	defer d.stop()
	var helpers []func() (store.Peer, error)
	for _, other := range others {
		helpers = append(helpers, func() (store.Peer, error) { return d.connect(ctx, other, checkpointPath) })
	}
	source, err := d.connect(ctx, o, checkpointPath)
	if err != nil {
		return err
	}
	defer source.Close()
	return r.copy.Fetch(source, helpers, func(origin store.Origin, version uint64) error {
		if want := r.current.origin; origin.Database != want.Database || origin.Epoch.ID != want.Epoch.ID {
			return errors.New("it is of another epoch")
		}
		asking, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		horizon, _ := r.config.Upstream.HorizonAt(asking, version, o.History) // without it, only the log can continue the copy
		r.arrival = &arrival{history: o.History, horizon: horizon}
		return nil
	})
}
