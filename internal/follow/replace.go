package follow

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/store"
)

const (
	answerTime = 150 * time.Millisecond
	askPause   = 400 * time.Millisecond
	// So many questions go unanswered before a node turns to Postgres: about 1 s, or 10 s if it has had an offer.
	lastQuestions      = 7
	expectantQuestions = 70

	epochCheckGap = 2 * time.Second

	maxOffers = 64
	maxTries  = 2 // for each source
)

var (
	errBusy = errors.New("the source is busy")
	errDeaf = errors.New("no tailer is heard; is one running, and with the same --log?")
)

// replacement is one search for a new copy.
type replacement struct {
	*Follower
	current  *postgresState
	useless  uint64 // the log does not continue from this version, or any before
	failures map[string]int

	// questions is how many more must go unanswered. Only an offer raises it, so no failure makes the wait begin again.
	questions int
	checked   time.Time // when the epoch was last known to be current
	ended     bool

	inbox   *nats.Subscription
	answers chan *nats.Msg
}

// replace gets a new copy: from another node if one has it, and otherwise from Postgres, but only one node at a time.
// That node holds the others back until endTurn.
func (f *Follower) replace(ctx context.Context, current *postgresState, why error) (endTurn func(), _ error) {
	if !f.config.Log.Shared() {
		return func() {}, f.copyPostgres(ctx, current)
	}
	r, err := f.newReplacement(current, why)
	if err != nil {
		return nil, err
	}
	defer r.inbox.Unsubscribe()
	for logged := time.Now(); ; {
		endTurn, hindrance, err := r.step(ctx)
		if endTurn != nil || err != nil {
			return endTurn, err
		} else if hindrance == nil {
			continue
		}
		if time.Since(logged) > 2*progressEvery {
			f.logger.Info("waiting for a copy", "reason", hindrance)
			logged = time.Now()
		}
		if !sleep(ctx, askPause) {
			return nil, ctx.Err()
		}
	}
}

// step asks once, and gets the copy if it can. A hindrance calls for a pause, and an error ends the search.
func (r *replacement) step(ctx context.Context) (endTurn func(), hindrance, err error) {
	offers, hindrance := r.ask(ctx)
	switch {
	case r.fetchAny(ctx, offers):
		return func() {}, nil, nil
	case r.outdated(ctx):
		return nil, nil, ErrNewEpoch
	case len(offers) > 0:
		return nil, errBusy, nil
	case hindrance != nil || r.questions > 0:
		return nil, hindrance, nil
	}
	// The lock is only for copying. A node that held it while it asked would look to the others like a source to come.
	unlock, hindrance := r.config.Upstream.TryLockCopy(ctx)
	if hindrance != nil {
		return nil, hindrance, nil
	}
	if err := r.copyPostgres(ctx, r.current); err != nil {
		unlock()
		return nil, nil, err
	}
	return keepTurn(unlock, r.config.Log.HearsTailer), nil, nil
}

func (f *Follower) newReplacement(current *postgresState, why error) (_ *replacement, err error) {
	r := &replacement{
		Follower: f, current: current, failures: map[string]int{}, questions: lastQuestions, checked: time.Now(),
		answers: make(chan *nats.Msg, maxOffers),
	}
	switch sameEpoch := f.copy.Origin().Epoch.ID == current.origin.Epoch.ID; {
	case sameEpoch && errors.Is(why, changelog.ErrGap):
		r.useless = f.copy.Version()
	case !sameEpoch && f.version.Load() != 0 && f.Behind() < lingering/2:
		r.questions = 0 // the epoch is so young that whoever has copied it still has the turn
	}
	r.inbox, err = f.config.Log.Bus().ChanSubscribe(nats.NewInbox(), r.answers)
	return r, err
}

// outdated reports whether the epoch that is sought has ended. It asks Postgres only now and then.
func (r *replacement) outdated(ctx context.Context) bool {
	if !r.ended && time.Since(r.checked) > epochCheckGap {
		r.ended, r.checked = r.superseded(ctx, r.current.origin.Epoch.ID), time.Now()
	}
	return r.ended
}

// ask returns the offers that could help, the best first. Late answers to earlier questions count too.
func (r *replacement) ask(ctx context.Context) ([]offer, error) {
	bus := r.config.Log.Bus()
	if err := bus.PublishRequest(offersSubject, r.inbox.Subject, []byte(r.current.origin.Epoch.ID)); err != nil {
		return nil, err
	}
	if !sleep(ctx, answerTime) {
		return nil, ctx.Err()
	}
	latest := map[string]offer{}
	for range len(r.answers) {
		var o offer
		if json.Unmarshal((<-r.answers).Data, &o) == nil && o.Version > r.useless && r.failures[o.URL] < maxTries {
			latest[o.URL] = o
		}
	}
	if len(latest) == 0 {
		// Silence means nothing unless the server answers us. And no copy can catch up, or be offered, without a tailer.
		err := bus.FlushTimeout(time.Second)
		if err == nil && !r.config.Log.HearsTailer() {
			err = errDeaf
		} else if err == nil {
			r.questions--
		}
		return nil, err
	}
	r.questions = expectantQuestions // the source may only be slow to answer again
	offers := slices.Collect(maps.Values(latest))
	rand.Shuffle(len(offers), func(i, j int) { offers[i], offers[j] = offers[j], offers[i] })
	slices.SortStableFunc(offers, func(a, b offer) int { return r.burden(a) - r.burden(b) })
	return offers, nil
}

// burden ranks sources by what a transfer takes from their clients. One within a machine crosses no network.
func (r *replacement) burden(o offer) int {
	switch {
	case r.source != nil && hostOf(o.URL) == hostOf(r.source.url):
		return 0
	case o.Idle:
		return 1
	}
	return 2
}

func hostOf(url string) string { return url[:max(strings.LastIndexByte(url, ':'), 0)] }

func (r *replacement) fetchAny(ctx context.Context, offers []offer) bool {
	for _, o := range slices.DeleteFunc(offers, func(o offer) bool { return o.Busy }) {
		began := time.Now()
		err := r.fetch(ctx, o)
		if err == nil {
			r.checkpoints.Add(1)
			r.logger.Info("took a checkpoint", "from", o.URL, "version", r.copy.Version(), "took", time.Since(began))
			return true
		}
		if !errors.Is(err, errBusy) && ctx.Err() == nil {
			r.failures[o.URL]++
			r.questions = lastQuestions
			r.logger.Warn("no checkpoint; check that node's --peer-advertise", "from", o.URL, "error", err)
		}
	}
	return false
}

func (r *replacement) fetch(ctx context.Context, o offer) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(stallTimeout, func() { cancel(errors.New("the source has stalled")) })
	defer stall.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, o.URL+"/checkpoint", nil)
	if err != nil {
		return err
	}
	if r.config.TLS != nil && request.URL.Scheme != "https" {
		return errors.New("it does not use TLS")
	}
	request.Header.Set("Authorization", credential(r.current.secret, r.config.Secret, o.Nonce))
	transport := &http.Transport{TLSClientConfig: r.config.TLS.Clone(), DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusServiceUnavailable {
		return errBusy
	} else if response.StatusCode != http.StatusOK {
		return fmt.Errorf("it answered %s", response.Status)
	}
	body := &watchedReader{from: response.Body, stall: stall, logged: time.Now(), progress: func(bytes int64) {
		r.logger.Info("taking a checkpoint", "from", o.URL, "mib", bytes>>20)
	}}
	return r.copy.Restore(body, func(origin store.Origin, version uint64) error {
		if want := r.current.origin; origin.Database != want.Database || origin.Epoch.ID != want.Epoch.ID {
			return errors.New("it is of another epoch")
		}
		return nil
	})
}

// watchedReader runs a timer while it waits for bytes, and reports how many have come.
type watchedReader struct {
	from     io.Reader
	stall    *time.Timer
	progress func(bytes int64)
	bytes    int64
	logged   time.Time
}

func (w *watchedReader) Read(p []byte) (int, error) {
	w.stall.Reset(stallTimeout)
	n, err := w.from.Read(p)
	w.stall.Stop()
	w.bytes += int64(n)
	if time.Since(w.logged) > progressEvery {
		w.progress(w.bytes)
		w.logged = time.Now()
	}
	return n, err
}
